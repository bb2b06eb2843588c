// Records one real history, and shows that each rule accepts it and rejects an altered copy.
import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { mkdtempSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { Cluster } from './cluster.js';
import type { AccessSteps, CheckpointSync, Entry, Exchange, FileRun, History, KeyRotation, Movement, Operation, Outcome, Request, ResponseBody } from './history.js';
import { Model } from './model.js';
import { listRetries, MAX_RESUME_MS, MAX_UNNOTICED_ISOLATION_MS, RULES } from './rules.js';
import { recordHistory } from './run.js';

const DURATION_MS = 10_000;
const OTHER_HASH = 'ab'.repeat(32);

function requireValue<T>(value: T | undefined): T {
  assert(value !== undefined, 'the recorded history lacks the value to alter');
  return value;
}

function findExchange(history: History, kind: Request['kind'], isSuitable: (body: ResponseBody) => unknown = () => true): Exchange {
  return requireValue(history.exchanges.find(({ request, httpStatus, body }) => request.kind === kind && httpStatus === 200 && isSuitable(body)));
}

function findOutcome(history: History, status: string): Outcome {
  return requireValue(history.exchanges.flatMap(({ request, body }) => (request.kind === 'submit' && body.results) || []).find((outcome) => outcome.status === status));
}

function isFileEntry({ transfer }: Entry): boolean {
  return Buffer.from(transfer.reference, 'base64').toString().startsWith('file-');
}

function findEntry(history: History, result: string): Entry {
  return requireValue(history.entries.find((entry) => entry.result === result && !entry.transfer.kind && !isFileEntry(entry)));
}

/** Replaces the response to every submission that contains one settled transfer. */
function alterSubmissions(history: History, alter: (exchange: Exchange) => unknown): void {
  const { id } = findEntry(history, 'settled').transfer;
  history.exchanges.filter(({ request }) => request.kind === 'submit' && request.transfers.some((transfer) => transfer.id === id)).forEach(alter);
}

/** Appends an exchange with the validator that served the final chain. */
function appendExchange(history: History, changes: Partial<Exchange>): void {
  const last = requireValue(history.exchanges.findLast(({ request }) => request.kind === 'blocks'));
  history.exchanges.push({ ...last, startMs: last.endMs + 1, endMs: last.endMs + 2, ...changes });
}

function refuseRetry(history: History, state: string): void {
  const { exchange } = requireValue([...listRetries(history, new Model(history))].find((retry) => retry.state === state));
  exchange.body = { results: [{ status: 'refused', code: 'rate_limited' }] };
}

function copyAccessStep({ accessSteps }: History, source: keyof AccessSteps, destination: keyof AccessSteps): void {
  accessSteps[destination] = accessSteps[source];
}

function findExtendedEntry(history: History, kind: string, result: string): Entry {
  return requireValue(history.entries.find((entry) => entry.transfer.kind === kind && entry.result === result));
}

/** Appends an isolation of the validator that served the final chain, which has lasted too long to be unnoticed. */
function appendIsolation(history: History, changes: Partial<Exchange>): void {
  appendExchange(history, changes);
  const { validator, startMs } = requireValue(history.exchanges.at(-1));
  const times = { startMs: startMs - MAX_UNNOTICED_ISOLATION_MS - 1, endMs: Infinity };
  history.faults.push({ ...getFirstFault(history), ...times, targets: [validator], isolation: 'partition' });
}

/** Declares that a validator had all blocks from a checkpoint, which the real history satisfies, and returns that record. */
function addCheckpointSync(history: History): CheckpointSync {
  const sync = { validator: 0, startMs: requireValue(history.exchanges.at(-1)).endMs, checkpointHeight: history.blocks.length };
  const exchange = findExchange(history, 'submit', (body) => body.results?.every(({ position }) => position));
  history.exchanges.push({ ...exchange, validator: sync.validator, startMs: sync.startMs + 1 });
  history.checkpointSyncs.push(sync);
  assert.deepEqual([...RULES.checkpoint_sync(history, new Model(history))], []);
  return sync;
}

const findRefusal = (history: History) => requireValue(history.exchanges.find(({ body }) => body.code === 'rate_limited'));
const findMovements = (history: History) => requireValue(findExchange(history, 'feed', (body) => !body.has_more && body.movements?.[1]).body.movements);
const findPosition = (history: History) => requireValue(findOutcome(history, 'settled').position);
const findStreamMovements = (history: History): Movement[] => requireValue(findExchange(history, 'stream', (body) => body.movements?.[1]).body.movements);
const findFileEntry = (history: History): Entry => requireValue(history.entries.find(isFileEntry));
const getLastFileRun = (history: History): FileRun => requireValue(history.paymentFiles[0]?.runs.at(-1));
const findOperation = (history: History, result: string): Operation => requireValue(history.operations.find((operation) => operation.result === result));
const findRotation = (history: History): KeyRotation => requireValue(history.keyRotations.find(({ operations }) => operations[1]?.position));
const getSecondBlock = (history: History) => requireValue(history.blocks[1]);
const getFirstFault = (history: History) => requireValue(history.faults[0]);

const ALTERATIONS: { [Name in keyof typeof RULES]: Record<string, (history: History) => unknown> } = {
  single_chain: {
    'another head': (history) => (findExchange(history, 'status').body.block_hash = OTHER_HASH),
    'another header': (history) => (requireValue(findExchange(history, 'blocks', (body) => body.blocks?.[0]).body.blocks?.[0]).header.state_hash = OTHER_HASH),
    'another ledger time': (history) => (findExchange(history, 'status').body.ledger_time_ms = 1),
    'a lost last block': (history) => history.blocks.pop(),
  },
  certificates: {
    'the sortition proof of another round': (history) => (getSecondBlock(history).header.proposer_proof = requireValue(history.blocks[0]).header.proposer_proof),
    'too little commit stake': (history) => (getSecondBlock(history).certificate.commit.signers = '03'),
  },
  append_only: {
    'a lower head': (history) => appendExchange(history, { request: { kind: 'status' }, body: { height: history.blocks.length - 1 } }),
    'a missing block': (history) => appendExchange(history, { request: { kind: 'blocks', from: history.blocks.length, limit: 1 }, body: { blocks: [] } }),
  },
  min_height: {
    'a stale read': (history) => (findExchange(history, 'account').minHeight = history.blocks.length + 1),
    'a stale expiry': (history) => (findExchange(history, 'submit', (body) => body.results?.[0]?.status === 'expired').minHeight = history.blocks.length + 1),
  },
  finality: {
    'another position': (history) => findPosition(history).index++,
    'another result': (history) => Object.assign(findOutcome(history, 'rejected'), { status: 'settled', result: 'settled' }),
    'a lost acknowledged transfer': (history) => {
      const { height, index } = findPosition(history);
      history.entries = history.entries.filter(({ position }) => position.height !== height || position.index !== index);
    },
  },
  absence: {
    'not_found for a certified transfer': (history) => {
      const { firm, transfer, position } = findEntry(history, 'settled');
      appendExchange(history, { request: { kind: 'lookup', firm, id: transfer.id }, httpStatus: 404, body: { code: 'not_found', height: position.height } });
    },
  },
  expiry: { 'an early expiry': (history) => (findOutcome(history, 'expired').height = 1) },
  id_conflict: { 'a conflict for equal content': (history) => (findOutcome(history, 'settled').code = 'id_conflict') },
  authorization: {
    'an amount that nobody signed': (history) => (findEntry(history, 'settled').transfer.amount += '0'),
    'more markers than runs of files': (history) => {
      const runCount = history.paymentFiles.flatMap(({ runs }) => runs).length;
      const entry = requireValue(history.entries.find(isFileEntry));
      for (let count = 0; count < runCount; count++) history.entries.push({ ...entry, transfer: { ...entry.transfer, id: randomUUID(), currency: 'XXX', amount: '1', reference: '' } });
    },
    'a settled transfer that was always refused': (history) => alterSubmissions(history, (exchange) => Object.assign(exchange, { httpStatus: 503, body: {} })),
    'a settled transfer with a wrong signature': (history) => alterSubmissions(history, ({ request }) => Object.assign(request, { isAuthorized: false })),
    'a settlement after the expiry': (history) => alterSubmissions(history, ({ request }) => Object.assign(request, { expiryMs: 1 })),
  },
  execution: {
    'a double spend': (history) => (findEntry(history, 'insufficient_funds').result = 'settled'),
    'an entry that no ID accounts for': (history) => getSecondBlock(history).header.entry_count++,
  },
  returns: {
    'returns above the original': (history) => (findExtendedEntry(history, 'return', 'return_exceeds_original').result = 'settled'),
    'a return without an original': (history) => (findExtendedEntry(history, 'return', 'settled').transfer.return_of = randomUUID()),
    'a return from another account': (history) => (findExtendedEntry(history, 'return', 'settled').transfer.debit_account += '0'),
  },
  groups: {
    'one settled leg of a rejected group': (history) => (findExtendedEntry(history, 'leg', 'group_rejected').result = 'settled'),
    'a leg without a position': (history) => history.entries.splice(history.entries.indexOf(findExtendedEntry(history, 'leg', 'settled')), 1),
    'a leg in another block': (history) => findExtendedEntry(history, 'leg', 'settled').position.height++,
  },
  balances: { 'a wrong balance': (history) => (findExchange(history, 'account').body.balance += '1') },
  feeds: {
    'a gap': (history) => findMovements(history).shift(),
    'a repetition': (history) => findMovements(history).unshift(requireValue(findMovements(history)[0])),
    'a truncated last page': (history) => findMovements(history).pop(),
  },
  streams: {
    'a gap': (history) => findStreamMovements(history).shift(),
    'a repetition': (history) => findStreamMovements(history).unshift(requireValue(findStreamMovements(history)[0])),
    'a progress event before a movement of its height': (history) => {
      const { body } = findExchange(history, 'stream', ({ movements }) => movements?.[0]);
      body.progressEvents = [{ height: requireValue(body.movements?.[0]).position.height, movementCount: 0 }];
    },
    'a lost last movement': (history) => requireValue(history.exchanges.findLast(({ request, body }) => request.kind === 'stream' && body.movements?.[0])).body.movements?.pop(),
  },
  payment_files: {
    'a row that is paid under a second ID': (history) => {
      const entry = findFileEntry(history);
      history.entries.push({ ...entry, transfer: { ...entry.transfer, id: randomUUID() } });
    },
    'a row without a result': (history) => getLastFileRun(history).results.pop(),
    'results in another order': (history) => getLastFileRun(history).results.reverse(),
    'a result with another position': (history) => requireValue(getLastFileRun(history).results[0]?.position).index++,
    'a wrong exit status': (history) => (getLastFileRun(history).exitStatus = 5),
    'an unknown state with results': (history) => Object.assign(getLastFileRun(history), { exitStatus: 5, errorOutput: 'this run sent no row' }),
    'an unknown state that asks for --new-rows': (history) =>
      Object.assign(requireValue(history.paymentFiles[0]?.runs[0]), { exitStatus: 5, results: [], errorOutput: 'confirm with --new-rows 1; this run sent no row' }),
  },
  governance: {
    'a settlement without a quorum': (history) => findOperation(history, 'settled').approvals.splice(0, 2),
    'a settlement with invalid approvals': (history) => findOperation(history, 'settled').approvals.forEach((approval) => (approval.isValid = false)),
    'a replayed proposal': (history) => {
      const operation = findOperation(history, 'wrong_sequence');
      operation.result = 'settled';
      history.exchanges = history.exchanges.filter(({ request }) => request.kind !== 'operation' || request.id !== operation.id);
    },
    'a lost acknowledged operation': (history) => delete findOperation(history, 'insufficient_approval').position,
    'a stake that no proposal set': (history) => requireValue(history.blocks.findLast(({ snapshot }) => snapshot)?.snapshot?.validators[0]).stake++,
  },
  payment_keys: {
    'a transfer after the revocation': (history) => {
      const { operations, submissions } = findRotation(history);
      const { firm, transfers } = requireValue(submissions.at(-1));
      const { height, index } = requireValue(operations[1]?.position);
      history.entries.push({ firm, transfer: requireValue(transfers[0]), position: { height, index: index + 1 }, result: 'settled' });
    },
    'a lost acknowledged revocation': (history) => delete requireValue(findRotation(history).operations[1]).position,
    'a refusal of a current key': (history) => {
      const { operations, submissions } = findRotation(history);
      appendExchange(history, { request: requireValue(submissions[0]), httpStatus: 403, body: { code: 'unauthorized_key', height: operations[0]?.position?.height } });
    },
  },
  statements: {
    'a missing movement': (history) => findExchange(history, 'statement', (body) => body.entries?.[0]).body.entries?.pop(),
    'a wrong opening balance': (history) => (findExchange(history, 'statement').body.opening_balance += '1'),
  },
  receipts: {
    'an altered amount': (history) => (requireValue(findExchange(history, 'receipt').body.entry).transfer.amount += '1'),
    'too little commit stake': (history) => (requireValue(findExchange(history, 'receipt').body.block).certificate.commit.signers = '03'),
  },
  error_codes: {
    'an internal error': (history) => appendExchange(history, { httpStatus: 500, body: {} }),
    'a height with catching_up': (history) => appendExchange(history, { httpStatus: 503, body: { code: 'catching_up', height: 1 } }),
  },
  retry: {
    'a refused retry of a certified transaction': (history) => refuseRetry(history, 'certified'),
    'a refused retry of a pending transaction': (history) => refuseRetry(history, 'pending'),
  },
  overload: {
    'a refusal of another firm': (history) => Object.assign(findRefusal(history).request, { firm: 0 }),
    'a refusal without Retry-After': (history) => delete findRefusal(history).retryAfter,
    'a refusal with a final status': (history) => (findRefusal(history).httpStatus = 422),
  },
  revocation: {
    'a refused revocation': (history) => copyAccessStep(history, 'thiefBeforeRevocation', 'revocation'),
    'a revoked key that still authenticates': (history) => copyAccessStep(history, 'thiefBeforeRevocation', 'thiefAtEnd'),
  },
  receipt_access: {
    'a receipt for another firm': (history) => copyAccessStep(history, 'ownReceipt', 'foreignReceipt'),
    'a receipt for the public': (history) => copyAccessStep(history, 'ownReceipt', 'publicReceipt'),
  },
  resource_metrics: { 'a current sample': (history) => (findExchange(history, 'metrics').body.resourceSample = OTHER_HASH) },
  freshness: {
    'a halt without the stale mark': (history) => history.exchanges.forEach((exchange) => delete exchange.staleMs),
    'an old balance': (history) => appendExchange(history, { request: { kind: 'account', account: 'F0-0' }, body: { height: 1 } }),
  },
  delivery: {
    'an isolated validator that is ready': (history) => appendIsolation(history, { request: { kind: 'readiness' }, body: {} }),
    'an isolated validator that accepts a transfer': (history) => {
      appendIsolation(history, { request: findExchange(history, 'submit').request, httpStatus: 202, body: { results: [{ transfer_index: 0, status: 'pending' }] } });
    },
  },
  checkpoint_sync: {
    'a recovery without a checkpoint': (history) => (addCheckpointSync(history).checkpointHeight = 0),
    'an ID that the checkpoint lost': (history) => {
      const { validator, startMs } = addCheckpointSync(history);
      const { firm, transfer } = findEntry(history, 'settled');
      appendExchange(history, { validator, startMs, request: { kind: 'lookup', firm, id: transfer.id }, httpStatus: 404, body: { code: 'not_found' } });
    },
  },
  halt: { 'blocks without a quorum': (history) => Object.assign(getFirstFault(history), { preventsQuorum: true, endMs: Infinity }) },
  resumption: { 'a late resumption': (history) => (getFirstFault(history).resumeMs = MAX_RESUME_MS + 1) },
  no_equivocation: { 'a proof of equivocation': (history) => (findExchange(history, 'evidence').body.evidence = [{}]) },
  no_crash: { 'a panic': (history) => history.exits.push({ validator: 0, logTail: 'panic' }) },
  coverage: { 'no receipt': (history) => (history.exchanges = history.exchanges.filter(({ request }) => request.kind !== 'receipt')) },
};

// Without a handler, these signals end the process without the 'exit' event that stops the cluster.
for (const signal of ['SIGINT', 'SIGTERM', 'SIGHUP']) process.once(signal, () => process.exit(1));

async function recordSampleHistory(): Promise<History> {
  const directory = mkdtempSync(join(tmpdir(), 'dovetail-promises-'));
  let cluster: Cluster | undefined;
  process.once('exit', () => {
    void cluster?.killValidators(cluster.validators);
    rmSync(directory, { recursive: true, force: true, maxRetries: 10 });
  });
  cluster = await Cluster.create(join(directory, 'devnet'), false);
  return recordHistory(cluster, 'rules', DURATION_MS, () => {});
}

/**
 * Unlike structuredClone, it shares no object between the final entries and the responses that they came from.
 * Unlike JSON, it shares strings: those of a flood exceed the longest string.
 */
function copyTree(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(copyTree);
  if (value === null || typeof value !== 'object') return value;
  const copy: Record<string, unknown> = { ...value };
  for (const key in copy) copy[key] = copyTree(copy[key]);
  return copy;
}

test('each rule accepts a real history and rejects an altered one', async (context) => {
  const original = await recordSampleHistory();
  for (const name of Object.keys(RULES) as (keyof typeof RULES)[]) {
    const listViolations = (history: History): string[] => [...RULES[name](history, new Model(history))];
    await context.test(`${name} accepts the real history`, () => assert.deepEqual(listViolations(original), []));
    for (const [description, alter] of Object.entries(ALTERATIONS[name])) {
      await context.test(`${name} rejects ${description}`, () => {
        const history = copyTree(original) as History;
        alter(history);
        assert.notDeepEqual(listViolations(history), []);
      });
    }
  }
});
