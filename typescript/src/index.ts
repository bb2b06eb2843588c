export { createGenesisHead, verifyChain, verifyRecord, type ChainHead } from './chain.js';
export { ApiError, Client, UnknownOutcomeError, type Outcome, type Status } from './client.js';
export { VerificationError, type FailureCode } from './errors.js';
export { computeEpoch, parseGenesis, type Network, type ValidatorSet } from './network.js';
export { verifyReceipt } from './receipt.js';
export type { Certificate, CertifiedBlock, ChainRecord, Entry, Header, NetworkParameters, Receipt, Snapshot, Transfer } from './structures.js';
export { parseSecretKey, signTransaction, type TransactionRequest } from './transaction.js';
