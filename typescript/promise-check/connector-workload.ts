import { setTimeout as sleep } from 'node:timers/promises';
import type { Answer, Instruction } from './connector-history.js';
import { buildStatusRequest, buildSubmission, classifyResponse } from './connector-messages.js';
import { callConnector, type ConnectorPool } from './connector-pool.js';
import { getTimeMs } from './history.js';
import { Random } from './random.js';
import { PROGRESS_TIMEOUT_MS } from './recorder.js';

export const CONNECTOR_FIRMS = [0, 2] as const;
const CASE_INTERVAL_MS = 25;
const MAX_CONCURRENT_CASES = 200;
const RETRY_DELAY_MS = 150;
/** An amount is one of these plus its instruction's index. A partial return fits every payment, and an excessive amount no balance. */
const BASE_AMOUNTS = { partialReturn: 1, payment: 200_000, excessive: 10 ** 12 };
const VARIANTS = ['plain', 'duplicate', 'conflict', 'conflict', 'unfunded', 'unfunded_conflict', 'returned', 'returned'] as const;

/** Pays between two firms through their connectors. Each instruction is repeated until it has a final answer, and then once more. */
export class ConnectorWorkload {
  readonly instructions: Instruction[] = [];
  readonly answers: Answer[] = [];
  readonly #random: Random;
  readonly #cases = new Set<Promise<void>>();
  #deadlineMs = Infinity;

  constructor(
    private readonly pool: ConnectorPool,
    seed: string,
  ) {
    this.#random = new Random(`${seed}/connector`);
  }

  /** After `signal`, it waits for the open cases. */
  async runCases(signal: AbortSignal): Promise<void> {
    for (let count = 0; !signal.aborted; await sleep(CASE_INTERVAL_MS)) {
      if (this.#cases.size >= MAX_CONCURRENT_CASES) continue;
      const running = this.#runCase(count++).finally(() => this.#cases.delete(running));
      this.#cases.add(running);
    }
    this.#deadlineMs = getTimeMs() + PROGRESS_TIMEOUT_MS;
    await Promise.all(this.#cases);
  }

  #addInstruction(instruction: Omit<Instruction, 'amount'>, base: keyof typeof BASE_AMOUNTS): number {
    return this.instructions.push({ ...instruction, amount: BASE_AMOUNTS[base] + this.instructions.length }) - 1;
  }

  async #requestAnswer(index: number, connectorOffset: number, isStatusRequest: boolean): Promise<Answer['verdict']> {
    const instruction = this.instructions[index] as Instruction;
    const connector = this.pool.getConnector(instruction.firm, connectorOffset);
    const request = isStatusRequest ? buildStatusRequest(instruction, this.#random.drawInteger(2) === 0 ? new Date() : undefined) : buildSubmission(instruction);
    const response = await callConnector(connector, request);
    const classification = response ? classifyResponse(response.httpStatus, response.text) : ({ verdict: 'open' } as const);
    const text = response ? `${response.httpStatus} ${response.text.slice(-500)}` : 'no response';
    this.answers.push({ instruction: index, isStatusRequest, connector: connector.index, text, ...classification });
    return classification.verdict;
  }

  /** Starts at the connector `connectorOffset`, and asks the other one for the status meanwhile. */
  async #submitUntilFinal(index: number, connectorOffset: number): Promise<Answer['verdict']> {
    const statusRequest = sleep(this.#random.drawInteger(600)).then(() => this.#requestAnswer(index, connectorOffset + 1, true));
    let verdict = await this.#requestAnswer(index, connectorOffset, false);
    while (verdict === 'open' && getTimeMs() < this.#deadlineMs) {
      await sleep(RETRY_DELAY_MS);
      verdict = await this.#requestAnswer(index, this.#random.drawInteger(2), false);
    }
    await Promise.all([statusRequest, this.#requestAnswer(index, connectorOffset + 1, false), this.#requestAnswer(index, this.#random.drawInteger(2), true)]);
    return verdict;
  }

  /** The firms take turns, so that neither runs out of funds. */
  async #runCase(count: number): Promise<void> {
    const random = this.#random;
    const [firm, payee] = count % 2 === 0 ? CONNECTOR_FIRMS : ([CONNECTOR_FIRMS[1], CONNECTOR_FIRMS[0]] as const);
    const payment = { firm, payee, format: random.drawElement(['json', 'iso'] as const), key: random.drawUetr() };
    const variant = random.drawElement(VARIANTS);
    const offset = random.drawInteger(2);
    const first = this.#addInstruction(payment, variant.startsWith('unfunded') ? 'excessive' : 'payment');
    const second = variant.endsWith('conflict') ? [this.#addInstruction(payment, 'payment')] : variant === 'duplicate' ? [first] : [];
    // With a third request, one connector holds both contents.
    const third = variant === 'conflict' && random.drawInteger(2) === 0 ? second : [];
    const [verdict] = await Promise.all([first, ...second, ...third].map((index, position) => this.#submitUntilFinal(index, offset + position)));
    if (variant !== 'returned' || verdict !== 'settled') return;
    const submitReturn = (base: 'partialReturn' | 'excessive', contentCount: number): Promise<unknown>[] => {
      const format = random.drawElement(['json', 'iso'] as const);
      const key = format === 'json' ? random.drawUetr() : random.drawUuid().replaceAll('-', '');
      const indexes = Array.from({ length: contentCount }, () => this.#addInstruction({ firm: payee, payee: firm, format, key, returnOf: payment.key }, base));
      return indexes.map((index, position) => this.#submitUntilFinal(index, offset + position));
    };
    await Promise.all([...submitReturn('partialReturn', 1 + random.drawInteger(2)), ...submitReturn('excessive', 1)]);
  }
}
