// A real history has a pending retry only if a signal or a fault hits a run while it certifies its marker.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { Entry, FileRun, RowResult } from './history.js';
import { checkFileRun } from './rules.js';

const ROW = { id: 'e84a702e-b944-36e8-e2de-62b2da9c4840', debit_account: 'F2-4', credit_account: 'F3-1', currency: 'USD', amount: '29', reference: '' };
/** What `dovetail transfer send` reported for `ROW`. */
const RETRY_ID = 'ef0df15d-2363-4fd6-b955-a0e54a5af3f8';

function countViolations(ledgerResult: string | undefined, id: string, status: RowResult['status']): number {
  const entry = ledgerResult === undefined ? undefined : ({ firm: 2, transfer: ROW, result: ledgerResult, position: { height: 1, index: 0 } } satisfies Entry);
  const run: FileRun = { rows: [ROW], results: [{ ...ROW, id, line: 2, status }], startMs: 0, expiryMs: 0, exitStatus: 5, errorOutput: '' };
  return [...checkFileRun({ firm: 2 }, run, { getEntry: (_, entryId) => (entryId === ROW.id ? entry : undefined) })].length;
}

test('a rejected row can be pending under the ID of its retry', () => {
  assert.equal(countViolations('insufficient_funds', RETRY_ID, 'pending'), 0);
});

test('no other result can have an ID that differs from its row', () => {
  assert.equal(countViolations('settled', RETRY_ID, 'pending'), 1);
  assert.equal(countViolations(undefined, RETRY_ID, 'pending'), 1);
  assert.equal(countViolations('insufficient_funds', RETRY_ID, 'expired'), 1);
  assert.equal(countViolations('insufficient_funds', RETRY_ID.replace('ef0', 'ef1'), 'pending'), 1);
});
