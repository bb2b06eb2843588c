// Shows that each rule on pending transfers accepts a correct history and rejects an altered copy.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { Transfer } from '../src/index.js';
import { createFlowHistory } from './flow-history.js';
import type { Exchange, Request, ResponseBody } from './history.js';
import type { ConnectorCall, LedgerEntry, PendingHistory } from './pending-history.js';
import { PendingModel } from './pending-model.js';
import { PENDING_RULES } from './pending-rules.js';

const OBSERVER = 7;

function buildEntry(height: number, index: number, result: string, id: string, amount: number, fields: Partial<Transfer>): LedgerEntry & { transfer: Transfer; status: string } {
  const transfer = { id, debit_account: 'F0-0', credit_account: 'F2-0', currency: 'USD', amount: String(amount), reference: '', ...fields };
  return { firm: fields.kind === 'post' ? 2 : 0, id, result, status: result, position: { height, index }, transfer };
}

/** A reservation is posted in part, which lets the first of two queued payments settle. The second is discarded. */
function buildHistory() {
  const reservation = buildEntry(1, 0, 'reserved', 'reserved', 90_000_000, { kind: 'reservation', reserve_until_ms: 2_500 });
  const first = buildEntry(1, 1, 'queued', 'first', 60_000_000, { kind: 'queueable', queue_until_ms: 9_000 });
  const second = buildEntry(1, 2, 'queued', 'second', 50_000_000, { kind: 'queueable', queue_until_ms: 2_500 });
  const post = buildEntry(2, 0, 'settled', 'post', 1, { kind: 'post', reservation: 'reserved' });
  const settlement = buildEntry(2, 1, 'settled', 'first', 60_000_000, { kind: 'settlement' });
  const discard = buildEntry(3, 0, 'timed_out', 'second', 50_000_000, { kind: 'discard' });
  const blocks = [[reservation, first, second], [post, settlement], [discard]].map((entries, index) => ({ height: index + 1, timestampMs: 1_000 * (index + 1), entries }));
  const buildExchange = (startMs: number, request: Request, body: ResponseBody): Exchange =>
    ({ validator: OBSERVER, request, body: structuredClone(body), minHeight: 0, startMs, endMs: startMs + 1, httpStatus: 200 });
  const reads = {
    account: buildExchange(0, { kind: 'account', account: 'F0-0' }, { height: 1, balance: '100000000', reserved: '90000000' }),
    list: buildExchange(2, { kind: 'open_transfers', firm: 0, list: 'queue' }, { height: 1, payments: [first, second] }),
    lookup: buildExchange(4, { kind: 'lookup', firm: 0, id: 'first' }, first),
    ending: buildExchange(6, { kind: 'ending', firm: 0, id: 'reserved', waitMs: 0 }, post),
    feed: buildExchange(8, { kind: 'pending_feed', firm: 2, cursor: '0', offset: 0, limit: 9 }, { height: 3, has_more: false, transfers: [reservation, post] }),
  };
  const buildCall = (startMs: number): ConnectorCall => ({ firm: 0, id: 'reserved', step: 'post', connector: startMs, startMs, endMs: startMs + 1, httpStatus: 200, body: structuredClone(post) });
  const retry = buildCall(2);
  const history = { genesis: {}, exchanges: Object.values(reads), observerIndexes: [OBSERVER], connectorCalls: [buildCall(0), retry], flows: createFlowHistory(), blocks, checkpointSyncs: [], exits: [] } as PendingHistory;
  return { history, reads, retry, post, settlement, discard };
}

function addEntry({ blocks }: PendingHistory, entry: LedgerEntry): void {
  blocks[entry.position.height - 1]?.entries.push(entry);
}

function listViolations(history: PendingHistory, name: keyof typeof PENDING_RULES): string[] {
  return [...PENDING_RULES[name](history, new PendingModel(history.blocks))];
}

const MUTATIONS: [keyof typeof PENDING_RULES, RegExp, (parts: ReturnType<typeof buildHistory>) => unknown][] = [
  ['pending_execution', /expected insufficient_funds/, ({ history }) => addEntry(history, buildEntry(1, 3, 'settled', 'spends reserved funds', 10_000_001, {}))],
  ['pending_execution', /expected unknown_reservation/, ({ history }) => addEntry(history, buildEntry(3, 1, 'timed_out', 'reserved', 90_000_000, { kind: 'release' }))],
  ['pending_execution', /second position/, ({ history }) => addEntry(history, buildEntry(3, 1, 'settled', 'first', 1, {}))],
  ['pending_execution', /expected deadline_passed/, ({ history }) => Object.assign(history.blocks[1] ?? {}, { timestampMs: 2_501 })],
  ['pending_execution', /past its deadline/, ({ history }) => history.blocks[2]?.entries.pop()],
  ['pending_execution', /before a payment that precedes/, ({ settlement }) => Object.assign(settlement.transfer, { id: 'second', amount: '50000000' })],
  ['pending_execution', /available after block 2/, ({ post }) => (post.transfer.amount = '90000000')],
  ['pending_execution', /although its funds sufficed/, ({ history }) => history.blocks[1]?.entries.pop() && history.blocks.push({ height: 4, timestampMs: 4_000, entries: [] })],
  ['pending_finality', /the ledger has/, ({ reads }) => (reads.lookup.body.status = 'settled')],
  ['pending_finality', /the ledger has/, ({ reads }) => (reads.lookup.body = { code: 'not_found', height: 1 })],
  ['pending_endings', /the ending is/, ({ reads, discard }) => (reads.ending.body = discard)],
  ['pending_endings', /the ending is/, ({ reads }) => Object.assign(reads.ending, { httpStatus: 404, body: { code: 'not_found', height: 2 } })],
  ['pending_funds', /reserved 90000000/, ({ reads }) => delete reads.account.body.reserved],
  ['pending_lists', /lacks 1\/2/, ({ reads }) => reads.list.body.payments?.pop()],
  ['pending_lists', /is not open/, ({ reads }) => (reads.list.body.height = 2)],
  ['pending_feeds', /the page lacks/, ({ reads }) => reads.feed.body.transfers?.pop()],
  ['pending_feeds', /is not/, ({ reads }) => reads.feed.body.transfers?.shift()],
  ['pending_connectors', /was followed by/, ({ retry }) => Object.assign(retry, { httpStatus: 404, body: { status: 404, code: 'not_found' } })],
  ['pending_connectors', /the ledger has/, ({ retry }) => (retry.step = 'void')],
  ['append_only', /at least 3/, ({ reads }) => Object.assign(reads.account, { startMs: 10, endMs: 11 })],
];

for (const [index, [name, expected, mutate]] of MUTATIONS.entries()) {
  test(`${name} rejects mutation ${index}`, () => {
    const parts = buildHistory();
    assert.deepEqual(listViolations(parts.history, name), []);
    mutate(parts);
    assert.match(listViolations(parts.history, name).join('\n'), expected);
  });
}
