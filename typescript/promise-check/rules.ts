// Each rule yields one message for each violation of a promise in docs/guarantees.md.
import { hashHeader } from '../src/block.js';
import { computeDigest } from '../src/digest.js';
import { createGenesisHead, verifyReceipt, verifyRecord, type Transfer } from '../src/index.js';
import { computePathRoot } from '../src/receipt.js';
import { resultCodec } from '../src/structures.js';
import { hashTransfer } from '../src/transaction.js';
import { comparePositions, FLOODING_FIRM, formatKey, getFirm, getOwner, REVOCATION_ID, type AccessSteps, type ChainHistory, type Entry, type Exchange, type FileRow, type FileRun, type History, type OperationRecord, type Outcome, type PaymentFile, type Submission } from './history.js';
import { formatEntry, formatMovement, formatTransfer, type Model } from './model.js';
import { deriveRetryId, isFreshnessMarker, listMarkerIds } from './payment-files.js';

type Rule = (history: History, model: Model) => Iterable<string>;
type ChainModel = Pick<Model, 'network' | 'getTimestamp'>;

const OVERLOAD_CODES = ['rate_limited', 'overloaded'];
const RETRYABLE_CODES = [...OVERLOAD_CODES, 'catching_up', 'behind_min_height', 'cutoff_not_reached', 'unavailable'];
/** Verifying the signatures of a receipt costs over 0.1 s. The other receipts are compared with the verified chain. */
const FULLY_VERIFIED_RECEIPT_COUNT = 4;
/** A signal takes effect asynchronously, and a block may be stamped shortly before its round. */
const FAULT_ONSET_MS = 500;
/** Far above a healthy restart, so that a loaded machine does not fail a run. The report has the measured times. */
export const MAX_RESUME_MS = 30_000;
/** Both the interval between samples of the `go_` and `process_` metrics, and the time until one is served. */
const RESOURCE_SAMPLE_DELAY_MS = 15_000;
/** A validator is current for this many rounds after it applied a block, and at least for MIN_CURRENT_MS. */
const CURRENT_ROUND_COUNT = 4;
const MIN_CURRENT_MS = 4_000;
/** Covers the time between applying a block and noting that. */
const CURRENT_MARGIN_MS = 250;
const MAX_CLOCK_SKEW_MS = 5_000;
/** A validator must notice within this time that no quorum hears it, whether or not it hears the others. */
export const MAX_UNNOTICED_ISOLATION_MS = 8_000;

function describeExchange({ validator, request, minHeight, httpStatus, body, startMs }: Exchange): string {
  const requestText = JSON.stringify({ ...request, encoded: undefined, transfers: undefined });
  return `validator ${validator} at ${new Date(startMs).toISOString()}, ${requestText}, min_height ${minHeight}: ${httpStatus} ${JSON.stringify(body).slice(0, 400)}`;
}

interface TransferReport {
  exchange: Exchange;
  outcome: Outcome;
  firm: number;
  id: string;
  submitted?: { submission: Submission; transfer: Transfer };
}

/** Yields what each submission, lookup and receipt request reported about one transfer. */
function* listReports(history: History): Generator<TransferReport> {
  for (const exchange of history.exchanges) {
    const { request, body, httpStatus } = exchange;
    if ((request.kind === 'lookup' || request.kind === 'receipt') && request.id !== REVOCATION_ID) yield { exchange, outcome: body.entry ?? body, firm: request.firm, id: request.id };
    if (request.kind !== 'submit') continue;
    for (const [index, transfer] of request.transfers.entries()) {
      const outcome = body.results?.find((result) => result.transfer_index === index) ?? { status: httpStatus >= 400 ? 'refused' : 'unknown' };
      yield { exchange, outcome, firm: getOwner(request.firm, transfer), id: transfer.id, submitted: { submission: request, transfer } };
    }
  }
}

/** Returns the heights that a response gives as the validator's head. */
function listHeadHeights({ request, body, httpStatus }: Exchange): number[] {
  const heights = [body, ...(body.results ?? []), ...(body.progressEvents ?? [])].flatMap(({ height }) => height ?? []);
  if (httpStatus !== 200) return heights;
  if (request.kind === 'statement' && request.toHeight === undefined) heights.push(body.to_height ?? 0);
  const blockCount = body.blocks?.length ?? 0;
  if (request.kind === 'blocks' && blockCount > 0 && blockCount < request.limit) heights.push(request.from + blockCount - 1);
  return heights;
}

/** Returns a height that a response says the head does not exceed, or Infinity. */
function getHeadBound(exchange: Exchange): number {
  const { request, body, httpStatus } = exchange;
  if (request.kind === 'blocks' && httpStatus === 200 && !body.blocks?.length) return request.from - 1;
  return Math.min(...listHeadHeights(exchange));
}

/** Returns the greatest height that a response presents as certified. */
function getShownHeight(exchange: Exchange): number {
  const { body } = exchange;
  const items = [body, body.entry, body.movements?.at(-1), ...(body.results ?? [])];
  const heights = items.map((item) => item?.position?.height ?? 0);
  return Math.max(...heights, ...listHeadHeights(exchange), body.to_height ?? 0, body.blocks?.at(-1)?.header.height ?? 0);
}

