import { setTimeout as sleep } from 'node:timers/promises';
import { MIN_CHECKPOINT_SYNC_HEIGHT, readCheckpointHeight } from './checkpoint-sync.js';
import type { Cluster, Validator } from './cluster.js';
import { ConnectorPool } from './connector-pool.js';
import { killConnectors } from './connector-run.js';
import { FAULT_TYPES, injectFault, saveBackup, type FaultType } from './faults.js';
import { getFirm, getTimeMs, type CheckpointSync, type Fault } from './history.js';
import { ObserverPool } from './observers.js';
import { PENDING_ACCOUNTS, PENDING_FIRMS, type LedgerBlock, type LedgerEntry, type PendingHistory } from './pending-history.js';
import { PendingModel } from './pending-model.js';
import { PendingWorkload } from './pending-workload.js';
import { Random } from './random.js';
import { Recorder } from './recorder.js';
import { readBlocks } from './run.js';

/** With longer rounds, the blocks that a checkpoint sync needs take over two minutes. */
const MAX_CHECKPOINT_SYNC_INTERVAL_MS = 250;
const CONNECTOR_FIRMS = [0, 2];
/** Every run starts with a halt across deadlines, and an index rebuild. */
const FIRST_FAULT_TYPES: readonly FaultType[] = [{ action: 'pause', scope: 'blocking', durationMs: 8_000 }, { action: 'kill', scope: 'all', disk: 'reindex' }];

/** Reads every entry by its position, so the result has those that no client sent. */
async function readLedger(recorder: Recorder, nodes: readonly Validator[], height: number): Promise<LedgerBlock[]> {
  const headers = (await readBlocks(recorder, nodes[0] as Validator, height)).map(({ header }) => header);
  const blocks = headers.map((header): LedgerBlock => ({ height: header.height, timestampMs: header.timestamp_ms, entries: [] }));
  const positions = headers.flatMap((header) => Array.from({ length: header.entry_count }, (_, index) => ({ height: header.height, index }))).values();
  await Promise.all(nodes.map(async (node) => {
    for (const position of positions) {
      const { body } = await recorder.waitForResponse([node], { kind: 'entry', ...position }, height);
      (blocks[position.height - 1] as LedgerBlock).entries[position.index] = body as LedgerEntry;
    }
  }));
  return blocks;
}

async function readFinalState(recorder: Recorder, node: Validator, height: number): Promise<void> {
  for (const account of PENDING_ACCOUNTS) await recorder.waitForResponse([node], { kind: 'account', account }, height);
  for (const firm of PENDING_FIRMS) {
    for (const list of ['incoming', 'outgoing', 'queue'] as const) await recorder.waitForResponse([node], { kind: 'open_transfers', firm, list }, height);
    for (let cursor = '0', offset = 0, hasMore = true; hasMore; ) {
      const { body } = await recorder.waitForResponse([node], { kind: 'pending_feed', firm, cursor, offset, limit: 1000 }, height);
      [cursor, offset, hasMore] = [body.next ?? cursor, offset + (body.transfers?.length ?? 0), body.has_more ?? false];
    }
  }
}

/** Requests the receipt of the first ending of each kind. */
async function readEndingReceipts(recorder: Recorder, nodes: readonly Validator[], blocks: LedgerBlock[], random: Random): Promise<void> {
  const transfersByEnding = new Map([...new PendingModel(blocks).pendingTransfers.values()].reverse().map(({ transfer, ending }) => [ending?.transfer?.kind, transfer]));
  transfersByEnding.delete(undefined);
  for (const { id, debit_account: debit } of transfersByEnding.values()) {
    await recorder.waitForResponse([random.drawElement(nodes)], { kind: 'ending_receipt', firm: getFirm(debit), id }, blocks.length);
  }
}

