// The promises about reservations, queued payments and observers. Each rule yields its violations.
import { isDeepStrictEqual } from 'node:util';
import { parseGenesis, verifyEndingReceipt, type Transfer } from '../src/index.js';
import { listFlowEvents } from './flow-rules.js';
import { formatKey, getFirm, type Exchange, type Outcome, type Position } from './history.js';
import type { ConnectorCall, LedgerEntry, PendingHistory } from './pending-history.js';
import { getPendingKey, type PendingModel, type PendingTransfer } from './pending-model.js';

type Rule = (history: PendingHistory, model: PendingModel) => Iterable<string>;

const EFFECTIVE_RESULTS = new Set(['settled', 'reserved', 'voided', 'queued', 'cancelled', 'timed_out', 'delivered']);
/** A run that lacks one of these has not tested it. */
const REQUIRED_COUNTS = [
  'post settled', 'post unknown_reservation', 'void voided', 'release timed_out', 'reservation insufficient_funds', 'settlement settled', 'cancellation cancelled',
  'discard timed_out', 'offset settlement', 'observer ending', 'observer submit', 'observer pending_feed', 'connector start reserved', 'connector start queued',
  'recall request settled', 'recall answer settled', 'observer message_feed', 'bulk ordered', 'instant settled',
];

function describeExchange({ validator, request, httpStatus, body }: Exchange): string {
  return `node ${validator} answered ${JSON.stringify({ ...request, encoded: undefined }).slice(0, 400)} with ${httpStatus} ${JSON.stringify(body).slice(0, 600)}`;
}

function formatPosition({ height, index }: Position): string {
  return `${height}/${index}`;
}

function omitReference(transfer: Transfer | undefined): object {
  return JSON.parse(JSON.stringify({ ...transfer, reference: undefined })) as object;
}

/** Reports whether `outcome` has the position, result and status of `entry`, and its transfer if it has any. */
function agreesWithEntry(outcome: Outcome, entry: LedgerEntry | undefined): boolean {
  if (!entry || !isDeepStrictEqual(outcome.position, entry.position) || outcome.result !== entry.result) return false;
  return outcome.status === (EFFECTIVE_RESULTS.has(entry.result) ? entry.result : 'rejected') && (!outcome.transfer || isDeepStrictEqual(outcome.transfer, entry.transfer));
}

function isOpenAt({ position, ending }: PendingTransfer, height: number): boolean {
  return position.height <= height && (ending?.position.height ?? Infinity) > height;
}

/** Every outcome and lookup, also of a retry, has the ledger's only entry of that ID. */
function* checkFinality({ exchanges }: PendingHistory, model: PendingModel): Iterable<string> {
  for (const exchange of exchanges) {
    const { request, body } = exchange;
    const outcomes: [string, Outcome][] = request.kind === 'lookup' ? [[formatKey(request.firm, request.id), body]] : [];
    if (request.kind === 'submit') outcomes.push(...(body.results ?? []).map((outcome): [string, Outcome] => [formatKey(request.firm, request.transfers[outcome.transfer_index ?? 0]?.id ?? ''), outcome]));
    for (const [key, outcome] of outcomes) {
      const entry = model.signedEntries.get(key);
      const isAbsent = outcome.status === 'pending' || outcome.status === 'expired' || outcome.code === 'not_found';
      const isWrong = outcome.position ? !agreesWithEntry(outcome, entry) : isAbsent && entry !== undefined && entry.position.height <= (outcome.height ?? 0);
      if (isWrong || outcome.code === 'id_conflict') yield `the ledger has ${JSON.stringify(entry)} for ${key}, but ${describeExchange(exchange)}`;
    }
  }
}

function* checkEndings({ exchanges, genesis }: PendingHistory, model: PendingModel): Iterable<string> {
  for (const exchange of exchanges) {
    const { request, body, httpStatus } = exchange;
    if (request.kind !== 'ending' && request.kind !== 'ending_receipt') continue;
    const ending = model.pendingTransfers.get(formatKey(request.firm, request.id))?.ending;
    let isWrong = body.code === 'not_found' && ending !== undefined && ending.position.height <= (body.height ?? 0);
    if (httpStatus === 200 && request.kind === 'ending') isWrong = !agreesWithEntry(body, ending);
    if (httpStatus === 200 && request.kind === 'ending_receipt') {
      try {
        const { position, result } = verifyEndingReceipt(parseGenesis(genesis), body, request.firm, request.id, 'trust_retired_keys');
        isWrong = !agreesWithEntry({ position, result, status: result }, ending);
      } catch (error) {
        yield `${String(error)}: ${describeExchange(exchange)}`;
      }
    }
    if (isWrong) yield `the ending is ${JSON.stringify(ending)}, but ${describeExchange(exchange)}`;
  }
}

