// The promises about recalls, bulk requests and instant payments at connectors. Each rule yields its violations.
import { isDeepStrictEqual } from 'node:util';
import type { FlowHistory, LedgerMessage, Reply } from './flow-history.js';
import { comparePositions, formatKey, getFirm } from './history.js';
import type { LedgerEntry } from './pending-history.js';
import type { PendingModel } from './pending-model.js';

type Rule = (history: FlowHistory, model: PendingModel) => Iterable<string>;

/** Returns the entry from which a payment can be recalled: its settlement, or its reservation. */
function findRecallableEntry(model: PendingModel, { content }: LedgerMessage): LedgerEntry | undefined {
  const key = formatKey(content.payer_firm, content.original_id);
  return [model.signedEntries.get(key), model.pendingTransfers.get(key)?.ending].find((entry) => entry?.result === 'settled' || entry?.result === 'reserved');
}

/** A key delivers at most one message, which was sent and follows a payment between its firms. Each final reply agrees with the ledger. */
function* checkRecallDelivery({ recalls, ledgerMessages }: FlowHistory, model: PendingModel): Iterable<string> {
  const instructionsByText = new Map(recalls.map((instruction) => [instruction.content.text, instruction]));
  const messagesByKey = new Map<string | undefined, LedgerMessage>();
  for (const message of ledgerMessages) {
    const [instruction, original] = [instructionsByText.get(message.content.text), findRecallableEntry(model, message)];
    const firms = [original?.transfer?.debit_account, original?.transfer?.credit_account].map((account) => getFirm(account ?? ''));
    if (!isDeepStrictEqual(instruction?.content, message.content)) yield `no client sent ${JSON.stringify(message)}`;
    if (!original || comparePositions(original.position, message.position) > 0 || !isDeepStrictEqual([message.sender, message.recipient], message.content.type === 'request' ? firms : firms.reverse())) {
      yield `${JSON.stringify(message)} follows no payment between its firms`;
    }
    if (messagesByKey.has(instruction?.key)) yield `key ${instruction?.key} has a second message: ${JSON.stringify(message)}`;
    messagesByKey.set(instruction?.key, message);
  }
  for (const { sender, key, content, replies } of recalls) {
    const message = messagesByKey.get(key);
    const isDelivered = message?.content.text === content.text;
    const isRight = ({ verdict, position }: Reply): boolean => ({
      open: true,
      settled: isDelivered && isDeepStrictEqual(position, message.position),
      conflict: message !== undefined && !isDelivered,
      refused: !findRecallableEntry(model, { sender, recipient: sender, content, position: { height: 0, index: 0 } }),
      rejected: false,
    })[verdict];
    for (const reply of replies.filter((candidate) => !isRight(candidate))) yield `the ledger has ${JSON.stringify(message)} for ${JSON.stringify(content)}, but ${JSON.stringify(reply)}`;
  }
}

/** A firm's list has each of its messages once and in order, with the content, and with a returned amount that is no older than the message. */
function* checkRecallLists({ recallLists, ledgerMessages }: FlowHistory, model: PendingModel): Iterable<string> {
  const returns = new Map([...model.signedEntries.values()].filter(({ result }) => result === 'settled').map((entry) => [entry.transfer?.return_of, entry]));
  for (const { firm, elements } of recallLists) {
    const messages = ledgerMessages.filter(({ sender, recipient }) => sender === firm || recipient === firm);
    if (elements.length !== messages.length) yield `the list of firm ${firm} has ${elements.length} elements, expected ${messages.length}`;
    for (const [index, message] of messages.slice(0, elements.length).entries()) {
      const { position, type, payer_firm, original_id, text, original, details_error: detailsError } = elements[index] ?? {};
      const partialReturn = returns.get(message.content.original_id);
      const isReturnEarlier = partialReturn && comparePositions(partialReturn.position, message.position) < 0;
      const hasAmount = [isReturnEarlier ? NaN : 0, Number(partialReturn?.transfer?.amount)].some((amount) => amount === Math.round(100 * Number(original?.returned_amount)));
      if (!isDeepStrictEqual([position, { type, payer_firm, original_id, text }], [message.position, message.content]) || !hasAmount || detailsError) {
        yield `element ${index} of firm ${firm} is ${JSON.stringify({ ...elements[index], message: undefined })}, expected ${JSON.stringify(message)} and the return ${JSON.stringify(partialReturn)}`;
      }
    }
  }
}

/** The payments of a request take positions in its order, and each response has those. A payment waits for a near deadline without holding back the others. */
function* checkBulkRequests({ bulkRequests }: FlowHistory, model: PendingModel): Iterable<string> {
  for (const { firm, ids, requiresOrder, responses } of bulkRequests) {
    const entries = ids.map((id) => model.signedEntries.get(formatKey(firm, id)));
    const positions = entries.flatMap((entry) => (entry && entry.result !== 'deadline_passed' ? [entry.position] : []));
    if (requiresOrder && !isDeepStrictEqual(positions, positions.toSorted(comparePositions))) {
      yield `the request of ${firm}/${ids[0]} has the entries ${entries.map((entry) => `${entry?.position.height}/${entry?.position.index} ${entry?.transfer?.kind ?? ''} ${entry?.result}`).join()}`;
    }
    for (const [index, outcome] of responses.flatMap((outcomes) => [...outcomes.entries()])) {
      const entry = entries[index];
      if (outcome.status !== 'pending' && (!entry || outcome.result !== entry.result || !isDeepStrictEqual(outcome.position, entry.position))) {
        yield `the ledger has ${JSON.stringify(entry && { ...entry, transfer: undefined })}, but the outcome is ${JSON.stringify(outcome)}`;
      }
    }
  }
}

/** Both firms get ACSC only if the money moved, and RJCT only if it never does. A reservation settles only if its payee accepted it. */
function* checkInstantPayments({ instantPayments }: FlowHistory, model: PendingModel): Iterable<string> {
  for (const { firm, id, decision, replies } of instantPayments) {
    const key = formatKey(firm, id);
    const pending = model.pendingTransfers.get(key);
    const result = (pending ? pending.ending : model.signedEntries.get(key))?.result;
    if (pending && ((result === 'settled' && decision !== 'accept') || (result === 'voided' && decision !== 'reject'))) yield `${key} is ${result} after the decision ${decision}`;
    const expectedVerdicts = result === 'settled' ? ['open', 'settled'] : ['open', 'rejected', 'refused'];
    for (const reply of replies.filter(({ verdict }) => !expectedVerdicts.includes(verdict))) yield `${key} is ${result}, but ${JSON.stringify(reply)}`;
  }
}

export function listFlowEvents({ recalls, bulkRequests, instantPayments }: FlowHistory, model: PendingModel): string[] {
  return [
    ...recalls.map(({ content, replies }) => `recall ${content.type === 'request' ? 'request' : 'answer'} ${replies.at(-1)?.verdict}`),
    ...bulkRequests.map(({ requiresOrder }) => (requiresOrder ? 'bulk ordered' : 'bulk unordered')),
    ...instantPayments.map(({ firm, id }) => `instant ${model.pendingTransfers.get(formatKey(firm, id))?.ending?.result ?? 'unreserved'}`),
  ];
}

export const FLOW_RULES = {
  recall_delivery: checkRecallDelivery,
  recall_lists: checkRecallLists,
  bulk_order: checkBulkRequests,
  instant_payments: checkInstantPayments,
  connector_progress: ({ unfinishedRequests }) => unfinishedRequests,
} satisfies Record<string, Rule>;
