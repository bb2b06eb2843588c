// The record of a run with reservations, queued payments and observers.
import type { Transfer } from '../src/index.js';
import type { FlowHistory } from './flow-history.js';
import type { CheckpointSync, Exchange, History, Position } from './history.js';

export const PENDING_FIRMS = [0, 2, 3];
/** They are few, so that transfers compete for their funds. */
export const SHARED_ACCOUNTS = PENDING_FIRMS.flatMap((firm) => [0, 1, 2, 3].map((accountNumber) => `F${firm}-${accountNumber}`));
/** These owe each other more than they hold, in a cycle. */
export const CYCLE_ACCOUNTS = PENDING_FIRMS.map((firm) => `F${firm}-4`);
export const CONNECTOR_FIRMS = [0, 2];
export const BULK_ACCOUNT_NUMBER = 5;
export const RECALL_ACCOUNT_NUMBER = 6;
export const PENDING_ACCOUNTS = [...SHARED_ACCOUNTS, ...CYCLE_ACCOUNTS, ...CONNECTOR_FIRMS.flatMap((firm) => [`F${firm}-${BULK_ACCOUNT_NUMBER}`, `F${firm}-${RECALL_ACCOUNT_NUMBER}`])];

/** The entry at a position. An operation has no transfer. */
export interface LedgerEntry {
  firm: number;
  id: string;
  result: string;
  position: Position;
  transfer?: Transfer;
}

export interface LedgerBlock {
  height: number;
  timestampMs: number;
  entries: LedgerEntry[];
}

/** One request to a connector about the pending transfer `firm`/`id`. Requests with equal `firm`, `id` and `step` are retries. */
export interface ConnectorCall {
  firm: number;
  id: string;
  step: 'start' | 'post' | 'void' | 'cancel' | 'status';
  connector: number;
  startMs: number;
  endMs: number;
  /** 0 if no complete response arrived. */
  httpStatus: number;
  body: { status?: string | number; result?: string; code?: string; position?: Position; settled_amount?: string };
}

export interface PendingHistory {
  genesis: unknown;
  /** The `validator` of an exchange is an observer if it is one of `observerIndexes`. */
  exchanges: Exchange[];
  observerIndexes: number[];
  connectorCalls: ConnectorCall[];
  flows: FlowHistory;
  /** From height 1 to the greatest that any response showed. */
  blocks: LedgerBlock[];
  checkpointSyncs: CheckpointSync[];
  exits: History['exits'];
}
