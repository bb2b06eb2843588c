import { createPrivateKey } from 'node:crypto';
import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToHex, concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import { checkFormat, defineList, u8, u16 } from './codec.js';
import { computeDigest } from './digest.js';
import type { Network } from './network.js';
import { EXTERNAL_ACCOUNT, hasFieldsOfKind, plainTransferCodec, predecessorCodec, transactionPrefixCodec, transferCodec, type PlainTransfer, type Transfer } from './structures.js';

const MAX_TRANSACTION_BYTES = 65_536;
const MAX_TRANSFERS = 1024;
const MAX_QUEUEABLE_AMOUNT = 2n ** 50n;

export interface TransactionRequest {
  readonly firm: number;
  /** A block with a later timestamp gives the transaction no position. */
  readonly expiryMs: number;
  /** From protocol version 5, the transaction takes positions only after this ID of its firm has one. To send a skipped one again, change `nonce`. */
  readonly predecessor?: { readonly id: string; readonly nonce: number } | undefined;
  /** `amount` is a decimal count of minor units, and `reference` is base64. */
  readonly transfers: readonly (Omit<PlainTransfer, 'reference'> & { reference?: string })[];
}

/** Returns the 32-byte RFC 8032 private key in the content of a firm's PKCS #8 PEM key file. */
export function parseSecretKey(pem: string): Uint8Array {
  const key = createPrivateKey(pem);
  const seed = key.asymmetricKeyType === 'ed25519' ? key.export({ format: 'jwk' }).d : undefined;
  if (seed === undefined) throw new TypeError(`the private key has type ${key.asymmetricKeyType}, expected ed25519`);
  return Buffer.from(seed, 'base64url');
}

/** Also checks that the transfer has the fields of its kind, and no others. */
export function obeysTransferLimits(transfer: Transfer): boolean {
  const { kind, debit_account: debit, credit_account: credit } = transfer;
  if (!hasFieldsOfKind(transfer)) return false;
  if (kind === 'queueable' && BigInt(transfer.amount) > MAX_QUEUEABLE_AMOUNT) return false;
  if (kind === 'funding' && debit !== EXTERNAL_ACCOUNT) return false;
  if (kind === 'defunding' && credit !== EXTERNAL_ACCOUNT) return false;
  if (kind === 'message') return transfer.amount === '0' && transfer.currency === 'XXX' && debit.endsWith('-0') && credit.endsWith('-0') && debit !== credit;
  return BigInt(transfer.amount) > 0n && debit !== credit;
}

export function hashTransfer(network: Network, firm: number, transfer: Transfer): string {
  return computeDigest(network.genesisHash, transfer.kind === undefined ? 'transfer' : 'extended-transfer', u16.encode(firm), transferCodec.encode(transfer));
}

/** Returns the signed encoding of a transaction. An invalid request throws VerificationError with the code `malformed`. */
export function signTransaction(network: Network, secretKey: Uint8Array, request: TransactionRequest): Uint8Array {
  return signEnvelope(network, secretKey, request, defineList(plainTransferCodec, MAX_TRANSFERS).parse(request.transfers, 'transaction.transfers'));
}

/** Signs parsed transfers. With `encodedAttachments`, the transaction has format version 2. */
export function signEnvelope(
  network: Network, secretKey: Uint8Array, signer: Omit<TransactionRequest, 'transfers'>, transfers: Transfer[], encodedAttachments?: Uint8Array,
): Uint8Array {
  const fields = {
    network_tag: network.genesisHash.slice(0, 8),
    firm: signer.firm,
    public_key: bytesToHex(ed25519.getPublicKey(secretKey)),
    expiry_ms: signer.expiryMs,
  };
  checkFormat(transfers.length > 0, 'transaction.transfers', 'a nonempty array');
  for (const [index, transfer] of transfers.entries()) {
    checkFormat(obeysTransferLimits(transfer), `transaction.transfers[${index}]`, 'a positive amount, at most 2^50 if it is queueable, between two different accounts, or a message for another firm');
  }
  const encodedBody = concatBytes(
    signer.predecessor === undefined ? new Uint8Array() : concatBytes(u8.encode(3), predecessorCodec.encode(predecessorCodec.parse(signer.predecessor, 'transaction.predecessor'))),
    u8.encode(encodedAttachments === undefined ? 1 : 2),
    transactionPrefixCodec.encode(transactionPrefixCodec.parse(fields, 'transaction')),
    encodedAttachments ?? new Uint8Array(),
    defineList(transferCodec, MAX_TRANSFERS).encode(transfers),
  );
  const digest = computeDigest(network.genesisHash, 'transaction', encodedBody);
  const encoded = concatBytes(encodedBody, ed25519.sign(hexToBytes(digest), secretKey));
  checkFormat(encoded.length <= MAX_TRANSACTION_BYTES, 'transaction', `at most ${MAX_TRANSACTION_BYTES} bytes, not ${encoded.length}`);
  return encoded;
}
