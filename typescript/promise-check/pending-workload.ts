// Clients that start pending transfers, race to end them, retry every step, and read, at validators, observers and connectors.
import { createHash } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { signExtended } from '../src/settlement.js';
import { signTransaction, type Transfer } from '../src/index.js';
import type { Cluster, Validator } from './cluster.js';
import { callConnector, type ConnectorPool } from './connector-pool.js';
import { getFirm, getTimeMs, type Outcome, type Submission } from './history.js';
import { CONNECTOR_FIRMS, CYCLE_ACCOUNTS, PENDING_FIRMS, SHARED_ACCOUNTS, type ConnectorCall } from './pending-history.js';
import { Random, repeatCases } from './random.js';
import { POLL_INTERVAL_MS, type Recorder } from './recorder.js';

const CLIENT_COUNT = 24;
const CONNECTOR_CLIENT_COUNT = 8;
const CYCLE_CLIENT_COUNT = 2;
const READER_COUNT = 4;
const MAX_TRANSFERS_PER_TRANSACTION = 6;
const MAX_RESERVED_AMOUNT = 25_000_000;
/** Up to twice an account's initial balance, so that some payments settle only by offsetting. */
const MAX_QUEUED_AMOUNT = 200_000_000;
const EXPIRY_MS = 20_000;
const MAX_ATTEMPT_COUNT = 12;
const WAIT_MS = 1_500;
/** A connector refuses a deadline that is less than 5 s and two rounds ahead. */
const MIN_CONNECTOR_LEAD_MS = 5_500;
const LONG_DEADLINE_MS = 3_600_000;

function computePreimage(reservation: Transfer): string {
  return createHash('sha256').update(reservation.id).digest('hex');
}

function drawPayment(random: Random, firms: readonly number[], firm: number, maxAmount: number): Transfer {
  const debit = random.drawElement(SHARED_ACCOUNTS.filter((account) => getFirm(account) === firm));
  const credit = random.drawElement(SHARED_ACCOUNTS.filter((account) => account !== debit && firms.includes(getFirm(account))));
  return { id: random.drawUetr(), debit_account: debit, credit_account: credit, currency: 'USD', amount: String(1 + random.drawInteger(maxAmount)), reference: '' };
}

function drawEndingAttempt(random: Random, pending: Transfer): Transfer {
  const { debit_account, credit_account, currency, amount } = pending;
  const terms = { id: random.drawUetr(), debit_account, credit_account, currency, amount: random.drawInteger(12) === 0 ? String(BigInt(amount) + 1n) : amount, reference: '' };
  if (pending.kind === 'queueable') return { ...terms, kind: 'cancellation', queued_payment: pending.id };
  if (random.drawInteger(3) === 0) return { ...terms, kind: 'void', reservation: pending.id };
  const preimage = pending.hash_lock && random.drawInteger(5) > 0 ? computePreimage(pending) : undefined;
  return { ...terms, kind: 'post', reservation: pending.id, preimage, amount: random.drawElement([terms.amount, String(1 + random.drawInteger(Number(amount)))]) };
}

export class PendingWorkload {
  readonly connectorCalls: ConnectorCall[] = [];
  /** Reservations and queued payments that were sent. */
  readonly pendingTransfers: Transfer[] = [];
  readonly #nodes: Validator[];
  readonly #keys: Map<number, Uint8Array>;

  constructor(
    private readonly cluster: Cluster,
    private readonly recorder: Recorder,
    private readonly pool: ConnectorPool,
    private readonly seed: string,
    private readonly roundIntervalMs: number,
  ) {
    // Each observer gets twice a validator's share of the requests.
    this.#nodes = [...cluster.validators, ...cluster.observers, ...cluster.observers];
    this.#keys = new Map(PENDING_FIRMS.map((firm) => [firm, cluster.readKey(firm, 'payment')]));
  }

