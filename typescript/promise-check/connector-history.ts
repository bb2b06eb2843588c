// The record of one run of the connector workload.
import type { Fault, History, Movement, Position } from './history.js';

export type Format = 'json' | 'iso';

/** One content that a caller sent under an idempotency key. No two instructions of a run have one `amount`. */
export interface Instruction {
  firm: number;
  payee: number;
  format: Format;
  /** A version 4 UUID, and so the transfer ID, except for the `RtrId` of a pacs.004. */
  key: string;
  /** In minor units. */
  amount: number;
  /** The key of the payment that this instruction returns. */
  returnOf?: string;
}

/** `refused` is final and has no position. `open` is every answer after which the caller must ask again, and the lack of one. */
export type Verdict = 'settled' | 'rejected' | 'conflict' | 'refused' | 'open';

export interface Answer {
  /** An index into `instructions`. A status request is about its key, whatever the content. */
  instruction: number;
  isStatusRequest: boolean;
  connector: number;
  verdict: Verdict;
  position?: Position;
  /** The HTTP status and the start of the body. */
  text: string;
}

/** A payment or return of `ReferenceWorkload`. No two have one `amount`. */
export interface Subject {
  /** An `unmatched_return` names no single original. A `lost` payment is never sent. */
  kind: 'resubmitted' | 'payment' | 'return' | 'unmatched_return' | 'lost';
  firm: number;
  payee: number;
  amount: number;
  originalAmount?: number;
}

export interface MessageExchange extends Pick<Answer, 'verdict' | 'position' | 'text'> {
  /** The subject's. */
  amount: number;
  kind: 'submission' | 'resubmission' | 'status';
  /** The index of the connector's only validator, or -1 if it has several. */
  validator: number;
  startMs: number;
  endMs: number;
  isAnswered: boolean;
}

export interface ConnectorHistory {
  /** `debits` has those of its firms to other firms. */
  references: { subjects: Subject[]; exchanges: MessageExchange[]; debits: Movement[] };
  instructions: Instruction[];
  answers: Answer[];
  faults: Fault[];
  connectorKillCount: number;
  /** The ends of validators and connectors that the run did not request. */
  exits: History['exits'];
  /** Every debit in the final ledger. */
  debits: Movement[];
  /** The final ledger's entry for each key that is a transfer ID, by `formatKey`. */
  entries: Record<string, { position: Position; result: string; amount: string }>;
}
