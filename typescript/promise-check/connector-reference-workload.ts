// ISO 20022 messages that are resubmitted, or whose references several firms and messages share.
import { setTimeout as sleep } from 'node:timers/promises';
import type { Cluster } from './cluster.js';
import type { MessageExchange, Subject } from './connector-history.js';
import { buildDocument, classifyResponse, formatAgent, formatAmount, SINGLE_HEADER_END, WAIT_MS, type ConnectorRequest } from './connector-messages.js';
import { callConnector, ConnectorPool, type Connector } from './connector-pool.js';
import { getTimeMs, type Position } from './history.js';
import { Random } from './random.js';
import { PROGRESS_TIMEOUT_MS } from './recorder.js';

const [PAYER, OTHER_PAYER, PAYEE] = [3, 4, 5] as const;
export const REFERENCE_FIRMS = [PAYER, OTHER_PAYER, PAYEE] as const;
/** Each lane resubmits from an account of its own, from this number on. */
const FIRST_LANE_ACCOUNT = 10;
const LANES_PER_CONNECTOR = 2;
const SHARED_REFERENCE_LANE_COUNT = 4;
const INITIAL_BALANCE = 100_000_000;
/** An amount is one of these plus its subject's index. */
const BASE_AMOUNTS = { return: 1, payment: 100_000 };
const RETRY_DELAY_MS = 150;
/** A resubmission that a cut-off validator holds gets its position within this time, which outlasts each partition. */
const HELD_ATTEMPT_TIME_MS = 5_000;

interface References {
  messageId?: string;
  transactionId?: string;
  uetr?: string;
  position?: Position;
}

function formatElement(name: string, content?: string): string {
  return content ? `<${name}>${content}</${name}>` : '';
}

function formatOriginal({ messageId, transactionId, uetr, position }: References, positionElement: string): string {
  const group = messageId && `${formatElement('OrgnlMsgId', messageId)}<OrgnlMsgNmId>pacs.008.001.09</OrgnlMsgNmId>`;
  const identifiers = formatElement('OrgnlTxId', transactionId) + formatElement('OrgnlUETR', uetr);
  return formatElement('OrgnlGrpInf', group) + identifiers + formatElement(positionElement, position && `${position.height}-${position.index}`);
}

function buildPayment({ firm, payee, amount }: Subject, { messageId, transactionId, uetr }: References, debitAccount?: string): ConnectorRequest {
  const identification = `<PmtId><EndToEndId>NOTPROVIDED</EndToEndId>${formatElement('TxId', transactionId)}${formatElement('UETR', uetr)}</PmtId>`;
  const account = formatElement('DbtrAgtAcct', debitAccount && `<Id><Othr><Id>${debitAccount}</Id></Othr></Id>`);
  const parties = `<Dbtr><Nm>Payer</Nm></Dbtr>${formatAgent('DbtrAgt', firm)}${account}${formatAgent('CdtrAgt', payee)}<Cdtr><Nm>Payee</Nm></Cdtr>`;
  const transaction = `${identification}<IntrBkSttlmAmt Ccy="USD">${formatAmount(amount)}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>${parties}`;
  return buildDocument('pacs.008.001.09', 'FIToFICstmrCdtTrf', `${SINGLE_HEADER_END}<CdtTrfTxInf>${transaction}</CdtTrfTxInf>`, messageId);
}

/** A return by position names no receiver. */
function buildReturn({ payee, amount }: Subject, original: References): ConnectorRequest {
  const details = `<RtrdIntrBkSttlmAmt Ccy="USD">${formatAmount(amount)}</RtrdIntrBkSttlmAmt>${original.position ? '' : formatAgent('InstdAgt', payee)}`;
  return buildDocument('pacs.004.001.10', 'PmtRtr', `${SINGLE_HEADER_END}<TxInf><RtrId>R${amount}</RtrId>${formatOriginal(original, 'OrgnlClrSysRef')}${details}</TxInf>`);
}

function buildStatusRequest(references: References, agents = ''): ConnectorRequest {
  return buildDocument('pacs.028.001.04', 'FIToFIPmtStsReq', `</GrpHdr><TxInf>${formatOriginal(references, 'ClrSysRef')}${agents}</TxInf>`);
}

/** The payer has one connector at each validator, with no other, so every partition cuts some of them off. */
export class ReferenceWorkload {
  readonly subjects: Subject[] = [];
  readonly exchanges: MessageExchange[] = [];
  readonly pool: ConnectorPool;
  readonly #random: Random;
  readonly #payerConnectors: Connector[] = [];
  #deadlineMs = Infinity;

  constructor(
    private readonly cluster: Cluster,
    seed: string,
  ) {
    this.pool = new ConnectorPool(cluster);
    this.#random = new Random(`${seed}/references`);
  }

