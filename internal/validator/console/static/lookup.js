// Shows every match of a query and what was searched, and repeats the search while its answer can change.
import { describeError, fetchExponents, fetchReturnedAmount, hasCode } from './api.js';
import { createElement, createField, formatShare, getInputValue, renderChildren } from './dom.js';
import { formatMoney } from './funds.js';
import { Source } from './model.js';
import { Search } from './search.js';
import { describeTrace, hasTrace } from './trace.js';

/** @import { Round, Status, Transfer, TransferRecord } from './api.js' */
/** @import { Field } from './dom.js' */
/** @import { Model } from './model.js' */
/** @import { Match, Payment } from './search.js' */
/**
 * `finalSearch` is set if no later block changes the matches, but only their returns and traces.
 * @typedef {{groups: Field[][], scope: string, height: number, refresh: 'never' | 'each block' | 'each poll', finalSearch?: Search}} Answer
 */

/** The first bytes of an encrypted reference, and its least length. */
const ENVELOPE_PREFIX = '\xff\x01';
const MIN_ENVELOPE_BYTES = 166;
/** The reference of a marker under the ID of an expired group's leg, as expiredLeg of package connector. */
const EXPIRED_LEG_PATTERN = /^\{"group_expiry_ms":\d+,"debit_account":"(F\d+-\d+)"\}$/;
const LEDGER_KINDS = ['release', 'settlement', 'discard'];
/** As TransferKind.IsReturnable of package protocol. A plain transfer has no kind. */
const RETURNABLE_KINDS = [undefined, 'leg', 'post', 'queueable', 'settlement'];
const MAX_ACCOUNT_NUMBER = 2 ** 48 - 1;

/** @type {(round: Round) => Field[]} */
function describeBlock(round) {
  return [
    ['Block', round.height], ['Hash', round.hash], ['Time', new Date(round.timestamp_ms).toISOString()],
    ['Proposer', `validator ${round.proposer}`], ['Period', round.commit_period], ['Entries', round.entry_count],
    ['Committee', `${round.committee_seats} seats in ${round.committee_votes} votes`],
    ['Countersigned stake', formatShare(round.signed_stake, round.total_stake)],
  ];
}

/** @param {string} base64 */
function describeReference(base64) {
  const bytes = atob(base64);
  if (bytes.startsWith(ENVELOPE_PREFIX) && bytes.length >= MIN_ENVELOPE_BYTES) return 'Encrypted to the two firms. Each can read it with dovetail transfer get, or its connector.';
  try {
    return new TextDecoder('utf-8', { fatal: true }).decode(Uint8Array.from(bytes, (character) => character.charCodeAt(0)));
  } catch {
    return `Not UTF-8; in base64: ${base64}`;
  }
}

/** As IsMarker of package connector. @param {TransferRecord} record */
function isMarker({ firm, transfer }) {
  return transfer?.currency === 'XXX' && transfer.debit_account === `F${firm}-${MAX_ACCOUNT_NUMBER}` && transfer.credit_account === `F${firm}-${MAX_ACCOUNT_NUMBER - 1}`;
}

/** Returns the debit account of the expired group's leg that `record` marks, or undefined. @param {TransferRecord} record */
function findExpiredLegAccount(record) {
  return record.status === 'rejected' && isMarker(record) ? EXPIRED_LEG_PATTERN.exec(atob(record.transfer?.reference ?? ''))?.[1] : undefined;
}

/** @param {TransferRecord} record */
function formatStatus(record) {
  const { status, result } = record;
  if (findExpiredLegAccount(record)) return 'refused: group_expired. Another attempt needs new keys.';
  if (status === 'announced') return "unknown: this resubmission was announced, and has no position. It may still settle unless the message's deadline has passed, which only the connector can tell.";
  if (status === 'reserved') return 'reserved: the amount is held, and has not moved';
  if (status === 'queued') return 'queued: no money is held, or has moved';
  return status === 'rejected' ? `rejected: ${result}` : status;
}

/** @param {TransferRecord} record */
const formatPosition = ({ position }) => `block ${position?.height}, index ${position?.index}`;

/** @type {(record: TransferRecord) => boolean} */
const isOpen = ({ status }) => status === 'reserved' || status === 'queued';

/** @type {(payment: Payment) => boolean} */
function isReturnable({ latest, ending = latest }) {
  return ending.status === 'settled' && ending.transfer !== undefined && RETURNABLE_KINDS.includes(ending.transfer.kind);
}

/** @type {(payment: Payment, exponents: Record<string, number>) => Promise<Field[]>} */
async function describeReturns(payment, exponents) {
  const { firm, id, transfer } = payment.latest;
  if (!transfer || !isReturnable(payment)) return [];
  try {
    const amount = await fetchReturnedAmount(firm, id);
    return amount === '0' ? [] : [['Returned', formatMoney(amount, transfer.currency, exponents)]];
  } catch (error) {
    return hasCode(error, 'forbidden') ? [] : [['Returned', `unknown. ${describeError(error)}`]];
  }
}

