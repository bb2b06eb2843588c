import { setTimeout as sleep } from 'node:timers/promises';
import { signTransaction, type Transfer } from '../src/index.js';
import type { Cluster, Validator } from './cluster.js';
import { ACCOUNTS_PER_FIRM, getOwner, getTimeMs, INITIAL_BALANCE, type Submission } from './history.js';
import { Random } from './random.js';
import type { Recorder, UnaryRequest } from './recorder.js';

const PAYMENT_INTERVAL_MS = 20;
const READ_INTERVAL_MS = 25;
const FEED_INTERVAL_MS = 200;
const READINESS_INTERVAL_MS = 250;
const RETRY_DELAY_MS = 200;
const EXPIRY_MS = 6_000;
const MAX_CONCURRENT_PAYMENTS = 400;
/** Few accounts, so that many results depend on the order of execution. */
export const ACTIVE_ACCOUNTS_PER_FIRM = 6;

/** Submits transfers and reads from every validator until `stop` is called. */
export class Workload {
  readonly submissions: Submission[] = [];
  readonly #random: Random;
  readonly #paymentKeys: Uint8Array[];
  readonly #payments = new Set<Promise<unknown>>();
  readonly #loops: Promise<void>[];
  #isRunning = true;

  constructor(
    private readonly cluster: Cluster,
    private readonly recorder: Recorder,
    seed: string,
  ) {
    this.#random = new Random(`${seed}/workload`);
    this.#paymentKeys = cluster.validators.map(({ firm }) => cluster.readKey(firm, 'payment'));
    this.#loops = [
      this.#repeatAction(PAYMENT_INTERVAL_MS, () => this.#startPayment()),
      ...cluster.validators.map((validator) => this.#repeatAction(READ_INTERVAL_MS, () => this.#sendRead(validator))),
      ...cluster.validators.map((validator) => this.#repeatAction(READINESS_INTERVAL_MS, () => recorder.sendRequest(validator, { kind: 'readiness' }))),
      ...cluster.validators.map(({ firm }) => this.#followFeed(firm)),
    ];
  }

  async stop(): Promise<void> {
    this.#isRunning = false;
    await Promise.all([...this.#loops, ...this.#payments]);
  }

  async #repeatAction(intervalMs: number, action: () => unknown): Promise<void> {
    while (this.#isRunning) await Promise.all([action(), sleep(intervalMs)]);
  }

  #drawValidator(): Validator {
    return this.#random.drawElement(this.cluster.validators);
  }

  #drawMinHeight(): number {
    return this.#random.drawElement([0, 0, this.recorder.maxHeight]);
  }

  #drawAccount(firm: number): string {
    return `F${firm}-${this.#random.drawInteger(ACTIVE_ACCOUNTS_PER_FIRM)}`;
  }

  #drawTransfer(firm: number): Transfer {
    const debit = this.#drawAccount(firm);
    let credit = debit;
    while (credit === debit) credit = this.#drawAccount(this.#drawValidator().firm);
    const amount = String(1 + this.#random.drawInteger(this.#random.drawElement([1_000, Number(INITIAL_BALANCE)])));
    const reference = Buffer.from(this.#random.drawUuid().repeat(1 + this.#random.drawInteger(8))).toString('base64');
    return { id: this.#random.drawUuid(), debit_account: debit, credit_account: credit, currency: 'USD', amount, reference };
  }

  signTransfers(firm: number, transfers: Transfer[], lifetimeMs = EXPIRY_MS): Submission {
    const expiryMs = Math.floor(getTimeMs()) + lifetimeMs;
    const bytes = signTransaction(this.cluster.network, this.#paymentKeys[firm] ?? new Uint8Array(), { firm, expiryMs, transfers });
    return { kind: 'submit', firm, expiryMs, transfers, isAuthorized: true, encoded: Buffer.from(bytes).toString('base64') };
  }

  /** Sends the same bytes to random validators until no outcome is pending or unknown. */
  async submitUntilFinal(submission: Submission): Promise<void> {
    this.submissions.push(submission);
    do {
      const { httpStatus } = await this.recorder.sendRequest(this.#drawValidator(), submission, this.#drawMinHeight());
      if (httpStatus === 200 || (httpStatus >= 400 && httpStatus < 429)) return;
      await sleep(RETRY_DELAY_MS);
    } while (this.#isRunning);
  }

  #startPayment(): void {
    if (this.#payments.size >= MAX_CONCURRENT_PAYMENTS) return;
    const payment = this.#sendPayment().finally(() => this.#payments.delete(payment));
    this.#payments.add(payment);
  }

  async #sendPayment(): Promise<unknown> {
    const { firm } = this.#drawValidator();
    const first = this.#drawTransfer(firm);
    const transfers = [first, ...Array.from({ length: this.#random.drawInteger(12) }, () => this.#drawTransfer(firm))];
    const submitTransfers = (values: Transfer[], lifetimeMs?: number): Promise<void> => this.submitUntilFinal(this.signTransfers(firm, values, lifetimeMs));
    const variants = ['duplicate', 'new_expiry', 'id_conflict', 'double_spend', 'short_expiry', 'late_retry', 'unknown_payee', 'unauthorized'] as const;
    switch (this.#random.drawInteger(2) === 0 ? this.#random.drawElement(variants) : 'plain') {
      case 'plain':
        return submitTransfers(transfers);
      case 'duplicate': {
        const submission = this.signTransfers(firm, transfers);
        return Promise.all([submission, submission, submission].map((copy) => this.submitUntilFinal(copy)));
      }
      case 'new_expiry':
        return Promise.all([submitTransfers(transfers, 400), submitTransfers(transfers.toReversed())]);
      case 'id_conflict':
        return Promise.all([submitTransfers(transfers), submitTransfers([{ ...this.#drawTransfer(firm), id: first.id }])]);
      case 'double_spend': {
        const { body } = await this.recorder.sendRequest(this.#drawValidator(), { kind: 'account', account: first.debit_account });
        const amount = String(Math.max(1, Number(body.balance ?? INITIAL_BALANCE)));
        return Promise.all([first.id, this.#random.drawUuid()].map((id) => submitTransfers([{ ...first, id, amount }])));
      }
      case 'short_expiry':
        await submitTransfers(transfers, this.#random.drawInteger(1_500) - 700);
        return submitTransfers([first]);
      case 'late_retry': {
        const earlier = this.submissions.length > 0 ? this.#random.drawElement(this.submissions) : undefined;
        if (!earlier?.isAuthorized) return undefined;
        if (earlier.transfers[0]?.kind) return this.submitUntilFinal(earlier);
        return Promise.all([this.submitUntilFinal(earlier), this.submitUntilFinal(this.signTransfers(earlier.firm, earlier.transfers))]);
      }
      case 'unknown_payee':
        return submitTransfers([...transfers.slice(1), { ...first, credit_account: `F0-${ACCOUNTS_PER_FIRM}` }]);
      case 'unauthorized': {
        const otherFirm = (firm + 1) % this.#paymentKeys.length;
        const signed = this.signTransfers(firm, transfers);
        const bytes = Buffer.from(signed.encoded, 'base64');
        bytes.writeUInt8(bytes.readUInt8(bytes.length - 20) ^ 1, bytes.length - 20);
        const invalid = [{ ...signed, encoded: bytes.toString('base64') }, this.signTransfers(otherFirm, [first])];
        return Promise.all(invalid.map((submission) => this.submitUntilFinal({ ...submission, isAuthorized: false })));
      }
    }
  }

  #drawRead(): UnaryRequest {
    const random = this.#random;
    const account = this.#drawAccount(this.#drawValidator().firm);
    const height = Math.max(1, this.recorder.maxHeight + 1 - random.drawInteger(random.drawElement([3, this.recorder.maxHeight + 1])));
    const kind = random.drawElement(['status', 'status', 'account', 'account', 'lookup', 'lookup', 'lookup', 'blocks', 'statement', 'receipt'] as const);
    if (kind === 'status' || this.submissions.length === 0) return { kind: random.drawInteger(8) === 0 ? 'metrics' : 'status' };
    if (kind === 'account') return { kind, account };
    if (kind === 'blocks') return { kind, from: height, limit: 2 };
    if (kind === 'statement') return { kind, account, fromHeight: height, toHeight: height + 3 < this.recorder.maxHeight ? height + 3 : undefined };
    const { firm, transfers } = random.drawElement(this.submissions.slice(random.drawElement([-60, 0])));
    const transfer = random.drawElement(transfers);
    // A receipt has one handoff for each epoch, so frequent ones would dominate the history's size.
    return { kind: random.drawInteger(5) === 0 ? kind : 'lookup', firm: getOwner(firm, transfer), id: transfer.id };
  }

  async #sendRead(validator: Validator): Promise<void> {
    const request = this.#drawRead();
    const { httpStatus } = await this.recorder.sendRequest(validator, request, request.kind === 'metrics' ? 0 : this.#drawMinHeight());
    if (request.kind !== 'receipt' || httpStatus !== 200) return;
    // Another transfer of the transaction is usually in the same block, whose tree is now cached.
    const transfers = this.submissions.findLast((submission) => submission.transfers.some(({ id }) => id === request.id))?.transfers ?? [];
    await this.recorder.sendRequest(validator, { ...request, id: this.#random.drawElement(transfers).id });
  }

  /** Reads each page of the feed from another validator. */
  #followFeed(firm: number): Promise<void> {
    let cursor = '0';
    let offset = 0;
    return this.#repeatAction(FEED_INTERVAL_MS, async () => {
      const { body } = await this.recorder.sendRequest(this.#drawValidator(), { kind: 'feed', firm, cursor, offset }, this.#drawMinHeight());
      cursor = body.next ?? cursor;
      offset += body.movements?.length ?? 0;
    });
  }
}
