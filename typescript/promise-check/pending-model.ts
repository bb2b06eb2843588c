// Executes the ledger's entries by the rules of docs/results.md, for open accounts in one currency without a credit limit.
import { createHash } from 'node:crypto';
import type { Transfer } from '../src/index.js';
import { formatKey, getFirm, INITIAL_BALANCE, type Position } from './history.js';
import { PENDING_ACCOUNTS, type LedgerBlock, type LedgerEntry } from './pending-history.js';

const PRIORITY_RANKS = { urgent: 0, normal: 1, low: 2 };
/** An account's normal payments precede none while it has more of them. */
const MAX_ORDERED_PAYMENTS = 32;

export interface Funds {
  balance: bigint;
  reserved: bigint;
}

export interface PendingTransfer {
  transfer: Transfer;
  position: Position;
  ending?: LedgerEntry;
}

export function comparePositions(left: Position, right: Position): number {
  return left.height - right.height || left.index - right.index;
}

export function isLedgerWritten(transfer: Transfer | undefined): boolean {
  return transfer?.kind === 'release' || transfer?.kind === 'settlement' || transfer?.kind === 'discard';
}

/** Returns the key of the pending transfer that `transfer` starts, or tries to end. */
export function getPendingKey(transfer: Transfer): string {
  return formatKey(getFirm(transfer.debit_account), transfer.reservation ?? transfer.queued_payment ?? transfer.id);
}

function getDeadline({ reserve_until_ms: reserveUntilMs, queue_until_ms: queueUntilMs }: Transfer): number {
  return reserveUntilMs ?? queueUntilMs ?? Infinity;
}

function isEarlierInQueue(first: PendingTransfer, second: PendingTransfer): boolean {
  const [firstRank = 0, secondRank = 0] = [first, second].map(({ transfer }) => PRIORITY_RANKS[transfer.priority ?? 'normal']);
  return (firstRank - secondRank || comparePositions(first.position, second.position)) < 0;
}

export class PendingModel {
  /** The entries that break an execution rule. */
  readonly violations: string[] = [];
  /** By the payer and ID. */
  readonly pendingTransfers = new Map<string, PendingTransfer>();
  /** The signed entries, by their firm and ID. */
  readonly signedEntries = new Map<string, LedgerEntry>();
  /** Each start and ending of a pending transfer, in ledger order. */
  readonly events: { entry: LedgerEntry; pending: PendingTransfer }[] = [];
  /** The funds of each account after each height. */
  readonly fundsByHeight: Map<string, Funds>[] = [];
  /** The number of settlements that their payer's funds alone did not cover. */
  offsetCount = 0;
  readonly #funds = new Map(PENDING_ACCOUNTS.map((account): [string, Funds] => [account, { balance: INITIAL_BALANCE, reserved: 0n }]));
  readonly #open = new Set<PendingTransfer>();