/** The model conserves money, so equal balances show that the ledger does. */
function* checkFunds({ exchanges }: PendingHistory, model: PendingModel): Iterable<string> {
  for (const exchange of exchanges) {
    const { request, body, httpStatus } = exchange;
    if (request.kind !== 'account' || httpStatus !== 200) continue;
    const funds = model.fundsByHeight[body.height ?? 0]?.get(request.account);
    if (body.balance !== String(funds?.balance) || (body.reserved ?? '0') !== String(funds?.reserved)) {
      yield `expected balance ${funds?.balance} and reserved ${funds?.reserved}, but ${describeExchange(exchange)}`;
    }
  }
}

function* checkLists({ exchanges }: PendingHistory, model: PendingModel): Iterable<string> {
  const pendingTransfers = [...model.pendingTransfers.values()];
  for (const exchange of exchanges) {
    const { request, body, httpStatus } = exchange;
    if (request.kind !== 'open_transfers' || httpStatus !== 200) continue;
    const isListed = ({ transfer }: PendingTransfer): boolean =>
      (transfer.kind === 'queueable') === (request.list === 'queue') && getFirm(request.list === 'incoming' ? transfer.credit_account : transfer.debit_account) === request.firm;
    const expected = new Map(pendingTransfers.filter((pending) => isOpenAt(pending, body.height ?? 0) && isListed(pending)).map((pending) => [formatPosition(pending.position), pending.transfer]));
    for (const { position, transfer } of body.reservations ?? body.payments ?? []) {
      if (!isDeepStrictEqual(omitReference(expected.get(formatPosition(position))), omitReference(transfer))) yield `${JSON.stringify(transfer)} is not open, but ${describeExchange(exchange)}`;
      expected.delete(formatPosition(position));
    }
    if (expected.size > 0 && body.next === undefined) yield `the list lacks ${[...expected.keys()].join()}: ${describeExchange(exchange)}`;
  }
}

function* checkPendingFeeds({ exchanges, blocks }: PendingHistory, model: PendingModel): Iterable<string> {
  const feeds = new Map<string, LedgerEntry[]>();
  const messages = blocks.flatMap(({ entries }) => entries.filter(({ result }) => result === 'delivered')).map((entry) => ({ entry, pending: { transfer: entry.transfer as Transfer } }));
  for (const exchange of exchanges) {
    const { request, body, httpStatus } = exchange;
    if ((request.kind !== 'pending_feed' && request.kind !== 'message_feed') || httpStatus !== 200) continue;
    const isVisible = ({ kind, debit_account: debit, credit_account: credit }: Transfer): boolean => getFirm(debit) === request.firm || (kind !== 'queueable' && getFirm(credit) === request.firm);
    const feed = feeds.get(formatKey(request.firm, request.kind)) ?? (request.kind === 'pending_feed' ? model.events : messages).filter(({ pending }) => isVisible(pending.transfer)).map(({ entry }) => entry);
    feeds.set(formatKey(request.firm, request.kind), feed);
    const records = body.transfers ?? [];
    const wrongIndex = records.findIndex((record, index) => !agreesWithEntry(record, feed[request.offset + index]));
    if (wrongIndex >= 0) yield `record ${JSON.stringify(records[wrongIndex])} is not ${JSON.stringify(feed[request.offset + wrongIndex])}: ${describeExchange(exchange)}`;
    const following = feed[request.offset + records.length];
    if (!body.has_more && following && following.position.height <= (body.height ?? 0)) yield `the page lacks ${JSON.stringify(following)}: ${describeExchange(exchange)}`;
  }
}

/** No node answers from below `min_height`, or below a height that it showed before the request started. */
function* checkAppendOnly({ exchanges }: PendingHistory): Iterable<string> {
  const shownHeights = new Map<number, { endMs: number; height: number }[]>();
  for (const exchange of exchanges.toSorted((left, right) => left.endMs - right.endMs)) {
    const { validator, body, httpStatus, startMs, endMs, minHeight } = exchange;
    if (httpStatus !== 200 && httpStatus !== 404) continue;
    const shown = shownHeights.get(validator) ?? [];
    shownHeights.set(validator, shown);
    const floor = Math.max(minHeight, shown.findLast((earlier) => earlier.endMs < startMs)?.height ?? 0);
    if (body.height !== undefined && !body.has_more && body.height < floor) yield `expected a height of at least ${floor}, but ${describeExchange(exchange)}`;
    const height = Math.max(body.height ?? 0, ...[body, ...(body.results ?? [])].map(({ position }) => position?.height ?? 0));
    if (height > (shown.at(-1)?.height ?? 0)) shown.push({ endMs, height });
  }
}

