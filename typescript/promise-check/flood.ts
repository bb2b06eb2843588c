import { setImmediate as yieldToEventLoop, setTimeout as sleep } from 'node:timers/promises';
import type { Cluster } from './cluster.js';
import { FLOODING_FIRM, getTimeMs, INITIAL_BALANCE, type Submission } from './history.js';
import { Random } from './random.js';
import { PROGRESS_TIMEOUT_MS, type Recorder } from './recorder.js';
import type { Workload } from './workload.js';

// 62 kB every 5 ms costs 12,000 transfers of allowance a second.
const TRANSFERS_PER_TRANSACTION = 15;
const REFERENCE = Buffer.alloc(4_096).toString('base64');
/** The rules expect a reference in every transfer, and responses omit an empty one. */
const SHORT_REFERENCE = Buffer.alloc(1).toString('base64');
const SEND_INTERVAL_MS = 5;
const TRANSACTION_COUNT = 400;
const EXPIRY_MS = 12_000;
/** A transaction of this many transfers costs two seconds of the allowance's refill. */
const MAX_TRANSACTION_TRANSFERS = 1_024;

/** The amounts exceed all money, so the transfers get positions and add nothing to feeds or statements. */
function signUnpayable(workload: Workload, random: Random, transferCount: number, reference: string): Submission {
  const fields = { debit_account: `F${FLOODING_FIRM}-0`, credit_account: `F${FLOODING_FIRM}-1`, currency: 'USD', amount: String(INITIAL_BALANCE ** 2n), reference };
  return workload.signTransfers(FLOODING_FIRM, Array.from({ length: transferCount }, () => ({ id: random.drawUuid(), ...fields })), EXPIRY_MS);
}

/**
 * Returns once a submission of FLOODING_FIRM has been refused for its allowance. On a slow host, a flood expires before it is sent, or
 * stays below the refill. This sends each transaction as soon as it is signed, to one validator, which counts what it has accepted.
 */
export async function exhaustAllowance(cluster: Cluster, recorder: Recorder, workload: Workload, seed: string): Promise<void> {
  const random = new Random(seed);
  const validator = random.drawElement(cluster.validators);
  for (const deadline = getTimeMs() + PROGRESS_TIMEOUT_MS; !recorder.exchanges.some(({ body }) => body.code === 'rate_limited'); ) {
    if (getTimeMs() > deadline) throw new Error(`firm ${FLOODING_FIRM} was not rate_limited in ${PROGRESS_TIMEOUT_MS} ms`);
    const submission = signUnpayable(workload, random, MAX_TRANSACTION_TRANSFERS, SHORT_REFERENCE);
    workload.submissions.push(submission);
    await recorder.sendRequest(validator, { ...submission, waitMs: 0 });
  }
}

async function signFlood(workload: Workload, random: Random): Promise<Submission[]> {
  const submissions: Submission[] = [];
  while (submissions.length < TRANSACTION_COUNT) {
    submissions.push(signUnpayable(workload, random, TRANSFERS_PER_TRANSACTION, REFERENCE));
    await yieldToEventLoop();
  }
  return submissions;
}

/** Exceeds the allowance of FLOODING_FIRM, and calls `action` when half of the transactions are sent. */
export async function runDuringFlood<T>(cluster: Cluster, recorder: Recorder, workload: Workload, seed: string, action: () => Promise<T>): Promise<T> {
  const random = new Random(seed);
  const earlier = workload.submissions.filter(({ firm, isAuthorized }) => firm === FLOODING_FIRM && isAuthorized);
  const submissions = await signFlood(workload, random);
  const requests: Promise<unknown>[] = [];
  const sendTransaction = async (submission: Submission, isRetried: boolean): Promise<void> => {
    workload.submissions.push(submission);
    const validator = random.drawElement(cluster.validators);
    const { httpStatus } = await recorder.sendRequest(validator, { ...submission, waitMs: 0 });
    if (httpStatus === 202) await sleep(100).then(() => recorder.sendRequest(validator, { ...submission, waitMs: 0 }));
    // Without a retry, a refused transaction must never get a position.
    if (isRetried) await workload.submitUntilFinal(submission);
  };
  const sendHalf = async (half: Submission[]): Promise<void> => {
    const startMs = getTimeMs();
    for (const [index, submission] of half.entries()) {
      await sleep(Math.max(0, startMs + index * SEND_INTERVAL_MS - getTimeMs()));
      requests.push(sendTransaction(submission, index % 8 === 0));
      if (index % 4 === 0 && earlier.length > 0) requests.push(recorder.sendRequest(random.drawElement(cluster.validators), random.drawElement(earlier)));
    }
  };
  await sendHalf(submissions.splice(0, TRANSACTION_COUNT / 2));
  const [result] = await Promise.all([action(), sendHalf(submissions)]);
  await Promise.all(requests);
  return result;
}
