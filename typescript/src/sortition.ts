import { u8, u16, u32, u64 } from './codec.js';
import { computeDigest } from './digest.js';
import { checkRule } from './errors.js';
import type { Network, ValidatorSet } from './network.js';
import { verifyVrf } from './signatures.js';
import type { Header } from './structures.js';

export const PROPOSER_ROLE = 1;
export const COMMITTEE_ROLE = 2;

export interface Draw {
  readonly roundSeed: string;
  readonly period: number;
  readonly step: number;
  readonly role: number;
}

export function computeRoundSeed(network: Network, header: Header): string {
  const epochSeed = computeDigest(network.genesisHash, 'epoch-seed', header.seed_signature);
  return computeDigest(network.genesisHash, 'round-seed', epochSeed, u64.encode(header.height));
}

export function computeAlpha(network: Network, draw: Draw): string {
  return computeDigest(network.genesisHash, 'sortition', draw.roundSeed, u32.encode(draw.period), u8.encode(draw.step), u8.encode(draw.role));
}

export function countSeats(sample: bigint, stake: bigint, totalStake: bigint, expectedSeats: number): number {
  const cumulativeSums: bigint[] = [];
  let sum = 0n;
  for (let k = 1n, term = 1n << 128n; term > 0n; k++) {
    sum += term;
    cumulativeSums.push(sum);
    term = (term * BigInt(expectedSeats) * stake) / (totalStake * k);
  }
  const target = (sample * sum) >> 64n;
  return cumulativeSums.findIndex((cumulativeSum) => cumulativeSum > target);
}

/** Verifies that `proof` gives the validator at least one seat in `draw`. */
export function verifySeats(
  network: Network,
  validators: ValidatorSet,
  validatorId: number,
  draw: Draw,
  proof: string,
): { result: string; seatCount: number } {
  const validator = validators.getValidator(validatorId);
  const description = `validator ${validatorId} in period ${draw.period}, step ${draw.step}, role ${draw.role}`;
  const beta = verifyVrf(validator.keys.vrf_key, computeAlpha(network, draw), proof);
  checkRule(beta !== undefined, 'invalid_sortition_proof', `the proof of ${description} is invalid`);
  const result = computeDigest(network.genesisHash, 'sortition-result', u16.encode(validatorId), beta);
  const expectedSeats = draw.role === PROPOSER_ROLE ? network.parameters.proposer_seats : network.parameters.committee_seats;
  const seatCount = countSeats(BigInt(`0x${result.slice(0, 16)}`), BigInt(validator.stake), validators.totalStake, expectedSeats);
  checkRule(seatCount > 0, 'no_seat', `${description} has no seat`);
  return { result, seatCount };
}
