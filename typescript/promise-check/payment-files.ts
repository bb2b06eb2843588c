import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { text as readText } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import { computeDigest, ZERO_HASH } from '../src/digest.js';
import type { Transfer } from '../src/index.js';
import { getBinaryPath, type Cluster } from './cluster.js';
import { getTimeMs, type FileRow, type FileRun, type PaymentFile, type RowResult } from './history.js';
import { Random } from './random.js';
import { ACTIVE_ACCOUNTS_PER_FIRM } from './workload.js';

/** One signature covers at most 1,024 rows, so each order of the larger file puts its rows in other transactions. */
const ROW_COUNTS = [40, 40, 40, 40, 1_100];
const INTERRUPTED_RUN_COUNT = 2;
const MAX_SIGNAL_DELAY_MS = 400;
const RUN_INTERVAL_MS = 1_000;
const EXPIRY_MS = 6_000;
const FINAL_RUN_COUNT = 3;
/** These files fit one request, before which a run renews a late marker once. */
const MAX_MARKERS_PER_RUN = 2;
/** Above every balance, and within the 15 digits that --batch allows. */
const EXCESSIVE_AMOUNT = 10n ** 14n;

function isComplete({ runs }: PaymentFile): boolean {
  const results = runs.at(-1)?.results ?? [];
  return results.length > 0 && results.every(({ position }) => position);
}

/** The digest that identifies a file without a batch name: the XOR of the digests of transfers that have only a row's ID. */
function computeIdsDigest(rows: FileRow[]): Uint8Array {
  const emptyFields = new Uint8Array(8 + 8 + 3 + 8 + 2);
  const digests = rows.map(({ id = '' }) => Buffer.from(computeDigest(ZERO_HASH, 'payment-batch-row', id.replaceAll('-', ''), emptyFields), 'hex'));
  return digests.reduce((left: Uint8Array, right) => left.map((byte, index) => byte ^ right.readUInt8(index)), new Uint8Array(32));
}

function deriveId(tag: string, ...parts: (string | Uint8Array)[]): string {
  const id = Buffer.from(computeDigest(ZERO_HASH, tag, ...parts), 'hex');
  id.writeUInt8((id.readUInt8(6) & 0x0f) | 0x40, 6);
  id.writeUInt8((id.readUInt8(8) & 0x3f) | 0x80, 8);
  return id.toString('hex', 0, 16).replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');
}

/** The ID under which --retry-rejected pays the row that was rejected as `rejectedId`. */
export function deriveRetryId(rejectedId: string): string {
  return deriveId('payment-file-retry', rejectedId.replaceAll('-', ''));
}

/** The IDs of the markers that the runs of a file can have left. */
export function listMarkerIds({ name, rows, runs }: PaymentFile): string[] {
  const [tag, scope] = rows[0]?.id === undefined ? ['payment-file-marker', Buffer.from(name)] : ['payment-file-ids-marker', computeIdsDigest(rows)];
  return Array.from({ length: MAX_MARKERS_PER_RUN * runs.length }, (_, index) => deriveId(tag, index.toString(16).padStart(8, '0'), scope));
}

/** Reports the marker that a run certifies before it reports an earlier rejection. Its ID is random. */
export function isFreshnessMarker({ currency, amount, reference }: Transfer): boolean {
  return currency === 'XXX' && amount === '1' && !reference;
}

/** Pays CSV files with `dovetail transfer send --file`. It interrupts the first runs of each, and repeats it until every row has a position. */
export class FilePayer {
  readonly files: PaymentFile[] = [];
  readonly #random: Random;

  constructor(
    private readonly cluster: Cluster,
    seed: string,
  ) {
    this.#random = new Random(`${seed}/files`);
  }