function* checkSingleChain({ exchanges, blocks }: ChainHistory, model: ChainModel): Iterable<string> {
  const hashes = blocks.map(({ header }) => hashHeader(model.network, header));
  for (const exchange of exchanges) {
    const { request, body } = exchange;
    const firstHeight = request.kind === 'blocks' ? request.from : 0;
    const hasOtherBlock = body.blocks?.some(({ header, hash }, index) => hash !== hashes[firstHeight + index - 1] || hash !== hashHeader(model.network, header));
    const hasOtherHead = body.block_hash !== undefined && body.block_hash !== hashes[(body.height ?? 0) - 1];
    const hasOtherTime = [body, ...(body.results ?? [])].some(({ height, ledger_time_ms: time }) => height && time && time !== model.getTimestamp(height));
    if (hasOtherBlock || hasOtherHead || hasOtherTime) yield `the response differs from the final chain: ${describeExchange(exchange)}`;
  }
}

function* checkCertificates({ blocks }: ChainHistory, { network }: ChainModel): Iterable<string> {
  try {
    blocks.reduce((head, block) => verifyRecord(network, head, block), createGenesisHead(network));
  } catch (error) {
    yield String(error);
  }
}

/** Yields each exchange with the greatest height that its validator had shown before the request started. */
function* listShownHeights({ exchanges }: History): Generator<[Exchange, number]> {
  const events = exchanges.flatMap((exchange) => [{ exchange, timeMs: exchange.startMs, isStart: true }, { exchange, timeMs: exchange.endMs, isStart: false }]);
  const shownHeights = new Map<number, number>();
  for (const { exchange, isStart } of events.sort((a, b) => a.timeMs - b.timeMs)) {
    const shownHeight = shownHeights.get(exchange.validator) ?? 0;
    if (isStart) yield [exchange, shownHeight];
    else shownHeights.set(exchange.validator, Math.max(shownHeight, getShownHeight(exchange)));
  }
}

/** A request that starts after a response of the same validator ended must not see a lower head, also across restarts. */
function* checkAppendOnly(history: History): Iterable<string> {
  for (const [exchange, shownHeight] of listShownHeights(history)) {
    if (getHeadBound(exchange) < shownHeight) yield `the validator had shown height ${shownHeight}: ${describeExchange(exchange)}`;
  }
}

function* checkMinHeight({ exchanges }: History): Iterable<string> {
  for (const exchange of exchanges) {
    const { request, body, minHeight } = exchange;
    if (RETRYABLE_CODES.includes(body.code ?? '')) continue;
    // A submission may be accepted early, but never refused from an older state.
    const isBelow =
      request.kind === 'submit'
        ? body.results?.some(({ status, code, height }) => status !== 'pending' && !RETRYABLE_CODES.includes(code ?? '') && (height ?? Infinity) < minHeight)
        : getHeadBound(exchange) < minHeight;
    if (isBelow) yield `the response is from below min_height: ${describeExchange(exchange)}`;
  }
}

function* checkFinality(history: History, model: Model): Iterable<string> {
  for (const { exchange, outcome, firm, id, submitted } of listReports(history)) {
    const { status, position, result = '' } = outcome;
    if (!position && status !== 'settled' && status !== 'rejected') continue;
    const entry = model.getEntry(firm, id);
    const transfer = submitted?.transfer ?? outcome.transfer;
    const isEqual = entry && position && transfer && formatEntry(entry) === formatEntry({ position, result, transfer });
    const hasExpectedStatus = exchange.request.kind === 'receipt' || status === (result === 'settled' ? 'settled' : 'rejected');
    if (!isEqual || !hasExpectedStatus) yield `the final entry of ${id} is ${entry && formatEntry(entry)}: ${describeExchange(exchange)}`;
  }
}

function* checkAbsence(history: History, model: Model): Iterable<string> {
  for (const { exchange, outcome, firm, id } of listReports(history)) {
    if (outcome.code !== 'not_found' && outcome.status !== 'pending' && outcome.status !== 'expired') continue;
    const position = model.getEntry(firm, id)?.position;
    if (position && position.height <= (outcome.height ?? 0)) yield `${id} has a position at height ${position.height}: ${describeExchange(exchange)}`;
  }
}

function* checkExpiry(history: History, model: Model): Iterable<string> {
  for (const { exchange, outcome, submitted } of listReports(history)) {
    if (outcome.status === 'expired' && !(model.getTimestamp(outcome.height ?? 0) > (submitted?.submission.expiryMs ?? Infinity))) {
      yield `ledger time is not past the expiry: ${describeExchange(exchange)}`;
    }
  }
}

function* checkConflicts(history: History, model: Model): Iterable<string> {
  for (const { exchange, outcome, firm, id, submitted } of listReports(history)) {
    if (outcome.code !== 'id_conflict' || !submitted) continue;
    const entry = model.getEntry(firm, id);
    if (!entry || formatTransfer(entry.transfer) === formatTransfer(submitted.transfer)) yield `${id} has no position with other content: ${describeExchange(exchange)}`;
  }
}

