import { setTimeout as sleep } from 'node:timers/promises';
import { account, checkFormat, id, u16 } from './codec.js';
import { computeEpoch, type Network } from './network.js';
import {
  accountParser, blockPageParser, epochSnapshotParser, openTransferPageParser, pendingFeedPageParser, problemParser, receiptHeightParser, registryParser, returnedAmountParser, statusParser, submissionParser,
  transferRecordParser, type Account, type OpenTransfer, type Outcome, type PendingFeedPage, type Status, type TransferRecord,
} from './responses.js';
import { historyProofParser, provenEntryParser, type HistoryProof, type ChainRecord, type ProvenEntry } from './structures.js';
import { Transport, UntrustedServerError, type TlsOptions } from './transport.js';

const WAIT_MS = 10_000;
const ATTEMPT_TIMEOUT_MS = WAIT_MS + 5_000;
/** The limit of each wait for a receipt's body. It exceeds the silence of a validator whose reads of its archive take their whole timeout. */
const STREAM_IDLE_TIMEOUT_MS = 30_000;
const RETRY_DELAY_MS = 200;
const PAGE_BLOCK_COUNT = 100;
const RETRYABLE_CODES = new Set(['rate_limited', 'overloaded', 'catching_up', 'behind_min_height', 'unavailable']);
/** No attempt with the same bytes can take a position after one of these refusals. */
const FINAL_CODES = new Set([
  'id_conflict', 'group_conflict', 'invalid_signature', 'invalid_amount', 'invalid_currency', 'same_account', 'unauthorized_account', 'malformed_transaction', 'transaction_too_large',
]);

type Query = Record<string, number | string>;

interface RequestOptions {
  /** Makes the request a POST. */
  readonly body?: string;
  /** The validator writes the response while it reads its archive, so only a silence times out. */
  readonly isStreamed?: boolean;
}

/** An RFC 9457 problem response. */
export class ApiError extends Error {
  override readonly name = 'ApiError';

  constructor(
    readonly status: number,
    readonly code: string | undefined,
    detail: string | undefined,
    readonly retryAfterMs = 0,
    /** Has each transfer's outcome if a submission was refused transfer by transfer. */
    readonly results: readonly Outcome[] = [],
  ) {
    super(`HTTP ${status} ${code}: ${detail}`);
  }
}

/** The transaction may have a position, or may still get one. Submit the same bytes again. */
export class UnknownOutcomeError extends Error {
  override readonly name = 'UnknownOutcomeError';
}

function isDefiniteRefusal(error: unknown): boolean {
  return error instanceof ApiError && error.status < 500 && error.status !== 429;
}

/** Returns whether a transaction may have or get a position after an attempt that failed with `error`. */
function mayBeQueuedAfter(error: unknown, wasQueued: boolean): boolean {
  if (!(error instanceof ApiError)) return wasQueued || !(error instanceof UntrustedServerError);
  if (error.results.some(({ archived }) => archived)) return true;
  return wasQueued && !(error.results.length > 0 ? error.results : [error]).every(({ code }) => FINAL_CODES.has(code ?? ''));
}

function formatTransferPath(firm: number, transferId: string): string {
  return `/v1/transfers/${u16.parse(firm, 'firm')}/${id.parse(transferId, 'transferId')}`;
}

function formatFirmPath(firm: number): string {
  return `/v1/firms/${u16.parse(firm, 'firm')}`;
}

/** An HTTP client that retries each request at the next URL until `signal` aborts. */
export class Client {
  readonly #network: Network;
  readonly #urls: readonly string[];
  readonly #transport: Transport;
  /** The index at which the next call starts. */
  #urlIndex = 0;
  /** The highest height seen, so that a lagging validator never shows a shorter ledger. */
  #minHeight = 0;

  constructor(network: Network, urls: readonly string[], tls: TlsOptions = {}) {
    if (urls.length === 0) throw new RangeError('urls must have at least one validator URL');
    this.#network = network;
    this.#transport = new Transport(tls);
    this.#urls = urls.map((url) => new URL(url).origin);
  }

