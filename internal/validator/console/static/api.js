// Reads from the validator that served the page. The types have the fields of openapi.json that the console uses.

/** @typedef {{name: string, subject?: string, remaining: number, capacity: number, low: boolean}} Resource */
/** @typedef {{network_name: string, genesis_hash: string, height: number, epoch: number, protocol_version: number, round_interval_ms: number, stale_ms?: number}} Status */
/**
 * @typedef {{validator?: number, observer?: object, state: string, round?: number, period: number, lag_blocks: number, block_age_ms: number, advancing: boolean,
 *   beacon: {threshold: number, reachable_shares: number}, equivocators?: number[], resources?: Resource[], fork?: object,
 *   causes?: string[], total_stake: number, reachable_stake: number, pending_transfers: number,
 *   unreachable_validators?: number[], pending_changes?: {first_height: number, description: string}[],
 *   unreachable_firms?: {firm: number, name: string, unreachable_stake: number, unreachable_validators: number, validator_count: number}[]}} Diagnosis
 */
/**
 * @typedef {{height: number, hash: string, timestamp_ms: number, commit_period: number, proposer: number, entry_count: number,
 *   committee_seats: number, committee_votes: number, signers: string, signed_stake: number, total_stake: number}} Round
 */
/** @typedef {{height: number, next_firm: number, firms: {id: number, name: string, suspended: boolean}[]}} Registry */
/** @typedef {{epoch: number, snapshot: {validators: {id: number, firm: number, stake: number}[]}}} EpochSnapshot */
/** @typedef {{releases: {release: string, validators: number[]}[]}} Versions */
/**
 * @typedef {{id: string, debit_account: string, credit_account: string, currency: string, amount: string, reference?: string, kind?: string, reserve_until_ms?: number,
 *   hash_lock?: string, reservation?: string, preimage?: string, queue_until_ms?: number, priority?: string, queued_payment?: string, return_of?: string}} Transfer
 */
/** @typedef {{height: number, index: number}} Position */
/** @typedef {{firm: number, id: string, status: string, result?: string, position?: Position, timestamp_ms?: number, transfer?: Transfer}} TransferRecord */
/**
 * @typedef {{accepted_ms?: number, batched_ms?: number, proposed_ms?: number, certified_ms?: number, applied_ms?: number, answered_ms?: number,
 *   delays?: {cause: string, duration_ms: number, detail: string}[], note?: string}} Trace
 */
/** @typedef {{position: Position, transfer: Transfer}} QueuedPayment */

const REQUEST_TIMEOUT_MS = 10_000;

/** An error response of the API. */
export class ProblemError extends Error {
  /** @param {{code: string, detail: string, height?: number, stale_ms?: number}} problem */
  constructor(problem) {
    super(problem.detail);
    this.code = problem.code;
    /** With not_found, the height at which the absence holds. */
    this.height = problem.height ?? 0;
    this.isStale = Boolean(problem.stale_ms);
  }
}

/** @type {(error: unknown, ...codes: string[]) => boolean} */
export const hasCode = (error, ...codes) => error instanceof ProblemError && codes.includes(error.code);