/** Returns the fields of returns, reservations and queues. @type {(transfer: Transfer) => Field[]} */
function describePendingFields(transfer) {
  const { id, kind = '', reserve_until_ms: reserveUntilMs, queue_until_ms: queueUntilMs } = transfer;
  const deadlineMs = reserveUntilMs ?? queueUntilMs;
  /** @param {string | undefined} pendingId */
  const formatId = (pendingId) => pendingId && `${parseInt(transfer.debit_account.slice(1))}/${pendingId}`;
  const fields = {
    'Return of': transfer.return_of && `${parseInt(transfer.credit_account.slice(1))}/${transfer.return_of}`,
    Reservation: formatId(kind === 'release' ? id : transfer.reservation),
    'Queued payment': formatId(kind === 'settlement' || kind === 'discard' ? id : transfer.queued_payment),
    Deadline: deadlineMs && new Date(deadlineMs).toISOString(),
    Priority: kind === 'queueable' && (transfer.priority ?? 'normal'),
    'Hash lock': transfer.hash_lock,
    Preimage: transfer.preimage,
  };
  return Object.entries(fields).flatMap(/** @returns {Field[]} */ ([label, value]) => (value ? [[label, value]] : []));
}

/** @type {(ending: TransferRecord, exponents: Record<string, number>) => Field[]} */
function describeEnding(ending, exponents) {
  const { firm, id, status, transfer } = ending;
  /** @type {Field[]} */
  const fields = [['Ending', `${transfer?.kind} ${LEDGER_KINDS.includes(transfer?.kind ?? '') ? 'by the ledger' : `${firm}/${id}`} at ${formatPosition(ending)}`]];
  if (status === 'settled' && transfer) fields.push(['Settled amount', formatMoney(transfer.amount, transfer.currency, exponents)]);
  if (transfer?.preimage) fields.push(['Preimage', transfer.preimage]);
  return fields;
}

/** @type {(payment: Payment) => Promise<Field[]>} */
async function describePayment(payment) {
  const { latest: record, earlierAttempts, ending, isUnlinked } = payment;
  const exponents = await fetchExponents();
  const status = ending ? `${ending.status}, after it was ${record.status}` : formatStatus(record);
  const { firm, id, position, timestamp_ms: timeMs, transfer } = record;
  /** @type {Field[]} */
  const fields = [[position && !transfer ? 'Operation' : 'Transfer', `${firm}/${id}`], ['Status', status]];
  if (position) fields.push(['Position', formatPosition(record)]);
  fields.push(...(await describeReturns(payment, exponents)));
  if (timeMs) fields.push(['Time', new Date(timeMs).toISOString()]);
  fields.push(...(await describeTrace(record)));
  if (ending) fields.push(...describeEnding(ending, exponents));
  if (isUnlinked) fields.push(['Other attempts', "This is a resubmission, and a later one may have settled. Look up the message's UETR or TxId."]);
  for (const attempt of earlierAttempts) fields.push(['Earlier attempt', `${firm}/${attempt.id} at ${formatPosition(attempt)}, ${formatStatus(attempt)}`]);
  if (isMarker(record)) {
    const legAccount = findExpiredLegAccount(record);
    fields.push(['Kind', 'marker, which moves no money'], legAccount ? ['Debit account', legAccount] : ['Reference', describeReference(transfer?.reference ?? '')]);
  } else if (transfer?.kind === 'message') {
    fields.push(['Kind', 'message, which moves no money'], ['Recipient', `firm ${parseInt(transfer.credit_account.slice(1))}`], ['Content', 'The two firms read it with dovetail recall list, or their connectors.']);
  } else if (transfer) {
    fields.push(
      ['Kind', transfer.kind ?? 'payment'], ['Debit account', transfer.debit_account], ['Credit account', transfer.credit_account],
      ['Amount', formatMoney(transfer.amount, transfer.currency, exponents)], ...describePendingFields(transfer), ['Reference', describeReference(transfer.reference ?? '')],
    );
  }
  return fields;
}

/** @type {(match: Match) => Promise<Field[]>} */
async function describeMatch(match) {
  return [['Matched as', match.reading], ...('round' in match ? describeBlock(match.round) : 'fields' in match ? match.fields : await describePayment(match))];
}

