// The differences between protocol versions that a verifier sees. Comments such as V1 are the specification's rule numbers.
import { checkRule } from './errors.js';

export interface Rules {
  readonly version: number;
  /** C11. */
  readonly boundsCommitteePeriod: boolean;
  /** H8 and R6. */
  readonly allowsFallbackSeed: boolean;
  readonly fallbackSeedCoversAccumulator: boolean;
  /** H12 and T3. */
  readonly commitsHistory: boolean;
  /** C5 and C6. */
  readonly halvesFirstCommittee: boolean;
}

const RULES_BY_VERSION: readonly Rules[] = [
  { version: 1, boundsCommitteePeriod: false, allowsFallbackSeed: false, fallbackSeedCoversAccumulator: false, commitsHistory: false, halvesFirstCommittee: false },
  { version: 2, boundsCommitteePeriod: true, allowsFallbackSeed: true, fallbackSeedCoversAccumulator: false, commitsHistory: false, halvesFirstCommittee: false },
  { version: 3, boundsCommitteePeriod: true, allowsFallbackSeed: true, fallbackSeedCoversAccumulator: true, commitsHistory: true, halvesFirstCommittee: false },
  { version: 4, boundsCommitteePeriod: true, allowsFallbackSeed: true, fallbackSeedCoversAccumulator: true, commitsHistory: true, halvesFirstCommittee: false },
  { version: 5, boundsCommitteePeriod: true, allowsFallbackSeed: true, fallbackSeedCoversAccumulator: true, commitsHistory: true, halvesFirstCommittee: true },
  { version: 6, boundsCommitteePeriod: true, allowsFallbackSeed: true, fallbackSeedCoversAccumulator: true, commitsHistory: true, halvesFirstCommittee: true },
];

/** The JSON form of a header omits version 1. */
export interface VersionedHeader {
  readonly version?: number | undefined;
}

export function getVersion(header: VersionedHeader): number {
  return header.version ?? 1;
}

/** V1. */
export function getRules(header: VersionedHeader): Rules {
  const rules = RULES_BY_VERSION[getVersion(header) - 1];
  checkRule(rules !== undefined, 'unsupported_version', `version is ${getVersion(header)}, but this verifier supports versions 1 to ${RULES_BY_VERSION.length}`);
  return rules;
}

/** V2. `earlier` is a block of the epoch of `header` or, if `startsEpoch`, of the previous one. */
export function verifyVersionOrder(earlier: VersionedHeader, header: VersionedHeader, startsEpoch: boolean): void {
  const step = getVersion(header) - getVersion(earlier);
  checkRule(step === 0 || (startsEpoch && step === 1), 'wrong_version', `version ${getVersion(header)} follows version ${getVersion(earlier)}`);
}
