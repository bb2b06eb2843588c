import { get } from 'node:http';
import { json as readJsonBody } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Cluster, Validator } from './cluster.js';
import { getTimeMs, type Exchange, type Movement, type ProgressEvent, type ResponseBody } from './history.js';
import { Random } from './random.js';
import type { Recorder } from './recorder.js';

const MAX_CONNECTION_MS = 3_000;
const MAX_EVENTS_PER_CONNECTION = 1_000;
const RECONNECT_DELAY_MS = 50;
const FINAL_CONNECTION_COUNT = 30;

/** Reads one firm's feed as server-sent events. After each disconnection, it resumes at a random validator with Last-Event-ID. */
export class StreamReader {
  readonly #random: Random;
  #lastEventId: string | undefined;

  constructor(
    private readonly cluster: Cluster,
    private readonly recorder: Recorder,
    private readonly firm: number,
    seed: string,
  ) {
    this.#random = new Random(`${seed}/stream/${firm}`);
  }

  /** The limit on events ends many connections inside a block, or between the debit and the credit of one transfer. */
  async followFeed(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      const minHeight = this.#random.drawElement([0, 0, this.recorder.maxHeight]);
      const maxEventCount = 1 + this.#random.drawInteger(this.#random.drawElement([20, MAX_EVENTS_PER_CONNECTION]));
      await this.#readConnection(minHeight, (eventCount) => eventCount >= maxEventCount);
      await sleep(RECONNECT_DELAY_MS);
    }
  }

  /** Reads until a progress event at `height` or above. */
  async readToHeight(height: number): Promise<void> {
    for (let count = 0; count < FINAL_CONNECTION_COUNT; count++) {
      if (await this.#readConnection(height, (_, progress) => (progress?.height ?? 0) >= height)) return;
    }
    throw new Error(`the stream of firm ${this.firm} had no progress event at height ${height} in ${FINAL_CONNECTION_COUNT} connections`);
  }

  /** Records one connection as one exchange. Returns true if `isComplete` ended it. */
  async #readConnection(minHeight: number, isComplete: (eventCount: number, progress?: ProgressEvent) => boolean): Promise<boolean> {
    const validator: Validator = this.#random.drawElement(this.cluster.validators);
    const request = { kind: 'stream', firm: this.firm, lastEventId: this.#lastEventId } as const;
    const url = new URL(`/v1/firms/${this.firm}/feed${minHeight > 0 ? `?min_height=${minHeight}` : ''}`, validator.url);
    const headers = { Accept: 'text/event-stream', ...(request.lastEventId === undefined ? {} : { 'Last-Event-ID': request.lastEventId }) };
    const movements: Movement[] = [];
    const progressEvents: ProgressEvent[] = [];
    const startMs = getTimeMs();
    let response: Pick<Exchange, 'httpStatus' | 'body' | 'retryAfter'> = { httpStatus: 0, body: {} };
    let wasCompleted = false;

    await new Promise<void>((resolve) => {
      const call = get(url, { headers, agent: false }, (message) => {
        const { statusCode: httpStatus = 0, headers: { 'retry-after': retryAfter } } = message;
        if (httpStatus !== 200) {
          readJsonBody(message).then((body) => (response = { httpStatus, retryAfter, body: body as ResponseBody }), () => {}).finally(closeConnection);
          return;
        }
        response = { httpStatus, body: { movements, progressEvents } };
        // As in an EventSource, an event without its final empty line is discarded.
        let incompleteEvent = '';
        message.setEncoding('utf8').on('error', closeConnection).on('end', closeConnection).on('data', (chunk: string) => {
          const events = (incompleteEvent + chunk).split('\n\n');
          incompleteEvent = events.pop() ?? '';
          for (const event of events) {
            if (call.destroyed) return;
            const [id, name, data = ''] = ['id', 'event', 'data'].map((field) => new RegExp(`^${field}: (.*)$`, 'm').exec(event)?.[1]);
            if (name === 'movement') movements.push(JSON.parse(data) as Movement);
            else progressEvents.push({ height: (JSON.parse(data) as ProgressEvent).height, movementCount: movements.length });
            this.#lastEventId = id ?? this.#lastEventId;
            wasCompleted = isComplete(movements.length + progressEvents.length, progressEvents.at(-1));
            if (wasCompleted) closeConnection();
          }
        });
      });
      const timer = setTimeout(closeConnection, MAX_CONNECTION_MS);
      function closeConnection(): void {
        clearTimeout(timer);
        call.destroy();
        resolve();
      }
      call.on('error', closeConnection);
    });
    this.recorder.recordExchange({ validator: validator.index, request, minHeight, startMs, endMs: getTimeMs(), ...response });
    return wasCompleted;
  }
}
