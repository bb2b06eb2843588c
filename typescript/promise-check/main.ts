// Usage: main.js [--seed TEXT] [--duration SECONDS] [--workload ledger|checkpoint|connector|pending] [--round-interval MILLISECONDS,...] [--previous-release EXECUTABLE].
// The exit status is 0 if every promise held, and otherwise 1.
import assert from 'node:assert/strict';
import { spawn, spawnSync } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { once } from 'node:events';
import { mkdtempSync, readlinkSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { fileURLToPath } from 'node:url';
import { parseArgs } from 'node:util';
import { Cluster, configureNamespace } from './cluster.js';
import { CONNECTOR_RULES, countAnswers } from './connector-rules.js';
import { recordConnectorHistory } from './connector-run.js';
import { FLOW_RULES } from './flow-rules.js';
import type { Fault } from './history.js';
import { Model } from './model.js';
import { PendingModel } from './pending-model.js';
import { countPendingEvents, PENDING_RULES } from './pending-rules.js';
import { recordPendingHistory } from './pending-run.js';
import { CHAIN_RULES, countResponses, RULES } from './rules.js';
import { recordHistory } from './run.js';

const MAX_PRINTED_VIOLATIONS = 3;
/** With the usual rounds, a checkpoint sync needs 224 s of blocks, which would dominate a shorter run. */
const MIN_CHECKPOINT_SYNC_DURATION_MS = 150_000;
const CHECKPOINT_WORKLOAD_FLAGS = ['--round-interval', '200ms'];

const WORKLOADS = { ledger: checkLedger, checkpoint: checkLedger, connector: checkConnectors, pending: checkPendingTransfers };

interface RunOptions {
  workload: keyof typeof WORKLOADS;
  seed: string;
  durationMs: number;
  /** Only the pending workload uses these two. */
  roundIntervalsMs: number[];
  previousRelease?: string;
  directory: string;
  /** The supervisor's network namespace, if the worker is to run in another. */
  parentNamespace?: string;
}

function getNamespace(): string {
  return readlinkSync('/proc/self/ns/net');
}

function removeDirectory(directory: string): void {
  rmSync(directory, { recursive: true, force: true, maxRetries: 10 });
}

function printFault({ description, startMs, endMs, resumeMs, recoveryMs }: Fault): void {
  console.log(`${description}: lasted ${Math.round(endMs - startMs)} ms; new block after ${Math.round(resumeMs)} ms, everywhere after ${Math.round(recoveryMs)} ms`);
}

function printCounts(counts: Map<string, number>): void {
  console.log([...counts].map(([key, count]) => `${key}: ${count}`).sort().join('; '));
}

/** Returns the number of violations. */
function printViolations(name: string, messages: Iterable<string>): number {
  const violations = [...messages];
  console.log(violations.length === 0 ? `ok    ${name}` : `FAIL  ${name}: ${violations.length} violations`);
  for (const violation of violations.slice(0, MAX_PRINTED_VIOLATIONS)) console.log(`      ${violation}`);
  return violations.length;
}

/** Returns the number of violations. */
function checkRules<HistoryType, ModelType>(rules: Record<string, (history: HistoryType, model: ModelType) => Iterable<string>>, history: HistoryType, model: ModelType): number {
  return Object.entries(rules).reduce((count, [name, rule]) => count + printViolations(name, rule(history, model)), 0);
}

/** Returns the number of violations, as do the other workloads. */
async function checkLedger({ workload, seed, durationMs, directory }: RunOptions, hasNamespace: boolean): Promise<number> {
  const cluster = await Cluster.create(join(directory, 'devnet'), hasNamespace, workload === 'checkpoint' ? CHECKPOINT_WORKLOAD_FLAGS : []);
  const hasCheckpointSync = workload === 'checkpoint' || durationMs >= MIN_CHECKPOINT_SYNC_DURATION_MS;
  const history = await recordHistory(cluster, seed, durationMs, printFault, hasCheckpointSync);
  const model = new Model(history);
  printCounts(countResponses(history, model));
  const { faults, checkpointSyncs, exchanges, blocks, entries } = history;
  console.log(`${faults.length} faults, ${checkpointSyncs.length} checkpoint syncs, ${exchanges.length} requests, ${blocks.length} blocks, ${entries.length} entries`);
  return checkRules(RULES, history, model);
}

async function checkConnectors({ seed, durationMs, directory }: RunOptions, hasNamespace: boolean): Promise<number> {
  const history = await recordConnectorHistory(await Cluster.create(join(directory, 'devnet'), hasNamespace, ['--connectors']), seed, durationMs, printFault);
  printCounts(countAnswers(history));
  const { faults, connectorKillCount, instructions, answers } = history;
  console.log(`${faults.length} faults, ${connectorKillCount} kills of connectors, ${instructions.length} instructions, ${answers.length} requests`);
  return checkRules(CONNECTOR_RULES, history, undefined);
}

async function checkPendingTransfers(options: RunOptions, hasNamespace: boolean): Promise<number> {
  const { roundIntervalsMs, previousRelease, directory } = options;
  const cluster = await Cluster.create(join(directory, 'devnet'), hasNamespace, ['--connectors', '--round-interval', `${roundIntervalsMs[0]}ms`], previousRelease);
  const { history, chain } = await recordPendingHistory(cluster, options, printFault);
  const model = new PendingModel(history.blocks);
  printCounts(countPendingEvents(history, model));
  const { checkpointSyncs, exchanges, connectorCalls, blocks } = history;
  console.log(`${chain.faults.length} faults, ${checkpointSyncs.length} checkpoint syncs, ${exchanges.length + connectorCalls.length} requests, ${blocks.length} blocks, ${model.pendingTransfers.size} pending transfers`);
  const chainModel = { network: cluster.network, getTimestamp: (height: number): number => blocks[height - 1]?.timestampMs ?? NaN };
  return checkRules(CHAIN_RULES, chain, chainModel) + checkRules(PENDING_RULES, history, model) + checkRules(FLOW_RULES, history.flows, model);
}

async function runWorker(options: RunOptions): Promise<number> {
  const { workload, seed, directory, parentNamespace } = options;
  // Standard input closes if the supervisor is killed. A shell in another process group outlives the validators.
  process.stdin.resume().once('end', () => {
    spawn('sh', ['-c', 'kill -KILL "-$1"; sleep 1; rm -rf "$2"', 'sh', String(process.pid), directory], { detached: true, stdio: 'ignore' });
  });
  const hasNamespace = parentNamespace !== undefined && parentNamespace !== getNamespace();
  if (hasNamespace) configureNamespace();
  console.log(`seed ${seed}; ${hasNamespace ? 'partitions use a private network namespace' : 'no network namespace is available, so pauses replace partitions'}`);

  const violationCount = await WORKLOADS[workload](options, hasNamespace);
  console.log(`seed ${seed}: ${violationCount} violations`);
  return violationCount === 0 ? 0 : 1;
}

function canCreateNamespace(): boolean {
  return spawnSync('unshare', ['--net', 'ip', 'rule', 'add', 'ipproto', '17', 'sport', '1', 'blackhole']).status === 0;
}

/** Runs the worker in a process group of its own. However the worker ends, it kills that group and deletes the data. */
async function superviseWorker(settings: Omit<RunOptions, 'directory' | 'parentNamespace'>): Promise<number> {
  const parentNamespace = canCreateNamespace() ? getNamespace() : undefined;
  const options: RunOptions = { ...settings, parentNamespace, directory: mkdtempSync(join(tmpdir(), 'dovetail-promises-')) };
  const command = [process.execPath, fileURLToPath(import.meta.url), '--worker', JSON.stringify(options)];
  const [executable = '', ...args] = parentNamespace ? ['unshare', '--net', ...command] : command;
  const worker = spawn(executable, args, { detached: true, stdio: ['pipe', 'inherit', 'inherit'] });
  for (const signal of ['SIGINT', 'SIGTERM', 'SIGHUP']) process.on(signal, () => worker.kill('SIGKILL'));
  try {
    await once(worker, 'exit');
    return worker.exitCode ?? 1;
  } finally {
    try {
      if (worker.pid) process.kill(-worker.pid, 'SIGKILL');
    } catch {
      // The group is already empty.
    }
    removeDirectory(options.directory);
  }
}

const { values } = parseArgs({ options: { seed: { type: 'string' }, duration: { type: 'string', default: '60' }, workload: { type: 'string', default: 'ledger' }, 'round-interval': { type: 'string' }, 'previous-release': { type: 'string' }, worker: { type: 'string' } } });
if (values.worker) process.exit(await runWorker(JSON.parse(values.worker) as RunOptions));
const durationSeconds = Number(values.duration);
assert(durationSeconds >= 10 && durationSeconds <= 600, `--duration is ${values.duration}, expected 10 to 600 seconds`);
assert(Object.hasOwn(WORKLOADS, values.workload), `--workload is ${values.workload}, expected one of ${Object.keys(WORKLOADS).join(', ')}`);
for (const name of ['round-interval', 'previous-release'] as const) assert(values[name] === undefined || values.workload === 'pending', `--${name} needs --workload pending`);
const roundIntervalsMs = (values['round-interval'] ?? '250').split(',').map(Number);
assert(roundIntervalsMs.every((intervalMs) => intervalMs >= 100 && intervalMs <= 2_000), `--round-interval is ${values['round-interval']}, expected 100 to 2000 milliseconds`);
const [workload, seed, previousRelease] = [values.workload as RunOptions['workload'], values.seed ?? String(randomInt(2 ** 31)), values['previous-release'] && resolve(values['previous-release'])];
process.exit(await superviseWorker({ workload, seed, durationMs: 1000 * durationSeconds, roundIntervalsMs, previousRelease }));
