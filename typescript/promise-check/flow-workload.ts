// Clients that send recalls, bulk requests and instant payments to both connectors of a firm, and repeat each until its response is final.
import { randomBytes } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { buildCaseMessage, buildInstantAnswer, buildSubmission, classifyResponse, formatAmount, WAIT_MS, type ConnectorRequest } from './connector-messages.js';
import { callConnector, type ConnectorPool } from './connector-pool.js';
import { createFlowHistory, type BulkRequest, type InstantPayment, type ListedRecall, type MessageContent, type RecallInstruction, type Reply } from './flow-history.js';
import { getTimeMs, INITIAL_BALANCE, type Outcome } from './history.js';
import { BULK_ACCOUNT_NUMBER, CONNECTOR_FIRMS, RECALL_ACCOUNT_NUMBER } from './pending-history.js';
import { Random, repeatCases } from './random.js';
import { POLL_INTERVAL_MS, PROGRESS_TIMEOUT_MS } from './recorder.js';

const RECALL_CLIENT_COUNT = 6;
const INSTANT_CLIENT_COUNT = 6;
const RETRY_DELAY_MS = 200;
/** With this much incompressible customer data, a transaction holds about 20 payments, so a bulk request needs several. */
const REMITTANCE_BYTES = 1_500;
const MAX_BULK_PAYMENTS = 80;
const BULK_DEADLINE_MS = 30_000;
const RECALLED_DEADLINE_MS = 10_000;
const UNFUNDED_AMOUNT = 10 ** 12;

function drawFirms(random: Random): [number, number] {
  return random.drawPermutation(CONNECTOR_FIRMS) as [number, number];
}

function buildJsonRequest(path: string, body: object): ConnectorRequest {
  return { path: `${path}?wait_ms=${WAIT_MS}`, body: JSON.stringify(body) };
}

function buildPayment(id: string, payer: number, payee: number, accountNumber: number, amount: number): object {
  return { idempotency_key: id, debit_account: `F${payer}-${accountNumber}`, credit_account: `F${payee}-${accountNumber}`, currency: 'USD', amount: formatAmount(amount) };
}

function formatDeadline(delayMs: number): string {
  return new Date(getTimeMs() + delayMs).toISOString();
}

export class FlowWorkload {
  readonly history = createFlowHistory();
  /** Set once every node has shown protocol version 5. */
  hasPredecessors = false;
  #deadlineMs = Infinity;

  constructor(
    private readonly pool: ConnectorPool,
    private readonly seed: string,
  ) {}

