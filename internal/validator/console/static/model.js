// Polls the API, and holds what the page shows. A value stays after a failed poll, and its age says that it is not current.
import {
  describeError, fetchDiagnosis, fetchEpochRounds, fetchLatencyTotals, fetchRegistry, fetchRounds, fetchSnapshot, fetchStatus, fetchVersions, hasCode, mayHaveProposalAfter,
} from './api.js';

/** @import { Diagnosis, EpochSnapshot, Registry, Round, Status, Versions } from './api.js' */
/** @import { Sample } from './chart.js' */

const HISTORY_LENGTH = 150;
/** A value is current for this long after its request. It spans one failed poll. */
const MAX_AGE_MS = 3000;
const DEFAULT_ROUND_INTERVAL_MS = 2000;

/**
 * The latest answer of one route. Times are from the wall clock, because the monotonic one stops while the computer sleeps.
 * @template T
 */
export class Source {
  /** @type {T | undefined} */ value;
  /** When the request for `value` was sent. */
  timeMs = 0;
  /** The error of the latest request, or undefined. @type {unknown} */
  error;
  /** When the open request was sent, or undefined. @type {number | undefined} */
  requestTimeMs;

  /** @param {() => Promise<T>} fetchValue */
  async update(fetchValue) {
    const startMs = Date.now();
    this.requestTimeMs = startMs;
    try {
      this.value = await fetchValue();
      [this.timeMs, this.error] = [startMs, undefined];
    } catch (error) {
      this.error = error;
      if (hasCode(error, 'unauthenticated', 'forbidden')) this.value = undefined;
    }
    this.requestTimeMs = undefined;
  }

  getAgeMs = () => Math.abs(Date.now() - this.timeMs);

  isCurrent = () => this.getAgeMs() < MAX_AGE_MS;

  getCurrent = () => (this.isCurrent() ? this.value : undefined);
}

export class Model {
  /** @type {Source<Status>} */ status = new Source();
  /** @type {Source<Diagnosis>} */ diagnosis = new Source();
  /** @type {Source<Registry>} */ registry = new Source();
  /** The validators of the next block. The registry has those of a later epoch. @type {Source<EpochSnapshot & {epochRounds: number}>} */
  snapshot = new Source();
  /** @type {Source<Versions>} */ versions = new Source();
  /** @type {Source<Round[]>} */ rounds = new Source();
  /** @type {Source<{seconds: number, count: number}>} */ latencyTotals = new Source();
  /** @type {Sample[]} */ latencies = [];
  /** When the page first saw the head, or the validator applied it if that is known to be earlier. */
  #headTimeMs = Date.now();

  isPublic = () => hasCode(this.diagnosis.error, 'unauthenticated');

  getBlockAgeMs = () => Date.now() - this.#headTimeMs;

  /** Returns the median time between the known blocks, or the scheduled one if that is longer, as after governance has raised it. */
  getRoundIntervalMs() {
    const times = (this.rounds.value ?? []).map((round) => round.timestamp_ms);
    const intervals = times.slice(1).map((timeMs, index) => timeMs - (times[index] ?? 0)).sort((a, b) => a - b);
    return Math.max(intervals[(intervals.length - 1) >> 1] ?? 0, this.status.value?.round_interval_ms ?? DEFAULT_ROUND_INTERVAL_MS);
  }

  /** Returns the time without a block after which the last one no longer describes the present. It includes a poll interval. */
  getMaxGapMs = () => 1.5 * this.getRoundIntervalMs() + 1500;

  /** Returns a sentence for each cause of a failure that has lasted, except a refusal by the access rules. */
  listErrors() {
    const sources = this.status.isCurrent() ? [this.diagnosis, this.rounds, this.versions, this.registry, this.snapshot] : [this.status];
    const failed = sources.filter((source) => source.error && !source.isCurrent() && !hasCode(source.error, 'unauthenticated', 'forbidden'));
    return [...new Set(failed.map((source) => describeError(source.error)))];
  }

  async updateState() {
    const previous = this.status.value;
    await Promise.all([this.status.update(fetchStatus), this.diagnosis.update(fetchDiagnosis)]);
    const status = this.status.value;
    if (!status || status === previous) return;
    // A new network may have replaced the previous one at this address.
    if (previous && previous.genesis_hash !== status.genesis_hash) {
      [this.rounds, this.registry, this.snapshot, this.latencies] = [new Source(), new Source(), new Source(), []];
    }
    if (status.height !== previous?.height) this.#headTimeMs = Date.now();
    const ageMs = Math.max(status.stale_ms ?? 0, previous ? 0 : (this.diagnosis.value?.block_age_ms ?? 0));
    this.#headTimeMs = Math.min(this.#headTimeMs, Date.now() - ageMs);
  }

  async updateRounds() {
    const status = this.status.getCurrent();
    if (!status) return;
    const known = this.rounds.value ?? [];
    const firstHeight = status.height - HISTORY_LENGTH + 1;
    const from = Math.max((known.at(-1)?.height ?? 0) + 1, firstHeight);
    await this.rounds.update(async () => {
      const added = from > status.height ? [] : await fetchRounds(from, status.height - from + 1);
      return [...known, ...added].filter((round) => round.height >= firstHeight);
    });
  }

  async updateMembers() {
    if (this.diagnosis.isCurrent()) await this.versions.update(fetchVersions);
  }

  /** The registry is about 1 MB at 2,000 validators, and only a proposal changes its firms. */
  async updateRegistry() {
    if (!this.diagnosis.isCurrent()) return;
    const known = this.registry.value;
    await this.registry.update(async () => (known && !(await mayHaveProposalAfter(known.height)) ? known : fetchRegistry()));
  }

  async updateSnapshot() {
    const [status, known] = [this.status.getCurrent(), this.snapshot.value];
    if (!status || !this.diagnosis.isCurrent()) return;
    await this.snapshot.update(async () => {
      const epochRounds = known?.epochRounds ?? (await fetchEpochRounds());
      // After an epoch's last block, status.epoch is not that of the next block.
      const epoch = Math.floor(status.height / epochRounds);
      return known?.epoch === epoch ? known : { ...(await fetchSnapshot(epoch)), epochRounds };
    });
  }

  async updateLatency() {
    if (!this.diagnosis.isCurrent()) return;
    const previous = this.latencyTotals.getCurrent();
    await this.latencyTotals.update(fetchLatencyTotals);
    const totals = this.latencyTotals.value;
    if (!previous || !totals || totals.count <= previous.count) return;
    const value = (1000 * (totals.seconds - previous.seconds)) / (totals.count - previous.count);
    // The sum decreases when the validator restarts.
    if (value >= 0) this.latencies = [...this.latencies, { timeMs: Date.now(), value }].slice(-HISTORY_LENGTH);
  }
}
