// Shows that each rule on recalls, bulk requests and instant payments accepts a correct history and rejects an altered copy.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { Transfer } from '../src/index.js';
import { createFlowHistory, type BulkRequest, type InstantPayment, type LedgerMessage, type ListedRecall, type RecallInstruction, type Reply } from './flow-history.js';
import { FLOW_RULES } from './flow-rules.js';
import type { Outcome, Position } from './history.js';
import type { LedgerEntry } from './pending-history.js';
import { PendingModel } from './pending-model.js';

function buildEntry(index: number, result: string, id: string, fields: Partial<Transfer> = {}): LedgerEntry {
  const transfer = { id, debit_account: 'F0-0', credit_account: 'F2-0', currency: 'USD', amount: '100', reference: '', ...fields };
  return { firm: fields.kind === 'post' || fields.kind === 'return' ? 2 : 0, id, result, position: { height: 1, index }, transfer };
}

function buildReply(verdict: Reply['verdict'], position?: Position): Reply {
  return { verdict, position, connector: 0, text: '' };
}

/** A bulk request has two payments, of which the first is returned and then recalled. An instant payment is accepted. */
function buildHistory() {
  const entries = [
    buildEntry(0, 'settled', 'first'),
    buildEntry(1, 'insufficient_funds', 'second', { amount: '1000000000' }),
    buildEntry(2, 'settled', 'return', { kind: 'return', return_of: 'first', debit_account: 'F2-0', credit_account: 'F0-0' }),
    buildEntry(3, 'reserved', 'instant', { kind: 'reservation', reserve_until_ms: 9_000 }),
    buildEntry(4, 'settled', 'post', { kind: 'post', reservation: 'instant' }),
  ];
  const [content, position] = [{ type: 'request', payer_firm: 0, original_id: 'first', text: 'delivered' } as const, { height: 2, index: 0 }];
  const message: LedgerMessage = { position, sender: 0, recipient: 2, content: { ...content } };
  const delivered: RecallInstruction = { sender: 0, key: 'key', content, replies: [buildReply('open'), buildReply('settled', position)] };
  const rival: RecallInstruction = { sender: 0, key: 'key', content: { ...content, text: 'rival' }, replies: [buildReply('conflict')] };
  const refused: RecallInstruction = { sender: 0, key: 'other', content: { ...content, original_id: 'second', text: 'refused' }, replies: [buildReply('refused')] };
  const element: ListedRecall = { ...content, position, original: { position: { height: 1, index: 0 }, returned_amount: '1.00' } };
  const outcomes = structuredClone<Outcome[]>(entries.slice(0, 2));
  const bulkRequest: BulkRequest = { firm: 0, ids: ['first', 'second'], requiresOrder: true, responses: [[{ status: 'pending' }], outcomes] };
  const instantPayment: InstantPayment = { firm: 0, id: 'instant', decision: 'accept', replies: [buildReply('open'), buildReply('settled')] };
  const elements = [element];
  const history = { ...createFlowHistory(), recalls: [delivered, rival, refused], ledgerMessages: [message], recallLists: [{ firm: 2, elements }], bulkRequests: [bulkRequest], instantPayments: [instantPayment] };
  return { history, model: new PendingModel([{ height: 1, timestampMs: 1_000, entries }]), message, delivered, rival, element, elements, outcomes, bulkRequest, instantPayment };
}

const MUTATIONS: [keyof typeof FLOW_RULES, RegExp, (parts: ReturnType<typeof buildHistory>) => unknown][] = [
  ['recall_delivery', /no client sent/, ({ message }) => Object.assign(message.content, { type: 'accepted' })],
  ['recall_delivery', /follows no payment/, ({ message }) => (message.recipient = 3)],
  ['recall_delivery', /follows no payment/, ({ message }) => Object.assign(message.content, { original_id: 'second' })],
  ['recall_delivery', /second message/, ({ history, message, rival }) => history.ledgerMessages.push({ ...message, content: rival.content })],
  ['recall_delivery', /"settled"/, ({ history }) => history.ledgerMessages.pop()],
  ['recall_delivery', /"settled"/, ({ rival, message }) => rival.replies.push(buildReply('settled', message.position))],
  ['recall_delivery', /"conflict"/, ({ delivered }) => delivered.replies.push(buildReply('conflict'))],
  ['recall_delivery', /"refused"/, ({ rival }) => rival.replies.push(buildReply('refused'))],
  ['recall_lists', /has 0 elements/, ({ elements }) => elements.pop()],
  ['recall_lists', /has 2 elements/, ({ elements, element }) => elements.push(element)],
  ['recall_lists', /element 0/, ({ element }) => (element.text = 'rival')],
  ['recall_lists', /element 0/, ({ element }) => Object.assign(element.original ?? {}, { returned_amount: '0.00' })],
  ['bulk_order', /has the entries/, ({ bulkRequest }) => bulkRequest.ids.reverse()],
  ['bulk_order', /the outcome is/, ({ outcomes }) => (outcomes[0] = { status: 'refused' })],
  ['instant_payments', /is settled, but/, ({ instantPayment }) => instantPayment.replies.push(buildReply('rejected'))],
  ['instant_payments', /is undefined, but/, ({ instantPayment }) => (instantPayment.id = 'absent')],
  ['instant_payments', /after the decision ignore/, ({ instantPayment }) => (instantPayment.decision = 'ignore')],
];

for (const [index, [name, expected, mutate]] of MUTATIONS.entries()) {
  test(`${name} rejects mutation ${index}`, () => {
    const parts = buildHistory();
    assert.deepEqual([...FLOW_RULES[name](parts.history, parts.model)], []);
    mutate(parts);
    assert.match([...FLOW_RULES[name](parts.history, parts.model)].join('\n'), expected);
  });
}
