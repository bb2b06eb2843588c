// Polls the API, and holds what the page shows.
import { describeError, fetchDiagnosis, fetchLatencyTotals, fetchRegistry, fetchRounds, fetchStatus, fetchVersions, ProblemError } from './api.js';

/** @import { Diagnosis, Registry, Round, Status, Versions } from './api.js' */
/** @import { Sample } from './chart.js' */

const HISTORY_LENGTH = 150;
/** The registry is about 1 MB at 2,000 validators, and only governance changes it. */
const REGISTRY_INTERVAL_MS = 30_000;

export class Model {
  /** @type {Status | undefined} */ status;
  /** @type {Diagnosis | undefined} */ diagnosis;
  /** @type {Registry | undefined} */ registry;
  /** @type {Versions | undefined} */ versions;
  /** @type {Round[]} */ rounds = [];
  /** @type {Sample[]} */ latencies = [];
  /** The errors of the latest update, except refusals by the access rules. */
  errors = new Set(/** @type {string[]} */ ([]));
  isPublic = false;
  #genesisHash = '';
  #registryTimeMs = -Infinity;
  /** @type {{seconds: number, count: number} | undefined} */ #latencyTotals;

  async update() {
    this.errors = new Set();
    this.isPublic = false;
    [this.status, this.diagnosis] = await Promise.all([this.#recordError(fetchStatus()), this.#recordError(fetchDiagnosis())]);
    const updates = this.status ? [this.#updateRounds(this.status)] : [];
    if (this.diagnosis) updates.push(this.#updateRegistry(), this.#updateLatency());
    await Promise.all(updates.map((update) => this.#recordError(update)));
    this.versions = this.diagnosis && (await this.#recordError(fetchVersions()));
  }

  /**
   * @template T
   * @param {Promise<T>} request
   * @returns {Promise<T | undefined>} undefined if `request` fails
   */
  async #recordError(request) {
    try {
      return await request;
    } catch (error) {
      const code = error instanceof ProblemError ? error.code : '';
      if (code === 'unauthenticated') this.isPublic = true;
      else if (code !== 'forbidden') this.errors.add(describeError(error));
      return undefined;
    }
  }

  /** @param {Status} status */
  async #updateRounds(status) {
    // A new network may have replaced the previous one at this address.
    if (this.#genesisHash !== status.genesis_hash) {
      this.#genesisHash = status.genesis_hash;
      this.rounds = [];
      this.latencies = [];
      this.#registryTimeMs = -Infinity;
    }
    const firstHeight = status.height - HISTORY_LENGTH + 1;
    const from = Math.max((this.rounds.at(-1)?.height ?? 0) + 1, firstHeight);
    if (from > status.height) return;
    const added = await fetchRounds(from, status.height - from + 1);
    this.rounds = [...this.rounds, ...added].filter((round) => round.height >= firstHeight);
  }

  async #updateRegistry() {
    if (performance.now() - this.#registryTimeMs < REGISTRY_INTERVAL_MS) return;
    this.registry = await fetchRegistry();
    this.#registryTimeMs = performance.now();
  }

  async #updateLatency() {
    const [previous, totals] = [this.#latencyTotals, await fetchLatencyTotals()];
    this.#latencyTotals = totals;
    if (!previous || totals.count <= previous.count) return;
    const value = (1000 * (totals.seconds - previous.seconds)) / (totals.count - previous.count);
    // The sum decreases when the validator restarts.
    if (value >= 0) this.latencies = [...this.latencies, { timeMs: Date.now(), value }].slice(-HISTORY_LENGTH);
  }
}
