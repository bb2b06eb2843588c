import { setTimeout as sleep } from 'node:timers/promises';
import type { Cluster } from './cluster.js';
import type { ConnectorHistory, Instruction } from './connector-history.js';
import { ConnectorPool } from './connector-pool.js';
import { REFERENCE_FIRMS, ReferenceWorkload } from './connector-reference-workload.js';
import { CONNECTOR_FIRMS, ConnectorWorkload } from './connector-workload.js';
import { injectFault, type FaultType } from './faults.js';
import { formatKey, getFirm, getTimeMs, type Fault, type Movement } from './history.js';
import { Random } from './random.js';
import { Recorder } from './recorder.js';

/** A partitioned validator lags and still answers, which is the hardest case for a connector. */
const FAULT_TYPES: readonly FaultType[] = [
  { action: 'partition', scope: 'minority', durationMs: 3_000 },
  { action: 'partition', scope: 'minority', durationMs: 2_000 },
  { action: 'one_way_partition', scope: 'minority', durationMs: 3_000 },
  { action: 'kill', scope: 'minority' },
  { action: 'pause', scope: 'blocking' },
  { action: 'kill', scope: 'all' },
];
const MAX_KILL_INTERVAL_MS = 4_000;
/** After the connectors have stopped, whatever a validator still holds gets its position within this time. */
const SETTLING_TIME_MS = 5_000;

export async function killConnectors(pool: ConnectorPool, random: Random, signal: AbortSignal): Promise<number> {
  let killCount = 0;
  for (; !signal.aborted; killCount++) {
    await sleep(random.drawInteger(MAX_KILL_INTERVAL_MS));
    const connector = random.drawElement(pool.connectors);
    await pool.killConnector(connector);
    pool.startConnector(connector);
  }
  return killCount;
}

async function readDebits({ validators }: Cluster, recorder: Recorder, firms: readonly number[]): Promise<Movement[]> {
  const movements: Movement[] = [];
  for (const firm of firms) {
    for (let cursor = '0', hasMore = true; hasMore; ) {
      const { body } = await recorder.waitForResponse(validators, { kind: 'feed', firm, cursor, offset: 0 }, recorder.maxHeight);
      movements.push(...(body.movements ?? []));
      [cursor, hasMore] = [body.next ?? cursor, body.has_more ?? false];
    }
  }
  return movements.filter(({ amount }) => amount.startsWith('-'));
}

async function readEntries({ validators }: Cluster, recorder: Recorder, instructions: Instruction[]): Promise<ConnectorHistory['entries']> {
  const entries: ConnectorHistory['entries'] = {};
  for (const { firm, key } of instructions.filter((instruction) => instruction.key.includes('-'))) {
    const { body } = await recorder.waitForResponse(validators, { kind: 'lookup', firm, id: key }, recorder.maxHeight, ({ httpStatus }) => httpStatus === 200 || httpStatus === 404);
    if (body.position && body.result && body.transfer) entries[formatKey(firm, key)] = { position: body.position, result: body.result, amount: body.transfer.amount };
  }
  return entries;
}

/** Runs the connector workload under faults for at least `durationMs`, reads the final ledger, and stops every process. */
export async function recordConnectorHistory(cluster: Cluster, seed: string, durationMs: number, reportFault: (fault: Fault) => void): Promise<ConnectorHistory> {
  const { validators } = cluster;
  const [recorder, pool, random] = [new Recorder(), new ConnectorPool(cluster), new Random(`${seed}/faults`)];
  const [workload, referenceWorkload] = [new ConnectorWorkload(pool, seed), new ReferenceWorkload(cluster, seed)];
  const controller = new AbortController();
  const stopConnectors = (): Promise<unknown> => Promise.all([pool, referenceWorkload.pool].flatMap((owner) => owner.connectors.map((connector) => owner.killConnector(connector))));
  let killing = Promise.resolve(0);
  try {
    cluster.startValidators(validators);
    await Promise.all(validators.map((validator) => recorder.waitForLedgerTime([validator], getTimeMs())));
    await pool.startConnectors(CONNECTOR_FIRMS);
    const cases = Promise.all([workload.runCases(controller.signal), referenceWorkload.runCases(controller.signal)]);
    killing = killConnectors(pool, new Random(`${seed}/kills`), controller.signal);
    const faults: Fault[] = [];
    for (const deadline = getTimeMs() + durationMs; getTimeMs() < deadline; ) {
      await sleep(1_000 + random.drawInteger(1_000));
      const fault = await injectFault(cluster, recorder, FAULT_TYPES[faults.length % FAULT_TYPES.length] as FaultType, `${seed}/fault/${faults.length}`);
      faults.push(fault);
      reportFault(fault);
    }
    controller.abort();
    const [connectorKillCount] = await Promise.all([killing, cases]);
    await stopConnectors();
    await recorder.waitForLedgerTime(validators, getTimeMs() + SETTLING_TIME_MS);
    const { instructions, answers } = workload;
    const [debits, entries] = [await readDebits(cluster, recorder, CONNECTOR_FIRMS), await readEntries(cluster, recorder, instructions)];
    const externalDebits = (await readDebits(cluster, recorder, REFERENCE_FIRMS)).filter(({ account, transfer }) => getFirm(transfer?.credit_account ?? account) !== getFirm(account));
    const references = { subjects: referenceWorkload.subjects, exchanges: referenceWorkload.exchanges, debits: externalDebits };
    return { instructions, answers, faults, connectorKillCount, exits: [...cluster.exits, ...pool.exits, ...referenceWorkload.pool.exits], debits, entries, references };
  } finally {
    controller.abort();
    await killing;
    await Promise.all([stopConnectors(), cluster.killValidators(validators)]);
    recorder.closeConnections();
  }
}
