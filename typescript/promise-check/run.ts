import { setTimeout as sleep } from 'node:timers/promises';
import { computeEpoch } from '../src/index.js';
import { AccessClient } from './access.js';
import { runCheckpointSync } from './checkpoint-sync.js';
import type { Cluster, Validator } from './cluster.js';
import { FAULT_TYPES, injectFault, LONG_FAULT_TYPES, saveBackup } from './faults.js';
import { exhaustAllowance, runDuringFlood } from './flood.js';
import { GovernanceClient } from './governance.js';
import { FLOODING_FIRM, formatKey, getOwner, getTimeMs, REVOCATION_ID, type Block, type CheckpointSync, type Entry, type Exchange, type Fault, type History, type PaymentFile, type Submission } from './history.js';
import { KeyRotator } from './key-rotation.js';
import { FilePayer, isFreshnessMarker, listMarkerIds } from './payment-files.js';
import { Random } from './random.js';
import { Recorder } from './recorder.js';
import { SettlementClient } from './settlement.js';
import { StreamReader } from './streams.js';
import { Workload } from './workload.js';

const CONCURRENT_LOOKUPS_PER_VALIDATOR = 2;
const BLOCK_PAGE_LENGTH = 100;
/** Lets some transfers be certified before the first flood retries them. */
const WARMUP_MS = 2_000;
const FAULTS_PER_FLOOD = 6;

function isLookupFinal({ httpStatus }: Exchange): boolean {
  return httpStatus === 200 || httpStatus === 404;
}

export async function readBlocks(recorder: Recorder, validator: Validator, height: number): Promise<Block[]> {
  const blocks: Block[] = [];
  while (blocks.length < height) {
    const request = { kind: 'blocks', from: blocks.length + 1, limit: Math.min(BLOCK_PAGE_LENGTH, height - blocks.length) } as const;
    const { body } = await recorder.waitForResponse([validator], request, height, (exchange) => Boolean(exchange.body.blocks?.length));
    blocks.push(...(body.blocks ?? []));
  }
  return blocks;
}

/** Adds the snapshot to each block whose snapshot differs from its parent's. */
export async function attachSnapshots({ network, validators }: Cluster, recorder: Recorder, blocks: Block[]): Promise<Block[]> {
  const records: Block[] = [];
  for (const block of blocks) {
    const { height, snapshot_hash: snapshotHash } = block.header;
    const isChanged = snapshotHash !== (records.at(-1)?.header.snapshot_hash ?? network.genesisValidators.hash);
    const response = isChanged ? await recorder.waitForResponse(validators, { kind: 'snapshot', epoch: computeEpoch(network, height) }, height) : undefined;
    records.push(response ? { ...block, snapshot: response.body.snapshot } : block);
  }
  return records;
}

async function readFeed(recorder: Recorder, validator: Validator, firm: number, height: number): Promise<void> {
  for (let cursor = '0', offset = 0, hasMore = true; hasMore; ) {
    const { body } = await recorder.waitForResponse([validator], { kind: 'feed', firm, cursor, offset }, height);
    cursor = body.next ?? cursor;
    offset += body.movements?.length ?? 0;
    hasMore = body.has_more ?? false;
  }
}

async function listFreshnessMarkerIds({ validators }: Cluster, recorder: Recorder, firm: number, height: number): Promise<string[]> {
  const ids: string[] = [];
  for (let cursor = '0', hasMore = true; hasMore; ) {
    const { body } = await recorder.waitForResponse(validators, { kind: 'rejections', firm, cursor }, height);
    ids.push(...(body.transfers ?? []).flatMap(({ transfer }) => (isFreshnessMarker(transfer) ? transfer.id : [])));
    [cursor, hasMore] = [body.next ?? cursor, body.has_more ?? false];
  }
  return ids;
}

