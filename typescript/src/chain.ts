import { GENESIS_SEED_INPUTS, hashHeader, verifyCertificate, verifyProposer, verifySeed } from './block.js';
import { computeDigest, ZERO_HASH } from './digest.js';
import { checkRule, verifyAtHeight } from './errors.js';
import { selectValidatorSet, type Network, type ValidatorSet } from './network.js';
import { getRules, verifyVersionOrder } from './rules.js';
import { recordParser, type ChainRecord, type Header } from './structures.js';

const MAX_TIMESTAMP_MS = 253_402_300_799_999;
const LOWEST_ROUND_INTERVAL_MS = 100;
const HIGHEST_ROUND_INTERVAL_MS = 10_000;

type SnapshotEnd = Pick<Header, 'height' | 'timestamp_ms' | 'snapshot_hash'>;

/** The fields of a header that genesis also has. */
export type TrustedHeader = SnapshotEnd &
  Pick<Header, 'version' | 'next_round_time_ms' | 'seed_signature' | 'seed_accumulator' | 'next_snapshot_hash' | 'history_root' | 'round_interval_ms'>;

/** The last verified block, or the genesis at height 0. */
export interface ChainHead {
  readonly blockHash: string;
  readonly header: Readonly<TrustedHeader>;
  readonly validators: ValidatorSet;
  /** The last block under each earlier snapshot. */
  readonly snapshotEnds: readonly SnapshotEnd[];
  /** The roots of the perfect subtrees that cover the block hashes up to this one, largest first. */
  readonly historyPeaks: readonly string[];
}

export function createGenesisHead({ genesisHash, genesisValidators }: Network): ChainHead {
  const header = {
    height: 0,
    timestamp_ms: 0,
    next_round_time_ms: 0,
    ...GENESIS_SEED_INPUTS,
    snapshot_hash: genesisValidators.hash,
    next_snapshot_hash: genesisValidators.hash,
  };
  return { blockHash: genesisHash, header, validators: genesisValidators, snapshotEnds: [], historyPeaks: [] };
}

/** Verifies the JSON value of the record after `head` by rules H1 to H13, and returns the new head. Throws VerificationError. */
export function verifyRecord(network: Network, head: ChainHead, json: unknown): ChainHead {
  return verifyAtHeight(head.header.height + 1, () => verifyParsedRecord(network, head, recordParser.parse(json, 'record')));
}

/** Verifies consecutive records after `head`, and returns the new head. Throws VerificationError. */
export async function verifyChain(
  network: Network,
  records: Iterable<unknown> | AsyncIterable<unknown>,
  head = createGenesisHead(network),
): Promise<ChainHead> {
  for await (const record of records) head = verifyRecord(network, head, record);
  return head;
}

function verifyParsedRecord(network: Network, head: ChainHead, record: ChainRecord): ChainHead {
  const { header } = record;
  const parent = head.header;
  const indexInEpoch = parent.height % network.parameters.epoch_rounds;
  const startsEpoch = indexInEpoch === 0;

  checkRule(header.height === parent.height + 1, 'wrong_height', `the header has height ${header.height}`);
  const expectedHash = startsEpoch ? parent.next_snapshot_hash : head.validators.hash;
  const validators = selectValidatorSet(network, head.validators, record.snapshot, expectedHash);
  if (parent.height > 0) verifyVersionOrder(parent, header, startsEpoch);
  checkRule(header.parent === head.blockHash, 'wrong_parent', `parent is ${header.parent}, expected ${head.blockHash}`);
  verifyTimes(network, parent, header, startsEpoch);
  checkRule(header.snapshot_hash === expectedHash, 'wrong_snapshot', `snapshot_hash is ${header.snapshot_hash}, expected ${expectedHash}`);
  checkRule(
    header.next_snapshot_hash === parent.next_snapshot_hash || (startsEpoch && header.height > 1),
    'wrong_snapshot',
    `next_snapshot_hash is ${header.next_snapshot_hash}, expected ${parent.next_snapshot_hash}`,
  );

  if (startsEpoch) verifySeed(network, header, head.validators, parent);
  else checkRule(header.seed_signature === parent.seed_signature, 'invalid_seed', 'seed_signature changed inside an epoch');

  const result = verifyProposer(network, validators, header);
  const accumulator =
    indexInEpoch < Math.floor(network.parameters.epoch_rounds / 2)
      ? computeDigest(network.genesisHash, 'seed-accumulator', startsEpoch ? ZERO_HASH : parent.seed_accumulator, result)
      : parent.seed_accumulator;
  checkRule(header.seed_accumulator === accumulator, 'wrong_accumulator', `seed_accumulator is ${header.seed_accumulator}, expected ${accumulator}`);

  if (getRules(header).commitsHistory) {
    const root = foldPeaks(network, head.historyPeaks);
    checkRule(header.history_root === root, 'wrong_history_root', `history_root is ${header.history_root}, expected ${root}`);
  }

  verifyCertificate(network, validators, record);
  const blockHash = hashHeader(network, header);
  const snapshotEnds = header.snapshot_hash === parent.snapshot_hash ? head.snapshotEnds : [...head.snapshotEnds, parent];
  const historyPeaks = [...head.historyPeaks, blockHash];
  for (let count = header.height; count % 2 === 0; count /= 2) historyPeaks.push(foldPeaks(network, historyPeaks.splice(-2)));
  return { blockHash, header, validators, snapshotEnds, historyPeaks };
}

function foldPeaks(network: Network, peaks: readonly string[]): string {
  return peaks.length === 0 ? ZERO_HASH : peaks.reduceRight((right, left) => computeDigest(network.genesisHash, 'node', left, right));
}

function verifyTimes(network: Network, parent: TrustedHeader, header: Header, startsEpoch: boolean): void {
  const { timestamp_ms: timestamp, next_round_time_ms: nextRoundTime } = header;
  checkRule(
    timestamp > parent.timestamp_ms && timestamp <= MAX_TIMESTAMP_MS,
    'invalid_timestamp',
    `timestamp_ms ${timestamp} is not from ${parent.timestamp_ms + 1} to ${MAX_TIMESTAMP_MS}`,
  );
  const [parentInterval, headerInterval] = [parent.round_interval_ms ?? 0, header.round_interval_ms ?? 0];
  const isInRange = headerInterval >= LOWEST_ROUND_INTERVAL_MS && headerInterval <= HIGHEST_ROUND_INTERVAL_MS;
  checkRule(headerInterval === parentInterval || (startsEpoch && isInRange), 'invalid_round_interval', `round_interval_ms ${headerInterval} follows ${parentInterval}`);
  const interval = headerInterval === 0 ? network.parameters.round_interval_ms : headerInterval;
  const roundTime = header.height === 1 ? timestamp : Math.min(Math.max(parent.next_round_time_ms, timestamp - 3 * interval), timestamp + interval);
  checkRule(nextRoundTime === roundTime + interval, 'invalid_timestamp', `next_round_time_ms is ${nextRoundTime}, expected ${roundTime + interval}`);
}
