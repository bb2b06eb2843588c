// A validator reads only the key of a client certificate, so the client makes one from the firm's access key.
import { createPrivateKey, createPublicKey, sign, X509Certificate } from 'node:crypto';
import { parseSecretKey } from './transaction.js';

const TAG = { integer: 0x02, bitString: 0x03, objectId: 0x06, utf8String: 0x0c, utcTime: 0x17, generalizedTime: 0x18, sequence: 0x30, set: 0x31 };

/** Returns the DER encoding of a value of fewer than 65,536 bytes. */
function encodeDer(tag: number, ...parts: Uint8Array[]): Buffer {
  const content = Buffer.concat(parts);
  const { length } = content;
  const lengthBytes = length < 0x100 ? [length] : [length >> 8, length & 0xff];
  const prefix = length < 0x80 ? [] : [0x80 | lengthBytes.length];
  return Buffer.concat([Uint8Array.of(tag, ...prefix, ...lengthBytes), content]);
}

/** Returns a self-signed X.509 version 1 certificate, in PEM form, for the content of an access key file. */
export function createAccessCertificate(accessKeyPem: string): string {
  parseSecretKey(accessKeyPem); // throws for a key that is not Ed25519
  const key = createPrivateKey(accessKeyPem);
  const ed25519Algorithm = encodeDer(TAG.sequence, encodeDer(TAG.objectId, Uint8Array.of(0x2b, 0x65, 0x70)));
  const commonName = encodeDer(TAG.sequence, encodeDer(TAG.objectId, Uint8Array.of(0x55, 0x04, 0x03)), encodeDer(TAG.utf8String, Buffer.from('dovetail access key')));
  const name = encodeDer(TAG.sequence, encodeDer(TAG.set, commonName));
  // RFC 5280: the second time stands for no expiration date.
  const validity = encodeDer(TAG.sequence, encodeDer(TAG.utcTime, Buffer.from('700101000000Z')), encodeDer(TAG.generalizedTime, Buffer.from('99991231235959Z')));
  const publicKey = createPublicKey(key).export({ type: 'spki', format: 'der' });
  const body = encodeDer(TAG.sequence, encodeDer(TAG.integer, Uint8Array.of(1)), ed25519Algorithm, name, validity, name, publicKey);
  const signature = encodeDer(TAG.bitString, Uint8Array.of(0), sign(null, body, key));
  return new X509Certificate(encodeDer(TAG.sequence, body, ed25519Algorithm, signature)).toString();
}
