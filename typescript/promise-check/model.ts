import { computeEpoch, parseGenesis, type Network, type Transfer } from '../src/index.js';
import type { Snapshot } from '../src/structures.js';
import { ACCOUNTS_PER_FIRM, comparePositions, formatKey, getFirm, INITIAL_BALANCE, type Entry, type History, type Movement, type Operation, type Position } from './history.js';

export function formatTransfer({ id, debit_account: debit, credit_account: credit, currency, amount, reference, kind, return_of: originalId, group }: Transfer): string {
  return [id, debit, credit, currency, amount, reference, kind, originalId, group?.hash, group?.leg_index, group?.leg_count].join(' ');
}

export function formatEntry({ position, result, transfer }: Omit<Entry, 'firm'>): string {
  return `${position.height}.${position.index} ${result} ${formatTransfer(transfer)}`;
}

export function formatMovement({ position, timestamp_ms: timestamp, account, amount, balance, transfer }: Movement): string {
  return `${position.height}.${position.index} ${timestamp} ${account} ${amount} ${balance} ${transfer ? formatTransfer(transfer) : 'funding'}`;
}

export function getOrCreateList<K, V>(lists: Map<K, V[]>, key: K): V[] {
  const list = lists.get(key) ?? [];
  lists.set(key, list);
  return list;
}

/** The ledger that results from executing a history's final entries and operations in order, without using their reported results. */
export class Model {
  readonly network: Network;
  readonly orderedEntries: (Entry & { expectedResult: string })[] = [];
  readonly orderedOperations: (Operation & { position: Position; expectedResult: string })[] = [];
  readonly #entries = new Map<string, Entry>();
  /** The legs with a position, in order, by the hash of their group. */
  readonly groups = new Map<string, Entry[]>();
  readonly #legResults = new Map<Entry, string>();
  readonly #returnedAmounts = new Map<Entry, bigint>();
  readonly #accountMovements = new Map<string, Movement[]>();
  readonly #firmMovements = new Map<number, Movement[]>();