/** @type {(path: string, priority?: RequestPriority) => Promise<Response>} */
async function fetchResponse(path, priority = 'auto') {
  const response = await fetch(path, { priority, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new ProblemError(await response.json());
  return response;
}

/** @param {string} path @param {RequestPriority} [priority] */
async function fetchJSON(path, priority) {
  return (await fetchResponse(path, priority)).json();
}

/** @returns {Promise<Status>} */
export const fetchStatus = () => fetchJSON('/v1/status?allow_stale=true');

/** @returns {Promise<Diagnosis>} */
export const fetchDiagnosis = () => fetchJSON('/v1/diagnosis');

/** @returns {Promise<Registry>} */
export const fetchRegistry = () => fetchJSON('/v1/registry?allow_stale=true');

/** A page can be empty and still have more, before protocol version 2. @type {(height: number) => Promise<boolean>} */
export async function mayHaveProposalAfter(height) {
  const page = await fetchJSON(`/v1/governance/history?from_height=${height + 1}&limit=1&allow_stale=true`);
  return page.proposals.length > 0 || page.has_more;
}

/** @returns {Promise<number>} */
export const fetchEpochRounds = async () => (await fetchJSON('/v1/genesis')).parameters.epoch_rounds;

/** @type {(epoch: number) => Promise<EpochSnapshot>} */
export const fetchSnapshot = (epoch) => fetchJSON(`/v1/epochs/${epoch}/snapshot?allow_stale=true`);

/** @returns {Promise<Versions>} */
export const fetchVersions = () => fetchJSON('/v1/versions');

/** @type {(from: number, limit: number) => Promise<Round[]>} */
export const fetchRounds = async (from, limit) => (await fetchJSON(`/v1/rounds?from=${from}&limit=${limit}&allow_stale=true`)).rounds;

/** A lookup has several requests for each firm, which must not delay the polls. @type {(firm: number, id: string) => Promise<TransferRecord>} */
export const fetchTransfer = (firm, id) => fetchJSON(`/v1/transfers/${firm}/${id}?allow_stale=true`, 'low');

/** @type {(firm: number, id: string) => Promise<TransferRecord>} */
export const fetchEnding = (firm, id) => fetchJSON(`/v1/transfers/${firm}/${id}/ending?allow_stale=true`);

/** @type {(firm: number, id: string) => Promise<string>} */
export const fetchReturnedAmount = async (firm, id) => (await fetchJSON(`/v1/transfers/${firm}/${id}/returned?allow_stale=true`, 'low')).amount;

/** @type {(firm: number, id: string) => Promise<Trace>} */
export const fetchTrace = (firm, id) => fetchJSON(`/v1/transfers/${firm}/${id}/trace?allow_stale=true`, 'low');

/** @type {(firm: number, start: {from_height: string} | {cursor: string}) => Promise<{next: string, has_more: boolean, transfers: TransferRecord[]}>} */
export const fetchRejections = (firm, start) => fetchJSON(`/v1/firms/${firm}/rejections?${new URLSearchParams(start)}&allow_stale=true`, 'low');

/** @type {(id: string) => Promise<{currency: string, balance: string, credit_limit: string, reserved?: string, closed?: boolean, suspended?: boolean, height: number}>} */
export const fetchAccount = (id) => fetchJSON(`/v1/accounts/${id}?allow_stale=true`);

/** @type {(firm: number, cursor?: string) => Promise<{height: number, next?: string, payments: QueuedPayment[]}>} */
export const fetchQueuePage = (firm, cursor) => fetchJSON(`/v1/firms/${firm}/queue?allow_stale=true${cursor ? `&${new URLSearchParams({ cursor })}` : ''}`, 'low');

/** @type {(height: string, index: string) => Promise<TransferRecord>} */
export const fetchEntry = (height, index) => fetchJSON(`/v1/blocks/${height}/entries/${index}?allow_stale=true`);

/** Returns the decimal places of each known currency. @returns {Promise<Record<string, number>>} */
export const fetchExponents = () => fetchJSON('currencies.json');

/** Returns the cumulative time from a block's timestamp to its commit at this validator, and the number of blocks. */
export async function fetchLatencyTotals() {
  const metrics = await (await fetchResponse('/metrics')).text();
  /** @param {string} suffix */
  const readValue = (suffix) => Number(new RegExp(`^dovetail_round_phase_seconds_${suffix}\\{phase="applied"\\} (\\S+)$`, 'm').exec(metrics)?.[1] ?? 0);
  return { seconds: readValue('sum'), count: readValue('count') };
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof ProblemError ? `The validator refuses a request: ${error.message}.` : 'The validator does not answer.';
}