/** Each entry needs a submission of its content that was authorized, was not refused, and had not expired at its block. */
function* checkAuthorization(history: History, model: Model): Iterable<string> {
  const latestExpiries = new Map<string, number>();
  for (const { outcome, firm, submitted } of listReports(history)) {
    if (!submitted?.submission.isAuthorized || outcome.status === 'refused') continue;
    const key = formatKey(firm, formatTransfer(submitted.transfer));
    latestExpiries.set(key, Math.max(latestExpiries.get(key) ?? 0, submitted.submission.expiryMs));
  }
  for (const { firm, dryRun, runs } of history.paymentFiles) {
    for (const row of dryRun?.results ?? []) latestExpiries.set(formatKey(firm, formatTransfer(row)), runs.at(-1)?.expiryMs ?? 0);
  }
  for (const file of history.paymentFiles) {
    const markers = listMarkerIds(file).flatMap((id) => model.getEntry(file.firm, id) ?? []);
    for (const { transfer } of markers) latestExpiries.set(formatKey(file.firm, formatTransfer(transfer)), file.runs.at(-1)?.expiryMs ?? 0);
  }
  // Each run of a file, except the first, accounts for one marker with a random ID.
  const reruns = new Set(history.paymentFiles.flatMap(({ firm, runs }) => runs.slice(1).map(({ expiryMs }) => ({ firm, expiryMs }))).sort((left, right) => left.expiryMs - right.expiryMs));
  for (const { firm, transfer, position } of model.orderedEntries.filter((entry) => isFreshnessMarker(entry.transfer))) {
    const run = [...reruns].find((rerun) => rerun.firm === firm && model.getTimestamp(position.height) <= rerun.expiryMs);
    if (run && reruns.delete(run)) latestExpiries.set(formatKey(firm, formatTransfer(transfer)), run.expiryMs);
  }
  for (const entry of history.entries) {
    const expiryMs = latestExpiries.get(formatKey(entry.firm, formatTransfer(entry.transfer))) ?? 0;
    if (getFirm(entry.transfer.debit_account) !== entry.firm || !(model.getTimestamp(entry.position.height) <= expiryMs)) {
      yield `the latest expiry of an accepted submission is ${expiryMs} for entry ${formatEntry(entry)}`;
    }
  }
}

/** The entries fill every position of the chain exactly once, so no ID ran twice and nothing else moved money. */
function* checkExecution({ genesis, blocks, setupHeight, accessSteps, keyRotations }: History, { orderedEntries, orderedOperations }: Model): Iterable<string> {
  const setupCount = blocks.slice(0, setupHeight).reduce((count, { header }) => count + header.entry_count, 0);
  const firmCount = (genesis as { state: { firms: unknown[] } }).state.firms.length;
  if (setupCount !== firmCount) yield `${setupCount} entries precede the clients, expected one encryption key for each of ${firmCount} firms`;
  const expectedPositions = blocks.slice(setupHeight).flatMap(({ header }) => Array.from({ length: header.entry_count }, (_, index) => `${header.height}.${index}`));
  const positions = [...orderedEntries, ...orderedOperations, ...keyRotations.flatMap(({ operations }) => operations), accessSteps.revocationLookup?.body]
    .flatMap((entry) => entry?.position ?? [])
    .sort(comparePositions)
    .map(({ height, index }) => `${height}.${index}`);
  if (positions.join() !== expectedPositions.join()) yield `the ${positions.length} entries do not fill the chain's ${expectedPositions.length} positions`;
  for (const entry of orderedEntries) if (entry.result !== entry.expectedResult) yield `expected ${entry.expectedResult} for entry ${formatEntry(entry)}`;
}

/** Uses the reported results. `execution` checks that a return within the original's amount is not rejected. */
function* checkReturns(_: History, model: Model): Iterable<string> {
  const returnedAmounts = new Map<Entry, bigint>();
  for (const entry of model.orderedEntries.filter(({ transfer, result }) => transfer.kind === 'return' && result === 'settled')) {
    const { debit_account: debit, credit_account: credit, amount } = entry.transfer;
    const original = model.getOriginal(entry.transfer);
    if (original?.result !== 'settled' || comparePositions(original.position, entry.position) >= 0) {
      yield `no earlier settled transfer is the original of ${formatEntry(entry)}`;
      continue;
    }
    const returnedAmount = (returnedAmounts.get(original) ?? 0n) + BigInt(amount);
    returnedAmounts.set(original, returnedAmount);
    if (original.transfer.debit_account !== credit || original.transfer.credit_account !== debit) yield `${formatEntry(entry)} does not reverse ${formatEntry(original)}`;
    if (returnedAmount > BigInt(original.transfer.amount)) yield `returns of ${returnedAmount} settled for ${formatEntry(original)}`;
  }
}

/** If one leg has a position, all have consecutive ones, and all or none settled. */
function* checkGroups(_: History, model: Model): Iterable<string> {
  for (const legs of model.groups.values()) {
    const { height = 0, index: firstIndex = 0 } = legs[0]?.position ?? {};
    const isComplete = legs.every(({ transfer: { group } }, index) => group?.leg_index === index && group.leg_count === legs.length);
    const isConsecutive = legs.every(({ position }, index) => position.height === height && position.index === firstIndex + index);
    const isAtomic = new Set(legs.map(({ result }) => result === 'settled')).size === 1;
    if (!isComplete || !isConsecutive || !isAtomic) yield `a group has the entries ${legs.map(formatEntry).join('; ')}`;
  }
}

function* checkBalances({ exchanges }: History, model: Model): Iterable<string> {
  for (const exchange of exchanges) {
    const { request, body, httpStatus } = exchange;
    if (request.kind !== 'account' || httpStatus !== 200) continue;
    const expected = String(model.getBalance(request.account, body.height ?? 0));
    if (body.balance !== expected) yield `expected balance ${expected}: ${describeExchange(exchange)}`;
  }
}

