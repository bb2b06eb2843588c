import assert from 'node:assert/strict';
import { generateKeyPairSync } from 'node:crypto';
import { test } from 'node:test';
import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToNumberLE, numberToBytesLE } from '@noble/curves/utils.js';
import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import { createGenesisHead, parseGenesis, parseSecretKey, signTransaction, verifyReceipt, verifyRecord, type Receipt, type Snapshot, type Transfer } from '../src/index.js';
import { verifyVrf } from '../src/signatures.js';
import { flipBit, getElement, mutateCopy, network, vectors } from './fixtures.js';

const { receipt } = getElement(vectors.receipt_cases, 0);

test('a JSON value that does not fit its type is malformed', () => {
  const mutations: ((copy: Receipt) => unknown)[] = [
    ({ block }) => (block.header.period = 0.5),
    ({ block }) => (block.header.proposer = -1),
    ({ block }) => (block.header.proposer += 2 ** 16),
    ({ block }) => (block.header.parent += '00'),
    ({ block }) => (block.certificate.commit.signers += '00'),
    ({ block }) => Reflect.deleteProperty(block, 'certificate'),
    ({ entry }) => (entry.position.index += 2 ** 32),
    ({ entry }) => (entry.transfer.amount = String(BigInt(entry.transfer.amount) + 2n ** 64n)),
    ({ entry }) => (entry.transfer.credit_account = `F2-${2 ** 48 + 7}`),
    ({ entry }) => (entry.transfer.reference += '!'),
    ({ entry }) => Reflect.set(entry, 'result', 'refunded'),
    ({ entry }) => Reflect.set(entry.transfer, 'Amount', '999999'),
  ];
  for (const mutate of mutations) assert.throws(() => verifyReceipt(network, mutateCopy(receipt, mutate)), { code: 'malformed' }, String(mutate));
  for (const json of [null, [], 'receipt', {}]) assert.throws(() => verifyReceipt(network, json), { code: 'malformed' });
});

test('genesis parameters outside their ranges are malformed', () => {
  const genesis = vectors.genesis.public;
  for (const override of [{ network_name: '' }, { epoch_rounds: 0 }, { committee_threshold: 50 }, { committee_threshold: 101 }]) {
    assert.throws(() => parseGenesis({ ...genesis, parameters: { ...genesis.parameters, ...override } }), { code: 'malformed' });
  }
});

test('a snapshot that violates its limits is invalid', () => {
  const mutations: ((copy: Snapshot) => unknown)[] = [
    (snapshot) => (snapshot.validators = []),
    ({ validators }) => validators.push(getElement(validators, -1)),
    ({ validators }) => (getElement(validators, -1).id = 8192),
    ({ validators }) => (getElement(validators, 0).stake = 0),
    ({ validators }) => (getElement(validators, 0).stake = 10 ** 15),
    ({ beacon }) => (beacon.commitments = []),
    ({ beacon }) => (beacon.share_firms = [0]),
  ];
  for (const mutate of mutations) {
    const snapshot = mutateCopy(vectors.genesis.public.snapshot, mutate);
    assert.throws(() => parseGenesis({ ...vectors.genesis.public, snapshot }), { code: 'invalid_snapshot' }, String(mutate));
    // In a record, the hash is compared before the limits.
    const record = { ...getElement(vectors.chain, 0), snapshot };
    assert.throws(() => verifyRecord(network, createGenesisHead(network), record), { code: 'wrong_snapshot', height: 1 }, String(mutate));
  }
});

test('a VRF proof with any changed byte, or with an unreduced scalar, is invalid', () => {
  const { vrf_key: key, alpha, proof } = getElement(vectors.sortition, 0);
  for (let index = 0; index < 80; index++) assert.equal(verifyVrf(key, alpha, flipBit(proof, index)), undefined, `byte ${index}`);
  const unreducedScalar = bytesToNumberLE(hexToBytes(proof.slice(96))) + ed25519.Point.Fn.ORDER;
  assert.equal(verifyVrf(key, alpha, proof.slice(0, 96) + bytesToHex(numberToBytesLE(unreducedScalar, 32))), undefined);
});

test('signTransaction refuses invalid transfers', () => {
  const { transfer } = receipt.entry;
  const largeTransfer = { ...transfer, reference: Buffer.alloc(4096).toString('base64') };
  const overrides: Partial<Transfer>[] = [
    { amount: '0' }, { amount: '-1' }, { amount: '12.50' }, { amount: String(2n ** 63n) },
    { currency: 'eur' }, { id: '1' }, { credit_account: transfer.debit_account },
  ];
  for (const transfers of [[], Array<Transfer>(16).fill(largeTransfer), ...overrides.map((override) => [{ ...transfer, ...override }])]) {
    assert.throws(() => signTransaction(network, new Uint8Array(32), { firm: 1, expiryMs: 1, transfers }), { code: 'malformed' });
  }
});

test('parseSecretKey refuses a key that is not Ed25519', () => {
  const pem = generateKeyPairSync('x25519').privateKey.export({ type: 'pkcs8', format: 'pem' }).toString();
  assert.throws(() => parseSecretKey(pem), /type x25519, expected ed25519/);
});

// No test vector fails only H6, R5 or the handoff count of R3. Without those rules, the next three inputs get another cause.
test('a header that names another snapshot violates H6', () => {
  const record = mutateCopy(getElement(vectors.chain, 0), ({ header }) => (header.snapshot_hash = flipBit(header.snapshot_hash, 0)));
  assert.throws(() => verifyRecord(network, createGenesisHead(network), record), { code: 'wrong_snapshot', height: 1 });
});

test('a receipt whose block names another snapshot violates R5', () => {
  const forgery = mutateCopy(receipt, ({ block: { header } }) => (header.snapshot_hash = flipBit(header.snapshot_hash, 0)));
  assert.throws(() => verifyReceipt(network, forgery), { code: 'wrong_snapshot' });
});

test('a receipt without its last handoff violates R3', () => {
  const forgery = mutateCopy(getElement(vectors.receipt_cases, 1).receipt, ({ handoffs }) => assert(handoffs.pop()));
  assert.throws(() => verifyReceipt(network, forgery), { code: 'wrong_height' });
});
