// The transactions of protocol version 2: returns, groups, funding and defunding.
import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import { checkFormat, defineBytes, defineData, defineList, defineStruct, hash, time, u8, u16, u32, type Parsed } from './codec.js';
import { computeDigest } from './digest.js';
import type { Network } from './network.js';
import { EXTERNAL_ACCOUNT, headerCodec, plainTransferCodec, transferCodec, type ProvenEntry, type Transfer } from './structures.js';
import { signEnvelope, type TransactionRequest } from './transaction.js';

const MAX_GROUP_LEGS = 64;
export const RETURNABLE_KINDS = new Set<Transfer['kind']>([undefined, 'leg', 'post', 'queueable', 'settlement']);

const approvalCodec = defineStruct({ firm: u16, public_key: defineBytes(32), signature: defineBytes(64) });
const legsCodec = defineList(plainTransferCodec, MAX_GROUP_LEGS);
const attachmentsCodec = defineStruct({
  approvals: defineList(approvalCodec, MAX_GROUP_LEGS),
  originals: defineList(defineStruct({ header: defineData(2048), index: u32, salt: hash, path: defineList(hash, 32), is_extended: u8, transfer: transferCodec }), 64),
});

/** A firm's signature on a group. */
export type Approval = Parsed<typeof approvalCodec>;

export type Signer = Omit<TransactionRequest, 'transfers'>;

export interface ReturnRequest extends Signer {
  readonly id: string;
  /** The result of Client.getProof, or of Client.getEndingProof for a reservation or a payment that was queued. */
  readonly original: ProvenEntry;
  /** The default is the whole amount of the original. */
  readonly amount?: string;
  readonly reference?: string;
}

export interface AgentRequest extends Signer {
  readonly kind: 'funding' | 'defunding';
  readonly id: string;
  readonly account: string;
  readonly currency: string;
  readonly amount: string;
  readonly reference?: string;
}

/** Transfers that all settle, or none of which does. `firm` is the one that signs. */
export interface GroupRequest extends Signer {
  readonly legs: TransactionRequest['transfers'];
}

export function signExtended(network: Network, secretKey: Uint8Array, signer: Signer, transfers: readonly object[], attachments: object): Uint8Array {
  const encodedAttachments = attachmentsCodec.encode(attachmentsCodec.parse(attachments, 'transaction'));
  return signEnvelope(network, secretKey, signer, defineList(transferCodec, 1024).parse(transfers, 'transaction.transfers'), encodedAttachments);
}

export function getFirm(account: string): number {
  return Number.parseInt(account.slice(1));
}

/** Returns the transaction with which the firm that received a transfer pays it back. */
export function signReturn(network: Network, secretKey: Uint8Array, request: ReturnRequest): Uint8Array {
  const { header, entry } = request.original;
  const { transfer: original } = entry;
  checkFormat(entry.result === 'settled', 'original.entry.result', 'settled');
  checkFormat(RETURNABLE_KINDS.has(original.kind), 'original.entry.transfer', 'a plain transfer, a leg, a post, a queueable transfer or a settlement');
  checkFormat(getFirm(original.credit_account) === request.firm, 'firm', `that of ${original.credit_account}`);
  const transfer = {
    id: request.id, debit_account: original.credit_account, credit_account: original.debit_account, currency: original.currency,
    amount: request.amount ?? original.amount, reference: request.reference, kind: 'return', return_of: original.reservation ?? original.id,
  };
  const proof = {
    header: Buffer.from(headerCodec.encode(header)).toString('base64'), index: entry.position.index, salt: entry.salt, path: entry.path,
    is_extended: Number(original.kind !== undefined), transfer: original,
  };
  return signExtended(network, secretKey, request, [transfer], { originals: [proof] });
}

/** Returns the transaction with which a settlement agent funds or defunds an account. */
export function signAgentTransfer(network: Network, secretKey: Uint8Array, request: AgentRequest): Uint8Array {
  const { kind, id, account, currency, amount, reference } = request;
  checkFormat(kind === 'funding' || kind === 'defunding', 'kind', 'funding or defunding');
  const [debit, credit] = kind === 'funding' ? [EXTERNAL_ACCOUNT, account] : [account, EXTERNAL_ACCOUNT];
  return signExtended(network, secretKey, request, [{ id, debit_account: debit, credit_account: credit, currency, amount, reference, kind }], {});
}

function parseGroup(network: Network, request: GroupRequest): { legs: Transfer[]; groupHash: string } {
  const legs = legsCodec.parse(request.legs, 'legs');
  checkFormat(legs.length >= 2, 'legs', 'an array of at least 2 transfers');
  checkFormat(legs.some((leg) => getFirm(leg.debit_account) === request.firm), 'firm', 'one that a leg debits');
  return { legs, groupHash: computeDigest(network.genesisHash, 'group', legsCodec.encode(legs)) };
}

/** Returns the approval with which another firm of the group can settle it until its expiry. */
export function approveGroup(network: Network, secretKey: Uint8Array, request: GroupRequest): Approval {
  const { groupHash } = parseGroup(network, request);
  const digest = computeDigest(network.genesisHash, 'group-approval', u16.encode(request.firm), groupHash, time.encode(time.parse(request.expiryMs, 'expiryMs')));
  return { firm: request.firm, public_key: bytesToHex(ed25519.getPublicKey(secretKey)), signature: bytesToHex(ed25519.sign(hexToBytes(digest), secretKey)) };
}

/** Returns the transaction of a group. `approvals` has one of each other firm that a leg debits, in any order. */
export function signGroup(network: Network, secretKey: Uint8Array, request: GroupRequest, approvals: readonly Approval[]): Uint8Array {
  const { legs, groupHash } = parseGroup(network, request);
  const transfers = legs.map((leg, index) => ({ ...leg, kind: 'leg', group: { hash: groupHash, leg_index: index, leg_count: legs.length } }));
  const otherApprovals = approvals.filter(({ firm }) => firm !== request.firm).toSorted((left, right) => left.firm - right.firm);
  return signExtended(network, secretKey, request, transfers, { approvals: otherApprovals });
}
