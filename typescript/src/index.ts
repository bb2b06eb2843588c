export { createGenesisHead, verifyChain, verifyRecord, type ChainHead } from './chain.js';
export { ApiError, Client, UnknownOutcomeError, type Outcome, type Status, type TransferRecord } from './client.js';
export { VerificationError, type FailureCode } from './errors.js';
export { computeEpoch, parseGenesis, type Network, type ValidatorSet } from './network.js';
export { verifyReceipt } from './receipt.js';
export { approveGroup, signAgentTransfer, signGroup, signReturn, type AgentRequest, type Approval, type GroupRequest, type ReturnRequest } from './settlement.js';
export type { Certificate, CertifiedBlock, ChainRecord, Entry, Header, HistoryProof, NetworkParameters, ProvenEntry, Receipt, Snapshot, Transfer } from './structures.js';
export { parseSecretKey, signTransaction, type TransactionRequest } from './transaction.js';
export { UntrustedServerError, type TlsOptions } from './transport.js';