function* checkFeeds({ exchanges }: History, model: Model): Iterable<string> {
  for (const exchange of exchanges) {
    const { request, body, httpStatus } = exchange;
    if (request.kind !== 'feed' || httpStatus !== 200) continue;
    const movements = body.movements ?? [];
    const allMovements = model.getFirmMovements(request.firm);
    const endOffset = request.offset + movements.length;
    const isEqual = movements.map(formatMovement).join() === allMovements.slice(request.offset, endOffset).map(formatMovement).join();
    const isTruncated = !body.has_more && (allMovements[endOffset]?.position.height ?? Infinity) <= (body.height ?? 0);
    if (!isEqual || isTruncated) yield `the page has a gap, a repetition or a wrong movement: ${describeExchange(exchange)}`;
  }
}

/** One reader's connections, at any validators, together deliver each movement once, and none later than a progress event of its height. */
function* checkStreams({ exchanges }: History, model: Model): Iterable<string> {
  const receivedCounts = new Map<number, number>();
  for (const exchange of exchanges) {
    const { request, body: { movements = [], progressEvents = [] } } = exchange;
    if (request.kind !== 'stream') continue;
    const allMovements = model.getFirmMovements(request.firm);
    const offset = receivedCounts.get(request.firm) ?? 0;
    const endOffset = offset + movements.length;
    receivedCounts.set(request.firm, endOffset);
    if (movements.map(formatMovement).join() !== allMovements.slice(offset, endOffset).map(formatMovement).join()) {
      yield `the stream has a gap, a repetition or a wrong movement: ${describeExchange(exchange)}`;
    }
    for (const [index, { height, movementCount }] of progressEvents.entries()) {
      const isEarly = (allMovements[offset + movementCount]?.position.height ?? Infinity) <= height;
      if (isEarly || height < (progressEvents[index - 1]?.height ?? 0)) yield `the progress event at height ${height} is out of order: ${describeExchange(exchange)}`;
    }
  }
  for (const [firm, receivedCount] of receivedCounts) {
    const { length } = model.getFirmMovements(firm);
    if (receivedCount !== length) yield `the stream of firm ${firm} ended after ${receivedCount} movements, expected ${length}`;
  }
}

function formatRow(row: FileRow): string {
  return formatTransfer({ ...row, id: '' });
}

/** Yields the differences between one run's output and the ledger. */
export function* checkFileRun({ firm }: Pick<PaymentFile, 'firm'>, { rows, results, exitStatus, interruption, errorOutput }: FileRun, model: Pick<Model, 'getEntry'>): Iterable<string> {
  const statuses = results.map(({ status }) => status);
  if (exitStatus === 1) {
    // Only unreachable validators and a signal are valid causes: the file is valid, and no row is new.
    if (results.length > 0 || !errorOutput.includes('nothing was sent') || errorOutput.includes('--new-rows')) yield `exit status 1 with ${errorOutput}`;
  } else if (exitStatus === 5 && errorOutput.includes('this run sent no row')) {
    if (results.length > 0 || errorOutput.includes('--new-rows')) yield `${results.length} results with ${errorOutput}`;
  } else if (exitStatus !== interruption) {
    const settledStatus = results.every(({ run }) => run === 'earlier') ? 6 : 0;
    const expectedStatus = statuses.includes('pending') || statuses.includes('expired') ? 5 : statuses.every((status) => status === 'settled') ? settledStatus : 4;
    if (exitStatus !== expectedStatus) yield `exit status ${exitStatus}, expected ${expectedStatus}: ${errorOutput}`;
    if (results.length !== rows.length) yield `${results.length} results for ${rows.length} rows`;
  }
  if (new Set(results.map(({ id }) => id)).size < results.length) yield 'two rows have one ID';
  for (const [index, result] of results.entries()) {
    const { id, line, status, code = 'settled', position } = result;
    const row = rows[index];
    const entry = model.getEntry(firm, id);
    // A run that cannot rule out a retry of a rejected row reports the retry's ID as pending.
    const isPendingRetry = row?.id !== undefined && status === 'pending' && id === deriveRetryId(row.id) && (model.getEntry(firm, row.id)?.result ?? 'settled') !== 'settled';
    const isOfRow = row && line === index + 2 && formatRow(row) === formatRow(result) && ((row.id ?? id) === id || isPendingRetry);
    const isOfLedger = position
      ? entry && formatEntry(entry) === formatEntry({ position, result: code, transfer: result }) && status === (code === 'settled' ? 'settled' : 'rejected')
      : status === 'pending' || status === 'expired';
    if (!isOfRow || !isOfLedger) yield `the result is ${JSON.stringify(result)}, the row ${JSON.stringify(row)} and the entry ${entry && formatEntry(entry)}`;
  }
}

/** Rows are matched with entries by content, so a row that is paid under two IDs is a violation. `execution` finds an ID that no run reported. */
function* checkPaymentFiles({ paymentFiles, entries }: History, model: Model): Iterable<string> {
  for (const file of paymentFiles) {
    const { name, rows, runs } = file;
    const paidRows = entries.filter(({ transfer }) => transfer.reference === rows[0]?.reference).map(({ transfer }) => formatRow(transfer));
    if (paidRows.sort().join() !== rows.map(formatRow).sort().join()) yield `the ${paidRows.length} entries of ${name} are not its ${rows.length} rows`;
    if (runs.at(-1)?.results.filter(({ position }) => position).length !== rows.length) yield `the last of ${runs.length} runs of ${name} has rows without a position`;
    for (const [index, run] of runs.entries()) for (const message of checkFileRun(file, run, model)) yield `run ${index} of ${name}: ${message}`;
  }
}