  constructor(private readonly history: History) {
    this.network = parseGenesis(history.genesis);
    const operations = history.operations.flatMap(({ position, ...operation }) => (position ? { ...operation, position } : []));
    for (const entry of history.entries.filter(({ transfer }) => transfer.group).sort((a, b) => comparePositions(a.position, b.position))) {
      getOrCreateList(this.groups, entry.transfer.group?.hash ?? '').push(entry);
    }
    for (const entry of [...history.entries, ...operations].sort(({ position: a }, { position: b }) => comparePositions(a, b))) {
      if ('proposal' in entry) {
        this.orderedOperations.push({ ...entry, expectedResult: this.#executeOperation(entry, entry.position) });
        continue;
      }
      this.#entries.set(formatKey(entry.firm, entry.transfer.id), entry);
      this.orderedEntries.push({ ...entry, expectedResult: this.#executeEntry(entry) });
    }
  }

  #executeEntry(entry: Entry): string {
    const { transfer, position } = entry;
    const result = transfer.kind === 'leg' ? this.#executeLeg(entry) : transfer.kind === 'return' ? this.#executeReturn(transfer) : this.#checkTransfer(transfer);
    if (result !== 'settled') return result;
    this.#addMovement(position, transfer.debit_account, -BigInt(transfer.amount), transfer);
    this.#addMovement(position, transfer.credit_account, BigInt(transfer.amount), transfer);
    return result;
  }

  /** `balanceChange` is that of the debit account by the earlier legs of a group. */
  #checkTransfer(transfer: Transfer, balanceChange = 0n): string {
    if (Number(transfer.debit_account.split('-')[1]) >= ACCOUNTS_PER_FIRM) return 'unknown_debit_account';
    if (Number(transfer.credit_account.split('-')[1]) >= ACCOUNTS_PER_FIRM) return 'unknown_credit_account';
    return this.getBalance(transfer.debit_account, Infinity) + balanceChange < BigInt(transfer.amount) ? 'insufficient_funds' : 'settled';
  }

  /** The first leg of a group decides the results of all. */
  #executeLeg(entry: Entry): string {
    const legs = this.groups.get(entry.transfer.group?.hash ?? '') ?? [];
    if (entry !== legs[0]) return this.#legResults.get(entry) ?? 'group_rejected';
    const changes = new Map<string, bigint>();
    for (const leg of legs) {
      const { debit_account: debit, credit_account: credit, amount } = leg.transfer;
      const result = this.#checkTransfer(leg.transfer, changes.get(debit));
      if (result !== 'settled') return this.#legResults.set(leg, result).get(entry) ?? 'group_rejected';
      changes.set(debit, (changes.get(debit) ?? 0n) - BigInt(amount)).set(credit, (changes.get(credit) ?? 0n) + BigInt(amount));
    }
    for (const leg of legs) this.#legResults.set(leg, 'settled');
    return 'settled';
  }

  #executeReturn(transfer: Transfer): string {
    const original = this.getOriginal(transfer);
    if (!original) return 'unknown_original';
    const returnedAmount = (this.#returnedAmounts.get(original) ?? 0n) + BigInt(transfer.amount);
    if (returnedAmount > BigInt(original.transfer.amount)) return 'return_exceeds_original';
    const result = this.#checkTransfer(transfer);
    if (result === 'settled') this.#returnedAmounts.set(original, returnedAmount);
    return result;
  }

  #executeOperation({ proposal, approvals }: Operation, position: Position): string {
    if (new Set(approvals.map(({ firm }) => firm)).size < approvals.length) return 'malformed_operation';
    if (proposal.sequence !== this.orderedOperations.filter(({ expectedResult }) => expectedResult === 'settled').length) return 'wrong_sequence';
    if (this.getTimestamp(position.height) > proposal.expiryMs) return 'proposal_expired';
    let [approvedStake, totalStake] = [0, 0];
    for (const [validator, stake] of this.getStakes(position.height).entries()) {
      totalStake += stake;
      if (approvals.some(({ firm, isValid }) => isValid && firm === this.network.genesisValidators.getValidator(validator).firm)) approvedStake += stake;
    }
    if (3 * approvedStake <= 2 * totalStake) return 'insufficient_approval';
    this.#addMovement(position, proposal.account, BigInt(proposal.amount));
    return 'settled';
  }

  #addMovement(position: Position, account: string, change: bigint, transfer?: Transfer): void {
    const balance = String(this.getBalance(account, Infinity) + change);
    const movement = { position, timestamp_ms: this.getTimestamp(position.height), account, amount: String(change), balance, transfer };
    this.getAccountMovements(account).push(movement);
    this.getFirmMovements(getFirm(account)).push(movement);
  }

  /** Returns the stakes, by validator ID, in the snapshot of the block at `height`. */
  getStakes(height: number): number[] {
    const stakes = (this.history.genesis as { snapshot: Snapshot }).snapshot.validators.map(({ stake }) => stake);
    for (const { proposal, position, expectedResult } of this.orderedOperations) {
      if (expectedResult === 'settled' && computeEpoch(this.network, position.height) + 2 <= computeEpoch(this.network, height)) stakes[proposal.validator] = proposal.stake;
    }
    return stakes;
  }

  getEntry(firm: number, id: string): Entry | undefined {
    return this.#entries.get(formatKey(firm, id));
  }

  /** Returns the entry that a return names. */
  getOriginal({ credit_account: payerAccount, return_of: originalId = '' }: Transfer): Entry | undefined {
    return this.getEntry(getFirm(payerAccount), originalId);
  }

  getAccountMovements(account: string): Movement[] {
    return getOrCreateList(this.#accountMovements, account);
  }

  getFirmMovements(firm: number): Movement[] {
    return getOrCreateList(this.#firmMovements, firm);
  }

  /** Returns the balance after the block at `height`. */
  getBalance(account: string, height: number): bigint {
    return BigInt(this.getAccountMovements(account).findLast(({ position }) => position.height <= height)?.balance ?? INITIAL_BALANCE);
  }

  /** Returns NaN if the chain has no block at `height`. */
  getTimestamp(height: number): number {
    return this.history.blocks[height - 1]?.header.timestamp_ms ?? NaN;
  }
}
