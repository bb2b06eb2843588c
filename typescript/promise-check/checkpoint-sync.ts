import type { Cluster, Validator } from './cluster.js';
import { injectFault } from './faults.js';
import type { CheckpointSync, Fault } from './history.js';
import type { Recorder } from './recorder.js';
import type { Workload } from './workload.js';

/**
 * A validator syncs from a checkpoint that is 256 blocks above its head, and a header commits to one up to two epochs below it.
 * Ordinary catch-up raises the head until the validator has verified that header.
 */
export const MIN_CHECKPOINT_SYNC_HEIGHT = 256 + 2 * 16 + 160;
const RETRY_COUNT = 20;

/** Returns the height of the last checkpoint that `validator` has downloaded, or 0. */
export function readCheckpointHeight(cluster: Cluster, validator: Validator): number {
  const logLine = cluster.readLogLines(validator).findLast((line) => line.includes('checkpoint download finished')) ?? '';
  return Number(/checkpoint_height\W+(\d+)/.exec(logLine)?.[1] ?? 0);
}

/** Wipes validators once the chain is long enough for a checkpoint sync, and then signs the run's first transfers again for each. */
export async function runCheckpointSync(cluster: Cluster, recorder: Recorder, workload: Workload, seed: string): Promise<{ fault: Fault; syncs: CheckpointSync[] }> {
  while (recorder.maxHeight < MIN_CHECKPOINT_SYNC_HEIGHT) await recorder.waitForResponse(cluster.validators, { kind: 'status' }, recorder.maxHeight + 1);
  const fault = await injectFault(cluster, recorder, { action: 'kill', scope: 'minority', disk: 'wipe' }, seed);
  const firms = cluster.listNonFloodingFirms();
  const earlier = workload.submissions.filter(({ firm, isAuthorized, transfers }) => isAuthorized && firms.includes(firm) && !transfers[0]?.kind).slice(0, RETRY_COUNT);
  const syncs = cluster.validators.filter(({ index }) => fault.targets.includes(index)).map(async (validator) => {
    await Promise.all(
      earlier.map(({ firm, transfers }) => {
        const submission = workload.signTransfers(firm, transfers);
        workload.submissions.push(submission);
        return recorder.waitForResponse([validator], submission, 0, ({ httpStatus }) => httpStatus > 0 && httpStatus < 429);
      }),
    );
    return { validator: validator.index, startMs: fault.startMs, checkpointHeight: readCheckpointHeight(cluster, validator) };
  });
  return { fault, syncs: await Promise.all(syncs) };
}