/** Compares each response to a submission of one of `operations` with the final lookup. */
function* checkOperationOutcomes(exchanges: Exchange[], operations: OperationRecord[]): Iterable<string> {
  for (const exchange of exchanges) {
    const { request, body } = exchange;
    const outcome = body.results?.[0];
    if (request.kind !== 'operation' || !outcome || outcome.status === 'refused') continue;
    const operation = operations.find(({ id }) => id === request.id);
    if (!operation) continue;
    const { position, result } = operation;
    const isConsistent =
      outcome.status === 'pending'
        ? (position?.height ?? Infinity) > (outcome.height ?? 0)
        : JSON.stringify([outcome.position, outcome.result]) === JSON.stringify([position, result]) && (outcome.status === 'settled') === (result === 'settled');
    if (!isConsistent) yield `the final result is ${result} at ${JSON.stringify(position)}: ${describeExchange(exchange)}`;
  }
}

/** A payment key's transfers have positions only between its addition and its revocation, and it is refused only outside that range. */
function* checkPaymentKeys({ exchanges, keyRotations }: History, model: Model): Iterable<string> {
  yield* checkOperationOutcomes(exchanges, keyRotations.flatMap(({ operations }) => operations));
  const refusals = new Map(exchanges.flatMap((exchange) => (exchange.request.kind === 'submit' && exchange.body.code === 'unauthorized_key' ? [[exchange.request.encoded, exchange]] : [])));
  for (const { operations, submissions } of keyRotations) {
    for (const operation of operations) if (operation.position && operation.result !== 'settled') yield `a valid key change was rejected: ${JSON.stringify(operation)}`;
    const [addition, revocation] = operations.map(({ position }) => position);
    for (const { firm, transfers, encoded } of submissions) {
      for (const entry of transfers.flatMap(({ id }) => model.getEntry(firm, id) ?? [])) {
        const isKeyCurrent = addition && comparePositions(addition, entry.position) < 0 && (!revocation || comparePositions(entry.position, revocation) < 0);
        if (!isKeyCurrent) yield `the key of entry ${formatEntry(entry)} was current only between ${JSON.stringify(operations)}`;
      }
      const refusal = refusals.get(encoded);
      const height = refusal ? getHeadBound(refusal) : 0;
      if (refusal && height >= (addition?.height ?? Infinity) && height < (revocation?.height ?? Infinity)) yield `a current key was refused: ${describeExchange(refusal)}`;
    }
  }
}

/** The model funds accounts only for operations that it expects to settle, so the rules for balances and feeds check the amounts. */
function* checkGovernance({ exchanges, operations, blocks }: History, model: Model): Iterable<string> {
  yield* checkOperationOutcomes(exchanges, operations);
  for (const operation of model.orderedOperations) {
    const { result, expectedResult, position, expiryMs } = operation;
    if (result !== expectedResult || !(model.getTimestamp(position.height) <= expiryMs)) yield `the result or time is wrong: ${JSON.stringify(operation)}`;
  }
  // `certificates` checks that each snapshot is the one that the headers name.
  let stakes = model.getStakes(0);
  for (const { header: { height }, snapshot } of blocks) {
    stakes = snapshot?.validators.map(({ stake }) => stake) ?? stakes;
    if (stakes.join() !== model.getStakes(height).join()) yield `the stakes at height ${height} are ${stakes.join()}, expected ${model.getStakes(height).join()}`;
  }
}

function* checkStatements({ exchanges }: History, model: Model): Iterable<string> {
  for (const exchange of exchanges) {
    const { request, body, httpStatus } = exchange;
    if (request.kind !== 'statement' || httpStatus !== 200) continue;
    const { account, fromHeight, toHeight = body.to_height ?? 0 } = request;
    const movements = model.getAccountMovements(account).filter(({ position }) => position.height >= fromHeight && position.height <= toHeight);
    const expected = [toHeight, model.getBalance(account, fromHeight - 1), model.getBalance(account, toHeight), ...movements.map(formatMovement)];
    const actual = [body.to_height, body.opening_balance, body.closing_balance, ...(body.entries ?? []).map(formatMovement)];
    if (actual.join() !== expected.join()) yield `the statement differs from the model: ${describeExchange(exchange)}`;
  }
}

function* checkReceipts({ exchanges, blocks }: History, { network }: Model): Iterable<string> {
  const receipts = exchanges.filter(({ request, httpStatus }) => request.kind === 'receipt' && httpStatus === 200);
  for (const [index, exchange] of receipts.entries()) {
    try {
      if (index % Math.ceil(receipts.length / FULLY_VERIFIED_RECEIPT_COUNT) === 0) verifyReceipt(network, exchange.body, 'trust_retired_keys');
      const { entry, block } = exchange.body;
      const certified = entry && blocks[entry.position.height - 1];
      if (!certified || !block || hashHeader(network, block.header) !== certified.hash) throw new Error('the header is not in the final chain');
      const leaf = computeDigest(network.genesisHash, 'entry', entry.salt, hashTransfer(network, entry.firm, entry.transfer), resultCodec.encode(entry.result));
      const root = computePathRoot(network, leaf, entry.position.index, block.header.entry_count, entry.path);
      if (root !== block.header.entries_root) throw new Error('entry.path does not lead to entries_root');
    } catch (error) {
      yield `${String(error)}: ${describeExchange(exchange)}`;
    }
  }
}