  /**
   * Submits a signed transaction, and returns each transfer's outcome once none is pending.
   * Throws ApiError or UntrustedServerError if this call queued nothing, and otherwise UnknownOutcomeError.
   */
  async submitTransaction(transaction: Uint8Array, signal: AbortSignal): Promise<Outcome[]> {
    const body = JSON.stringify({ transactions: [Buffer.from(transaction).toString('base64')] });
    let mayBeQueued = false;
    try {
      return await this.#retryRequest(signal, async (origin) => {
        const wasQueued = mayBeQueued;
        mayBeQueued = true;
        const response = await this.#sendRequest(origin, '/v1/transactions', { wait_ms: WAIT_MS }, signal, { body }).catch((error: unknown) => {
          mayBeQueued = mayBeQueuedAfter(error, wasQueued);
          throw error;
        });
        const { results } = submissionParser.parse(response, 'response');
        checkFormat(results.length > 0, 'response.results', 'a nonempty array');
        for (const { position } of results) this.#observeHeight(position?.height);
        for (const { status, code, id: transferId } of results) {
          // One validator's refusal does not cancel an earlier attempt, unless its code is final.
          const isProvisional = status === 'refused' && (RETRYABLE_CODES.has(code ?? '') || (wasQueued && !FINAL_CODES.has(code ?? '')));
          if (status === 'pending' || isProvisional) throw new Error(`transfer ${transferId} has status ${status}, code ${code}`);
        }
        return results;
      });
    } catch (cause) {
      if (!mayBeQueued) throw cause;
      throw new UnknownOutcomeError(`the transaction has no final outcome: ${String(cause)}`, { cause });
    }
  }

  /** Returns the head of a validator that has applied `minHeight`. */
  async getStatus(signal: AbortSignal, minHeight = 0): Promise<Status> {
    const response = await this.#getJson('/v1/status', { min_height: minHeight }, signal);
    const status = statusParser.parse(response, 'status');
    this.#observeHeight(status.height);
    return status;
  }

  /** Returns an unverified receipt, for verifyReceipt. */
  async getReceipt(firm: number, transferId: string, signal: AbortSignal): Promise<unknown> {
    return this.#getReceipt(formatTransferPath(firm, transferId), signal);
  }

  /** Returns the unverified receipt of the entry that ended a reservation or queued payment of the paying firm `firm`, for verifyEndingReceipt. */
  async getEndingReceipt(firm: number, transferId: string, signal: AbortSignal): Promise<unknown> {
    return this.#getReceipt(`${formatTransferPath(firm, transferId)}/ending`, signal);
  }

  /** Returns the `history_proof` of a receipt of the block at `height`, for a trusted head at `trustedHeight`. */
  async getHistoryProof(height: number, trustedHeight: number, signal: AbortSignal): Promise<HistoryProof> {
    const proof = historyProofParser.parse(await this.#getJson(`/v1/blocks/${height}/history-proof`, { checkpoint: trustedHeight }, signal), 'response');
    this.#observeHeight(proof.checkpoint_height);
    return proof;
  }

  /** Looks up a transfer of the paying firm `firm`. The payee may, once it has settled or is reserved. */
  async getTransfer(firm: number, transferId: string, signal: AbortSignal): Promise<TransferRecord> {
    const record = transferRecordParser.parse(await this.#getJson(formatTransferPath(firm, transferId), {}, signal), 'response');
    this.#observeHeight(record.position?.height ?? record.height);
    return record;
  }

  /** Returns the proof that signReturn needs. */
  async getProof(firm: number, transferId: string, signal: AbortSignal): Promise<ProvenEntry> {
    return this.#getProof(formatTransferPath(firm, transferId), signal);
  }

  /** Returns the proof that signReturn needs for a reservation, or for a payment that was queued. */
  async getEndingProof(firm: number, transferId: string, signal: AbortSignal): Promise<ProvenEntry> {
    return this.#getProof(`${formatTransferPath(firm, transferId)}/ending`, signal);
  }

  /**
   * Returns the entry that ended a reservation or queued payment of the paying firm `firm`, and waits while that is open.
   * Throws ApiError if the ID has no position, and RangeError if its result is neither `reserved` nor `queued`.
   */
  async waitForEnding(firm: number, transferId: string, signal: AbortSignal): Promise<TransferRecord> {
    for (; ; await sleep(RETRY_DELAY_MS, undefined, { signal })) {
      const { status } = await this.getTransfer(firm, transferId, signal);
      if (status === 'reserved' || status === 'queued') break;
      if (status !== 'pending') throw new RangeError(`transfer ${firm}/${transferId} has status ${status}, so it has no ending`);
    }
    for (; ; await sleep(RETRY_DELAY_MS, undefined, { signal })) {
      try {
        return await this.getEnding(firm, transferId, signal, WAIT_MS);
      } catch (error) {
        if (!(error instanceof ApiError && error.code === 'not_found')) throw error;
      }
    }
  }

  /** As waitForEnding, but throws ApiError with the code `not_found` if the transfer is still open after `waitMs`. */
  async getEnding(firm: number, transferId: string, signal: AbortSignal, waitMs = 0): Promise<TransferRecord> {
    const ending = transferRecordParser.parse(await this.#getJson(`${formatTransferPath(firm, transferId)}/ending`, { wait_ms: waitMs }, signal), 'response');
    this.#observeHeight(ending.position?.height);
    return ending;
  }

  /** Returns the sum of the settled returns of a transfer of the paying firm `firm`. */
  async getReturnedAmount(firm: number, transferId: string, signal: AbortSignal): Promise<string> {
    const { amount, height } = returnedAmountParser.parse(await this.#getJson(`${formatTransferPath(firm, transferId)}/returned`, {}, signal), 'response');
    this.#observeHeight(height);
    return amount;
  }

  /** Returns the X25519 key of each firm that has published one, in hexadecimal. */
  async getEncryptionKeys(signal: AbortSignal): Promise<Map<number, string>> {
    const { firms, height } = registryParser.parse(await this.#getJson('/v1/registry', {}, signal), 'response');
    this.#observeHeight(height);
    return new Map(firms.flatMap(({ id: firm, encryption_key: key }) => (key === undefined ? [] : [[firm, key] as const])));
  }

  /** The account's available funds are its `balance` and `credit_limit`, less `reserved`. */
  async getAccount(accountId: string, signal: AbortSignal): Promise<Account> {
    const state = accountParser.parse(await this.#getJson(`/v1/accounts/${account.parse(accountId, 'accountId')}`, {}, signal), 'response');
    this.#observeHeight(state.height);
    return state;
  }

  /** Yields the open reservations to or from `firm`. Its pages can be of different heights. */
  listReservations(firm: number, direction: 'incoming' | 'outgoing', signal: AbortSignal): AsyncGenerator<OpenTransfer> {
    return this.#listOpenTransfers(`${formatFirmPath(firm)}/reservations`, { direction }, signal);
  }

  /** Yields the queued payments of `firm`, by deadline and position. Its pages can be of different heights. */
  listQueue(firm: number, signal: AbortSignal): AsyncGenerator<OpenTransfer> {
    return this.#listOpenTransfers(`${formatFirmPath(firm)}/queue`, {}, signal);
  }

  /**
   * Yields the reservations from and to `firm`, its queued payments and their endings, in ledger order, until `signal` aborts.
   * `cursor` is '0', or the `next` of the last page whose effect was stored. A page can be empty.
   */
  followPendingFeed(firm: number, cursor: string, signal: AbortSignal): AsyncGenerator<PendingFeedPage> {
    return this.#followEntries(`${formatFirmPath(firm)}/pending-feed`, cursor, signal);
  }

  /** As followPendingFeed, for the delivered messages from and to `firm`. */
  followMessages(firm: number, cursor: string, signal: AbortSignal): AsyncGenerator<PendingFeedPage> {
    return this.#followEntries(`${formatFirmPath(firm)}/messages`, cursor, signal);
  }

  /** Yields the unverified records from `firstHeight` to `lastHeight`, for verifyChain. It waits for blocks above the head. */
  async *streamRecords(firstHeight: number, lastHeight: number, signal: AbortSignal): AsyncGenerator<ChainRecord> {
    let snapshotHash = firstHeight === 1 ? this.#network.genesisValidators.hash : undefined;
    for (let height = firstHeight; height <= lastHeight; ) {
      const limit = Math.min(PAGE_BLOCK_COUNT, lastHeight - height + 1);
      const { blocks } = blockPageParser.parse(await this.#getJson('/v1/blocks', { from: height, limit, min_height: height }, signal), 'response');
      checkFormat(blocks.length >= 1 && blocks.length <= limit, 'response.blocks', `an array of 1 to ${limit} blocks`);
      for (const record of blocks) {
        if (record.header.snapshot_hash !== snapshotHash) {
          const path = `/v1/epochs/${computeEpoch(this.#network, height)}/snapshot`;
          record.snapshot = epochSnapshotParser.parse(await this.#getJson(path, { min_height: height }, signal), 'response').snapshot;
          snapshotHash = record.header.snapshot_hash;
        }
        this.#observeHeight(height);
        yield record;
        height++;
      }
    }
  }

  async #getReceipt(entryPath: string, signal: AbortSignal): Promise<unknown> {
    const receipt = await this.#retryRequest(signal, (origin) => this.#sendRequest(origin, `${entryPath}/receipt`, {}, signal, { isStreamed: true }));
    this.#observeHeight(receiptHeightParser.parse(receipt, 'response').block?.header.height);
    return receipt;
  }

  async #getProof(entryPath: string, signal: AbortSignal): Promise<ProvenEntry> {
    const proven = provenEntryParser.parse(await this.#getJson(`${entryPath}/proof`, {}, signal), 'response');
    this.#observeHeight(proven.header.height);
    return proven;
  }

  async *#followEntries(path: string, cursor: string, signal: AbortSignal): AsyncGenerator<PendingFeedPage> {
    for (;;) {
      const page = pendingFeedPageParser.parse(await this.#getJson(path, { cursor, wait_ms: WAIT_MS }, signal), 'response');
      this.#observeHeight(page.height);
      cursor = page.next;
      yield page;
    }
  }

  async *#listOpenTransfers(path: string, query: Query, signal: AbortSignal): AsyncGenerator<OpenTransfer> {
    for (let cursor: string | undefined; ; ) {
      const page = openTransferPageParser.parse(await this.#getJson(path, cursor === undefined ? query : { ...query, cursor }, signal), 'response');
      this.#observeHeight(page.height);
      yield* [...page.reservations, ...page.payments];
      cursor = page.next;
      if (cursor === undefined) return;
    }
  }

  #observeHeight(height: number | undefined): void {
    this.#minHeight = Math.max(this.#minHeight, height ?? 0);
  }

  #getJson(path: string, query: Query, signal: AbortSignal): Promise<unknown> {
    return this.#retryRequest(signal, (origin) => this.#sendRequest(origin, path, query, signal));
  }

  /** Repeats `attempt` until it succeeds or is refused. After `signal` aborts, it throws the last attempt's error. */
  async #retryRequest<T>(signal: AbortSignal, attempt: (origin: string | undefined) => Promise<T>): Promise<T> {
    signal.throwIfAborted();
    // Each call has its own index, so that it reaches every URL however other calls fail.
    for (let untrustedCount = 0, urlIndex = this.#urlIndex; ; ) {
      try {
        return await attempt(this.#urls[urlIndex]);
      } catch (error) {
        untrustedCount = error instanceof UntrustedServerError ? untrustedCount + 1 : 0;
        if (isDefiniteRefusal(error) || untrustedCount === this.#urls.length) throw error;
        const nextIndex = (urlIndex + 1) % this.#urls.length;
        if (this.#urlIndex === urlIndex) this.#urlIndex = nextIndex;
        urlIndex = nextIndex;
        const delayMs = Math.max(RETRY_DELAY_MS, error instanceof ApiError ? error.retryAfterMs : 0);
        await sleep(Math.min(delayMs, ATTEMPT_TIMEOUT_MS), undefined, { signal }).catch(() => Promise.reject(error));
      }
    }
  }

  async #sendRequest(origin: string | undefined, path: string, query: Query, signal: AbortSignal, { body, isStreamed }: RequestOptions = {}): Promise<unknown> {
    const url = new URL(path, origin);
    const minHeight = Math.max(this.#minHeight, Number(query['min_height'] ?? 0));
    for (const [name, value] of Object.entries({ ...query, min_height: minHeight })) url.searchParams.set(name, String(value));
    // On Node 20, AbortSignal.any lets the garbage collector remove an AbortSignal.timeout before it fires.
    const controller = new AbortController();
    const abortRequest = (): void => controller.abort(signal.reason ?? new Error(`${url} timed out after ${timeoutMs} ms`));
    let timeoutMs = ATTEMPT_TIMEOUT_MS + Math.max(Number(query['wait_ms'] ?? 0) - WAIT_MS, 0);
    let timer = setTimeout(abortRequest, timeoutMs);
    const restartTimer = (): void => {
      clearTimeout(timer);
      timeoutMs = STREAM_IDLE_TIMEOUT_MS;
      timer = setTimeout(abortRequest, timeoutMs);
    };
    signal.addEventListener('abort', abortRequest);
    try {
      const { status, headers, json } = await this.#transport.sendRequest(url, controller.signal, body, isStreamed ? restartTimer : undefined);
      const genesisHash = headers['dovetail-genesis-hash'];
      if (genesisHash !== this.#network.genesisHash) {
        throw new Error(`${url.origin} has Dovetail-Genesis-Hash ${genesisHash}, expected ${this.#network.genesisHash}`);
      }
      if (status >= 200 && status < 300) return json;
      const { code, detail, height, results } = problemParser.parse(json, 'problem');
      this.#observeHeight(height);
      throw new ApiError(status, code, detail, 1000 * (Number(headers['retry-after']) || 0), results);
    } finally {
      clearTimeout(timer);
      signal.removeEventListener('abort', abortRequest);
    }
  }
}