  /** After `signal`, it waits for the open cases, and then for the ends of the recall lists. */
  async runClients(signal: AbortSignal): Promise<void> {
    signal.addEventListener('abort', () => (this.#deadlineMs = getTimeMs() + PROGRESS_TIMEOUT_MS));
    const listController = new AbortController();
    const followers = CONNECTOR_FIRMS.map((firm) => this.#followRecalls(firm, listController.signal));
    await Promise.all([
      repeatCases(`${this.seed}/recall`, RECALL_CLIENT_COUNT, signal, (random) => this.#runRecallCase(random)),
      repeatCases(`${this.seed}/instant`, INSTANT_CLIENT_COUNT, signal, (random) => this.#runInstantCase(random)),
      ...CONNECTOR_FIRMS.map((firm) => repeatCases(`${this.seed}/bulk/${firm}`, 1, signal, (random) => this.#runBulkCase(random, firm))),
    ]);
    listController.abort();
    await Promise.all(followers);
  }

  /** Sends `request` to random connectors of `firm` until `isFinal` accepts a response. */
  async #repeatRequest(random: Random, firm: number, request: ConnectorRequest, isFinal: (connector: number, httpStatus: number, text: string) => boolean): Promise<void> {
    for (; ; await sleep(RETRY_DELAY_MS)) {
      const connector = this.pool.getConnector(firm, random.drawInteger(2));
      const { httpStatus = 503, text = '{}' } = (await callConnector(connector, request)) ?? {};
      if (isFinal(connector.index, httpStatus, text)) return;
      if (getTimeMs() < this.#deadlineMs) continue;
      this.history.unfinishedRequests.push(`${request.path} ${request.body?.slice(0, 600)}: ${httpStatus} ${text.slice(-600)}`);
      return;
    }
  }

  /** Appends each response to `replies`, and returns the last verdict. */
  async #sendUntilFinal(random: Random, firm: number, request: ConnectorRequest, replies: Reply[] = []): Promise<Reply['verdict']> {
    let verdict: Reply['verdict'] = 'open';
    await this.#repeatRequest(random, firm, request, (connector, httpStatus, text) => {
      const reply = { ...classifyResponse(httpStatus, text), connector, text: `${httpStatus} ${text.slice(-400)}` };
      replies.push(reply);
      return (verdict = reply.verdict) !== 'open';
    });
    return verdict;
  }

  /** Sometimes a duplicate, or other content with the same key, races the message. Each is repeated after its final response. */
  async #sendMessage(random: Random, sender: number, recipient: number, fields: Omit<MessageContent, 'text'>, format: 'json' | 'iso'): Promise<boolean> {
    const key = random.drawUuid().replaceAll('-', '');
    const instructions = Array.from({ length: random.drawElement([1, 1, 2]) }, (): RecallInstruction => ({ sender, key, content: { ...fields, text: random.drawUuid() }, replies: [] }));
    this.history.recalls.push(...instructions);
    const verdicts = await Promise.all([...instructions, ...instructions.slice(0, random.drawInteger(2))].map(async ({ content, replies }) => {
      const request = format === 'iso' ? buildCaseMessage(sender, recipient, key, content) : buildJsonRequest('/v1/recalls', { idempotency_key: key, ...content });
      await this.#sendUntilFinal(random, sender, request, replies);
      return this.#sendUntilFinal(random, sender, request, replies);
    }));
    return verdicts.includes('settled');
  }

  /** The recall races its payment, and the answer races a partial return. */
  async #runRecallCase(random: Random): Promise<void> {
    const [[payer, payee], id] = [drawFirms(random), random.drawUetr()];
    const variant = random.drawElement(['plain', 'plain', 'plain', 'reserved', 'queued', 'rejected'] as const);
    const amount = variant === 'queued' || variant === 'rejected' ? UNFUNDED_AMOUNT : 2 + random.drawInteger(1_000);
    const terms = { plain: {}, rejected: {}, reserved: { reserve_until: formatDeadline(RECALLED_DEADLINE_MS) }, queued: { queue_until: formatDeadline(RECALLED_DEADLINE_MS), priority: 'low' } }[variant];
    // A camt.056 of a rejected payment stays PDNG, because a resubmission may settle that.
    const format = variant === 'plain' ? random.drawElement(['json', 'iso'] as const) : 'json';
    const original = { payer_firm: payer, original_id: id };
    const [, isDelivered] = await Promise.all([
      this.#sendUntilFinal(random, payer, buildJsonRequest('/v1/payments', { ...buildPayment(id, payer, payee, RECALL_ACCOUNT_NUMBER, amount), ...terms })),
      this.#sendMessage(random, payer, payee, { ...original, type: 'request' }, format),
    ]);
    if (!isDelivered) return;
    const type = random.drawElement(['accepted', 'refused', 'pending'] as const);
    const partialReturn = buildJsonRequest('/v1/payments', { ...buildPayment(random.drawUetr(), payee, payer, RECALL_ACCOUNT_NUMBER, amount - 1), return_of: id });
    await Promise.all([this.#sendMessage(random, payee, payer, { ...original, type }, format), variant === 'plain' && type === 'accepted' && this.#sendUntilFinal(random, payee, partialReturn)]);
  }

  /** After `signal`, it reads to the end of the list at both connectors, so that one of them has the last message. */
  async #followRecalls(firm: number, signal: AbortSignal): Promise<void> {
    const [random, elements] = [new Random(`${this.seed}/recalls/${firm}`), new Array<ListedRecall>()];
    this.history.recallLists.push({ firm, elements });
    const finishedConnectors = new Set<number>();
    for (let cursor = '0'; finishedConnectors.size < 2 && getTimeMs() < this.#deadlineMs + PROGRESS_TIMEOUT_MS; await sleep(POLL_INTERVAL_MS)) {
      const [isLastPass, connector] = [signal.aborted, this.pool.getConnector(firm, random.drawInteger(2))];
      const response = await callConnector(connector, { path: `/v1/recalls?cursor=${cursor}&limit=${1 + random.drawInteger(20)}&wait_ms=${isLastPass ? WAIT_MS : 0}` });
      if (response?.httpStatus !== 200) continue;
      const page = JSON.parse(response.text) as { recalls: ListedRecall[]; next: string };
      elements.push(...page.recalls);
      cursor = page.next;
      if (isLastPass && page.recalls.length === 0) finishedConnectors.add(connector.index);
    }
  }

  /** The payments sum to about twice an initial balance, and some have a deadline. Sometimes both connectors get the request at once. */
  async #runBulkCase(random: Random, firm: number): Promise<void> {
    const payee = CONNECTOR_FIRMS.find((other) => other !== firm) ?? firm;
    const ids = Array.from({ length: 2 + random.drawInteger(MAX_BULK_PAYMENTS) }, () => random.drawUetr());
    const payments = ids.map((id) => ({
      ...buildPayment(id, firm, payee, BULK_ACCOUNT_NUMBER, 1 + random.drawInteger(Math.floor((4 * Number(INITIAL_BALANCE)) / ids.length))),
      remittance: randomBytes(REMITTANCE_BYTES).toString('hex'),
      queue_until: random.drawInteger(40) === 0 ? formatDeadline(BULK_DEADLINE_MS) : undefined,
    }));
    const record: BulkRequest = { firm, ids, requiresOrder: this.hasPredecessors, responses: [] };
    this.history.bulkRequests.push(record);
    const sendRequest = (): Promise<void> => this.#repeatRequest(random, firm, buildJsonRequest('/v1/payment-batches', { payments }), (_, httpStatus, text) => {
      const { payments: outcomes } = JSON.parse(text) as { payments?: Outcome[] };
      if (outcomes) record.responses.push(outcomes);
      return httpStatus === 200;
    });
    await Promise.all(Array.from({ length: 1 + random.drawInteger(2) }, sendRequest));
    await Promise.all([sendRequest(), sleep(random.drawInteger(3_000))]);
  }