function* checkErrorCodes({ exchanges }: History): Iterable<string> {
  for (const exchange of exchanges) {
    const { request, body, httpStatus } = exchange;
    const expectedCodes = [...RETRYABLE_CODES];
    if (request.kind === 'lookup' || request.kind === 'receipt' || request.kind === 'proof' || request.kind === 'operation_lookup') expectedCodes.push('not_found');
    if (request.kind === 'submit') expectedCodes.push(...(request.isAuthorized ? ['id_conflict', 'unknown_credit_account'] : ['invalid_signature', 'unauthorized_account']));
    if (request.kind === 'submit' && request.transfers[0]?.kind === 'leg') expectedCodes.push('group_conflict');
    if (request.kind === 'submit' && request.hasTemporaryKey) expectedCodes.push('unauthorized_key');
    const codes = [...(httpStatus >= 300 ? [body.code ?? 'none'] : []), ...(body.results ?? []).flatMap(({ code }) => code ?? [])];
    const leaksHeight = body.code === 'catching_up' && body.height !== undefined;
    if (leaksHeight || codes.some((code) => !expectedCodes.includes(code))) yield `the error is not documented for this request: ${describeExchange(exchange)}`;
  }
}

function isRefusedForOverload({ body }: Exchange): boolean {
  return [body, ...(body.results ?? [])].some(({ code }) => OVERLOAD_CODES.includes(code ?? ''));
}

/** Returns the start of the process that answered, or undefined if one started during the exchange. */
function findProcessStart({ starts }: ChainHistory, { validator, startMs, endMs }: Exchange): History['starts'][number] | undefined {
  const start = starts.findLast((candidate) => candidate.validator === validator && candidate.timeMs < endMs);
  return start && start.timeMs < startMs ? start : undefined;
}

/** Yields the submissions whose transfers all had a position that the validator had shown, or whose bytes its process had accepted. */
export function* listRetries(history: History, model: Model): Generator<{ exchange: Exchange; state: 'certified' | 'pending' }> {
  const acceptances = new Map<string, Exchange>();
  for (const [exchange, shownHeight] of listShownHeights(history)) {
    const { request, validator, body, startMs, endMs } = exchange;
    if (request.kind !== 'submit' || !request.isAuthorized || !body.results) continue;
    // The signature ends the encoding.
    const key = `${validator}/${request.encoded.slice(-80)}`;
    const acceptance = acceptances.get(key);
    const start = findProcessStart(history, exchange);
    if (request.transfers.every((transfer) => (model.getEntry(getOwner(request.firm, transfer), transfer.id)?.position.height ?? Infinity) <= shownHeight)) {
      yield { exchange, state: 'certified' };
    } else if (acceptance && start && start.timeMs < acceptance.startMs && acceptance.endMs < startMs && endMs < request.expiryMs) {
      yield { exchange, state: 'pending' };
    }
    if (!acceptance && body.results.every(({ status }) => status === 'pending')) acceptances.set(key, exchange);
  }
}

function* checkRetries(history: History, model: Model): Iterable<string> {
  for (const { exchange, state } of listRetries(history, model)) {
    if (isRefusedForOverload(exchange)) yield `the retry of a ${state} transaction was refused: ${describeExchange(exchange)}`;
  }
}

/** `authorization` checks that a refused submission gets no position. */
function* checkOverload({ exchanges }: History): Iterable<string> {
  for (const exchange of exchanges.filter(isRefusedForOverload)) {
    const { request, body, httpStatus, retryAfter } = exchange;
    if (request.kind !== 'submit' || request.firm !== FLOODING_FIRM) yield `a caller within its quota was refused: ${describeExchange(exchange)}`;
    if (OVERLOAD_CODES.includes(body.code ?? '') && (httpStatus !== (body.code === 'rate_limited' ? 429 : 503) || !(Number(retryAfter) > 0))) {
      yield `the refusal has Retry-After ${retryAfter}: ${describeExchange(exchange)}`;
    }
  }
}

/** `expected` has the acceptable values of each step's code, status or result. */
function* checkAccessSteps(steps: AccessSteps, expected: { [Name in keyof AccessSteps]: string[] }): Iterable<string> {
  for (const [name, values] of Object.entries(expected)) {
    const body = steps[name as keyof AccessSteps]?.body;
    const actual = body?.code ?? body?.results?.[0]?.status ?? body?.result ?? (body?.entry && 'receipt');
    if (!values.includes(String(actual))) yield `${name} is ${JSON.stringify(body)?.slice(0, 400)}, expected ${values.join(' or ')}`;
  }
}

function checkRevocation({ accessSteps }: History): Iterable<string> {
  return checkAccessSteps(accessSteps, {
    thiefBeforeRevocation: ['rate_limited'],
    revocation: ['pending'],
    thiefAfterRevocation: ['rate_limited', 'unauthenticated'],
    revocationLookup: ['settled'],
    thiefAtEnd: ['unauthenticated'],
  });
}