/** Runs the pending workload under faults for at least `durationMs`, reads the final state of every node, and stops every process. */
export async function recordPendingHistory(cluster: Cluster, seed: string, durationMs: number, reportFault: (fault: Fault) => void): Promise<PendingHistory> {
  const { validators, observers } = cluster;
  const nodes = [...validators, ...observers];
  const roundIntervalMs = cluster.network.parameters.round_interval_ms;
  const [recorder, random, connectorPool, observerPool] = [new Recorder(), new Random(`${seed}/faults`), new ConnectorPool(cluster), new ObserverPool(cluster)];
  const workload = new PendingWorkload(cluster, recorder, connectorPool, seed, roundIntervalMs);
  const [faultController, clientController] = [new AbortController(), new AbortController()];
  const stopConnectors = (): Promise<unknown> => Promise.all(connectorPool.connectors.map((connector) => connectorPool.killConnector(connector)));
  const waitForNewBlock = (): Promise<unknown> => Promise.all(nodes.map((node) => recorder.waitForLedgerTime([node], getTimeMs())));
  const checkpointSyncs: CheckpointSync[] = [];
  let faultLoops: Promise<number>[] = [];
  try {
    validators.forEach(saveBackup);
    cluster.startValidators(validators);
    await observerPool.startObservers();
    await waitForNewBlock();
    for (const [index, firm] of CONNECTOR_FIRMS.entries()) {
      await connectorPool.addConnector(firm, [observers[index], observers[1 - index]].flatMap((node) => node?.url ?? []));
      await connectorPool.addConnector(firm, [validators[index], validators[index + 3]].flatMap((node) => node?.url ?? []));
    }
    const longTransfers = await workload.startLongTransfers(new Random(`${seed}/long`));
    const clients = workload.runClients(clientController.signal);
    faultLoops = [observerPool.injectFaults(new Random(`${seed}/observers`), faultController.signal), killConnectors(connectorPool, new Random(`${seed}/kills`), faultController.signal)];
    const types = [...FIRST_FAULT_TYPES];
    for (let index = 0, deadline = getTimeMs() + durationMs; index < FIRST_FAULT_TYPES.length || getTimeMs() < deadline; index++) {
      if (index === types.length) types.push(...random.drawPermutation<FaultType>([...FAULT_TYPES, { action: 'kill', scope: 'minority', disk: 'reindex' }]));
      await sleep(2_000 + 3 * roundIntervalMs + random.drawInteger(2_000));
      reportFault(await injectFault(cluster, recorder, types[index] as FaultType, `${seed}/fault/${index}`));
    }
    const hasCheckpointSync = roundIntervalMs <= MAX_CHECKPOINT_SYNC_INTERVAL_MS;
    while (hasCheckpointSync && recorder.maxHeight < MIN_CHECKPOINT_SYNC_HEIGHT) await recorder.waitForResponse(validators, { kind: 'status' }, recorder.maxHeight + 1);
    faultController.abort();
    const [observerFaultCount, connectorKillCount] = await Promise.all(faultLoops);
    console.log(`${observerFaultCount} faults of observers, ${connectorKillCount} kills of connectors`);

    let endingNodes = [...observers];
    if (hasCheckpointSync) {
      const observer = random.drawElement(observers);
      const [fault] = await Promise.all([injectFault(cluster, recorder, { action: 'kill', scope: 'minority', disk: 'wipe' }, `${seed}/checkpoint`), observerPool.injectFault(observer, 'wipe', 0)]);
      reportFault(fault);
      endingNodes = [...validators.filter(({ index }) => fault.targets.includes(index)), observer];
      await waitForNewBlock();
      checkpointSyncs.push(...endingNodes.map((node) => ({ validator: node.index, startMs: fault.startMs, checkpointHeight: readCheckpointHeight(cluster, node) })));
    }
    await waitForNewBlock();
    await Promise.all(endingNodes.map((node) => workload.endTransfers(new Random(`${seed}/end/${node.index}`), longTransfers, node)));
    clientController.abort();
    await clients;
    await stopConnectors();
    await Promise.all(nodes.map((node) => readFinalState(recorder, node, recorder.maxHeight)));
    // A connector's answer can have a height that no node has shown yet.
    await waitForNewBlock();
    const exchanges = [...recorder.exchanges];
    const blocks = await readLedger(recorder, nodes, recorder.maxHeight);
    const ledgerReadCount = recorder.exchanges.length;
    await readEndingReceipts(recorder, nodes, blocks, random);
    exchanges.push(...recorder.exchanges.slice(ledgerReadCount));
    const { connectorCalls } = workload;
    return { genesis: cluster.genesis, exchanges, observerIndexes: observers.map(({ index }) => index), connectorCalls, blocks, checkpointSyncs, exits: [...cluster.exits, ...connectorPool.exits] };
  } catch (error) {
    for (const node of nodes) console.error(`log of node ${node.index}:\n${cluster.readLogTail(node, 8)}`);
    throw error;
  } finally {
    faultController.abort();
    clientController.abort();
    await Promise.all(faultLoops);
    await Promise.all([stopConnectors(), observerPool.stopObservers(), cluster.killValidators(validators)]);
    recorder.closeConnections();
  }
}