/** Looks up every ID that was ever signed. */
async function readEntries(cluster: Cluster, recorder: Recorder, submissions: Submission[], files: PaymentFile[], height: number): Promise<Entry[]> {
  const fileTransfers = files.map(({ firm, dryRun, runs }) => ({ firm, transfers: [dryRun, ...runs].flatMap((run) => run?.results ?? []) }));
  const allKeys = [...submissions, ...fileTransfers].flatMap(({ firm, transfers }) => transfers.map((transfer) => ({ firm: getOwner(firm, transfer), id: transfer.id })));
  allKeys.push(...files.flatMap((file) => listMarkerIds(file).map((id) => ({ firm: file.firm, id }))));
  for (const firm of new Set(files.map((file) => file.firm))) {
    allKeys.push(...(await listFreshnessMarkerIds(cluster, recorder, firm, height)).map((id) => ({ firm, id })));
  }
  const keys = new Map(allKeys.map((key) => [formatKey(key.firm, key.id), key]));
  const remainingKeys = keys.values();
  const entries: Entry[] = [];
  const lookUpKeys = async (validator: Validator): Promise<void> => {
    for (const key of remainingKeys) {
      const { body } = await recorder.waitForResponse([validator], { kind: 'lookup', ...key }, height, isLookupFinal);
      if (body.position && body.transfer && body.result) entries.push({ firm: key.firm, position: body.position, transfer: body.transfer, result: body.result });
    }
  };
  await Promise.all(cluster.validators.flatMap((validator) => Array.from({ length: CONCURRENT_LOOKUPS_PER_VALIDATOR }, () => lookUpKeys(validator))));
  return entries;
}