function checkReceiptAccess({ accessSteps }: History): Iterable<string> {
  return checkAccessSteps(accessSteps, { ownReceipt: ['receipt'], foreignReceipt: ['forbidden'], publicReceipt: ['unauthenticated'] });
}

/** A process serves the sample from its start until the next one is old enough, and then a new one at each interval. */
function* checkResourceMetrics(history: History): Iterable<string> {
  const samples = new Map<unknown, Set<string>>();
  for (const exchange of history.exchanges) {
    const { resourceSample } = exchange.body;
    const start = resourceSample && findProcessStart(history, exchange);
    if (!start) continue;
    const seen = (samples.get(start) ?? new Set<string>()).add(resourceSample);
    samples.set(start, seen);
    const ageMs = Math.round(exchange.endMs - start.timeMs);
    if (seen.size > Math.max(1, ageMs / RESOURCE_SAMPLE_DELAY_MS)) yield `the process served ${seen.size} samples in ${ageMs} ms: ${describeExchange(exchange)}`;
  }
}

/** Reports whether a response gives the head, a balance, the end of a feed or the absence of a transfer. */
function isHeadRead({ request, httpStatus, body }: Exchange): boolean {
  if (request.kind === 'lookup') return httpStatus === 404;
  if (request.kind === 'feed') return httpStatus === 200 && !body.has_more;
  return httpStatus === 200 && (request.kind === 'status' || request.kind === 'account');
}

/** A response without the stale mark is from a block that is recent, and that its process had not shown for longer than it stays current. */
function* checkFreshness(history: ChainHistory, model: ChainModel): Iterable<string> {
  const firstShownTimes = new Map<string, number>();
  for (const exchange of history.exchanges.filter(isHeadRead)) {
    const { validator, startMs, endMs, staleMs, body: { height = 0 } } = exchange;
    const key = `${validator}/${findProcessStart(history, exchange)?.timeMs ?? startMs}/${height}`;
    const firstShownMs = firstShownTimes.get(key) ?? endMs;
    firstShownTimes.set(key, firstShownMs);
    const ageMs = startMs - Math.min(firstShownMs, model.getTimestamp(height) + MAX_CLOCK_SKEW_MS);
    const intervalMs = history.blocks[height - 1]?.header.round_interval_ms || model.network.parameters.round_interval_ms;
    if (staleMs === undefined && ageMs > Math.max(MIN_CURRENT_MS, CURRENT_ROUND_COUNT * intervalMs) + CURRENT_MARGIN_MS) yield `the head was at least ${Math.round(ageMs)} ms old, and is not marked: ${describeExchange(exchange)}`;
  }
}

/** A validator that a quorum has not heard for long is not ready, and lets no client wait for a transfer without the code `unavailable`. */
function* checkDelivery({ exchanges, faults }: History): Iterable<string> {
  for (const { description, targets, isolation, startMs, endMs } of faults) {
    if (!isolation) continue;
    const lateExchanges = exchanges.filter((exchange) => targets.includes(exchange.validator) && exchange.startMs > startMs + MAX_UNNOTICED_ISOLATION_MS && exchange.endMs < endMs);
    for (const exchange of lateExchanges) {
      const { request, httpStatus, body } = exchange;
      const isReady = request.kind === 'readiness' && httpStatus === 200;
      const isWaiting = request.kind === 'submit' && body.results?.some(({ status, code }) => status === 'pending' && code !== 'unavailable');
      if (isReady || isWaiting) yield `${Math.round(exchange.startMs - startMs)} ms into "${description}", the validator reports no failure: ${describeExchange(exchange)}`;
    }
  }
}

/** A wiped validator downloads a checkpoint, and then knows the IDs below it. The other rules check its balances, blocks and feeds. */
function* checkCheckpointSyncs(history: History, model: Model): Iterable<string> {
  for (const { validator, startMs, checkpointHeight } of history.checkpointSyncs) {
    let resultCount = 0;
    for (const { exchange, outcome, firm, id } of listReports(history)) {
      const isBelowCheckpoint = (model.getEntry(firm, id)?.position.height ?? Infinity) <= checkpointHeight;
      if (exchange.validator !== validator || exchange.startMs < startMs || !isBelowCheckpoint) continue;
      if (outcome.position && exchange.request.kind === 'submit') resultCount++;
      const isUnknown = outcome.code === 'not_found' || outcome.status === 'pending' || outcome.status === 'expired';
      if (isUnknown) yield `${id} is below the checkpoint at height ${checkpointHeight}: ${describeExchange(exchange)}`;
    }
    if (resultCount === 0) yield `validator ${validator} answered no retry from below its checkpoint at height ${checkpointHeight}`;
  }
}

function* checkHalts({ exchanges, faults }: ChainHistory, model: ChainModel): Iterable<string> {
  for (const { description, startMs, endMs } of faults.filter(({ preventsQuorum }) => preventsQuorum)) {
    const exchange = exchanges.find((candidate) => candidate.endMs < endMs && model.getTimestamp(getShownHeight(candidate)) > startMs + FAULT_ONSET_MS);
    if (exchange) yield `a block was proposed and certified during "${description}": ${describeExchange(exchange)}`;
  }
}