  constructor(blocks: readonly LedgerBlock[]) {
    this.fundsByHeight.push(structuredClone(this.#funds));
    for (const block of blocks) this.#executeBlock(block);
  }

  #executeBlock({ height, timestampMs, entries }: LedgerBlock): void {
    const settled: PendingTransfer[] = [];
    const changedAccounts = new Set<string>();
    for (const entry of entries) {
      const { transfer, result } = entry;
      const key = formatKey(entry.firm, entry.id);
      if (!isLedgerWritten(transfer)) {
        if (this.signedEntries.has(key)) this.violations.push(`${key} has a second position: ${JSON.stringify(entry)}`);
        else this.signedEntries.set(key, entry);
      }
      if (!transfer) continue;
      const target = this.pendingTransfers.get(getPendingKey(transfer));
      const open = target?.ending ? undefined : target;
      const expected = this.#computeResult({ transfer, position: entry.position }, open, timestampMs);
      if (result !== expected) this.violations.push(`expected ${expected} at time ${timestampMs}: ${JSON.stringify(entry)}`);
      this.#applyEntry(entry, transfer, open);
      if (transfer.kind === 'settlement' && open) settled.push(open);
      if (transfer.kind !== 'message') changedAccounts.add(transfer.debit_account).add(transfer.credit_account);
    }
    for (const account of PENDING_ACCOUNTS) {
      if (this.#getAvailable(account) < 0n) this.violations.push(`${account} has ${this.#getAvailable(account)} available after block ${height}`);
    }
    for (const pending of settled) {
      if (this.#isPreceded(pending, settled)) this.violations.push(`${getPendingKey(pending.transfer)} settled in block ${height} before a payment that precedes it`);
    }
    for (const pending of this.#open) {
      const { transfer } = pending;
      if (getDeadline(transfer) < timestampMs) this.violations.push(`${getPendingKey(transfer)} is open after block ${height}, which is past its deadline`);
      // Funds that a settlement brings are used in the next block.
      const isPayable = transfer.kind === 'queueable' && !changedAccounts.has(transfer.debit_account) && this.#isCovered(transfer) && !this.#isPreceded(pending);
      if (isPayable) this.violations.push(`${getPendingKey(transfer)} is queued after block ${height}, although its funds sufficed before it`);
    }
    this.fundsByHeight.push(structuredClone(this.#funds));
  }

  #computeResult(candidate: PendingTransfer, open: PendingTransfer | undefined, timestampMs: number): string {
    const { transfer } = candidate;
    const { kind } = transfer;
    if (kind === 'message') return 'delivered';
    // A connector's marker names accounts that do not exist.
    if (!this.#funds.has(transfer.debit_account)) return 'unknown_debit_account';
    if (getDeadline(transfer) < timestampMs) return 'deadline_passed';
    // The workload sends only returns that their originals cover.
    if (kind === undefined || kind === 'return') return this.#isCovered(transfer) ? 'settled' : 'insufficient_funds';
    if (kind === 'reservation') return this.#isCovered(transfer) ? 'reserved' : 'insufficient_funds';
    if (kind === 'queueable') return this.#isCovered(transfer) && !this.#isPreceded(candidate) ? 'settled' : 'queued';

    const endsReservation = kind === 'post' || kind === 'void' || kind === 'release';
    const isKnown = open?.transfer.kind === (endsReservation ? 'reservation' : 'queueable')
      && open.transfer.debit_account === transfer.debit_account && open.transfer.credit_account === transfer.credit_account;
    if (!isKnown) return endsReservation ? 'unknown_reservation' : 'unknown_queued_payment';
    const excess = BigInt(transfer.amount) - BigInt(open.transfer.amount);
    const isDue = getDeadline(open.transfer) < timestampMs;
    if (kind === 'release' || kind === 'discard') return isDue && excess === 0n ? 'timed_out' : 'no entry';
    if (isDue) return 'deadline_passed';
    if (kind === 'post' ? excess > 0n : excess !== 0n) return 'amount_mismatch';
    if (kind === 'void') return 'voided';
    if (kind === 'cancellation') return 'cancelled';
    const isLocked = open.transfer.hash_lock !== undefined && open.transfer.hash_lock !== createHash('sha256').update(transfer.preimage ?? '', 'hex').digest('hex');
    return isLocked ? 'wrong_preimage' : 'settled';
  }

  #applyEntry(entry: LedgerEntry, transfer: Transfer, open: PendingTransfer | undefined): void {
    const [payer, payee] = [this.#funds.get(transfer.debit_account), this.#funds.get(transfer.credit_account)];
    if (!payer || !payee) return;
    if (entry.result === 'reserved' || entry.result === 'queued') {
      const pending = { transfer, position: entry.position };
      this.pendingTransfers.set(getPendingKey(transfer), pending);
      this.#open.add(pending);
      this.events.push({ entry, pending });
      if (entry.result === 'reserved') payer.reserved += BigInt(transfer.amount);
    } else if (open && ['settled', 'voided', 'cancelled', 'timed_out'].includes(entry.result)) {
      open.ending = entry;
      this.#open.delete(open);
      this.events.push({ entry, pending: open });
      if (open.transfer.kind === 'reservation') payer.reserved -= BigInt(open.transfer.amount);
    }
    if (entry.result !== 'settled') return;
    if (transfer.kind === 'settlement' && !this.#isCovered(transfer)) this.offsetCount++;
    payer.balance -= BigInt(transfer.amount);
    payee.balance += BigInt(transfer.amount);
  }

  #getAvailable(account: string): bigint {
    const funds = this.#funds.get(account);
    return funds ? funds.balance - funds.reserved : 0n;
  }

  #isCovered(transfer: Transfer): boolean {
    return BigInt(transfer.amount) <= this.#getAvailable(transfer.debit_account);
  }

  /** `settled` has the payments that were queued together with the open ones. */
  #isPreceded(pending: PendingTransfer, settled: readonly PendingTransfer[] = []): boolean {
    const queue = [...this.#open, ...settled].filter(({ transfer }) => transfer.kind === 'queueable' && transfer.debit_account === pending.transfer.debit_account);
    const isNormalOrdered = queue.filter(({ transfer }) => transfer.priority === undefined).length <= MAX_ORDERED_PAYMENTS;
    return queue.some((other) => !other.ending && (other.transfer.priority === 'urgent' || (other.transfer.priority === undefined && isNormalOrdered)) && isEarlierInQueue(other, pending));
  }
}