  /** After `signal`, it waits for the open cases. */
  async runCases(signal: AbortSignal): Promise<void> {
    const urls = this.cluster.validators.map(({ url }) => url);
    for (const url of urls) this.#payerConnectors.push(await this.pool.addConnector(PAYER, [url]));
    const [otherPayer, payee] = [await this.pool.addConnector(OTHER_PAYER, urls), await this.pool.addConnector(PAYEE, urls)];
    signal.addEventListener('abort', () => (this.#deadlineMs = getTimeMs() + PROGRESS_TIMEOUT_MS));
    const resubmitting = Array.from({ length: LANES_PER_CONNECTOR * urls.length }, async (_, lane) => {
      const [connector, account] = [this.#payerConnectors[lane % urls.length] as Connector, `F${PAYER}-${FIRST_LANE_ACCOUNT + lane}`];
      await this.#moveFunds(account, `F${PAYER}-1`, INITIAL_BALANCE);
      while (!signal.aborted) await this.#runResubmission(connector, account);
    });
    const sharing = Array.from({ length: SHARED_REFERENCE_LANE_COUNT }, async () => {
      while (!signal.aborted) await this.#runSharedReferences(otherPayer, payee);
    });
    await Promise.all([...resubmitting, ...sharing]);
  }

  #addSubject(subject: Omit<Subject, 'amount'>): Subject {
    const added = { ...subject, amount: BASE_AMOUNTS[subject.kind.endsWith('return') ? 'return' : 'payment'] + this.subjects.length };
    this.subjects.push(added);
    return added;
  }

  #drawConnector(): Connector {
    return this.#random.drawElement(this.#payerConnectors);
  }

  async #exchange(subject: Subject, kind: MessageExchange['kind'], connector: Connector, { path, body }: ConnectorRequest): Promise<MessageExchange> {
    const startMs = getTimeMs();
    const response = await callConnector(connector, { path: kind === 'resubmission' ? `${path}&resubmission=1` : path, body });
    const classification = response ? classifyResponse(response.httpStatus, response.text) : ({ verdict: 'open' } as const);
    const validator = this.#payerConnectors.indexOf(connector);
    const text = response ? `${response.httpStatus} ${response.text.slice(-500)}` : 'no response';
    const exchange = { amount: subject.amount, kind, validator, startMs, endMs: getTimeMs(), isAnswered: response !== undefined, text, ...classification };
    this.exchanges.push(exchange);
    return exchange;
  }

  /** Without `connector`, each attempt goes to any of the payer's. */
  async #exchangeUntilFinal(subject: Subject, kind: MessageExchange['kind'], request: ConnectorRequest, connector?: Connector): Promise<MessageExchange> {
    for (; ; await sleep(RETRY_DELAY_MS)) {
      const exchange = await this.#exchange(subject, kind, connector ?? this.#drawConnector(), request);
      if (exchange.verdict !== 'open' || getTimeMs() > this.#deadlineMs) return exchange;
    }
  }

  async #moveFunds(debit: string, credit: string, amount: number): Promise<void> {
    const payment = { idempotency_key: this.#random.drawUuid(), debit_account: debit, credit_account: credit, currency: 'USD', amount: formatAmount(amount) };
    const request = { path: `/v1/payments?wait_ms=${WAIT_MS}`, body: JSON.stringify(payment) };
    while ((await callConnector(this.#drawConnector(), request))?.httpStatus !== 200 && getTimeMs() < this.#deadlineMs) await sleep(RETRY_DELAY_MS);
  }

  /** `account` is empty before and after. */
  async #runResubmission(connector: Connector, account: string): Promise<void> {
    const subject = this.#addSubject({ kind: 'resubmitted', firm: PAYER, payee: PAYEE });
    const references = { messageId: `M${subject.amount}`, uetr: this.#random.drawUetr() };
    const [message, statusRequest] = [buildPayment(subject, references, account), buildStatusRequest(references)];
    await this.#exchangeUntilFinal(subject, 'submission', message);
    await this.#moveFunds(`F${PAYER}-1`, account, subject.amount);
    let { verdict } = await this.#exchange(subject, 'resubmission', connector, message);
    if (verdict === 'open' && (await this.#exchange(subject, 'status', this.#drawConnector(), statusRequest)).verdict === 'rejected') {
      await sleep(HELD_ATTEMPT_TIME_MS);
      ({ verdict } = await this.#exchange(subject, 'status', this.#drawConnector(), statusRequest));
    }
    if (verdict !== 'settled') await this.#exchangeUntilFinal(subject, 'resubmission', message);
    await Promise.all([this.#exchange(subject, 'submission', this.#drawConnector(), message), this.#exchange(subject, 'status', this.#drawConnector(), statusRequest)]);
  }

  /** Three payments have one TxId: two of the payer, and one of another firm with the first one's MsgId. */
  async #runSharedReferences(otherPayer: Connector, payee: Connector): Promise<void> {
    const random = this.#random;
    const [transactionId, messageId] = [`T${this.subjects.length}`, `M${this.subjects.length}`];
    const cases: [Connector | undefined, References][] = [
      [undefined, { messageId, transactionId }],
      [undefined, { messageId: `${messageId}-2`, transactionId, uetr: random.drawUetr() }],
      [otherPayer, { messageId, transactionId, uetr: random.drawUetr() }],
    ];
    await Promise.all(
      cases.map(async ([connector, references]) => {
        const original = this.#addSubject({ kind: 'payment', firm: connector?.firm ?? PAYER, payee: PAYEE });
        const { position } = await this.#exchangeUntilFinal(original, 'submission', buildPayment(original, references), connector);
        if (!position) return;
        const returned = this.#addSubject({ kind: 'return', firm: PAYEE, payee: original.firm, originalAmount: original.amount });
        await this.#exchange(original, 'status', connector ?? this.#drawConnector(), buildStatusRequest({ transactionId, position }));
        await this.#exchangeUntilFinal(returned, 'submission', buildReturn(returned, { transactionId, position }), payee);
      }),
    );
    // The first names a message that no payment has, and the second two payments.
    for (const references of [{ messageId: `${messageId}-3`, transactionId }, { transactionId }]) {
      const unmatched = this.#addSubject({ kind: 'unmatched_return', firm: PAYEE, payee: PAYER });
      await this.#exchange(unmatched, 'submission', payee, buildReturn(unmatched, references));
    }
    const lost = this.#addSubject({ kind: 'lost', firm: PAYEE, payee: PAYER });
    await this.#exchange(lost, 'status', payee, buildStatusRequest({ messageId, transactionId }, formatAgent('InstgAgt', PAYEE) + formatAgent('InstdAgt', PAYER)));
  }
}
