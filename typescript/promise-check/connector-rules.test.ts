// Shows that each connector rule accepts a correct history and rejects an altered copy.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { Answer, ConnectorHistory, MessageExchange, Verdict } from './connector-history.js';
import { CONNECTOR_RULES } from './connector-rules.js';
import type { Movement } from './history.js';

const KEY = '00000000-0000-4000-8000-000000000001';
const POSITION = { height: 3, index: 0 };

function buildAnswer(instruction: number, verdict: Verdict, changes: Partial<Answer> = {}): Answer {
  return { instruction, verdict, isStatusRequest: false, connector: 0, text: '', position: verdict === 'settled' ? POSITION : undefined, ...changes };
}

function buildDebit(amount: number): Movement {
  const transfer = { id: KEY, debit_account: 'F0-0', credit_account: 'F2-0', currency: 'USD', amount: String(amount), reference: '' };
  return { position: POSITION, timestamp_ms: 0, account: 'F0-0', amount: `-${amount}`, balance: '0', transfer };
}

function buildExchange(kind: MessageExchange['kind'], verdict: Verdict, startMs: number, amount = 5): MessageExchange {
  return { amount, kind, verdict, startMs, endMs: startMs + 1, validator: 0, isAnswered: true, text: '', position: POSITION };
}

/** A payment settles at its second resubmission request, and is returned. Another is never sent. */
function buildReferences(): ConnectorHistory['references'] {
  const transfer = { id: 'return', debit_account: 'F2-0', credit_account: 'F0-0', currency: 'USD', amount: '2', reference: '', return_of: KEY };
  return {
    subjects: [
      { kind: 'resubmitted', firm: 0, payee: 2, amount: 5 },
      { kind: 'return', firm: 2, payee: 0, amount: 2, originalAmount: 5 },
      { kind: 'lost', firm: 0, payee: 2, amount: 6 },
    ],
    exchanges: [buildExchange('submission', 'rejected', 0), buildExchange('resubmission', 'open', 10), buildExchange('status', 'rejected', 20), buildExchange('resubmission', 'settled', 30)],
    debits: [buildDebit(5), { ...buildDebit(2), account: 'F2-0', transfer }],
  };
}

/** Two contents share a key, and the first has settled. */
function buildHistory(): ConnectorHistory {
  return {
    instructions: [5, 6].map((amount) => ({ firm: 0, payee: 2, format: 'json', key: KEY, amount })),
    answers: [buildAnswer(0, 'open'), buildAnswer(0, 'settled'), buildAnswer(1, 'conflict'), buildAnswer(1, 'settled', { isStatusRequest: true })],
    debits: [buildDebit(5)],
    entries: { [`0/${KEY}`]: { position: POSITION, result: 'settled', amount: '5' } },
    references: buildReferences(),
    faults: [],
    connectorKillCount: 0,
    exits: [],
  };
}

const ALTERATIONS: [keyof typeof CONNECTOR_RULES, string, (history: ConnectorHistory) => unknown][] = [
  ['connector_pays_once', 'both contents of a key', ({ debits }) => debits.push(buildDebit(6))],
  ['connector_pays_once', 'an unknown debit', ({ debits }) => debits.push(buildDebit(7))],
  ['connector_answers', 'a conflict for the settled content', ({ answers }) => answers.push(buildAnswer(0, 'conflict'))],
  ['connector_answers', 'a success for the other content', ({ answers }) => answers.push(buildAnswer(1, 'settled'))],
  ['connector_answers', 'another position', ({ answers }) => answers.push(buildAnswer(0, 'settled', { position: { height: 4, index: 0 } }))],
  ['connector_answers', 'a refused status request', ({ answers }) => answers.push(buildAnswer(0, 'refused', { isStatusRequest: true }))],
  ['connector_answers', 'a rejection without an entry', ({ answers }) => answers.push(buildAnswer(1, 'rejected', { position: POSITION }))],
  ['connector_references', 'a return of another original', ({ references }) => Object.assign(references.debits[1]?.transfer ?? {}, { return_of: 'other' })],
  ['connector_references', 'a return to another firm', ({ references }) => Object.assign(references.debits[1]?.transfer ?? {}, { credit_account: 'F1-0' })],
  ['connector_references', 'a second debit', ({ references }) => references.debits.push(buildDebit(5))],
  ['connector_references', 'a status for a lost payment', ({ references }) => references.exchanges.push(buildExchange('status', 'settled', 0, 6))],
  ['connector_resubmissions', 'a rejection after the settlement', ({ references }) => references.exchanges.push(buildExchange('submission', 'rejected', 40))],
  ['connector_resubmissions', 'a settlement without another resubmission', ({ references }) => references.exchanges.push(buildExchange('status', 'settled', 25))],
  ['connector_resolves', 'an instruction without a final answer', ({ answers }) => answers.splice(2, 1)],
  ['connector_no_crash', 'an exit', ({ exits }) => exits.push({ validator: 0, logTail: 'panic' })],
];

for (const [name, description, alter] of ALTERATIONS) {
  test(`${name} rejects ${description}`, () => {
    const history = buildHistory();
    assert.deepEqual([...CONNECTOR_RULES[name](history)], []);
    alter(history);
    assert.notDeepEqual([...CONNECTOR_RULES[name](history)], []);
  });
}

test('connector_coverage rejects a run without returns or faults', () => assert.notDeepEqual([...CONNECTOR_RULES.connector_coverage(buildHistory())], []));
