import { closeSync, cpSync, openSync, readdirSync, readFileSync, rmSync, statSync, writeSync } from 'node:fs';
import { basename, join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Cluster, Validator } from './cluster.js';
import { getTimeMs, type Fault } from './history.js';
import { Random } from './random.js';
import type { Recorder } from './recorder.js';

/** `minority` has under a third of stake. `blocking` has over a third and under two thirds. */
type Scope = 'minority' | 'blocking' | 'all';
type DiskFault = 'wipe' | 'restore' | 'corrupt' | 'reindex';
export interface FaultType {
  action: 'kill' | 'pause' | 'partition' | 'one_way_partition';
  scope: Scope;
  /** Applies to under a third of stake, which is the documented limit. */
  disk?: DiskFault;
  /** The default is random, and at most 4 s. */
  durationMs?: number;
}

export const FAULT_TYPES: readonly FaultType[] = [
  { action: 'kill', scope: 'minority' },
  { action: 'kill', scope: 'blocking' },
  { action: 'kill', scope: 'all' },
  { action: 'pause', scope: 'minority' },
  { action: 'pause', scope: 'blocking' },
  { action: 'pause', scope: 'all' },
  { action: 'partition', scope: 'minority' },
  { action: 'partition', scope: 'blocking' },
  { action: 'one_way_partition', scope: 'blocking' },
  ...(['wipe', 'restore', 'corrupt'] as const).flatMap((disk): FaultType[] => [
    { action: 'kill', scope: 'minority', disk },
    { action: 'kill', scope: 'all', disk },
  ]),
];

/** These outlast the time for which a validator without a new block is current, and that in which it must notice its isolation. */
export const LONG_FAULT_TYPES: readonly FaultType[] = [
  { action: 'pause', scope: 'blocking', durationMs: 6_000 },
  { action: 'partition', scope: 'minority', durationMs: 10_000 },
  { action: 'one_way_partition', scope: 'minority', durationMs: 20_000 },
];

const CORRUPTED_BYTE_COUNT = 4;

function replaceDirectory(source: string, destination: string): void {
  rmSync(destination, { recursive: true, force: true });
  cpSync(source, destination, { recursive: true });
}

/** Copies the data directory of a validator that is not running. */
export function saveBackup({ dataDirectory }: Validator): void {
  replaceDirectory(dataDirectory, `${dataDirectory}.backup`);
}

export function restoreBackup({ dataDirectory }: Validator): void {
  replaceDirectory(`${dataDirectory}.backup`, dataDirectory);
}

function corruptFiles(directory: string, random: Random): void {
  // The loss of both copies in `identity` is documented to need an operator.
  const paths = readdirSync(directory, { recursive: true, encoding: 'utf8' })
    .map((name) => join(directory, name))
    .filter((path) => basename(path) !== 'identity' && statSync(path).isFile() && statSync(path).size > 0)
    .sort();
  const segments = paths.filter((path) => path.endsWith('.seg'));
  for (let count = 0; count < CORRUPTED_BYTE_COUNT; count++) {
    const path = random.drawElement(count % 2 === 0 && segments.length > 0 ? segments : paths);
    const content = readFileSync(path);
    const offset = random.drawInteger(content.length);
    const file = openSync(path, 'r+');
    writeSync(file, Uint8Array.of(content.readUInt8(offset) ^ 0xff), 0, 1, offset);
    closeSync(file);
  }
}

function damageDisk(validator: Validator, fault: DiskFault, random: Random): void {
  const { dataDirectory } = validator;
  if (fault === 'wipe') rmSync(dataDirectory, { recursive: true });
  // The vote record is restored too, as after a rollback to a host snapshot.
  if (fault === 'restore') restoreBackup(validator);
  if (fault === 'reindex') rmSync(join(dataDirectory, 'index'), { recursive: true });
  if (fault === 'corrupt') corruptFiles(dataDirectory, random);
}

