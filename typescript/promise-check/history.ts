// The record of one run. Only the fields that the rules read are declared; bodies are stored whole.
import type { ChainRecord, OpenTransfer, Receipt, Transfer } from '../src/index.js';

export const INITIAL_BALANCE = 100_000_000n;
export const ACCOUNTS_PER_FIRM = 100;
/** The one firm that exceeds its allowance, and whose access key is revoked. */
export const FLOODING_FIRM = 1;
export const REVOCATION_ID = '00000000-0000-0000-0000-000000000001';

export interface Position {
  height: number;
  index: number;
}

/** One transfer's state, in the response to a submission or lookup. */
export interface Outcome {
  transfer_index?: number;
  status?: string | number;
  code?: string;
  result?: string;
  position?: Position;
  height?: number;
  ledger_time_ms?: number;
  transfer?: Transfer;
}

export interface Movement {
  position: Position;
  timestamp_ms: number;
  account: string;
  amount: string;
  balance: string;
  /** Absent for funding. */
  transfer?: Transfer;
}

export interface ProgressEvent {
  height: number;
  /** The number of movements that preceded it on its connection. */
  movementCount: number;
}

export type Block = ChainRecord & { hash: string };

export interface ResponseBody extends Outcome {
  results?: Outcome[];
  block_hash?: string;
  protocol_version?: number;
  round_interval_ms?: number;
  blocks?: Block[];
  snapshot?: Block['snapshot'];
  balance?: string;
  reserved?: string;
  reservations?: OpenTransfer[];
  payments?: OpenTransfer[];
  movements?: Movement[];
  progressEvents?: ProgressEvent[];
  next?: string;
  has_more?: boolean;
  transfers?: (Outcome & { transfer: Transfer })[];
  entries?: Movement[];
  to_height?: number;
  opening_balance?: string;
  closing_balance?: string;
  block?: Receipt['block'];
  entry?: Receipt['entry'];
  evidence?: unknown[];
  /** A hash of the `go_` and `process_` lines of /metrics. */
  resourceSample?: string;
}

export interface Submission {
  kind: 'submit';
  firm: number;
  expiryMs: number;
  transfers: Transfer[];
  /** False if the signature is wrong, or is that of a firm that does not own the debit account. */
  isAuthorized: boolean;
  /** True if the key is that of a KeyRotation. */
  hasTemporaryKey?: boolean;
  encoded: string;
  waitMs?: number;
}

export type Request =
  | { kind: 'entry'; height: number; index: number }
  | { kind: 'ending'; firm: number; id: string; waitMs: number }
  | { kind: 'ending_receipt'; firm: number; id: string }
  | { kind: 'open_transfers'; firm: number; list: 'incoming' | 'outgoing' | 'queue' }
  | { kind: 'pending_feed' | 'message_feed'; firm: number; cursor: string; offset: number; limit: number }
  | Submission
  | { kind: 'lookup' | 'receipt' | 'proof'; firm: number; id: string }
  | { kind: 'operation'; firm: number; id: string; encoded: string }
  | { kind: 'operation_lookup'; firm: number; id: string }
  | { kind: 'status' | 'evidence' | 'metrics' | 'readiness' }
  | { kind: 'snapshot'; epoch: number }
  | { kind: 'account'; account: string }
  | { kind: 'blocks'; from: number; limit: number }
  /** `offset` counts the firm's movements that the reader received before `cursor`. */
  | { kind: 'feed'; firm: number; cursor: string; offset: number }
  | { kind: 'rejections'; firm: number; cursor: string }
  | { kind: 'stream'; firm: number; lastEventId?: string }
  | { kind: 'statement'; account: string; fromHeight: number; toHeight?: number };

export interface Exchange {
  validator: number;
  request: Request;
  minHeight: number;
  /** Times are from getTimeMs. */
  startMs: number;
  endMs: number;
  /** 0 if no complete response arrived. */
  httpStatus: number;
  retryAfter?: string;
  /** The header Dovetail-Stale-Ms. */
  staleMs?: string;
  body: ResponseBody;
}

export type AccessStep = Pick<Exchange, 'httpStatus' | 'body'>;
/** The responses over TLS, and the final lookup of the revocation. */
export type AccessSteps = {
  [Name in 'thiefBeforeRevocation' | 'revocation' | 'thiefAfterRevocation' | 'revocationLookup' | 'thiefAtEnd' | 'ownReceipt' | 'foreignReceipt' | 'publicReceipt']?: AccessStep;
};

