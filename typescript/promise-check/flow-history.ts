// The record of the connector flows of the pending workload: recalls, bulk requests and instant payments.
import type { RecallContent } from '../src/index.js';
import type { Classification } from './connector-messages.js';
import type { Outcome, Position } from './history.js';

/** One response of a connector. The lack of a response is `open`. */
export interface Reply extends Classification {
  connector: number;
  /** The HTTP status and the end of the body. */
  text: string;
}

/** No two messages of a run have one `text`. */
export type MessageContent = Pick<RecallContent, 'type' | 'payer_firm' | 'original_id' | 'text'>;

/** One content that `sender` sent under `key`. */
export interface RecallInstruction {
  sender: number;
  key: string;
  content: MessageContent;
  replies: Reply[];
}

/** A delivered message of the final ledger, which the check has decrypted. */
export interface LedgerMessage {
  position: Position;
  sender: number;
  recipient: number;
  content: MessageContent;
}

/** An element of `GET /v1/recalls`. */
export interface ListedRecall extends Partial<MessageContent> {
  position: Position;
  original?: { position: Position; returned_amount: string };
  details_error?: string;
}

/** One body of `POST /v1/payment-batches`, whose payments debit one account. */
export interface BulkRequest {
  firm: number;
  ids: string[];
  /** True if every node had shown protocol version 5 before the first attempt. */
  requiresOrder: boolean;
  /** The outcomes of each response, in the order of `ids`. */
  responses: Outcome[][];
}

/** An `INST` pacs.008. `replies` has the responses to it, and to the payee's pacs.002. */
export interface InstantPayment {
  firm: number;
  id: string;
  decision: 'accept' | 'reject' | 'ignore';
  replies: Reply[];
}

export interface FlowHistory {
  recalls: RecallInstruction[];
  ledgerMessages: LedgerMessage[];
  /** All pages of each firm, which one cursor read at both of its connectors. */
  recallLists: { firm: number; elements: ListedRecall[] }[];
  bulkRequests: BulkRequest[];
  instantPayments: InstantPayment[];
  /** The requests that had no final response PROGRESS_TIMEOUT_MS after the last fault. */
  unfinishedRequests: string[];
}

export function createFlowHistory(): FlowHistory {
  return { recalls: [], ledgerMessages: [], recallLists: [], bulkRequests: [], instantPayments: [], unfinishedRequests: [] };
}
