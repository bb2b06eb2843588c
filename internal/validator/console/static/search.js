// Finds the blocks, payments, accounts and queues that a query names. A query can have several readings, such as "12" or "3/12".
import { fetchEnding, fetchEntry, fetchRejections, fetchRounds, fetchTransfer, hasCode, ProblemError } from './api.js';
import { describeAccount, describeQueue } from './funds.js';
import { deriveFirstIds, deriveMarkerId, deriveResubmissionId, deriveRetryId } from './identifiers.js';

/** @import { Round, Status, TransferRecord } from './api.js' */
/** @import { Field } from './dom.js' */
/** @typedef {{latest: TransferRecord, earlierAttempts: TransferRecord[], ending?: TransferRecord, isUnlinked?: boolean}} Payment */
/** @typedef {{reading: string, isByKey: boolean} & ({round: Round} | {fields: Field[]} | Payment)} Match */

/** Matches "8/0", "8-0", "height 8, index 0" and a position in JSON. */
const POSITION_PATTERN = /^\W*(?:height|block)?\W*(\d{1,12})\W+(?:index\W*)?(\d{1,9})\W*$/i;
/** As maxResubmissions of package connector. */
const MAX_RESUBMISSIONS = 3;
/** Bounds the search for a resubmission's first attempt. */
const MAX_REJECTION_PAGES = 12;
const REJECTION_WINDOW_GROWTH = 8;

export class Search {
  /** @type {Match[]} */ matches = [];
  /** @type {unknown[]} */ errors = [];
  /** Set if the access rules have hidden a record, or its absence. */
  hasRefusal = false;
  /** Set if the query has the form of a height, a position, a firm or an account. */
  namesLedgerItem = false;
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
    const [, fundsFirm, accountNumber] = /^F(\d{1,4})(?:-(\d{1,14}))?$/i.exec(query) ?? [];
    const isHeight = /^0*[1-9]\d{0,11}$/.test(query);
    this.namesLedgerItem = isHeight || Boolean(height ?? fundsFirm);
    const results = await Promise.allSettled([
      ...(isHeight ? [this.#findBlock(Number(query))] : []),
      ...(height && index ? [this.#findEntry(height, index)] : []),
      ...(fundsFirm && firms.includes(Number(fundsFirm)) ? [this.#findFunds(Number(fundsFirm), accountNumber)] : []),
      ...(firm && firmKey ? await this.#startKeySearches(firmKey, [Number(firm)]) : []),
      ...(await this.#startKeySearches(query, firms)),
    ]);
    for (const result of results) {
      if (result.status === 'rejected') this.errors.push(result.reason);
      else if (result.value) this.matches.push(result.value);
    }
  }

  /** Returns the greatest height of a block or entry that has matched. */
  getMatchHeight() {
    return Math.max(0, ...this.matches.map((match) => ('round' in match ? match.round.height : 'latest' in match ? ((match.ending ?? match.latest).position?.height ?? 0) : 0)));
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

  /** @type {(firm: number, accountNumber?: string) => Promise<Match | undefined>} */
  async #findFunds(firm, accountNumber) {
    const fields = await this.#read(accountNumber ? describeAccount(firm, `F${firm}-${Number(accountNumber)}`) : describeQueue(firm));
    return typeof fields === 'object' ? { reading: accountNumber ? 'account' : `queue of firm ${firm}`, isByKey: false, fields } : undefined;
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

  /** @type {(firm: number, id: string, record: TransferRecord | 'absent' | 'hidden', origin: {reading: string, isByKey: boolean}) => Promise<Match | undefined>} */
  async #findLatestAttempt(firm, id, record, origin) {
    const isResubmission = typeof record === 'object' && record.result === 'insufficient_funds'
      && typeof (await this.#read(fetchTransfer(firm, await deriveMarkerId(this.#genesisHash, id)))) === 'object';
    const firstAttempt = isResubmission ? await this.#findFirstAttempt(record) : undefined;
    const [firstId, first] = firstAttempt ? [firstAttempt.id, firstAttempt] : [id, record];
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
    const ending = latest?.status === 'reserved' || latest?.status === 'queued' ? await this.#read(fetchEnding(firm, latest.id)) : undefined;
    return latest && { ...origin, latest, earlierAttempts: attempts, ending: typeof ending === 'object' ? ending : undefined, isUnlinked: isResubmission && !firstAttempt };
  }

  /**
   * A resubmission's ID is a hash of the first attempt's, so this reads the firm's earlier rejections, in growing windows of heights.
   * @type {(resubmission: TransferRecord) => Promise<TransferRecord | undefined>}
   */
  async #findFirstAttempt({ firm, id, position, transfer }) {
    for (let [endHeight, windowLength, pageCount] = [position?.height ?? 0, 1, 0]; endHeight > 1; endHeight -= windowLength) {
      windowLength *= REJECTION_WINDOW_GROWTH;
      /** @type {Parameters<typeof fetchRejections>[1] | undefined} */
      let start = { from_height: String(Math.max(1, endHeight - windowLength)) };
      while (start) {
        /** @type {Awaited<ReturnType<typeof fetchRejections>> | 'absent' | 'hidden' | false} */
        const page = pageCount++ < MAX_REJECTION_PAGES && (await this.#read(fetchRejections(firm, start)));
        if (typeof page !== 'object') return undefined;
        for (const candidate of page.transfers.filter((other) => other.transfer?.amount === transfer?.amount)) {
          const ids = await Promise.all(Array.from({ length: MAX_RESUBMISSIONS }, (_, index) => deriveResubmissionId(this.#genesisHash, candidate.id, index + 1)));
          if (ids.includes(id)) return candidate;
        }
        start = page.has_more && (page.transfers.at(-1)?.position?.height ?? 0) < endHeight ? { cursor: page.next } : undefined;
      }
    }
    return undefined;
  }

  /** A resubmission with a marker and no position is pending at some connector, or has expired. @type {(firm: number, id: string) => Promise<TransferRecord | 'absent' | 'hidden'>} */
  async #readResubmission(firm, id) {
    const record = await this.#read(fetchTransfer(firm, id));
    if (record !== 'absent') return record;
    const marker = await this.#read(fetchTransfer(firm, await deriveMarkerId(this.#genesisHash, id)));
    return typeof marker === 'object' ? { firm, id, status: 'announced' } : 'absent';
  }
}
