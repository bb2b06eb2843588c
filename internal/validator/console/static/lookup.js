// Looks up a block or a transfer. A query can have several readings, such as "12" or "3/12", and every match is shown.
import { describeError, fetchEntry, fetchExponents, fetchRounds, fetchTransfer, hasCode } from './api.js';
import { createElement, createField, formatShare, getInputValue, renderChildren } from './dom.js';

/** @import { Round, TransferRecord } from './api.js' */
/** @import { Field } from './dom.js' */
/** @import { Model } from './model.js' */
/** @typedef {{fields: Field[], isFinal: boolean}} Match */

const UUID_PATTERN = /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i;
/** Matches "8/0", "height 8, index 0" and a position in JSON. */
const POSITION_PATTERN = /^\W*(?:height|block)?\W*(\d{1,12})\W+(?:index\W*)?(\d{1,9})\W*$/i;
/** The first bytes of an encrypted reference, and its least length. */
const ENVELOPE_PREFIX = '\xff\x01';
const MIN_ENVELOPE_BYTES = 166;

/** @type {(round: Round) => Match} */
function describeBlock(round) {
  return { isFinal: true, fields: [
    ['Block', round.height], ['Hash', round.hash], ['Time', new Date(round.timestamp_ms).toISOString()],
    ['Proposer', `validator ${round.proposer}`], ['Period', round.commit_period], ['Entries', round.entry_count],
    ['Committee', `${round.committee_seats} seats in ${round.committee_votes} votes`],
    ['Countersigned stake', formatShare(round.signed_stake, round.total_stake)],
  ] };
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

/** Works on the digits, because an amount can exceed 53 bits. @type {(amount: string, currency: string) => Promise<string>} */
async function formatMoney(amount, currency) {
  const exponent = (await fetchExponents())[currency];
  if (exponent === undefined) return `${amount} minor units of ${currency}`;
  const digits = amount.padStart(exponent + 1, '0');
  const fraction = exponent > 0 ? `.${digits.slice(-exponent)}` : '';
  return `${digits.slice(0, digits.length - exponent)}${fraction} ${currency} (${amount} minor units)`;
}

/** @type {(record: TransferRecord) => Promise<Match>} */
async function describeTransfer({ firm, id, status, result, position, timestamp_ms: timeMs, transfer }) {
  /** @type {Field[]} */
  const fields = [[position && !transfer ? 'Operation' : 'Transfer', `${firm}/${id}`], ['Status', status === 'rejected' ? `rejected: ${result}` : status]];
  if (position) fields.push(['Position', `block ${position.height}, index ${position.index}`]);
  if (timeMs) fields.push(['Time', new Date(timeMs).toISOString()]);
  if (transfer) {
    fields.push(
      ['Kind', transfer.kind ?? 'payment'], ['Debit account', transfer.debit_account], ['Credit account', transfer.credit_account],
      ['Amount', await formatMoney(transfer.amount, transfer.currency)], ['Reference', describeReference(transfer.reference ?? '')],
    );
  }
  return { fields, isFinal: position !== undefined };
}

/** Returns the ID that a connector gives a payment with idempotency `key`. @type {(genesisHash: string, key: string) => Promise<string>} */
async function deriveTransferId(genesisHash, key) {
  if (UUID_PATTERN.test(key)) return key.toLowerCase();
  const [tag, encoder] = ['connector-id', new TextEncoder()];
  const network = (genesisHash.match(/../g) ?? []).map((digits) => parseInt(digits, 16));
  const input = Uint8Array.of(tag.length, ...encoder.encode(tag), ...network, ...encoder.encode(`key\0${key}`));
  const id = new Uint8Array(await crypto.subtle.digest('SHA-256', input), 0, 16);
  id[6] = ((id[6] ?? 0) & 0x0f) | 0x40;
  id[8] = ((id[8] ?? 0) & 0x3f) | 0x80;
  return Array.from(id, (byte) => byte.toString(16).padStart(2, '0')).join('').replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');
}

/** Returns one request for each reading of `query`. @type {(query: string, genesisHash: string, firms: number[]) => Promise<Promise<Match[]>[]>} */
async function startRequests(query, genesisHash, firms) {
  /** @param {Promise<TransferRecord>} request */
  const describeRecord = async (request) => [await describeTransfer(await request)];
  const [, height, index] = POSITION_PATTERN.exec(query) ?? [];
  const [, firm, firmKey] = /^f?(\d{1,4})[\s/]+(.+)$/i.exec(query) ?? [];
  const [id, firmKeyId] = await Promise.all([query, firmKey ?? ''].map((key) => deriveTransferId(genesisHash, key)));
  return [
    ...(/^0*[1-9]\d{0,11}$/.test(query) ? [fetchRounds(Number(query), 1).then((rounds) => rounds.map(describeBlock))] : []),
    ...(height && index ? [describeRecord(fetchEntry(height, index))] : []),
    ...(firm ? [describeRecord(fetchTransfer(Number(firm), firmKeyId ?? ''))] : []),
    ...firms.map((candidate) => describeRecord(fetchTransfer(candidate, id ?? ''))),
  ];
}

/** @param {Field[][]} groups */
const renderGroups = (groups) => renderChildren('lookup-result', groups.map((fields) => createElement('dl', ...fields.flatMap(createField))));

export class Lookup {
  #model;
  /** A new object for each submitted query, so that a late answer to an earlier one is dropped. */
  #current = { query: '', needsRefresh: false };

  /** @param {Model} model */
  constructor(model) {
    this.#model = model;
  }

  async start() {
    this.#current = { query: getInputValue('lookup-query'), needsRefresh: true };
    renderGroups([[['Looking up', this.#current.query]]]);
    await this.refresh();
  }

  /** Repeats a query whose answer was pending or an error. */
  async refresh() {
    const current = this.#current;
    const [status, model] = [this.#model.status.value, this.#model];
    if (!current.needsRefresh || !status || !(model.registry.value || model.isPublic())) return;
    current.needsRefresh = false;
    const firms = model.registry.value?.firms.map((firm) => firm.id) ?? [];
    const results = await Promise.allSettled(await startRequests(current.query, status.genesis_hash, firms));
    if (current !== this.#current) return;
    const matches = results.flatMap((result) => (result.status === 'fulfilled' ? result.value : []));
    const errors = results.flatMap((result) => (result.status === 'rejected' && !hasCode(result.reason, 'not_found', 'forbidden', 'unauthenticated') ? [result.reason] : []));
    const groups = matches.map((match) => match.fields);
    if (errors.length > 0) groups.push([['Error', describeError(errors[0])]]);
    const scope = model.isPublic() ? 'No block has this height. Transfers are shown only to members and the operator.'
      : `No block height, position, transfer ID or idempotency key matches, up to height ${status.height}.`;
    renderGroups(groups.length > 0 ? groups : [[['Not found', current.query], ['Searched', scope]]]);
    current.needsRefresh = errors.length > 0 || matches.some((match) => !match.isFinal);
  }
}