  async runClients(signal: AbortSignal): Promise<void> {
    await Promise.all([
      repeatCases(`${this.seed}/ledger`, CLIENT_COUNT, signal, (random) => this.#runLedgerCase(random)),
      repeatCases(`${this.seed}/cycle`, CYCLE_CLIENT_COUNT, signal, (random) => this.#runCycleCase(random)),
      repeatCases(`${this.seed}/connector`, CONNECTOR_CLIENT_COUNT, signal, (random) => this.#runConnectorCase(random)),
      repeatCases(`${this.seed}/read`, READER_COUNT, signal, (random) => this.#readState(random)),
      ...PENDING_FIRMS.map((firm) => this.#followFeed('pending_feed', firm, signal)),
      ...CONNECTOR_FIRMS.map((firm) => this.#followFeed('message_feed', firm, signal)),
    ]);
  }

  /** Starts reservations and low payments that stay open until `endTransfers`. */
  async startLongTransfers(random: Random): Promise<Transfer[]> {
    const untilMs = Math.round(getTimeMs()) + LONG_DEADLINE_MS;
    const transfers = PENDING_FIRMS.flatMap((firm): Transfer[] => [
      { ...drawPayment(random, PENDING_FIRMS, firm, 1_000), kind: 'reservation', reserve_until_ms: untilMs },
      { ...drawPayment(random, PENDING_FIRMS, firm, 1), amount: String(2 ** 40), kind: 'queueable', queue_until_ms: untilMs, priority: 'low' },
    ]);
    this.pendingTransfers.push(...transfers);
    await Promise.all(transfers.map((transfer) => this.#sendTransfers(random, [transfer], this.cluster.validators)));
    return transfers;
  }

  /** Sends each of `transfers` again at `node`, and tries to end it there. */
  async endTransfers(random: Random, transfers: readonly Transfer[], node: Validator): Promise<void> {
    await Promise.all(transfers.flatMap((transfer) => [transfer, drawEndingAttempt(random, transfer)]).map((transfer) => this.#sendTransfers(random, [transfer], [node])));
  }

  #signTransfers(transfers: Transfer[]): Submission {
    const [{ kind, debit_account: debit = '', credit_account: credit = '' } = {}] = transfers;
    const signer = { firm: getFirm(kind === 'post' || kind === 'void' ? credit : debit), expiryMs: Math.round(getTimeMs()) + EXPIRY_MS };
    const context = [this.cluster.network, this.#keys.get(signer.firm) ?? new Uint8Array()] as const;
    const encoded = kind ? signExtended(...context, signer, transfers, {}) : signTransaction(...context, { ...signer, transfers });
    return { kind: 'submit', ...signer, transfers, isAuthorized: true, encoded: Buffer.from(encoded).toString('base64') };
  }

  /** Sends one transaction until each transfer has a position. A retry has the same bytes, or a new signature. */
  async #sendTransfers(random: Random, transfers: Transfer[], nodes = this.#nodes): Promise<Outcome[]> {
    for (let attempt = 0, submission = this.#signTransfers(transfers); attempt < MAX_ATTEMPT_COUNT; attempt++, await sleep(POLL_INTERVAL_MS * attempt)) {
      const { body: { results } } = await this.recorder.sendRequest(random.drawElement(nodes), submission);
      if (results?.every(({ position }) => position)) return results;
      if (random.drawInteger(3) === 0) submission = this.#signTransfers(transfers);
    }
    return [];
  }

  async #runLedgerCase(random: Random): Promise<void> {
    const [firm, kind] = [random.drawElement(PENDING_FIRMS), random.drawElement([undefined, 'reservation', 'reservation', 'queueable', 'queueable'] as const)];
    const untilMs = Math.round(getTimeMs()) + random.drawInteger(2_000 + 4 * this.roundIntervalMs);
    const transfers = Array.from({ length: 1 + random.drawInteger(MAX_TRANSFERS_PER_TRANSACTION) }, (): Transfer => {
      const payment = drawPayment(random, PENDING_FIRMS, firm, kind === 'queueable' ? random.drawElement([MAX_RESERVED_AMOUNT, MAX_QUEUED_AMOUNT]) : MAX_RESERVED_AMOUNT);
      if (kind === 'queueable') return { ...payment, kind, queue_until_ms: untilMs + random.drawInteger(3_000), priority: random.drawElement([undefined, 'urgent', 'low', 'low'] as const) };
      const lock = random.drawInteger(3) === 0 ? createHash('sha256').update(computePreimage(payment), 'hex').digest('hex') : undefined;
      return kind ? { ...payment, kind, reserve_until_ms: untilMs, hash_lock: lock } : payment;
    });
    if (kind) this.pendingTransfers.push(...transfers);
    // An attempt to end a transfer also races its start, another attempt, and the deadline.
    const attempts = (kind ? transfers : []).flatMap((transfer) => Array.from({ length: random.drawInteger(kind === 'reservation' ? 3 : 2) }, async () => {
      const remainingMs = Math.max(1, untilMs - Math.round(getTimeMs()));
      const attempt = [drawEndingAttempt(random, transfer)];
      await sleep(random.drawElement([random.drawInteger(remainingMs), Math.max(0, remainingMs - random.drawInteger(2 * this.roundIntervalMs))]));
      await this.#sendTransfers(random, attempt);
      if (random.drawInteger(3) === 0) await this.#sendTransfers(random, attempt);
    }));
    const [outcomes] = await Promise.all([this.#sendTransfers(random, transfers), ...attempts]);
    await this.#sendTransfers(random, transfers);
    const open = transfers.find((_, index) => outcomes[index]?.status === 'reserved' || outcomes[index]?.status === 'queued');
    if (open) await this.recorder.sendRequest(random.drawElement(this.#nodes), { kind: 'ending', firm, id: open.id, waitMs: WAIT_MS });
  }

  /** Sometimes a cancellation races the payment that completes the cycle. */
  async #runCycleCase(random: Random): Promise<void> {
    const terms = { currency: 'USD', reference: '', kind: 'queueable', queue_until_ms: Math.round(getTimeMs()) + 2_000 + 4 * this.roundIntervalMs, priority: random.drawElement([undefined, 'low'] as const) } as const;
    const transfers = CYCLE_ACCOUNTS.map((debit, index): Transfer => {
      const amount = String(2 * MAX_QUEUED_AMOUNT + random.drawInteger(1_000));
      return { ...terms, id: random.drawUetr(), debit_account: debit, credit_account: CYCLE_ACCOUNTS.at(index - 1) ?? '', amount };
    });
    this.pendingTransfers.push(...transfers);
    const cancellations = random.drawInteger(4) === 0 ? [drawEndingAttempt(random, random.drawElement(transfers))] : [];
    await Promise.all([...transfers, ...cancellations].map((transfer) => this.#sendTransfers(random, [transfer])));
  }

  async #runConnectorCase(random: Random): Promise<void> {
    const [firm, isReservation] = [random.drawElement(CONNECTOR_FIRMS), random.drawInteger(2) === 0];
    const { id, debit_account, credit_account, currency, amount } = drawPayment(random, CONNECTOR_FIRMS, firm, isReservation ? MAX_RESERVED_AMOUNT / 10 : MAX_QUEUED_AMOUNT);
    const untilMs = Math.round(getTimeMs()) + MIN_CONNECTOR_LEAD_MS + 2 * this.roundIntervalMs;
    const payment = { idempotency_key: id, debit_account, credit_account, currency, amount: (Number(amount) / 100).toFixed(2), remittance: id };
    const requests = {
      start: { path: '/v1/payments', body: JSON.stringify({ ...payment, [isReservation ? 'reserve_until' : 'queue_until']: new Date(untilMs).toISOString() }) },
      post: { path: `/v1/reservations/${firm}/${id}/post`, body: '{}' },
      void: { path: `/v1/reservations/${firm}/${id}/void`, body: '{"reason": "AC04: closed"}' },
      cancel: { path: `/v1/payments/${id}/cancel`, body: '{}' },
      status: { path: `/v1/payments/${id}`, body: undefined },
    };
    const sendStep = async (step: ConnectorCall['step']): Promise<void> => {
      const { path, body } = requests[step];
      for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++, await sleep(POLL_INTERVAL_MS * attempt)) {
        const connector = this.pool.getConnector(step === 'post' || step === 'void' ? getFirm(credit_account) : firm, random.drawInteger(2));
        const startMs = getTimeMs();
        const { httpStatus = 0, text = '{}' } = (await callConnector(connector, { path: `${path}?wait_ms=${WAIT_MS}`, body })) ?? {};
        this.connectorCalls.push({ firm, id, step, connector: connector.index, startMs, endMs: getTimeMs(), httpStatus, body: JSON.parse(text) as ConnectorCall['body'] });
        if (httpStatus !== 0 && httpStatus !== 503) return;
      }
    };
    await sendStep('start');
    const answers = random.drawElement<ConnectorCall['step'][]>(isReservation ? [['post', 'post'], ['post', 'void'], ['void'], []] : [['cancel', 'cancel'], ['cancel'], []]);
    await sleep(random.drawElement([0, Math.max(0, untilMs - getTimeMs() - random.drawInteger(2 * this.roundIntervalMs))]));
    await Promise.all(answers.map(sendStep));
    await Promise.all((['start', 'status', ...answers] as const).map(sendStep));
  }

  async #readState(random: Random): Promise<void> {
    if (this.pendingTransfers.length === 0) return;
    const transfer = random.drawElement(random.drawElement([this.pendingTransfers, this.pendingTransfers.slice(-200)]));
    const [firm, id] = [getFirm(transfer.debit_account), transfer.id];
    const request = random.drawElement([
      { kind: 'account', account: transfer.debit_account }, { kind: 'lookup', firm, id }, { kind: 'ending', firm, id, waitMs: 0 },
      { kind: 'open_transfers', firm, list: random.drawElement(['incoming', 'outgoing', 'queue'] as const) },
    ] as const);
    await this.recorder.sendRequest(random.drawElement(this.#nodes), request, random.drawElement([0, 0, this.recorder.maxHeight]));
  }

  /** Reads each page at another node. */
  async #followFeed(kind: 'pending_feed' | 'message_feed', firm: number, signal: AbortSignal): Promise<void> {
    const random = new Random(`${this.seed}/feed/${firm}`);
    for (let cursor = '0', offset = 0; !signal.aborted; await sleep(POLL_INTERVAL_MS)) {
      const { body, httpStatus } = await this.recorder.sendRequest(random.drawElement(this.#nodes), { kind, firm, cursor, offset, limit: 1 + random.drawInteger(100) });
      if (httpStatus === 200) [cursor, offset] = [body.next ?? cursor, offset + (body.transfers?.length ?? 0)];
    }
  }
}