export interface Fault {
  description: string;
  /** True if no set of connected, running validators had more than two thirds of stake. */
  preventsQuorum: boolean;
  /** The indexes of the validators that were killed, paused or partitioned. */
  targets: number[];
  /** Present if no packet of the targets reached the others, which had a quorum. */
  isolation?: 'partition' | 'one_way_partition';
  startMs: number;
  endMs: number;
  /** The time from `endMs` until a validator showed a block with a later timestamp. */
  resumeMs: number;
  /** The time from `endMs` until every validator did. */
  recoveryMs: number;
}

/** The recovery of a validator that was wiped at `startMs`, on a chain that is long enough for a checkpoint sync. */
export interface CheckpointSync {
  validator: number;
  startMs: number;
  /** From the validator's log; 0 if it downloaded no checkpoint. */
  checkpointHeight: number;
}

/** A transfer with a certified position. */
export interface Entry {
  firm: number;
  transfer: Transfer;
  position: Position;
  result: string;
}

export type FileRow = Omit<Transfer, 'id'> & { id?: string };
export type RowResult = Transfer & { line: number; status: string; code?: string; position?: Position; run?: string };

/** One process of `dovetail transfer send --file`. */
export interface FileRun {
  /** In the order of this run's copy of the file. */
  rows: FileRow[];
  startMs: number;
  /** Nothing that this process signed has a later expiry. */
  expiryMs: number;
  /** The signal that was sent, unless the process ended first. */
  interruption?: string;
  /** A signal's name if that ended the process. */
  exitStatus: number | string | null;
  results: RowResult[];
  errorOutput: string;
}

export interface PaymentFile {
  /** The reference of every row, and the batch name. */
  name: string;
  firm: number;
  rows: FileRow[];
  dryRun?: FileRun;
  runs: FileRun[];
}

/** Funds `account` with `amount`, and sets the stake of `validator`. */
export interface Proposal {
  sequence: number;
  expiryMs: number;
  account: string;
  amount: string;
  validator: number;
  stake: number;
}

/** `position` and `result` are from the final lookup. */
export interface OperationRecord {
  firm: number;
  id: string;
  expiryMs: number;
  position?: Position;
  result?: string;
}

/** A governance operation. */
export interface Operation extends OperationRecord {
  proposal: Proposal;
  approvals: { firm: number; isValid: boolean }[];
}

export interface KeyRotation {
  /** The addition of a payment key, and its revocation if the addition settled. */
  operations: OperationRecord[];
  /** Everything that the key signed. */
  submissions: Submission[];
}

export interface History {
  genesis: unknown;
  /** The head before the first client started. The entries up to it are the key publications of `devnet up`. */
  setupHeight: number;
  exchanges: Exchange[];
  faults: Fault[];
  checkpointSyncs: CheckpointSync[];
  accessSteps: AccessSteps;
  /** The starts of validator processes, in order. */
  starts: { validator: number; timeMs: number }[];
  /** The ends of validator processes that the run did not request. */
  exits: { validator: number; logTail: string }[];
  /** The chain and each ID's position, read after the last fault and the last expiry. */
  blocks: Block[];
  entries: Entry[];
  operations: Operation[];
  paymentFiles: PaymentFile[];
  keyRotations: KeyRotation[];
}

/** The part of a history from which the promises about blocks are checked. */
export type ChainHistory = Pick<History, 'exchanges' | 'faults' | 'starts' | 'blocks'>;

/** Returns milliseconds since 1970, from a monotonic clock. */
export function getTimeMs(): number {
  return performance.timeOrigin + performance.now();
}

export function getFirm(account: string): number {
  return Number.parseInt(account.slice(1));
}

/** Returns the firm to which the ID of `transfer` belongs, in a transaction that `signingFirm` signed. */
export function getOwner(signingFirm: number, transfer: Transfer): number {
  return transfer.kind === 'leg' ? getFirm(transfer.debit_account) : signingFirm;
}

export function comparePositions(a: Position, b: Position): number {
  return a.height - b.height || a.index - b.index;
}

export function formatKey(firm: number, id: string): string {
  return `${firm}/${id}`;
}