function* checkResumption({ faults }: ChainHistory): Iterable<string> {
  for (const { description, resumeMs } of faults) {
    if (resumeMs > MAX_RESUME_MS) yield `the ledger resumed ${Math.round(resumeMs)} ms after "${description}", expected at most ${MAX_RESUME_MS}`;
  }
}

function* checkEquivocation({ exchanges }: ChainHistory): Iterable<string> {
  for (const exchange of exchanges) if (exchange.body.evidence?.length) yield `a validator signed conflicting messages: ${describeExchange(exchange)}`;
}

function* checkExits({ exits }: History): Iterable<string> {
  for (const { validator, logTail } of exits) yield `validator ${validator} ended by itself: ${logTail}`;
}

/** Returns the number of responses of each request kind and status or code, of each outcome, of the flooding firm's retries, and of payment runs. */
export function countResponses(history: History, model: Model): Map<string, number> {
  const counts = new Map<string, number>();
  const countKey = (key: string): unknown => counts.set(key, (counts.get(key) ?? 0) + 1);
  for (const { exchange: { request }, state } of listRetries(history, model)) if (request.kind === 'submit' && request.firm === FLOODING_FIRM) countKey(`retry ${state}`);
  for (const { request, body, httpStatus } of history.exchanges) {
    const names = body.results?.map(({ code, result, status }) => code ?? result ?? status) ?? [body.code ?? (httpStatus === 0 ? 'no_response' : 'ok')];
    for (const name of names) countKey(`${request.kind} ${name}`);
  }
  for (const { firm, runs } of history.paymentFiles) {
    for (const { exitStatus } of runs) countKey(`file_run ${exitStatus}`);
    const { results = [], startMs = 0 } = runs.find(({ interruption }) => !interruption) ?? {};
    for (const { id } of results) countKey(`file_row ${model.getTimestamp(model.getEntry(firm, id)?.position.height ?? 0) < startMs ? 'certified' : 'open'}_at_rerun`);
  }
  for (const { operations } of history.keyRotations) if (operations[1]?.position) countKey('key_revocation');
  for (const { request, body } of history.exchanges) {
    if (request.kind !== 'submit' || !request.hasTemporaryKey || body.results?.[0]?.status !== 'pending') continue;
    countKey(`temporary_key ${request.transfers.some(({ id }) => model.getEntry(request.firm, id)) ? 'certified' : 'dropped'}`);
  }
  for (const { kind, result } of history.entries.map((entry) => ({ ...entry, ...entry.transfer }))) if (kind) countKey(`${kind} ${result}`);
  for (const { staleMs } of history.exchanges) if (staleMs) countKey('stale_mark');
  for (const { snapshot } of history.blocks) if (snapshot) countKey('stake_change');
  return counts;
}

/** A history without successful responses would satisfy the other rules vacuously. */
function* checkCoverage(history: History, model: Model): Iterable<string> {
  const counts = countResponses(history, model);
  const reads = ['status', 'account', 'lookup', 'blocks', 'feed', 'stream', 'statement', 'receipt', 'metrics', 'readiness'].map((kind) => `${kind} ok`);
  const outcomes = ['settled', 'insufficient_funds', 'expired', 'id_conflict', 'rate_limited', 'unauthorized_key'].map((name) => `submit ${name}`);
  const operations = ['settled', 'insufficient_approval', 'wrong_sequence', 'malformed_operation'].map((name) => `operation ${name}`);
  const settlements = ['return settled', 'return return_exceeds_original', 'leg settled', 'leg group_rejected'];
  const isolations = history.faults.some(({ isolation }) => isolation) ? ['readiness unavailable', 'submit unavailable'] : [];
  for (const key of [...reads, ...outcomes, ...operations, ...settlements, ...isolations, 'stale_mark', 'retry certified', 'retry pending', 'stake_change', 'key_revocation', 'temporary_key certified']) {
    if (!counts.has(key)) yield `the history has no response of type "${key}"`;
  }
  if (!counts.has('file_run SIGKILL') && !counts.has('file_run 5')) yield 'no run of a payment file was interrupted';
}

/** The pending workload has these too. */
export const CHAIN_RULES = {
  single_chain: checkSingleChain,
  certificates: checkCertificates,
  freshness: checkFreshness,
  halt: checkHalts,
  resumption: checkResumption,
  no_equivocation: checkEquivocation,
} satisfies Record<string, (history: ChainHistory, model: ChainModel) => Iterable<string>>;

export const RULES = {
  ...CHAIN_RULES,
  append_only: checkAppendOnly,
  min_height: checkMinHeight,
  finality: checkFinality,
  absence: checkAbsence,
  expiry: checkExpiry,
  id_conflict: checkConflicts,
  authorization: checkAuthorization,
  execution: checkExecution,
  returns: checkReturns,
  groups: checkGroups,
  balances: checkBalances,
  feeds: checkFeeds,
  streams: checkStreams,
  payment_files: checkPaymentFiles,
  governance: checkGovernance,
  payment_keys: checkPaymentKeys,
  statements: checkStatements,
  receipts: checkReceipts,
  error_codes: checkErrorCodes,
  retry: checkRetries,
  overload: checkOverload,
  revocation: checkRevocation,
  receipt_access: checkReceiptAccess,
  resource_metrics: checkResourceMetrics,
  delivery: checkDelivery,
  checkpoint_sync: checkCheckpointSyncs,
  no_crash: checkExits,
  coverage: checkCoverage,
} satisfies Record<string, Rule>;
