// Describes amounts, an account's funds, and queued payments.
import { fetchAccount, fetchExponents, fetchQueuePage } from './api.js';

/** @import { QueuedPayment } from './api.js' */
/** @import { Field } from './dom.js' */

const MAX_QUEUE_PAGES = 10;
const MAX_QUEUE_ROWS = 100;
const PRIORITIES = ['urgent', 'normal', 'low'];

/** Works on the digits, because an amount can exceed 53 bits. @type {(amount: string | bigint, currency: string, exponents: Record<string, number>) => string} */
export function formatMoney(amount, currency, exponents) {
  const exponent = exponents[currency];
  if (exponent === undefined) return `${amount} minor units of ${currency}`;
  const digits = String(amount).replace('-', '').padStart(exponent + 1, '0');
  const fraction = exponent > 0 ? `.${digits.slice(-exponent)}` : '';
  return `${BigInt(amount) < 0n ? '-' : ''}${digits.slice(0, digits.length - exponent)}${fraction} ${currency} (${amount} minor units)`;
}

/** The order of the queues: by account, priority and position. @type {(left: QueuedPayment, right: QueuedPayment) => number} */
function compareQueued(left, right) {
  /** @param {QueuedPayment} payment */
  const getRank = ({ transfer }) => PRIORITIES.indexOf(transfer.priority ?? 'normal');
  return left.transfer.debit_account.localeCompare(right.transfer.debit_account, 'en', { numeric: true }) || getRank(left) - getRank(right)
    || left.position.height - right.position.height || left.position.index - right.position.index;
}

/** Describes the queued payments of `firm`, or only those of `account`. @type {(firm: number, account?: string) => Promise<Field[]>} */
export async function describeQueue(firm, account) {
  let page = await fetchQueuePage(firm);
  const payments = [...page.payments];
  for (let pageCount = 1; page.next && pageCount < MAX_QUEUE_PAGES; pageCount++) {
    page = await fetchQueuePage(firm, page.next);
    payments.push(...page.payments);
  }
  const selected = payments.filter(({ transfer }) => account === undefined || transfer.debit_account === account).sort(compareQueued);
  const exponents = await fetchExponents();
  const count = page.next ? `${selected.length} among the firm's ${payments.length} earliest deadlines; dovetail queue list shows all` : `${selected.length} at height ${page.height}`;
  return [
    ['Queued payments', selected.length > MAX_QUEUE_ROWS ? `${count}. The first ${MAX_QUEUE_ROWS} follow.` : count],
    ...selected.slice(0, MAX_QUEUE_ROWS).map(/** @returns {Field} */ ({ transfer }) => [
      `${transfer.debit_account}, ${transfer.priority ?? 'normal'}`,
      `${formatMoney(transfer.amount, transfer.currency, exponents)} to ${transfer.credit_account}, until ${new Date(transfer.queue_until_ms ?? 0).toISOString()}: ${firm}/${transfer.id}`,
    ]),
  ];
}

/** @type {(firm: number, id: string) => Promise<Field[]>} */
export async function describeAccount(firm, id) {
  const [{ currency, balance, credit_limit: creditLimit, reserved = '0', closed, suspended, height }, exponents] = await Promise.all([fetchAccount(id), fetchExponents()]);
  /** @param {string | bigint} amount */
  const format = (amount) => formatMoney(amount, currency, exponents);
  return [
    ['Account', `${id}${closed ? ' (closed)' : ''} at height ${height}`], ['Balance', format(balance)], ['Credit limit', format(creditLimit)], ['Reserved', format(reserved)],
    ['Available', suspended ? 'none, because the firm is suspended' : format(BigInt(balance) - BigInt(reserved))], ...(await describeQueue(firm, id)),
  ];
}
