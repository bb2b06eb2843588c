// Finds the blocks and payments that a query names. A query can have several readings, such as "12" or "3/12".
import { fetchEntry, fetchRounds, fetchTransfer, hasCode, ProblemError } from './api.js';
import { deriveFirstIds, deriveMarkerId, deriveResubmissionId, deriveRetryId } from './identifiers.js';

/** @import { Round, Status, TransferRecord } from './api.js' */
/** @typedef {{reading: string, isByKey: boolean} & ({round: Round} | {latest: TransferRecord, earlierAttempts: TransferRecord[]})} Match */

/** Matches "8/0", "8-0", "height 8, index 0" and a position in JSON. */
const POSITION_PATTERN = /^\W*(?:height|block)?\W*(\d{1,12})\W+(?:index\W*)?(\d{1,9})\W*$/i;
/** As maxResubmissions of package connector. */
const MAX_RESUBMISSIONS = 3;

export class Search {
  /** @type {Match[]} */ matches = [];
  /** @type {unknown[]} */ errors = [];
  /** Set if the access rules have hidden a record, or its absence. */
  hasRefusal = false;
  /** What was not found has no position up to this height. */
  height;
  isStale;
  #genesisHash;

  /** @param {Status} status The validator's head before the first request. */
  constructor(status) {
    this.height = status.height;
    this.isStale = Boolean(status.stale_ms);
    this.#genesisHash = status.genesis_hash;
  }

  /** @type {(query: string, firms: number[]) => Promise<void>} */
  async run(query, firms) {
    const [, height, index] = POSITION_PATTERN.exec(query) ?? [];
    const [, firm, firmKey] = /^f?(\d{1,4})[\s/]+(.+)$/i.exec(query) ?? [];
    const results = await Promise.allSettled([
      ...(/^0*[1-9]\d{0,11}$/.test(query) ? [this.#findBlock(Number(query))] : []),
      ...(height && index ? [this.#findEntry(height, index)] : []),
      ...(firm && firmKey ? await this.#startKeySearches(firmKey, [Number(firm)]) : []),
      ...(await this.#startKeySearches(query, firms)),
    ]);
    for (const result of results) {
      if (result.status === 'rejected') this.errors.push(result.reason);
      else if (result.value) this.matches.push(result.value);
    }
  }

  /** @type {<T>(request: Promise<T>) => Promise<T | 'absent' | 'hidden'>} */
  async #read(request) {
    try {
      return await request;
    } catch (error) {
      if (error instanceof ProblemError && error.code === 'not_found') {
        this.height = Math.min(this.height, error.height);
        this.isStale ||= error.isStale;
        return 'absent';
      }
      if (!hasCode(error, 'forbidden', 'unauthenticated')) throw error;
      this.hasRefusal = true;
      return 'hidden';
    }
  }

  /** @type {(height: number) => Promise<Match | undefined>} */
  async #findBlock(height) {
    const rounds = await this.#read(fetchRounds(height, 1));
    return typeof rounds === 'object' && rounds[0] ? { reading: 'block height', isByKey: false, round: rounds[0] } : undefined;
  }

  /** @type {(height: string, index: string) => Promise<Match | undefined>} */
  async #findEntry(height, index) {
    const entry = await this.#read(fetchEntry(height, index));
    if (typeof entry !== 'object') return undefined;
    return this.#findLatestAttempt(entry.firm, entry.id, entry, { reading: `position (block ${Number(height)}, index ${Number(index)})`, isByKey: false });
  }

  /** @type {(key: string, firms: number[]) => Promise<Promise<Match | undefined>[]>} */
  async #startKeySearches(key, firms) {
    return (await deriveFirstIds(this.#genesisHash, key)).flatMap(({ keyKind, id }) => firms.map(async (firm) =>
      this.#findLatestAttempt(firm, id, await this.#read(fetchTransfer(firm, id)), { reading: `${keyKind} ${key} of firm ${firm}`, isByKey: true })));
  }

  /** @type {(firm: number, firstId: string, first: TransferRecord | 'absent' | 'hidden', origin: {reading: string, isByKey: boolean}) => Promise<Match | undefined>} */
  async #findLatestAttempt(firm, firstId, first, origin) {
    const attempts = typeof first === 'object' ? [first] : [];
    // A payee sees no rejected attempt, so a hidden one may precede the one that settled.
    for (let [previous, number] = [first, 1]; number <= MAX_RESUBMISSIONS; number++) {
      if (previous === 'absent' || (previous !== 'hidden' && previous.result !== 'insufficient_funds')) break;
      previous = await this.#readResubmission(firm, await deriveResubmissionId(this.#genesisHash, firstId, number));
      if (typeof previous === 'object') attempts.push(previous);
    }
    for (let previous = attempts.at(-1); previous?.status === 'rejected' && previous.transfer; ) {
      const retry = await this.#read(fetchTransfer(firm, await deriveRetryId(previous.id)));
      if (typeof retry !== 'object') break;
      attempts.push(retry);
      previous = retry;
    }
    const latest = attempts.pop();
    return latest && { ...origin, latest, earlierAttempts: attempts };
  }

  /** A resubmission with a marker and no position is pending at some connector, or has expired. @type {(firm: number, id: string) => Promise<TransferRecord | 'absent' | 'hidden'>} */
  async #readResubmission(firm, id) {
    const record = await this.#read(fetchTransfer(firm, id));
    if (record !== 'absent') return record;
    const marker = await this.#read(fetchTransfer(firm, await deriveMarkerId(this.#genesisHash, id)));
    return typeof marker === 'object' ? { firm, id, status: 'announced' } : 'absent';
  }
}