function agreesWithLedger({ firm, id, step, body }: ConnectorCall, { blocks }: PendingHistory, model: PendingModel): boolean {
  const key = formatKey(firm, id);
  const ending = model.pendingTransfers.get(key)?.ending;
  if (!body.position) return true;
  if (step === 'start') return agreesWithEntry(body, model.signedEntries.get(key));
  if (step === 'status') {
    const hasAmount = body.settled_amount === undefined || Math.round(100 * Number(body.settled_amount)) === Number(ending?.transfer?.amount);
    return hasAmount && (agreesWithEntry(body, ending) || agreesWithEntry(body, model.signedEntries.get(key)));
  }
  const entry = blocks[body.position.height - 1]?.entries[body.position.index];
  return agreesWithEntry(body, entry) && entry?.transfer?.kind === (step === 'cancel' ? 'cancellation' : step) && getPendingKey(entry.transfer) === key;
}

/** A final answer agrees with the ledger, and each later retry at any connector gets it again or is pending. */
function* checkConnectorCalls(history: PendingHistory, model: PendingModel): Iterable<string> {
  const firstCalls = new Map<string, ConnectorCall>();
  for (const call of history.connectorCalls.toSorted((left, right) => left.endMs - right.endMs)) {
    if (!agreesWithLedger(call, history, model)) yield `the ledger has ${JSON.stringify(model.pendingTransfers.get(formatKey(call.firm, call.id)))}, but ${JSON.stringify(call)}`;
    if (call.step === 'status' || call.httpStatus === 0 || call.httpStatus === 429 || call.httpStatus === 503) continue;
    const requestKey = `${formatKey(call.firm, call.id)}/${call.step}`;
    const first = firstCalls.get(requestKey);
    const isFinal = call.body.position !== undefined || call.body.status === 'refused';
    if (!first && isFinal) firstCalls.set(requestKey, call);
    if (!first || (!isFinal && call.startMs < first.endMs)) continue;
    if (call.body.status !== first.body.status || !isDeepStrictEqual(call.body.position, first.body.position)) yield `${JSON.stringify(first)} was followed by ${JSON.stringify(call)}`;
  }
}

export function countPendingEvents({ blocks, exchanges, observerIndexes, connectorCalls, flows }: PendingHistory, model: PendingModel): Map<string, number> {
  const names = [
    ...blocks.flatMap(({ entries }) => entries.map(({ transfer, result }) => `${transfer?.kind ?? 'plain'} ${result}`)),
    ...exchanges.filter(({ validator, httpStatus }) => httpStatus === 200 && observerIndexes.includes(validator)).map(({ request }) => `observer ${request.kind}`),
    ...connectorCalls.map(({ step, body, httpStatus }) => `connector ${step} ${body.result ?? body.code ?? body.status ?? httpStatus}`),
    ...listFlowEvents(flows, model),
  ];
  const counts = new Map([['offset settlement', model.offsetCount]]);
  for (const name of names) counts.set(name, (counts.get(name) ?? 0) + 1);
  return counts;
}

export const PENDING_RULES = {
  pending_execution: (_, model) => model.violations,
  pending_finality: checkFinality,
  pending_endings: checkEndings,
  pending_funds: checkFunds,
  pending_lists: checkLists,
  pending_feeds: checkPendingFeeds,
  pending_connectors: checkConnectorCalls,
  append_only: checkAppendOnly,
  checkpoint_sync: ({ checkpointSyncs }) => checkpointSyncs.filter(({ checkpointHeight }) => checkpointHeight === 0).map(({ validator }) => `node ${validator} loaded no checkpoint`),
  no_crash: ({ exits }) => exits.map(({ validator, logTail }) => `node ${validator} exited: ${logTail}`),
  coverage: (history, model) => {
    const counts = countPendingEvents(history, model);
    return REQUIRED_COUNTS.filter((name) => !counts.get(name)).map((name) => `the run has no ${name}`);
  },
} satisfies Record<string, Rule>;
