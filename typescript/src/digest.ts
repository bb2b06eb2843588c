import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, hexToBytes, utf8ToBytes } from '@noble/hashes/utils.js';

export const ZERO_HASH = '00'.repeat(32);

/** The specification's H, or H0 if `genesisHash` is ZERO_HASH. Strings in `payload` and the result are hexadecimal. */
export function computeDigest(genesisHash: string, tag: string, ...payload: (Uint8Array | string)[]): string {
  const state = sha256.create().update(Uint8Array.of(tag.length)).update(utf8ToBytes(tag));
  for (const part of [genesisHash, ...payload]) state.update(typeof part === 'string' ? hexToBytes(part) : part);
  return bytesToHex(state.digest());
}
