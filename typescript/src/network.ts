import { checkFormat } from './codec.js';
import { computeDigest, ZERO_HASH } from './digest.js';
import { checkRule } from './errors.js';
import { decodeBlsKey, type BlsKey } from './signatures.js';
import { genesisCodec, snapshotCodec, type NetworkParameters, type Snapshot, type Validator } from './structures.js';

function hashSnapshot(genesisHash: string, snapshot: Snapshot): string {
  return computeDigest(genesisHash, 'snapshot', snapshotCodec.encode(snapshot));
}

/** A validated snapshot, with lookup by validator ID. */
export class ValidatorSet {
  readonly hash: string;
  readonly totalStake: bigint;
  readonly beaconKey: string;
  readonly #validators = new Map<number, Validator>();
  /** By the key's encoding. */
  readonly #blsKeys: Map<string, BlsKey | undefined>;

  /** The set shares the decompressed keys of `previous`. */
  constructor(
    genesisHash: string,
    readonly snapshot: Snapshot,
    previous?: ValidatorSet,
  ) {
    this.#blsKeys = previous ? previous.#blsKeys : new Map();
    const { validators, beacon } = snapshot;
    checkRule(validators.length > 0, 'invalid_snapshot', 'validators is empty');
    let previousId = -1;
    for (const validator of validators) {
      const { id, stake } = validator;
      checkRule(id > previousId && id < 8192, 'invalid_snapshot', `validator ID ${id} is not from ${previousId + 1} to 8191`);
      checkRule(stake > 0, 'invalid_snapshot', `validator ${id} has stake 0`);
      this.#validators.set(id, validator);
      previousId = id;
    }
    this.totalStake = sumStake(validators);
    checkRule(this.totalStake <= 10n ** 15n, 'invalid_snapshot', `total stake ${this.totalStake} exceeds 10^15`);
    const [beaconKey] = beacon.commitments;
    checkRule(
      beaconKey !== undefined && beacon.commitments.length <= beacon.share_firms.length,
      'invalid_snapshot',
      `the beacon has ${beacon.commitments.length} commitments, expected 1 to ${beacon.share_firms.length}`,
    );
    this.beaconKey = beaconKey;
    this.hash = hashSnapshot(genesisHash, snapshot);
  }

  getValidator(id: number): Validator {
    const validator = this.#validators.get(id);
    checkRule(validator !== undefined, 'unknown_validator', `validator ${id} is not in snapshot ${this.hash}`);
    return validator;
  }

  /** Decompresses a validator's key once, because that costs milliseconds. */
  getBlsKey(id: number): BlsKey | undefined {
    const key = this.getValidator(id).keys.bls_key;
    if (!this.#blsKeys.has(key)) this.#blsKeys.set(key, decodeBlsKey(key));
    return this.#blsKeys.get(key);
  }
}

export function sumStake(validators: readonly Validator[]): bigint {
  return validators.reduce((sum, validator) => sum + BigInt(validator.stake), 0n);
}

/** The content of a genesis file: the only input that a verifier trusts. */
export interface Network {
  readonly genesisHash: string;
  readonly parameters: NetworkParameters;
  readonly genesisValidators: ValidatorSet;
}

/** Validates the JSON value of a genesis file, either the public copy or the members'. */
export function parseGenesis(json: unknown): Network {
  const genesis = genesisCodec.parse(json, 'genesis');
  const { network_name: name, committee_seats: seats, committee_threshold: threshold } = genesis.parameters;
  checkFormat(name !== '', 'genesis.parameters.network_name', 'a nonempty string');
  checkFormat(2 * threshold > seats && threshold <= seats, 'genesis.parameters.committee_threshold', `above ${seats / 2} and at most ${seats}`);
  const genesisHash = computeDigest(ZERO_HASH, 'genesis', genesisCodec.encode(genesis));
  return { genesisHash, parameters: genesis.parameters, genesisValidators: new ValidatorSet(genesisHash, genesis.snapshot) };
}

export function computeEpoch(network: Network, height: number): number {
  return Math.floor(Math.max(height - 1, 0) / network.parameters.epoch_rounds);
}

/** Returns the set of `snapshot`, or `current` if it is absent, provided that the set has `expectedHash`. */
export function selectValidatorSet(network: Network, current: ValidatorSet, snapshot: Snapshot | undefined, expectedHash: string): ValidatorSet {
  const snapshotHash = snapshot ? hashSnapshot(network.genesisHash, snapshot) : current.hash;
  checkRule(snapshotHash === expectedHash, 'wrong_snapshot', `the snapshot has hash ${snapshotHash}, expected ${expectedHash}`);
  return snapshot ? new ValidatorSet(network.genesisHash, snapshot) : current;
}