/** Runs the workload under faults for at least `durationMs`, reads the final state of every validator, and stops them. */
export async function recordHistory(cluster: Cluster, seed: string, durationMs: number, reportFault: (fault: Fault) => void, hasCheckpointSync = false): Promise<History> {
  const { validators } = cluster;
  const recorder = new Recorder();
  const random = new Random(`${seed}/faults`);
  const faults: Fault[] = [];
  const checkpointSyncs: CheckpointSync[] = [];
  const addFault = (fault: Fault): void => {
    faults.push(fault);
    reportFault(fault);
  };
  const streamReaders = validators.map(({ firm }) => new StreamReader(cluster, recorder, firm, seed));
  const filePayer = new FilePayer(cluster, seed);
  const governance = new GovernanceClient(cluster, recorder, seed);
  const keyRotator = new KeyRotator(cluster, recorder, seed);
  const clientController = new AbortController();
  let clientLoops: Promise<void>[] = [];
  let workload: Workload | undefined;
  const stopClients = async (): Promise<void> => {
    clientController.abort();
    await Promise.all([workload?.stop(), ...clientLoops]);
  };
  try {
    validators.forEach(saveBackup);
    cluster.startValidators(validators);
    await Promise.all(validators.map((validator) => recorder.waitForLedgerTime([validator], getTimeMs())));
    const setupHeight = recorder.maxHeight;
    workload = new Workload(cluster, recorder, seed);
    const { signal } = clientController;
    clientLoops = [...streamReaders.map((reader) => reader.followFeed(signal)), filePayer.payFiles(signal), governance.submitProposals(signal), keyRotator.rotateKeys(signal)];
    clientLoops.push(new SettlementClient(cluster, recorder, workload, seed).submitTransactions(signal));
    const access = new AccessClient(cluster);
    await Promise.all([sleep(WARMUP_MS), governance.waitForSettledProposal(), access.exhaustRateLimit()]);
    await runDuringFlood(cluster, recorder, workload, `${seed}/flood`, () => access.revokeAccessKey());
    await exhaustAllowance(cluster, recorder, workload, `${seed}/allowance`);
    // The lookup waits for the block, because a kill could lose a pending revocation.
    const revocationLookup = { kind: 'lookup', firm: FLOODING_FIRM, id: REVOCATION_ID } as const;
    if (access.steps.revocation?.httpStatus === 202) await recorder.waitForResponse(validators, revocationLookup, 0, ({ body }) => body.position !== undefined);
    for (const deadline = getTimeMs() + durationMs; getTimeMs() < deadline; ) {
      for (const type of random.drawPermutation(FAULT_TYPES)) {
        await sleep(300 + random.drawInteger(1_000));
        const faultSeed = `${seed}/fault/${faults.length}`;
        const applyFault = (): Promise<Fault> => injectFault(cluster, recorder, type, faultSeed);
        const hasFlood = faults.length % FAULTS_PER_FLOOD === FAULTS_PER_FLOOD / 2;
        const fault = await (hasFlood ? runDuringFlood(cluster, recorder, workload, `${faultSeed}/flood`, applyFault) : applyFault());
        if (hasFlood) fault.description += '; flood';
        addFault(fault);
        if (getTimeMs() >= deadline) break;
      }
    }
    // Without a namespace, the partitions would be pauses, during which a validator answers nothing.
    for (const type of LONG_FAULT_TYPES.filter(({ action }) => cluster.hasNamespace || action === 'pause')) {
      addFault(await injectFault(cluster, recorder, type, `${seed}/fault/${faults.length}`));
    }
    if (hasCheckpointSync) {
      const { fault, syncs } = await runCheckpointSync(cluster, recorder, workload, `${seed}/checkpoint`);
      addFault(fault);
      checkpointSyncs.push(...syncs);
    }
    await stopClients();
    await filePayer.completeLastFile();
    const { files: paymentFiles } = filePayer;
    const { operations } = governance;
    const { rotations: keyRotations } = keyRotator;
    const submissions = [...workload.submissions, ...keyRotations.flatMap((rotation) => rotation.submissions)];
    const allOperations = [...operations, ...keyRotations.flatMap((rotation) => rotation.operations)];

    // After the last expiry, no ID can get a position any more.
    const lastExpiryMs = [...submissions, ...allOperations, ...paymentFiles.flatMap(({ runs }) => runs)].reduce((latest, { expiryMs }) => Math.max(latest, expiryMs), 0);
    await recorder.waitForLedgerTime(validators, lastExpiryMs);
    const entries = await readEntries(cluster, recorder, submissions, paymentFiles, recorder.maxHeight);
    for (const operation of allOperations) {
      const request = { kind: 'operation_lookup', firm: operation.firm, id: operation.id } as const;
      const { body } = await recorder.waitForResponse(random.drawPermutation(validators), request, recorder.maxHeight, isLookupFinal);
      Object.assign(operation, { position: body.position, result: body.result });
    }
    await Promise.all(streamReaders.map((reader) => reader.readToHeight(recorder.maxHeight)));
    await Promise.all(
      validators.map(async (validator) => {
        await readBlocks(recorder, validator, recorder.maxHeight);
        for (const { firm } of validators) await readFeed(recorder, validator, firm, recorder.maxHeight);
        await recorder.waitForResponse([validator], { kind: 'evidence' }, 0);
      }),
    );
    await access.checkFinalAccess(random.drawElement(entries.filter(({ firm }) => firm !== FLOODING_FIRM)), recorder.maxHeight);
    access.steps.revocationLookup = await recorder.waitForResponse(validators, revocationLookup, recorder.maxHeight, isLookupFinal);
    const blocks = await attachSnapshots(cluster, recorder, await readBlocks(recorder, random.drawElement(validators), recorder.maxHeight));
    const { genesis, starts, exits } = cluster;
    return { genesis, setupHeight, exchanges: recorder.exchanges, faults, checkpointSyncs, accessSteps: access.steps, starts, exits, blocks, entries, operations, paymentFiles, keyRotations };
  } catch (error) {
    for (const validator of validators) console.error(`log of validator ${validator.index}:\n${cluster.readLogTail(validator, 8)}`);
    throw error;
  } finally {
    await cluster.killValidators(validators);
    await stopClients();
    recorder.closeConnections();
  }
}
