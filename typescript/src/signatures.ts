// The three signature schemes. Keys, digests, signatures and proofs are hexadecimal.
import { bls12_381 } from '@noble/curves/bls12-381.js';
import { ed25519, ed25519_hasher } from '@noble/curves/ed25519.js';
import { bytesToNumberLE, equalBytes } from '@noble/curves/utils.js';
import { sha512 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, hexToBytes } from '@noble/hashes/utils.js';

/** Returns undefined if `decode` throws, which is how the curve library reports an invalid point. */
function decodePoint<Point>(decode: () => Point): Point | undefined {
  try {
    return decode();
  } catch {
    return undefined;
  }
}

export function verifyEd25519(publicKey: string, digest: string, signature: string): boolean {
  return ed25519.verify(hexToBytes(signature), hexToBytes(digest), hexToBytes(publicKey), { zip215: true });
}

const VRF_SUITE = 0x04;
const VRF_DST = 'ECVRF_edwards25519_XMD:SHA-512_ELL2_NU_\x04';

/** Verifies an ECVRF-EDWARDS25519-SHA512-ELL2 proof (RFC 9381, section 5.3). Returns beta, or undefined if it is invalid. */
export function verifyVrf(publicKey: string, alpha: string, proof: string): string | undefined {
  const { Point } = ed25519;
  const keyBytes = hexToBytes(publicKey);
  const proofBytes = hexToBytes(proof);
  const challengeBytes = proofBytes.subarray(32, 48);
  const key = decodePoint(() => Point.fromBytes(keyBytes, false));
  const gamma = decodePoint(() => Point.fromBytes(proofBytes.subarray(0, 32), false));
  const challenge = bytesToNumberLE(challengeBytes);
  const response = bytesToNumberLE(proofBytes.subarray(48));
  if (proofBytes.length !== 80 || !key || !gamma || key.isSmallOrder() || response >= Point.Fn.ORDER) return undefined;

  const input = ed25519_hasher.encodeToCurve(concatBytes(keyBytes, hexToBytes(alpha)), { DST: VRF_DST });
  const u = Point.BASE.multiplyUnsafe(response).subtract(key.multiplyUnsafe(challenge));
  const v = input.multiplyUnsafe(response).subtract(gamma.multiplyUnsafe(challenge));
  const hashPoints = (separator: number, points: (typeof key)[]): Uint8Array =>
    sha512(concatBytes(Uint8Array.of(VRF_SUITE, separator), ...points.map((point) => point.toBytes()), Uint8Array.of(0)));
  if (!equalBytes(challengeBytes, hashPoints(0x02, [key, input, gamma, u, v]).subarray(0, 16))) return undefined;
  return bytesToHex(hashPoints(0x03, [gamma.clearCofactor()]));
}

export const BLS_SIGNATURE_DST = 'BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_';

export type BlsKey = typeof bls12_381.G2.Point.BASE;

/** Returns undefined unless `publicKey` encodes a point of the prime-order subgroup. */
export function decodeBlsKey(publicKey: string): BlsKey | undefined {
  return decodePoint(() => bls12_381.G2.Point.fromHex(publicKey));
}

/** Verifies `signature` under the sum of `keys`. An undefined key, from decodeBlsKey, makes it invalid. */
export function verifyBls(keys: readonly (BlsKey | undefined)[], digest: string, signature: string, dst = BLS_SIGNATURE_DST): boolean {
  if (!keys.every((key) => key !== undefined)) return false;
  const aggregateKey = keys.reduce((sum, key) => sum.add(key), bls12_381.G2.Point.ZERO);
  const point = decodePoint(() => bls12_381.G1.Point.fromHex(signature));
  // The epoch seed hashes the signature's bytes, so a second encoding of the same point would be a second seed.
  if (!point || point.is0() || aggregateKey.is0() || point.toHex(true) !== signature) return false;
  const scheme = bls12_381.shortSignatures;
  return scheme.verify(point, scheme.hash(hexToBytes(digest), dst), aggregateKey);
}
