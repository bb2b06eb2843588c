// The transactions of protocol version 5: reservations and queueable transfers, and the entries that end them.
import { checkFormat, id } from './codec.js';
import { checkRule } from './errors.js';
import type { Network } from './network.js';
import { verifyReceipt } from './receipt.js';
import { getFirm, signExtended, type Signer } from './settlement.js';
import type { Entry, Priority, Transfer } from './structures.js';
import type { TransactionRequest } from './transaction.js';

type Payment = TransactionRequest['transfers'][number];

export interface Reservation extends Payment {
  /** The deadline, in ledger time. */
  readonly reserve_until_ms: number;
  /** The SHA-256 of the 32-byte preimage that the post needs, in hexadecimal. */
  readonly hash_lock?: string;
}

export interface QueueableTransfer extends Payment {
  /** The deadline, in ledger time. */
  readonly queue_until_ms: number;
  readonly priority?: Priority;
}

/** `id` is a new ID of the payee's firm. A post's default `amount` is that of the reservation. */
export type ReservationAnswer = { readonly id: string; readonly reservation: Payment; readonly reference?: string } & (
  | { readonly kind: 'post'; readonly amount?: string; readonly preimage?: string }
  | { readonly kind: 'void' }
);

/** `id` is a new ID of the payer's firm. */
export interface Cancellation {
  readonly id: string;
  readonly payment: Payment;
  readonly reference?: string;
}

const ENDING_RESULTS: Partial<Record<NonNullable<Transfer['kind']>, readonly Entry['result'][]>> = {
  post: ['settled'], void: ['voided'], release: ['timed_out', 'voided'], cancellation: ['cancelled'], settlement: ['settled'], discard: ['timed_out', 'cancelled'],
};

/** Returns the fields that an ending shares with its pending transfer. */
function selectTerms({ debit_account, credit_account, currency, amount }: Payment): Omit<Payment, 'id'> {
  return { debit_account, credit_account, currency, amount };
}

export function signReservations(network: Network, secretKey: Uint8Array, signer: Signer, reservations: readonly Reservation[]): Uint8Array {
  return signExtended(network, secretKey, signer, reservations.map((reservation) => ({ ...reservation, kind: 'reservation' })), {});
}

/** Returns the transaction with which the payee's firm posts or voids reservations. */
export function signReservationAnswers(network: Network, secretKey: Uint8Array, signer: Signer, answers: readonly ReservationAnswer[]): Uint8Array {
  const transfers = answers.map(({ reservation, ...answer }) => {
    checkFormat(getFirm(reservation.credit_account) === signer.firm, 'firm', `that of ${reservation.credit_account}`);
    checkFormat(answer.kind === 'post' || answer.kind === 'void', 'kind', 'post or void');
    return { ...selectTerms(reservation), ...answer, amount: ('amount' in answer ? answer.amount : undefined) ?? reservation.amount, reservation: reservation.id };
  });
  return signExtended(network, secretKey, signer, transfers, {});
}

export function signQueueableTransfers(network: Network, secretKey: Uint8Array, signer: Signer, transfers: readonly QueueableTransfer[]): Uint8Array {
  return signExtended(network, secretKey, signer, transfers.map((transfer) => ({ ...transfer, kind: 'queueable' })), {});
}

export function signCancellations(network: Network, secretKey: Uint8Array, signer: Signer, cancellations: readonly Cancellation[]): Uint8Array {
  const transfers = cancellations.map(({ payment, ...cancellation }) => ({ ...selectTerms(payment), ...cancellation, kind: 'cancellation', queued_payment: payment.id }));
  return signExtended(network, secretKey, signer, transfers, {});
}

/**
 * As verifyReceipt, and also checks that the entry is the ending of the pending transfer `transferId` of the paying firm `firm`.
 * A rejected post, void or cancellation ends nothing. Money moved only if the result is `settled`, and then by the entry's amount.
 */
export function verifyEndingReceipt(network: Network, json: unknown, firm: number, transferId: string, trust?: Parameters<typeof verifyReceipt>[2]): Entry {
  const entry = verifyReceipt(network, json, trust);
  const { transfer, result } = entry;
  const isEnding = transfer.kind !== undefined && ENDING_RESULTS[transfer.kind]?.includes(result) === true;
  checkRule(isEnding, 'invalid_entry_proof', `an entry of kind ${transfer.kind ?? 'plain'} with result ${result} is no ending`);
  const [endedKey, expectedKey] = [`${getFirm(transfer.debit_account)}/${transfer.reservation ?? transfer.queued_payment ?? transfer.id}`, `${firm}/${id.parse(transferId, 'transferId')}`];
  checkRule(endedKey === expectedKey, 'invalid_entry_proof', `the entry ends ${endedKey}, expected ${expectedKey}`);
  return entry;
}
