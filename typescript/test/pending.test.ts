import assert from 'node:assert/strict';
import { test } from 'node:test';
import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import { u16, u32, u64 } from '../src/codec.js';
import { computeDigest } from '../src/digest.js';
import { signCancellations, signMessages, signQueueableTransfers, signReservationAnswers, signReservations, verifyEndingReceipt, verifyReceipt, type Transfer } from '../src/index.js';
import { transferCodec } from '../src/structures.js';
import { hashTransfer } from '../src/transaction.js';
import { getElement, mutateCopy, network, vectors, type TransactionVector } from './fixtures.js';
import { stateCodec } from './member-structures.js';

const original = transferCodec.parse(getElement(vectors.pending_transactions, 0).transfers?.[0], 'transfer');

function signVector(vector: TransactionVector, transfer: Transfer): Uint8Array {
  const context = [network, hexToBytes(vector.secret_seed), { firm: vector.firm, expiryMs: vector.expiry_ms }] as const;
  const { id, kind, amount, preimage } = transfer;
  if (kind === 'reservation') return signReservations(...context, [{ ...transfer, reserve_until_ms: transfer.reserve_until_ms ?? 0 }]);
  if (kind === 'queueable') return signQueueableTransfers(...context, [{ ...transfer, queue_until_ms: transfer.queue_until_ms ?? 0 }]);
  if (kind === 'post') return signReservationAnswers(...context, [{ id, kind, reservation: original, preimage, amount: amount === original.amount ? undefined : amount }]);
  if (kind === 'void') return signReservationAnswers(...context, [{ id, kind, reservation: original }]);
  if (kind === 'message') return signMessages(...context, [{ id, recipient: Number.parseInt(transfer.credit_account.slice(1)), content: transfer.reference }]);
  return signCancellations(...context, [{ id, payment: original }]);
}

function findByName<T extends { name: string }>(cases: T[], name: string): T {
  return cases.find((candidate) => candidate.name === name) ?? assert.fail(`the vector file has no case ${name}`);
}

for (const vector of vectors.pending_transactions) {
  test(`pending_transactions: ${vector.name}`, () => {
    const transfer = transferCodec.parse(vector.transfers?.[0], 'transfer');
    assert.equal(bytesToHex(signVector(vector, transfer)), vector.encoded);
    assert.deepEqual([hashTransfer(network, vector.firm, transfer)], vector.content_hashes);
    assert.deepEqual([computeDigest(network.genesisHash, 'salt', vector.encoded.slice(-128), u16.encode(0))], vector.salts);
  });
}

test('ledger_endings', () => {
  const genesisSalt = stateCodec.parse(vectors.genesis.state, 'state').salt;
  for (const { firm, transfer, position, content_hash: contentHash, salt } of vectors.ledger_endings) {
    assert.equal(hashTransfer(network, firm, transferCodec.parse(transfer, 'transfer')), contentHash);
    assert.equal(computeDigest(network.genesisHash, 'ledger-salt', genesisSalt, u64.encode(position.height), u32.encode(position.index)), salt);
  }
});

test('an invalid pending transfer is not signed', () => {
  const cases: [string, object, object][] = [
    ['reservation', {}, { reserve_until_ms: 0 }], ['reservation', {}, { hash_lock: 'ab' }], ['reservation', {}, { priority: 'low' }],
    ['queueable', {}, { amount: String(2n ** 50n + 1n) }], ['queueable', {}, { priority: 'high' }], ['post', { firm: 1 }, {}], ['post', {}, { amount: '0' }],
  ];
  for (const [name, vectorChanges, transferChanges] of cases) {
    const vector = { ...findByName(vectors.pending_transactions, name), ...vectorChanges };
    assert.throws(() => signVector(vector, { ...getElement(vector.transfers ?? [], 0), ...transferChanges }), { code: 'malformed' }, JSON.stringify([name, transferChanges]));
  }
});

test('a receipt with a field that its leaf does not cover, or without a required one, is invalid', () => {
  const cases: [string, object][] = [
    ['void', { preimage: '00'.repeat(32) }], ['release', { reserve_until_ms: 1 }], ['reservation', { priority: 'normal' }], ['post', { reservation: undefined }],
    ['locked_reservation', { hash_lock: undefined }], ['cancellation', { reservation: original.id }],
  ];
  for (const [name, changes] of cases) {
    const receipt = mutateCopy(findByName(vectors.pending_receipt_cases, name).receipt, ({ entry }) => Object.assign(entry.transfer, changes));
    assert.throws(() => verifyReceipt(network, receipt, 'trust_retired_keys'), { code: 'invalid_entry_proof' }, name);
  }
});

test('verifyEndingReceipt accepts only the ending of the named transfer', () => {
  const verifyCase = (name: string, firm: number, id: string): string => verifyEndingReceipt(network, findByName(vectors.pending_receipt_cases, name).receipt, firm, id, 'trust_retired_keys').result;
  const results = { post: 'settled', void: 'voided', release: 'timed_out', cancellation: 'cancelled', settlement: 'settled', discard: 'cancelled' };
  for (const [name, result] of Object.entries(results)) {
    assert.equal(verifyCase(name, 1, original.id), result);
    assert.throws(() => verifyCase(name, 2, original.id), { code: 'invalid_entry_proof' });
    assert.throws(() => verifyCase(name, 1, '00000000-0000-0000-0000-000000000001'), { code: 'invalid_entry_proof' });
  }
  assert.throws(() => verifyCase('post', 1, 'ABCDEF00-0000-0000-0000-000000000001'), /lowercase UUID/);
  for (const name of ['reservation', 'queueable', 'urgent_queueable']) assert.throws(() => verifyCase(name, 1, original.id), { code: 'invalid_entry_proof' });
});
