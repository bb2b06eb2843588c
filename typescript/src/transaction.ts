import { createPrivateKey } from 'node:crypto';
import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToHex, concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import { checkFormat, u16 } from './codec.js';
import { computeDigest } from './digest.js';
import type { Network } from './network.js';
import { transactionBodyCodec, transferCodec, type Transfer } from './structures.js';

const MAX_TRANSACTION_BYTES = 65_536;

export interface TransactionRequest {
  readonly firm: number;
  /** A block with a later timestamp gives the transaction no position. */
  readonly expiryMs: number;
  /** `amount` is a decimal count of minor units, and `reference` is base64. */
  readonly transfers: readonly (Omit<Transfer, 'reference'> & { reference?: string })[];
}

/** Returns the 32-byte RFC 8032 private key in the content of a firm's PKCS #8 PEM key file. */
export function parseSecretKey(pem: string): Uint8Array {
  const key = createPrivateKey(pem);
  const seed = key.asymmetricKeyType === 'ed25519' ? key.export({ format: 'jwk' }).d : undefined;
  if (seed === undefined) throw new TypeError(`the private key has type ${key.asymmetricKeyType}, expected ed25519`);
  return Buffer.from(seed, 'base64url');
}

export function obeysTransferLimits(transfer: Transfer): boolean {
  return BigInt(transfer.amount) > 0n && transfer.debit_account !== transfer.credit_account;
}

export function hashTransfer(network: Network, firm: number, transfer: Transfer): string {
  return computeDigest(network.genesisHash, 'transfer', u16.encode(firm), transferCodec.encode(transfer));
}

/** Returns the signed encoding of a transaction. An invalid request throws VerificationError with the code `malformed`. */
export function signTransaction(network: Network, secretKey: Uint8Array, request: TransactionRequest): Uint8Array {
  const fields = {
    network_tag: network.genesisHash.slice(0, 8),
    firm: request.firm,
    public_key: bytesToHex(ed25519.getPublicKey(secretKey)),
    expiry_ms: request.expiryMs,
    transfers: request.transfers,
  };
  const body = transactionBodyCodec.parse(fields, 'transaction');
  checkFormat(body.transfers.length > 0, 'transaction.transfers', 'a nonempty array');
  for (const [index, transfer] of body.transfers.entries()) {
    checkFormat(obeysTransferLimits(transfer), `transaction.transfers[${index}]`, 'a positive amount between two different accounts');
  }
  const encodedBody = transactionBodyCodec.encode(body);
  const digest = computeDigest(network.genesisHash, 'transaction', encodedBody);
  const encoded = concatBytes(encodedBody, ed25519.sign(hexToBytes(digest), secretKey));
  checkFormat(encoded.length <= MAX_TRANSACTION_BYTES, 'transaction', `at most ${MAX_TRANSACTION_BYTES} bytes, not ${encoded.length}`);
  return encoded;
}
