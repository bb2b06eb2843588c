import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { parseGenesis, type Approval, type ChainRecord, type FailureCode, type RecallRequest, type Receipt, type Snapshot, type Transfer } from '../src/index.js';

type TextFields<Name extends string> = Record<Name, string>;
type NumberFields<Name extends string> = Record<Name, number>;

export interface TransactionVector extends TextFields<'name' | 'secret_seed' | 'public_key' | 'signing_digest' | 'encoded'> {
  firm: number;
  expiry_ms: number;
  content_hashes: string[];
  salts: string[];
  transfers?: Transfer[];
  predecessor?: { id: string; nonce: number };
  operation?: { id: string; kind: number; payload: unknown; payload_encoded: string };
  proposal_digest?: string;
}

export interface SettlementVector extends TransactionVector {
  original?: unknown;
  legs?: Transfer[];
  approval?: Approval;
  approval_seed?: string;
}

interface Vectors {
  genesis: TextFields<'genesis_hash' | 'parameters_encoded' | 'possession_digest' | 'pre_genesis_hash' | 'snapshot_encoded' | 'snapshot_hash' | 'state_encoded'> & {
    public: { parameters: object; snapshot: Snapshot; state_hash: string };
    state: unknown;
  };
  transactions: TransactionVector[];
  ed25519: (TextFields<'name' | 'public_key' | 'digest' | 'signature'> & { valid: boolean })[];
  bls: TextFields<'digest' | 'public_key' | 'secret_key' | 'signature'>[];
  merkle: { leaves: string[]; paths: string[][]; root: string }[];
  seat_counts: (NumberFields<'expected_seats' | 'seats' | 'stake' | 'total_stake'> & { sample: string })[];
  sortition: (TextFields<'alpha' | 'beta' | 'priority' | 'proof' | 'result' | 'round_seed' | 'vrf_key'> &
    NumberFields<'period' | 'role' | 'seats' | 'step' | 'validator'>)[];
  chain: ChainRecord[];
  chain_digests: (TextFields<'certificate_encoded' | 'commit_digest' | 'committee_vote_digest' | 'hash' | 'header_encoded' | 'proposer_result' | 'round_seed' | 'seed_message'> & {
    height: number;
  })[];
  chain_cases: { name: string; prefix_length: number; records: unknown[]; height?: number; cause?: FailureCode }[];
  receipt_cases: { name: string; receipt: Receipt; checkpoint_height?: number; cause?: FailureCode }[];
  upgrade: TextFields<'description' | 'release' | 'state_hash'> & { version: number };
  upgrade_actions: { firm: number; action: Record<string, unknown>; encoded: string; digest?: string }[];
  upgrade_chain: Vectors['chain'];
  upgrade_chain_digests: Vectors['chain_digests'];
  upgrade_chain_cases: Vectors['chain_cases'];
  upgrade_receipt_cases: Vectors['receipt_cases'];
  settlement_transactions: SettlementVector[];
  settlement_receipt_cases: Vectors['receipt_cases'];
  history_chain: Vectors['chain'];
  history_chain_digests: Vectors['chain_digests'];
  history_chain_cases: Vectors['chain_cases'];
  history_receipt_cases: Vectors['receipt_cases'];
  version_4_chain: Vectors['chain'];
  version_4_chain_digests: Vectors['chain_digests'];
  version_4_chain_cases: Vectors['chain_cases'];
  version_4_receipt_cases: Vectors['receipt_cases'];
  recall_contents: { content: RecallRequest; encoded: string }[];
  pending_transactions: TransactionVector[];
  pending_receipt_cases: Vectors['receipt_cases'];
  ledger_endings: (TextFields<'name' | 'content_hash' | 'salt'> & { firm: number; position: NumberFields<'height' | 'index'>; transfer: Transfer })[];
  version_5_actions: Vectors['upgrade_actions'];
  version_5_chain: Vectors['chain'];
  version_5_chain_digests: Vectors['chain_digests'];
  version_5_chain_cases: Vectors['chain_cases'];
  version_5_receipt_cases: Vectors['receipt_cases'];
}

// The path is relative to the compiled file in dist/test.
export const vectors = JSON.parse(readFileSync(new URL('../../../docs/test-vectors.json', import.meta.url), 'utf8')) as Vectors;
export const network = parseGenesis(vectors.genesis.public);

export function getElement<T>(elements: readonly T[], index: number): T {
  const element = elements.at(index);
  assert(element !== undefined, `index ${index} is outside an array of ${elements.length} elements`);
  return element;
}

/** Returns a deep copy of `value` that `mutate` has changed. */
export function mutateCopy<T>(value: T, mutate: (copy: T) => unknown): T {
  const copy = structuredClone(value);
  mutate(copy);
  return copy;
}

/** Inverts the lowest bit of one byte of a hexadecimal string. */
export function flipBit(hex: string, byteIndex: number): string {
  const bytes = Buffer.from(hex, 'hex');
  bytes.writeUInt8(bytes.readUInt8(byteIndex) ^ 1, byteIndex);
  return bytes.toString('hex');
}
