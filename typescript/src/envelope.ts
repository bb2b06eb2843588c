// The specification's encrypted references.
import { createCipheriv, createDecipheriv, createPrivateKey, randomBytes } from 'node:crypto';
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from '@hpke/core';
import { x25519 } from '@noble/curves/ed25519.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import { computeDigest } from './digest.js';
import type { Network } from './network.js';
import { plainTransferCodec, type Transfer } from './structures.js';

const MARKER = Buffer.of(0xff, 0x01);
const [KEY_ID_BYTES, ENCAPSULATED_KEY_BYTES, RECIPIENT_BYTES, DATA_KEY_BYTES, NONCE_BYTES, TAG_BYTES] = [4, 32, 68, 16, 12, 16];
const HEADER_BYTES = MARKER.length + 2 * RECIPIENT_BYTES;
const suite = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes128Gcm() });

/** Returns the 32-byte X25519 private key in the content of a PEM file of a firm's `encryption` directory. */
export function parseEncryptionKey(pem: string): Uint8Array {
  const key = createPrivateKey(pem);
  const scalar = key.asymmetricKeyType === 'x25519' ? key.export({ format: 'jwk' }).d : undefined;
  if (scalar === undefined) throw new TypeError(`the private key has type ${key.asymmetricKeyType}, expected x25519`);
  return Buffer.from(scalar, 'base64url');
}

function buildInfo(network: Network): Uint8Array {
  return Buffer.concat([Buffer.from('dovetail-reference-1'), hexToBytes(network.genesisHash)]);
}

function buildAssociatedData(network: Network, transfer: Transfer, header: Buffer): Uint8Array {
  return hexToBytes(computeDigest(network.genesisHash, 'envelope', plainTransferCodec.encode({ ...transfer, reference: header.toString('base64') })));
}

/** Returns the base64 reference of `transfer` that carries `plaintext`. `publicKeys` are the sender's and the recipient's, in hexadecimal. */
export async function sealReference(network: Network, transfer: Transfer, publicKeys: readonly [string, string], plaintext: Uint8Array): Promise<string> {
  const [dataKey, nonce] = [randomBytes(DATA_KEY_BYTES), randomBytes(NONCE_BYTES)];
  const recipients = await Promise.all(publicKeys.map(hexToBytes).map(async (key) => {
    const { enc, ct } = await suite.seal({ recipientPublicKey: await suite.kem.deserializePublicKey(key), info: buildInfo(network) }, dataKey);
    return Buffer.concat([key.subarray(0, KEY_ID_BYTES), Buffer.from(enc), Buffer.from(ct)]);
  }));
  const header = Buffer.concat([MARKER, ...recipients]);
  const cipher = createCipheriv('aes-128-gcm', dataKey, nonce).setAAD(buildAssociatedData(network, transfer, header));
  return Buffer.concat([header, nonce, cipher.update(plaintext), cipher.final(), cipher.getAuthTag()]).toString('base64');
}

/** Returns the plaintext of the reference of `transfer`. Throws unless that is an intact envelope for one of `secretKeys`. */
export async function openReference(network: Network, transfer: Transfer, secretKeys: readonly Uint8Array[]): Promise<Buffer> {
  const envelope = Buffer.from(transfer.reference, 'base64');
  if (envelope.length < HEADER_BYTES + NONCE_BYTES + TAG_BYTES || !MARKER.equals(envelope.subarray(0, MARKER.length))) throw new RangeError('the reference is not encrypted');
  let lastError: unknown = new RangeError('the reference is encrypted to none of the keys');
  for (const secretKey of secretKeys) {
    for (const offset of [MARKER.length, MARKER.length + RECIPIENT_BYTES]) {
      const recipient = envelope.subarray(offset, offset + RECIPIENT_BYTES);
      if (!recipient.subarray(0, KEY_ID_BYTES).equals(x25519.getPublicKey(secretKey).subarray(0, KEY_ID_BYTES))) continue;
      try {
        const [enc, ciphertext] = [recipient.subarray(KEY_ID_BYTES, KEY_ID_BYTES + ENCAPSULATED_KEY_BYTES), recipient.subarray(KEY_ID_BYTES + ENCAPSULATED_KEY_BYTES)];
        const dataKey = await suite.open({ recipientKey: await suite.kem.deserializePrivateKey(secretKey), enc, info: buildInfo(network) }, ciphertext);
        const decipher = createDecipheriv('aes-128-gcm', Buffer.from(dataKey), envelope.subarray(HEADER_BYTES, HEADER_BYTES + NONCE_BYTES));
        decipher.setAAD(buildAssociatedData(network, transfer, envelope.subarray(0, HEADER_BYTES))).setAuthTag(envelope.subarray(-TAG_BYTES));
        return Buffer.concat([decipher.update(envelope.subarray(HEADER_BYTES + NONCE_BYTES, -TAG_BYTES)), decipher.final()]);
      } catch (error) {
        lastError = error; // Two keys may share their first bytes.
      }
    }
  }
  throw lastError;
}