/** @type {(search: Search, isPublic: boolean, hasKeyMatch: boolean, hasRejection: boolean) => string} */
function describeScope({ height, isStale, errors, hasRefusal, namesLedgerItem, matches }, isPublic, hasKeyMatch, hasRejection) {
  if (errors.length > 0) return 'The search is incomplete, and is being repeated.';
  // An account and a queue state their own height.
  const sentences = matches.some((match) => 'fields' in match) ? [] : [`Searched up to height ${height}.`];
  if (isStale) sentences.push('This validator is not current, so later blocks may exist.');
  if (isPublic) return [...sentences, 'Transfers are shown only to members and the operator.'].join(' ');
  if (matches.length === 0 && namesLedgerItem) sentences.push('No such block, position, firm or account is visible.');
  if (!hasKeyMatch && (matches.length > 0 || namesLedgerItem)) sentences.push('A payment that has this text as its key would be shown too.');
  if (matches.length === 0 && !namesLedgerItem) {
    sentences.push('No transfer ID, UETR, idempotency key, TxId or RtrId matches, but its payment may be pending at another validator or a connector.',
      'Not searched: the TxId of a message with a UETR, MsgId, InstrId, EndToEndId, and the keys of payment files.');
  }
  if (hasRejection) sentences.push('A later attempt may be pending elsewhere.');
  if (hasRefusal && (hasKeyMatch || matches.length === 0)) sentences.push("Another firm's payment is found only if it has settled to your firm, or is reserved for it.");
  return sentences.join(' ');
}

/** @type {(query: string, status: Status, firmCount: number) => Promise<Search>} */
async function runSearch(query, status, firmCount) {
  const search = new Search(status);
  await search.run(query, Array.from({ length: firmCount }, (_, firm) => firm));
  // A match is newer than the absences that were read before it, so only another search covers its height.
  return search.getMatchHeight() > status.height ? runSearch(query, { ...status, height: search.getMatchHeight() }, firmCount) : search;
}

/** @type {(query: string, search: Search, isPublic: boolean) => Promise<Answer>} */
async function buildAnswer(query, search, isPublic) {
  const { matches, errors, height } = search;
  const groups = await Promise.all(matches.map(describeMatch));
  if (errors.length > 0) groups.push([['Error', describeError(errors[0])]]);
  if (groups.length === 0) groups.push([['Not found', query]]);
  const statuses = matches.map((match) => ('latest' in match && !findExpiredLegAccount(match.latest) ? match.latest.status : undefined));
  const [hasKeyMatch, hasRejection] = [matches.some((match) => match.isByKey), statuses.includes('rejected')];
  const scope = describeScope(search, isPublic, hasKeyMatch, hasRejection);
  if (errors.length > 0 || search.isStale || statuses.includes('pending')) return { groups, scope, height, refresh: 'each poll' };
  const canChange = hasRejection || statuses.includes('announced') || matches.some((match) => 'fields' in match || ('latest' in match && isOpen(match.latest) && !match.ending));
  const payments = matches.filter((match) => 'latest' in match);
  const finalSearch = hasKeyMatch && !canChange ? search : undefined;
  if (!payments.every(({ latest }) => hasTrace(latest))) return { groups, scope, height, refresh: 'each poll', finalSearch };
  // The height of a final search stays behind the head, so the returns are read at each poll.
  return { groups, scope, height, refresh: finalSearch && !payments.some(isReturnable) ? 'never' : 'each block', finalSearch };
}

/** @type {(groups: Field[][], scope: string) => void} */
function renderAnswer(groups, scope) {
  renderChildren('lookup-result', groups.map((fields) => createElement('dl', ...fields.flatMap(createField))));
  renderChildren('lookup-scope', scope ? [document.createTextNode(scope)] : []);
}

export class Lookup {
  #model;
  /**
   * A new object for each submitted query, so that a late answer to an earlier one is dropped.
   * @type {{query: string, answer: Source<Answer>} | undefined}
   */
  #current;

  /** @param {Model} model */
  constructor(model) {
    this.#model = model;
  }

  async start() {
    this.#current = { query: getInputValue('lookup-query'), answer: new Source() };
    renderAnswer([[['Looking up', this.#current.query]]], '');
    await this.refresh();
  }

  /** Reports whether the page shows an answer that may have changed since its last confirmation. */
  isStale() {
    const answer = this.#current?.answer;
    return answer?.value !== undefined && answer.value.refresh !== 'never' && !answer.error && !answer.isCurrent();
  }

  async refresh() {
    const [current, model] = [this.#current, this.#model];
    if (!current || current.answer.requestTimeMs !== undefined) return;
    const { query, answer } = current;
    const [status, registry, previous] = [model.status.value, model.registry.value, answer.error ? undefined : answer.value];
    if (previous?.refresh === 'never') return;
    if (!status || !(registry || model.isPublic())) {
      const error = model.status.error ?? model.diagnosis.error ?? model.registry.error;
      if (error) renderAnswer([[['Not searched', query], ['Error', describeError(error)]]], 'The search starts when the validator can answer.');
      return;
    }
    if (previous?.refresh === 'each block' && previous.height === status.height && !status.stale_ms && model.status.isCurrent()) {
      answer.timeMs = Math.max(answer.timeMs, model.status.timeMs);
      return;
    }
    // The IDs below next_firm include those of removed firms, whose transfers remain.
    await answer.update(async () => buildAnswer(query, previous?.finalSearch ?? (await runSearch(query, status, registry?.next_firm ?? 0)), model.isPublic()));
    if (current !== this.#current) return;
    if (answer.error) renderAnswer([[['Error', describeError(answer.error)]]], '');
    else if (answer.value) renderAnswer(answer.value.groups, answer.value.scope);
  }
}