function selectTargets(validators: readonly Validator[], scope: Scope, random: Random): Validator[] {
  if (scope === 'all') return [...validators];
  const targets: Validator[] = [];
  let stakeShare = 0;
  for (const validator of random.drawPermutation(validators)) {
    if (scope === 'minority' ? stakeShare + validator.stakeShare >= 1 / 3 : stakeShare > 1 / 3) continue;
    targets.push(validator);
    stakeShare += validator.stakeShare;
  }
  return targets;
}

function formatIndexes(validators: readonly Validator[]): string {
  return validators.map(({ index }) => index).sort().join(',');
}

/** Applies one fault, ends it, and waits until every validator shows a new block. `seed` determines all of its choices. */
export async function injectFault(cluster: Cluster, recorder: Recorder, { scope, disk, ...type }: FaultType, seed: string): Promise<Fault> {
  const random = new Random(seed);
  const action = type.action.endsWith('partition') && !cluster.hasNamespace ? 'pause' : type.action;
  const targets = selectTargets(cluster.validators, scope, random);
  const damaged = disk ? selectTargets(targets, 'minority', random) : [];
  const others = cluster.validators.filter((validator) => !targets.includes(validator));
  const durationMs = type.durationMs ?? 500 + random.drawInteger(scope === 'minority' ? 1_000 : 3_500);
  const isRestartIsolated = random.drawInteger(2) === 0 && cluster.hasNamespace && disk !== undefined;
  const isRestartInterrupted = random.drawInteger(3) === 0 && action === 'kill';
  const description = [
    `${action} ${scope} ${formatIndexes(targets)}`,
    disk && `${disk} ${formatIndexes(damaged)}`,
    isRestartIsolated && 'isolated restart',
    isRestartInterrupted && 'second kill',
  ].filter(Boolean).join('; ');

  if (action === 'kill') await cluster.killValidators(targets);
  else if (action === 'pause') cluster.signalValidators(targets, 'SIGSTOP');
  else cluster.partitionNetwork(targets, action === 'one_way_partition');
  const startMs = getTimeMs();
  for (const validator of damaged) if (disk) damageDisk(validator, disk, new Random(`${seed}/${validator.index}`));
  if (action === 'kill' && scope !== 'all' && !disk) targets.forEach(saveBackup);
  await sleep(durationMs);
  if (scope === 'minority') await recorder.waitForLedgerTime(others, startMs);

  if (isRestartIsolated) {
    // Clients then query validators that have lost blocks and cannot fetch them.
    cluster.partitionNetwork(damaged, false);
    cluster.startValidators(damaged);
    await sleep(1_000);
  }
  const endMs = getTimeMs();
  cluster.healNetwork();
  if (action === 'pause') cluster.signalValidators(targets, 'SIGCONT');
  if (action === 'kill') cluster.startValidators(targets.filter((validator) => !(isRestartIsolated && damaged.includes(validator))));
  if (isRestartInterrupted) {
    await sleep(random.drawInteger(700));
    await cluster.killValidators(targets);
    cluster.startValidators(targets);
  }

  try {
    const resumed = await recorder.waitForLedgerTime(cluster.validators, endMs);
    await Promise.all(cluster.validators.map((validator) => recorder.waitForLedgerTime([validator], endMs)));
    // In a one-way partition, the validators that are not heard can still collect a quorum.
    const preventsQuorum = scope !== 'minority' && action !== 'one_way_partition';
    const isPartition = action === 'partition' || action === 'one_way_partition';
    const isolation = scope === 'minority' && isPartition ? action : undefined;
    return { description, preventsQuorum, targets: targets.map(({ index }) => index), isolation, startMs, endMs, resumeMs: resumed.endMs - endMs, recoveryMs: getTimeMs() - endMs };
  } catch (cause) {
    throw new Error(`a validator showed no new block after the fault "${description}"`, { cause });
  }
}
