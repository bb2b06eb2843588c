// Each rule yields one message for each violation in the record of ReferenceWorkload.
import type { ConnectorHistory, MessageExchange, Subject } from './connector-history.js';
import { getFirm, type Movement } from './history.js';
import { getOrCreateList } from './model.js';

function groupExchanges({ references }: ConnectorHistory): Map<number, MessageExchange[]> {
  const byAmount = new Map<number, MessageExchange[]>();
  for (const exchange of references.exchanges) getOrCreateList(byAmount, exchange.amount).push(exchange);
  return byAmount;
}

function maySettle({ kind }: Subject): boolean {
  return kind !== 'unmatched_return' && kind !== 'lost';
}

/** Each debit is that of one subject, a return has its stated original, and each final answer is about its own subject. */
export function* checkReferences(history: ConnectorHistory): Iterable<string> {
  const { subjects, debits } = history.references;
  const [debitsByAmount, exchangesByAmount] = [new Map<number, Movement[]>(), groupExchanges(history)];
  for (const debit of debits) getOrCreateList(debitsByAmount, -Number(debit.amount)).push(debit);
  const amounts = new Set(subjects.map(({ amount }) => amount));
  for (const [amount, [debit]] of debitsByAmount) if (!amounts.has(amount)) yield `no subject has the debit ${JSON.stringify(debit)}`;
  for (const subject of subjects) {
    const [description, own] = [JSON.stringify(subject), debitsByAmount.get(subject.amount) ?? []];
    const [debit] = own;
    if (own.length !== (maySettle(subject) ? 1 : 0)) yield `${description} has ${own.length} debits`;
    const originalId = subject.originalAmount === undefined ? undefined : debitsByAmount.get(subject.originalAmount)?.[0]?.transfer?.id;
    const isStatedTransfer = debit?.transfer && getFirm(debit.account) === subject.firm && getFirm(debit.transfer.credit_account) === subject.payee && debit.transfer.return_of === originalId;
    if (debit && maySettle(subject) && !isStatedTransfer) yield `${description} has the debit ${JSON.stringify({ ...debit.transfer, reference: undefined })}`;
    for (const { kind, verdict, position, text } of exchangesByAmount.get(subject.amount) ?? []) {
      const isSettlement = verdict === 'settled' && debit && position?.height === debit.position.height && position.index === debit.position.index;
      const isFirstRejection = verdict === 'rejected' && subject.kind === 'resubmitted' && kind !== 'resubmission';
      if (verdict !== 'open' && !isSettlement && !isFirstRejection) yield `the ${kind} of ${description} was answered ${verdict}: ${text}`;
    }
  }
}

/** A rejection gives way to a settlement only through a resubmission that had no answer when the rejected request started. */
export function* checkResubmissions(history: ConnectorHistory): Iterable<string> {
  for (const [amount, exchanges] of groupExchanges(history)) {
    const settledMs = Math.min(...exchanges.filter(({ verdict }) => verdict === 'settled').map(({ endMs }) => endMs));
    const resubmissions = exchanges.filter(({ kind, startMs }) => kind === 'resubmission' && startMs < settledMs);
    for (const { kind, startMs, text } of exchanges.filter(({ verdict }) => verdict === 'rejected' && settledMs < Infinity)) {
      if (startMs > settledMs) yield `a ${kind} of amount ${amount} was rejected after its settlement was reported: ${text}`;
      else if (!resubmissions.some(({ isAnswered, endMs }) => !isAnswered || endMs > startMs)) yield `amount ${amount} settled after the rejection of a ${kind}, without another resubmission: ${text}`;
    }
  }
}

export function* checkReferenceCoverage({ references: { subjects, exchanges }, faults }: ConnectorHistory): Iterable<string> {
  for (const kind of ['resubmitted', 'return', 'unmatched_return', 'lost'] as const) {
    if (!subjects.some((subject) => subject.kind === kind)) yield `the run has no subject of kind ${kind}`;
  }
  const partitions = faults.filter(({ isolation }) => isolation);
  const isCutOff = ({ kind, validator, startMs, endMs }: MessageExchange): boolean =>
    kind === 'resubmission' && partitions.some((fault) => fault.targets.includes(validator) && startMs < fault.endMs && endMs > fault.startMs);
  if (partitions.length > 0 && !exchanges.some(isCutOff)) yield 'the run has no resubmission at a connector that was cut off';
}
