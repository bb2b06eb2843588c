import { setTimeout as sleep } from 'node:timers/promises';
import { openReference } from '../src/envelope.js';
import type { Transfer } from '../src/index.js';
import { decodeRecallContent } from '../src/recalls.js';
import { MIN_CHECKPOINT_SYNC_HEIGHT, readCheckpointHeight } from './checkpoint-sync.js';
import type { Cluster, Validator } from './cluster.js';
import { ConnectorPool, type Connector } from './connector-pool.js';
import { killConnectors } from './connector-run.js';
import { FAULT_TYPES, injectFault, saveBackup, type FaultType } from './faults.js';
import type { LedgerMessage } from './flow-history.js';
import { FlowWorkload } from './flow-workload.js';
import { getFirm, getTimeMs, type Block, type ChainHistory, type CheckpointSync, type Fault } from './history.js';
import { ObserverPool } from './observers.js';
import { CONNECTOR_FIRMS, PENDING_ACCOUNTS, PENDING_FIRMS, type LedgerBlock, type LedgerEntry, type PendingHistory } from './pending-history.js';
import { PendingModel } from './pending-model.js';
import { PendingWorkload } from './pending-workload.js';
import { Random } from './random.js';
import { Recorder } from './recorder.js';
import { Relay } from './relay.js';
import { attachSnapshots, readBlocks } from './run.js';
import { PENDING_PROTOCOL_VERSION, TransitionClient } from './transitions.js';

/** With longer rounds, the blocks that a checkpoint sync needs take over two minutes. */
const MAX_CHECKPOINT_SYNC_INTERVAL_MS = 250;
const MAX_CONNECTOR_FAULT_MS = 6_000;
/** So many validators are upgraded between two faults. */
const UPGRADES_PER_FAULT = 2;
/** Every run starts with a halt across deadlines, and an index rebuild. */
const FIRST_FAULT_TYPES: readonly FaultType[] = [{ action: 'pause', scope: 'blocking', durationMs: 8_000 }, { action: 'kill', scope: 'all', disk: 'reindex' }];

export interface PendingRunOptions {
  seed: string;
  durationMs: number;
  /** The interval of the genesis file, and then those that governance sets in turn. */
  roundIntervalsMs: number[];
}

/** Pauses a connector, or delays its traffic to its nodes, until `signal` aborts. So its requests and submissions arrive late. Returns the number of faults. */
async function delayConnectors(pool: ConnectorPool, relays: Map<Connector, Relay>, random: Random, signal: AbortSignal): Promise<number> {
  let faultCount = 0;
  for (; !signal.aborted; faultCount++) {
    await sleep(random.drawInteger(MAX_CONNECTOR_FAULT_MS));
    const [connector, isPause] = [random.drawElement(pool.connectors), random.drawInteger(2) === 0];
    const setFault = (isActive: boolean): void => (isPause ? pool.signalConnector(connector, isActive ? 'SIGSTOP' : 'SIGCONT') : relays.get(connector)?.setCut(isActive));
    setFault(true);
    await sleep(random.drawInteger(MAX_CONNECTOR_FAULT_MS));
    setFault(false);
  }
  return faultCount;
}

/** Decrypts each message with its recipient's keys. */
async function readMessages(cluster: Cluster, blocks: LedgerBlock[]): Promise<LedgerMessage[]> {
  const messages: LedgerMessage[] = [];
  for (const { position, transfer } of blocks.flatMap(({ entries }) => entries)) {
    if (transfer?.kind !== 'message') continue;
    const [sender, recipient] = [getFirm(transfer.debit_account), getFirm(transfer.credit_account)];
    const { type, payer_firm, original_id, text } = decodeRecallContent(await openReference(cluster.network, transfer, cluster.readEncryptionKeys(recipient)));
    messages.push({ position, sender, recipient, content: { type, payer_firm, original_id, text } });
  }
  return messages;
}

