// Looks up a block or a transfer.
import { describeError, fetchRounds, fetchTransfer } from './api.js';
import { createField, formatShare, getInputValue, renderChildren } from './dom.js';

/** @import { Field } from './dom.js' */

/** @type {(height: number) => Promise<Field[]>} */
async function describeBlock(height) {
  const [round] = height > 0 ? await fetchRounds(height, 1) : [];
  if (!round) return [['Error', `This validator has no block ${height}.`]];
  return [
    ['Block', round.height], ['Hash', round.hash], ['Time', new Date(round.timestamp_ms).toISOString()],
    ['Proposer', `validator ${round.proposer}`], ['Period', round.commit_period], ['Entries', round.entry_count],
    ['Committee', `${round.committee_seats} seats in ${round.committee_votes} votes`],
    ['Countersigned stake', formatShare(round.signed_stake, round.total_stake)],
  ];
}

/** @param {string} base64 */
function describeReference(base64) {
  try {
    return new TextDecoder('utf-8', { fatal: true }).decode(Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)));
  } catch {
    return `Not UTF-8; in base64: ${base64}`;
  }
}

/** @type {(firm: string, id: string) => Promise<Field[]>} */
async function describeTransfer(firm, id) {
  const { status, result, position, timestamp_ms: timeMs, transfer } = await fetchTransfer(firm, id);
  /** @type {Field[]} */
  const fields = [['Transfer', `${firm}/${id}`], ['Status', status === 'rejected' ? `rejected: ${result}` : status]];
  if (position) fields.push(['Position', `block ${position.height}, index ${position.index}`]);
  if (timeMs) fields.push(['Time', new Date(timeMs).toISOString()]);
  if (transfer) {
    fields.push(
      ['Kind', transfer.kind ?? 'payment'], ['Debit account', transfer.debit_account], ['Credit account', transfer.credit_account],
      ['Amount', `${transfer.amount} minor units of ${transfer.currency}`], ['Reference', describeReference(transfer.reference ?? '')],
    );
  }
  return fields;
}

/** @type {(query: string) => Promise<Field[]>} */
async function describeQuery(query) {
  if (/^\d{1,15}$/.test(query)) return describeBlock(Number(query));
  const [, firm, id] = /^f?(\d+)[\s/]+([\da-f-]+)$/.exec(query.toLowerCase()) ?? [];
  if (firm && id) return describeTransfer(firm, id);
  return [['Error', 'Expected a block height, such as 20, or the paying firm and a transfer ID, such as 0/6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa.']];
}

let latestLookupNumber = 0;

/** @param {Event} event */
export async function handleLookup(event) {
  event.preventDefault();
  const lookupNumber = ++latestLookupNumber;
  /** @type {Field[]} */
  const fields = await describeQuery(getInputValue('lookup-query')).catch((error) => [['Error', describeError(error)]]);
  if (lookupNumber === latestLookupNumber) renderChildren('lookup-result', fields.flatMap(createField));
}
