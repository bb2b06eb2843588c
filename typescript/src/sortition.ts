import { u8, u16, u32, u64 } from './codec.js';
import { computeDigest } from './digest.js';
import { checkRule } from './errors.js';
import type { Network, ValidatorSet } from './network.js';
import { getRules } from './rules.js';
import { verifyVrf } from './signatures.js';
import type { Header } from './structures.js';

export const PROPOSER_ROLE = 1;
const COMMITTEE_ROLE = 2;
const FIRST_COMMITTEE_ROLE = 4;

export interface Draw {
  readonly roundSeed: string;
  readonly period: number;
  readonly step: number;
  readonly role: number;
}

export function getCommitteeRole(header: Header, period: number, step: number): number {
  return getRules(header).halvesFirstCommittee && period === 0 && step === 0 ? FIRST_COMMITTEE_ROLE : COMMITTEE_ROLE;
}

function getExpectedSeats({ parameters }: Network, role: number): number {
  if (role === PROPOSER_ROLE) return parameters.proposer_seats;
  return role === FIRST_COMMITTEE_ROLE ? Math.ceil(parameters.committee_seats / 2) : parameters.committee_seats;
}

export function getCommitteeThreshold(network: Network, role: number): number {
  const { committee_seats: seats, committee_threshold: threshold } = network.parameters;
  const expectedSeats = getExpectedSeats(network, role);
  return Math.min(threshold - Math.floor((seats - expectedSeats) / 2), expectedSeats);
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
  const seatCount = countSeats(BigInt(`0x${result.slice(0, 16)}`), BigInt(validator.stake), validators.totalStake, getExpectedSeats(network, draw.role));
  checkRule(seatCount > 0, 'no_seat', `${description} has no seat`);
  return { result, seatCount };
}