/** Reads every entry by its position, so the result has those that no client sent. */
async function readLedger(recorder: Recorder, nodes: readonly Validator[], chain: Block[]): Promise<LedgerBlock[]> {
  const [headers, height] = [chain.map(({ header }) => header), chain.length];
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
  await recorder.waitForResponse([node], { kind: 'evidence' }, 0);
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

/**
 * Runs the pending workload under faults for at least `durationMs`, reads the final state of every node, and stops every process.
 * A cluster of the previous release is upgraded between the faults, and then activates the protocol version during them.
 */
export async function recordPendingHistory(cluster: Cluster, options: PendingRunOptions, reportFault: (fault: Fault) => void): Promise<{ history: PendingHistory; chain: ChainHistory }> {
  const { seed, durationMs, roundIntervalsMs } = options;
  const { validators, observers } = cluster;
  const [recorder, random, connectorPool, observerPool] = [new Recorder(), new Random(`${seed}/faults`), new ConnectorPool(cluster), new ObserverPool(cluster)];
  const [faultController, clientController] = [new AbortController(), new AbortController()];
  const transitionClient = new TransitionClient(cluster, recorder, new Random(`${seed}/transitions`), faultController.signal);
  const [relays, checkpointSyncs, faults] = [new Map<Connector, Relay>(), new Array<CheckpointSync>(), new Array<Fault>()];
  const stopConnectors = (): Promise<unknown> => Promise.all(connectorPool.connectors.map((connector) => connectorPool.killConnector(connector)));
  const waitForNewBlock = (nodes: readonly Validator[]): Promise<unknown> => Promise.all(nodes.map((node) => recorder.waitForLedgerTime([node], getTimeMs())));
  const runFault = async (type: FaultType, name: string): Promise<Fault> => {
    const fault = await injectFault(cluster, recorder, type, `${seed}/${name}`);
    faults.push(fault);
    reportFault(fault);
    return fault;
  };
  let faultLoops: Promise<number>[] = [];
  try {
    validators.forEach(saveBackup);
    cluster.startValidators(validators);
    await observerPool.startObservers();
    const nodes = [...validators, ...observers];
    const needsUpgrade = ((await recorder.waitForLedgerTime(validators, 0)).body.protocol_version ?? 1) < PENDING_PROTOCOL_VERSION;
    // Observers are new in this release, so the run needs them only after the upgrade.
    await waitForNewBlock(needsUpgrade ? validators : nodes);
    for (const [index, firm] of CONNECTOR_FIRMS.entries()) {
      for (const connectorNodes of [[observers[index], observers[1 - index]], [validators[index], validators[index + 3]]] as Validator[][]) {
        const relay = new Relay();
        relays.set(await connectorPool.addConnector(firm, await Promise.all(connectorNodes.map(({ url }) => relay.addTarget(url)))), relay);
      }
    }
    const [workload, flowWorkload] = [new PendingWorkload(cluster, recorder, connectorPool, seed, Math.max(...roundIntervalsMs)), new FlowWorkload(connectorPool, seed)];
    const startVersionFeatures = async (): Promise<Transfer[]> => {
      flowWorkload.hasPredecessors = true;
      await Promise.all(CONNECTOR_FIRMS.map((firm) => transitionClient.enableInstantPayments(firm)));
      return workload.startLongTransfers(new Random(`${seed}/long`));
    };
    let longTransfers = needsUpgrade ? [] : await startVersionFeatures();
    const clients = Promise.all([workload.runClients(clientController.signal), flowWorkload.runClients(clientController.signal)]);
    faultLoops = [
      observerPool.injectFaults(new Random(`${seed}/observers`), faultController.signal),
      killConnectors(connectorPool, new Random(`${seed}/kills`), faultController.signal),
      delayConnectors(connectorPool, relays, new Random(`${seed}/delays`), faultController.signal),
    ];

    const types = [...FIRST_FAULT_TYPES];
    let faultIndex = 0;
    const runNextFault = async (): Promise<void> => {
      if (faultIndex === types.length) types.push(...random.drawPermutation<FaultType>([...FAULT_TYPES, { action: 'kill', scope: 'minority', disk: 'reindex' }]));
      const { body } = await recorder.waitForLedgerTime(validators, 0);
      await sleep(2_000 + 3 * (body.round_interval_ms ?? cluster.network.parameters.round_interval_ms) + random.drawInteger(2_000));
      await runFault(types[faultIndex] as FaultType, `fault/${faultIndex++}`);
    };
    for (const [index, validator] of (needsUpgrade ? random.drawPermutation(validators) : []).entries()) {
      await cluster.upgradeValidator(validator);
      await waitForNewBlock([validator]);
      if (index % UPGRADES_PER_FAULT === UPGRADES_PER_FAULT - 1) await runNextFault();
    }
    const runTransitions = async (): Promise<void> => {
      if (needsUpgrade) {
        await transitionClient.activateVersion();
        console.log(`protocol version ${PENDING_PROTOCOL_VERSION} is active at height ${recorder.maxHeight}`);
        longTransfers = await startVersionFeatures();
      }
      for (const intervalMs of roundIntervalsMs.slice(1)) {
        await sleep(durationMs / roundIntervalsMs.length);
        await transitionClient.setRoundInterval(intervalMs);
        console.log(`the round interval is ${intervalMs} ms at height ${recorder.maxHeight}`);
      }
      await sleep(durationMs / roundIntervalsMs.length);
    };
    let isFinished = false;
    const runFaults = async (): Promise<void> => {
      while (faultIndex < FIRST_FAULT_TYPES.length || !isFinished) await runNextFault();
    };
    await Promise.all([runTransitions().finally(() => (isFinished = true)), runFaults()]);

    const hasCheckpointSync = (roundIntervalsMs.at(-1) ?? 0) <= MAX_CHECKPOINT_SYNC_INTERVAL_MS;
    while (hasCheckpointSync && recorder.maxHeight < MIN_CHECKPOINT_SYNC_HEIGHT) await recorder.waitForResponse(validators, { kind: 'status' }, recorder.maxHeight + 1);
    faultController.abort();
    const [observerFaultCount, connectorKillCount, connectorDelayCount] = await Promise.all(faultLoops);
    console.log(`${observerFaultCount} faults of observers, ${connectorKillCount} kills and ${connectorDelayCount} pauses or partitions of connectors`);

    let endingNodes = [...observers];
    if (hasCheckpointSync) {
      const observer = random.drawElement(observers);
      const [fault] = await Promise.all([runFault({ action: 'kill', scope: 'minority', disk: 'wipe' }, 'checkpoint'), observerPool.injectFault(observer, 'wipe', 0)]);
      endingNodes = [...validators.filter(({ index }) => fault.targets.includes(index)), observer];
      await waitForNewBlock(nodes);
      checkpointSyncs.push(...endingNodes.map((node) => ({ validator: node.index, startMs: fault.startMs, checkpointHeight: readCheckpointHeight(cluster, node) })));
    }
    await waitForNewBlock(nodes);
    await Promise.all(endingNodes.map((node) => workload.endTransfers(new Random(`${seed}/end/${node.index}`), longTransfers, node)));
    clientController.abort();
    await clients;
    await stopConnectors();
    await Promise.all(nodes.map((node) => readFinalState(recorder, node, recorder.maxHeight)));
    // A connector's answer can have a height that no node has shown yet.
    await waitForNewBlock(nodes);
    const exchanges = [...recorder.exchanges];
    const chainBlocks = await attachSnapshots(cluster, recorder, await readBlocks(recorder, nodes[0] as Validator, recorder.maxHeight));
    const blocks = await readLedger(recorder, nodes, chainBlocks);
    const chain = { exchanges: [...exchanges], faults, starts: cluster.starts, blocks: chainBlocks };
    const ledgerReadCount = recorder.exchanges.length;
    await readEndingReceipts(recorder, nodes, blocks, random);
    exchanges.push(...recorder.exchanges.slice(ledgerReadCount));
    const [{ connectorCalls }, flows] = [workload, { ...flowWorkload.history, ledgerMessages: await readMessages(cluster, blocks) }];
    const [observerIndexes, exits] = [observers.map(({ index }) => index), [...cluster.exits, ...connectorPool.exits]];
    return { chain, history: { genesis: cluster.genesis, exchanges, observerIndexes, connectorCalls, flows, blocks, checkpointSyncs, exits } };
  } catch (error) {
    for (const node of [...validators, ...observers]) console.error(`log of node ${node.index}:\n${cluster.readLogTail(node, 8)}`);
    throw error;
  } finally {
    faultController.abort();
    clientController.abort();
    await Promise.all(faultLoops);
    await Promise.all([stopConnectors(), observerPool.stopObservers(), cluster.killValidators(validators)]);
    for (const relay of relays.values()) relay.close();
    recorder.closeConnections();
  }
}
