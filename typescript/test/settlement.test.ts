import assert from 'node:assert/strict';
import { test } from 'node:test';
import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import { approveGroup, signAgentTransfer, signGroup, signReturn, type Transfer } from '../src/index.js';
import { provenEntryParser, transferCodec } from '../src/structures.js';
import { hashTransfer } from '../src/transaction.js';
import { getElement, network, vectors, type SettlementVector } from './fixtures.js';

function signVector(vector: SettlementVector, transfer: Transfer): Uint8Array {
  const secretKey = hexToBytes(vector.secret_seed);
  const request = { ...transfer, firm: vector.firm, expiryMs: vector.expiry_ms };
  if (transfer.kind === 'return') return signReturn(network, secretKey, { ...request, original: provenEntryParser.parse(vector.original, 'original') });
  if (transfer.kind === 'funding') return signAgentTransfer(network, secretKey, { ...request, kind: 'funding', account: transfer.credit_account });
  if (transfer.kind === 'defunding') return signAgentTransfer(network, secretKey, { ...request, kind: 'defunding', account: transfer.debit_account });
  assert(vector.legs && vector.approval && vector.approval_seed);
  const group = { ...request, legs: vector.legs };
  const approval = approveGroup(network, hexToBytes(vector.approval_seed), { ...group, firm: vector.approval.firm });
  assert.deepEqual(approval, vector.approval);
  return signGroup(network, secretKey, group, [approval]);
}

for (const vector of vectors.settlement_transactions) {
  test(`settlement_transactions: ${vector.name}`, () => {
    const transfers = (vector.transfers ?? []).map((transfer) => transferCodec.parse(transfer, 'transfer'));
    assert.equal(bytesToHex(signVector(vector, getElement(transfers, 0))), vector.encoded);
    const getFirm = (transfer: Transfer): number => (transfer.kind === 'leg' ? Number.parseInt(transfer.debit_account.slice(1)) : vector.firm);
    assert.deepEqual(transfers.map((transfer) => hashTransfer(network, getFirm(transfer), transfer)), vector.content_hashes);
  });
}