  /** The payee's answer races the reservation, or its deadline. */
  async #runInstantCase(random: Random): Promise<void> {
    const [firm, payee] = drawFirms(random);
    const payment: InstantPayment = { firm, id: random.drawUetr(), decision: random.drawElement(['accept', 'accept', 'reject', 'ignore'] as const), replies: [] };
    this.history.instantPayments.push(payment);
    const request = buildSubmission({ firm, payee, format: 'iso', key: payment.id, amount: 1 + random.drawInteger(1_000) }, true);
    let isFinished = false;
    const sendAnswer = async (): Promise<void> => {
      await sleep(random.drawElement([0, 0, 0, 9_000 + random.drawInteger(2_000)]));
      // A payment that was never reserved is unknown to the payee, whose answer then stays open.
      await this.#repeatRequest(random, payee, buildInstantAnswer(firm, payment.id, payment.decision === 'accept'), (connector, httpStatus, text) => {
        payment.replies.push({ ...classifyResponse(httpStatus, text), connector, text: `${httpStatus} ${text.slice(-400)}` });
        return isFinished || payment.replies.at(-1)?.verdict !== 'open';
      });
    };
    await Promise.all([this.#sendUntilFinal(random, firm, request, payment.replies).then(() => (isFinished = true)), payment.decision !== 'ignore' && sendAnswer()]);
    await this.#sendUntilFinal(random, firm, request, payment.replies);
  }
}