  async payFiles(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      const file = this.#drawFile();
      this.files.push(file);
      file.dryRun = await this.#runCommand(file, ['--dry-run']);
      assert.equal(file.dryRun.exitStatus, 0, `the dry run of ${file.name} failed: ${file.dryRun.errorOutput}`);
      for (let count = 0; count < INTERRUPTED_RUN_COUNT; count++) file.runs.push(await this.#runCommand(file, [], this.#random.drawElement(['SIGKILL', 'SIGKILL', 'SIGTERM'] as const)));
      do {
        file.runs.push(await this.#runCommand(file, []));
        await sleep(RUN_INTERVAL_MS);
      } while (!isComplete(file) && !signal.aborted);
    }
  }

  /** Requires a ledger without a fault. */
  async completeLastFile(): Promise<void> {
    const file = this.files.at(-1);
    for (let count = 0; file && !isComplete(file) && count < FINAL_RUN_COUNT; count++) file.runs.push(await this.#runCommand(file, []));
  }

  /** Every second file has an `id` column, and the others use --batch. Some rows are identical, and some exceed every balance. */
  #drawFile(): PaymentFile {
    const random = this.#random;
    const name = `file-${this.files.length}`;
    const firms = this.cluster.validators.map(({ firm }) => firm);
    const firm = random.drawElement(this.cluster.listNonFloodingFirms());
    const drawAccount = (owner: number): string => `F${owner}-${random.drawInteger(ACTIVE_ACCOUNTS_PER_FIRM)}`;
    const rows: FileRow[] = [];
    for (const rowCount = random.drawElement(ROW_COUNTS); rows.length < rowCount; ) {
      const payee = random.drawElement(firms.filter((candidate) => candidate !== firm));
      const amount = String((random.drawInteger(50) === 0 ? EXCESSIVE_AMOUNT : 1n) + BigInt(rows.length));
      const row = { debit_account: drawAccount(firm), credit_account: drawAccount(payee), currency: 'USD', amount, reference: Buffer.from(name).toString('base64') };
      rows.push(row);
      if (random.drawInteger(10) === 0) rows.push(row);
    }
    const hasIds = this.files.length % 2 === 1;
    return { name, firm, rows: rows.map((row) => (hasIds ? { ...row, id: random.drawUuid() } : row)), runs: [] };
  }

  /** Each run has another order of rows and of validators. */
  async #runCommand({ name, firm, rows: originalRows }: PaymentFile, flags: string[], interruption?: NodeJS.Signals): Promise<FileRun> {
    const { directory, validators } = this.cluster;
    const rows = this.#random.drawPermutation(originalRows);
    const hasIds = rows[0]?.id !== undefined;
    const path = join(directory, 'payments.csv');
    const lines = rows.map((row) => [row.debit_account, row.credit_account, row.currency, row.amount, name, ...(hasIds ? [row.id] : [])].join());
    writeFileSync(path, [`debit_account,credit_account,currency,amount_minor,reference${hasIds ? ',id' : ''}`, ...lines, ''].join('\n'));
    const args = [
      ...['transfer', 'send', '--json', '--plaintext-references', '--file', path, '--expiry', `${EXPIRY_MS}ms`, ...flags],
      ...['--genesis', join(directory, 'genesis.json'), '--key', this.cluster.getKeyPath(firm, 'payment')],
      ...(hasIds ? [] : ['--batch', name, '--batch-dir', join(directory, 'batches')]),
      // With a validator, a dry run would refuse the excessive amounts.
      ...this.#random.drawPermutation(flags.includes('--dry-run') ? [] : validators).flatMap(({ url }) => ['--node', url]),
    ];
    const startMs = getTimeMs();
    const child = spawn(getBinaryPath(), args, { stdio: ['ignore', 'pipe', 'pipe'], env: { ...process.env, GOMAXPROCS: '2' } });
    const timer = interruption && setTimeout(() => child.kill(interruption), this.#random.drawInteger(MAX_SIGNAL_DELAY_MS));
    const [output, errorOutput] = await Promise.all([readText(child.stdout), readText(child.stderr), once(child, 'exit')]);
    clearTimeout(timer);
    const results = output.split('\n').slice(0, -1).map((line) => JSON.parse(line) as RowResult);
    return { rows, startMs, expiryMs: getTimeMs() + EXPIRY_MS, interruption, exitStatus: child.exitCode ?? child.signalCode, results, errorOutput };
  }
}
