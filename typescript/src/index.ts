export { createGenesisHead, verifyChain, verifyRecord, type ChainHead } from './chain.js';
export { ApiError, Client, UnknownOutcomeError } from './client.js';
export { parseEncryptionKey } from './envelope.js';
export { VerificationError, type FailureCode } from './errors.js';
export { signMessages, type Message } from './messages.js';
export { computeEpoch, parseGenesis, type Network, type ValidatorSet } from './network.js';
export {
  signCancellations, signQueueableTransfers, signReservationAnswers, signReservations, verifyEndingReceipt,
  type Cancellation, type QueueableTransfer, type Reservation, type ReservationAnswer,
} from './pending.js';
export { Recalls, type Recall, type RecallContent, type RecallRequest } from './recalls.js';
export { verifyReceipt } from './receipt.js';
export type { Account, OpenTransfer, Outcome, PendingFeedPage, Status, TransferRecord } from './responses.js';
export { approveGroup, signAgentTransfer, signGroup, signReturn, type AgentRequest, type Approval, type GroupRequest, type ReturnRequest, type Signer } from './settlement.js';
export type { Certificate, CertifiedBlock, ChainRecord, Entry, Header, HistoryProof, NetworkParameters, Priority, ProvenEntry, Receipt, Snapshot, Transfer } from './structures.js';
export { parseSecretKey, signTransaction, type TransactionRequest } from './transaction.js';
export { UntrustedServerError, type TlsOptions } from './transport.js';
