import { createHash } from 'node:crypto';
import { Agent, request as createRequest } from 'node:http';
import { text as readText } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Validator } from './cluster.js';
import { getTimeMs, type Exchange, type Request, type ResponseBody } from './history.js';

const REQUEST_TIMEOUT_MS = 8_000;
const SUBMIT_WAIT_MS = 1_500;
export const POLL_INTERVAL_MS = 50;
/** Far above any healthy recovery, so that a loaded machine does not fail a run. */
export const PROGRESS_TIMEOUT_MS = 90_000;

export type UnaryRequest = Exclude<Request, { kind: 'stream' }>;

function formatPath(request: UnaryRequest): string {
  switch (request.kind) {
    case 'submit':
      return `transactions?wait_ms=${request.waitMs ?? SUBMIT_WAIT_MS}`;
    case 'operation':
      return `transactions?wait_ms=${SUBMIT_WAIT_MS}`;
    case 'lookup':
    case 'operation_lookup':
      return `transfers/${request.firm}/${request.id}`;
    case 'receipt':
    case 'proof':
      return `transfers/${request.firm}/${request.id}/${request.kind}`;
    case 'ending':
      return `transfers/${request.firm}/${request.id}/ending?wait_ms=${request.waitMs}`;
    case 'ending_receipt':
      return `transfers/${request.firm}/${request.id}/ending/receipt`;
    case 'entry':
      return `blocks/${request.height}/entries/${request.index}`;
    case 'open_transfers':
      return `firms/${request.firm}/${request.list === 'queue' ? 'queue' : `reservations?direction=${request.list}`}`;
    case 'pending_feed':
    case 'message_feed':
      return `firms/${request.firm}/${request.kind === 'pending_feed' ? 'pending-feed' : 'messages'}?cursor=${request.cursor}&limit=${request.limit}`;
    case 'status':
    case 'evidence':
      return request.kind;
    case 'metrics':
      return '../metrics';
    case 'readiness':
      return '../readyz';
    case 'snapshot':
      return `epochs/${request.epoch}/snapshot`;
    case 'account':
      return `accounts/${request.account}`;
    case 'blocks':
      return `blocks?from=${request.from}&limit=${request.limit}`;
    case 'feed':
    case 'rejections':
      return `firms/${request.firm}/${request.kind}?cursor=${request.cursor}`;
    case 'statement':
      return `accounts/${request.account}/statement?from_height=${request.fromHeight}${request.toHeight ? `&to_height=${request.toHeight}` : ''}`;
  }
}

function parseBody(request: Request, httpStatus: number, text: string): ResponseBody {
  if (request.kind !== 'metrics' || httpStatus !== 200) return JSON.parse(text) as ResponseBody;
  const lines = text.match(/^(go|process)_.*$/gm);
  return lines ? { resourceSample: createHash('sha256').update(lines.join()).digest('hex') } : {};
}

/** An HTTP client that records every request and response. */
export class Recorder {
  readonly exchanges: Exchange[] = [];
  /** The greatest height that any validator has shown. */
  maxHeight = 0;
  readonly #agent = new Agent({ keepAlive: true });

  async sendRequest(validator: Validator, request: UnaryRequest, minHeight = 0): Promise<Exchange> {
    const url = new URL(`/v1/${formatPath(request)}`, validator.url);
    if (minHeight > 0) url.searchParams.set('min_height', String(minHeight));
    const payload = 'encoded' in request ? JSON.stringify({ transactions: [request.encoded] }) : undefined;
    const startMs = getTimeMs();
    const [httpStatus, body, retryAfter, staleMs] = await new Promise<[number, ResponseBody, string?, string?]>((resolve) => {
      const reportNoResponse = (): void => resolve([0, {}]);
      const options = { method: payload ? 'POST' : 'GET', agent: this.#agent, timeout: REQUEST_TIMEOUT_MS };
      const call = createRequest(url, options, (response) => {
        const { statusCode = 0, headers } = response;
        readText(response)
          .then((text) => resolve([statusCode, parseBody(request, statusCode, text), headers['retry-after'], headers['dovetail-stale-ms']?.toString()]))
          .catch(reportNoResponse);
      });
      call.on('timeout', () => call.destroy()).on('error', reportNoResponse).end(payload);
    });
    return this.recordExchange({ validator: validator.index, request, minHeight, startMs, endMs: getTimeMs(), httpStatus, retryAfter, staleMs, body });
  }

  recordExchange(exchange: Exchange): Exchange {
    const { body } = exchange;
    this.exchanges.push(exchange);
    this.maxHeight = Math.max(this.maxHeight, body.height ?? 0, body.progressEvents?.at(-1)?.height ?? 0, body.movements?.at(-1)?.position.height ?? 0, ...(body.results ?? []).map(({ position }) => position?.height ?? 0));
    return exchange;
  }

  /** Repeats `request` at each of `validators` in turn, and returns the first response that `isExpected` accepts. */
  async waitForResponse(
    validators: readonly Validator[],
    request: UnaryRequest,
    minHeight: number,
    isExpected = (exchange: Exchange): boolean => exchange.httpStatus === 200,
  ): Promise<Exchange> {
    for (const deadline = getTimeMs() + PROGRESS_TIMEOUT_MS; ; await sleep(POLL_INTERVAL_MS)) {
      for (const validator of validators) {
        const exchange = await this.sendRequest(validator, request, minHeight);
        if (isExpected(exchange)) return exchange;
        if (exchange.endMs > deadline) throw new Error(`no progress in ${PROGRESS_TIMEOUT_MS} ms; the last exchange is ${JSON.stringify(exchange)}`);
      }
    }
  }

  /** Returns the first status of one of `validators` whose head has a timestamp after `timeMs`. */
  waitForLedgerTime(validators: readonly Validator[], timeMs: number): Promise<Exchange> {
    return this.waitForResponse(validators, { kind: 'status' }, 0, ({ httpStatus, body }) => httpStatus === 200 && (body.ledger_time_ms ?? 0) > timeMs);
  }

  closeConnections(): void {
    this.#agent.destroy();
  }
}
