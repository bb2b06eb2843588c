import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { hashHeader } from '../../src/block.js';
import {
  Client, computeEpoch, parseGenesis, parseSecretKey, signTransaction, verifyChain, verifyReceipt,
  type CertifiedBlock, type ChainRecord, type FailureCode, type Receipt, type Transfer,
} from '../../src/index.js';
import { computePathRoot } from '../../src/receipt.js';
import { receiptParser } from '../../src/structures.js';
import { flipBit, getElement, mutateCopy } from '../fixtures.js';
import { runWithDevnet, type Devnet } from './devnet.js';

const TIMEOUT_MS = 300_000;
const VALIDATOR_COUNT = 4;
// An odd epoch length covers the rounding in seed_height, which the test vectors do not.
const EPOCH_ROUNDS = 5;
const CHANGED_VALIDATOR = 3;
const NEW_ROUND_INTERVAL_MS = 200;

/** Changes a validator's stake and the round interval with `dovetail governance`, and returns the operation's height. */
async function changeStake(devnet: Devnet, stake: number): Promise<number> {
  const action = `set_stake validator=${CHANGED_VALIDATOR} stake=${stake}`;
  const intervalAction = `set_round_interval round_interval_ms=${NEW_ROUND_INTERVAL_MS}`;
  await devnet.runCommand('governance', 'propose', '--timeout', '0', '--out', 'proposal.json', '--action', action, '--action', intervalAction);
  const approvalFiles = Array.from({ length: VALIDATOR_COUNT }, (_, firm) => `approval-${firm}.json`);
  for (const [firm, file] of approvalFiles.entries()) {
    await devnet.runCommand('governance', 'sign', 'proposal.json', '--firm', String(firm), '--out', file);
  }
  const output = await devnet.runCommand('governance', 'submit', 'proposal.json', ...approvalFiles, '--firm', '0', '--timeout', '0', '--json');
  return (JSON.parse(output) as { position: { height: number } }).position.height;
}

function createTransfer(amount: string): Transfer {
  const reference = Buffer.from('invoice 42').toString('base64');
  return { id: randomUUID(), debit_account: 'F0-1', credit_account: 'F1-2', currency: 'USD', amount, reference };
}

/** Changes stake, submits two transfers after the change takes effect, and downloads the chain and their receipts. */
async function runScenario(devnet: Devnet, signal: AbortSignal) {
  const membersGenesis = JSON.parse(readFileSync(join(devnet.directory, 'genesis.json'), 'utf8')) as object;
  const network = parseGenesis({ ...membersGenesis, state: undefined });
  const client = new Client(network, devnet.urls);
  const newStake = Math.floor(network.genesisValidators.getValidator(CHANGED_VALIDATOR).stake * 1.25);
  const changeHeight = (computeEpoch(network, await changeStake(devnet, newStake)) + 2) * EPOCH_ROUNDS + 1;
  const status = await client.getStatus(signal, changeHeight);

  const secretKey = parseSecretKey(readFileSync(join(devnet.directory, 'firms/0/payment.pem'), 'utf8'));
  const transfers = [createTransfer('1250'), createTransfer(String(2n ** 53n + 1n))];
  const request = { firm: 0, expiryMs: status.ledger_time_ms + TIMEOUT_MS, transfers };
  const transaction = signTransaction(network, secretKey, request);
  const outcomes = await client.submitTransaction(transaction, signal);
  assert.deepEqual(await client.submitTransaction(transaction, signal), outcomes, 'a repeated submission has the same outcomes');

  const forgedTransaction = Buffer.from(signTransaction(network, secretKey, { ...request, transfers: [createTransfer('1')] })).toString('hex');
  await assert.rejects(client.submitTransaction(Buffer.from(flipBit(forgedTransaction, forgedTransaction.length / 2 - 32), 'hex'), signal), (error: Error) =>
    error.message.includes('invalid_signature'),
  );

  const receipts = await Promise.all(transfers.map((transfer) => client.getReceipt(0, transfer.id, signal)));
  const finalStatus = await client.getStatus(signal, changeHeight + 1);
  const records: ChainRecord[] = [];
  for await (const record of client.streamRecords(1, finalStatus.height, signal)) records.push(record);
  const historyProof = await client.getHistoryProof(changeHeight, finalStatus.height, signal);
  return { network, newStake, changeHeight, transfers, outcomes, receipts, finalStatus, records, historyProof };
}

test('a live cluster across a stake change', async (context) => {
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  const flags = ['--validators', String(VALIDATOR_COUNT), '--round-interval', '250ms', '--epoch-rounds', String(EPOCH_ROUNDS)];
  const { network, newStake, changeHeight, transfers, outcomes, receipts, finalStatus, records, historyProof } = await runWithDevnet(flags, signal, (devnet) =>
    runScenario(devnet, signal),
  );
  context.diagnostic(`${records.length} blocks; the stake change takes effect at height ${changeHeight}`);
  const headBeforeChange = await verifyChain(network, records.slice(0, changeHeight - 1));
  const laterRecords = records.slice(changeHeight - 1);
  const receipt = receiptParser.parse(receipts[0], 'receipt');

  await context.test('the snapshot changes at the expected height, and the chain verifies to the head', async () => {
    assert.equal(headBeforeChange.validators.hash, network.genesisValidators.hash);
    const changedHead = await verifyChain(network, laterRecords.slice(0, 1), headBeforeChange);
    assert.deepEqual([headBeforeChange.header.round_interval_ms, changedHead.header.round_interval_ms], [0, NEW_ROUND_INTERVAL_MS]);
    assert.notEqual(changedHead.validators.hash, network.genesisValidators.hash);
    assert.equal(changedHead.validators.getValidator(CHANGED_VALIDATOR).stake, newStake);
    assert.equal((await verifyChain(network, laterRecords.slice(1), changedHead)).blockHash, finalStatus.block_hash);
  });

  await context.test('receipts prove a settled and a rejected transfer after the change', () => {
    assert.deepEqual(outcomes.map(({ status, result }) => [status, result]), [['settled', 'settled'], ['rejected', 'insufficient_funds']]);
    for (const [index, { result, position }] of outcomes.entries()) {
      const entry = verifyReceipt(network, receipts[index], 'trust_retired_keys');
      assert.deepEqual([entry.firm, entry.transfer, entry.result, entry.position], [0, transfers[index], result, position]);
      assert(entry.position.height > changeHeight);
    }
    assert.equal(hashHeader(network, receipt.block.header), hashHeader(network, getElement(records, receipt.block.header.height - 1).header));
  });

  await context.test('a history proof leads from a block to the history root of the head', () => {
    const blockHash = hashHeader(network, getElement(laterRecords, 0).header);
    assert.equal(computePathRoot(network, blockHash, changeHeight - 1, records.length - 1, historyProof.path), getElement(records, -1).header.history_root);
  });

  const firstHeader = getElement(records, 0).header;
  const blockForgeries: [string, FailureCode, (block: CertifiedBlock) => unknown][] = [
    ['a forged proposer proof', 'invalid_sortition_proof', ({ header }) => (header.proposer_proof = flipBit(header.proposer_proof, 40))],
    ['a proof over another seed', 'invalid_sortition_proof', ({ header }) => {
      header.proposer = firstHeader.proposer;
      header.proposer_proof = firstHeader.proposer_proof;
    }],
    ['the seed of another epoch', 'invalid_seed', ({ header }) => (header.seed_signature = firstHeader.seed_signature)],
    ['the previous snapshot hash', 'wrong_snapshot', ({ header }) => (header.snapshot_hash = firstHeader.snapshot_hash)],
    ['an altered entries root', 'invalid_vote_signature', ({ header }) => (header.entries_root = flipBit(header.entries_root, 0))],
    ['no committee votes', 'committee_below_threshold', ({ certificate }) => (certificate.committee.votes = [])],
    ['step 4', 'invalid_step', ({ certificate }) => (certificate.committee.step = 4)],
    ['a repeated vote', 'duplicate_signer', ({ certificate: { committee } }) => committee.votes.push(getElement(committee.votes, -1))],
    ['only two signers', 'insufficient_stake', ({ certificate }) => (certificate.commit.signers = '03')],
    ['the aggregate signature of another block', 'invalid_aggregate_signature', ({ certificate }) => {
      certificate.commit.signature = getElement(records, 0).certificate.commit.signature;
    }],
  ];
  const chainForgeries: [string, FailureCode, (copy: ChainRecord[]) => unknown][] = [
    ['a missing block', 'wrong_height', (copy) => copy.shift()],
    ['reordered blocks', 'wrong_height', (copy) => copy.splice(0, 2, getElement(copy, 1), getElement(copy, 0))],
    ['a missing snapshot', 'wrong_snapshot', (copy) => (getElement(copy, 0).snapshot = undefined)],
    ['an altered stake', 'wrong_snapshot', (copy) => getElement(getElement(copy, 0).snapshot?.validators ?? [], 0).stake++],
  ];
  const receiptForgeries: [string, FailureCode, (copy: Receipt) => unknown][] = [
    ['an altered amount', 'invalid_entry_proof', ({ entry }) => (entry.transfer.amount = '1251')],
    ['an altered result', 'invalid_entry_proof', ({ entry }) => (entry.result = 'insufficient_funds')],
    ['a missing snapshot change', 'wrong_snapshot', ({ snapshot_changes: changes }) => changes.pop()],
    ['an altered snapshot change', 'wrong_snapshot', ({ snapshot_changes: changes }) => getElement(getElement(changes, 0).validators, 0).stake++],
  ];
  for (const [name, code, mutate] of blockForgeries) {
    chainForgeries.push([name, code, (copy) => mutate(getElement(copy, 0))]);
    // A receipt has no earlier header to check the seed against, so another seed fails with the proofs that are drawn from it.
    receiptForgeries.push([name, code === 'invalid_seed' ? 'invalid_sortition_proof' : code, (copy) => mutate(copy.block)]);
  }

  for (const [name, code, mutate] of chainForgeries) {
    await context.test(`a chain with ${name} is rejected`, () =>
      assert.rejects(verifyChain(network, mutateCopy(laterRecords, mutate), headBeforeChange), { code, height: changeHeight }),
    );
  }
  for (const [name, code, mutate] of receiptForgeries) {
    await context.test(`a receipt with ${name} is rejected`, () => assert.throws(() => verifyReceipt(network, mutateCopy(receipt, mutate)), { code }));
  }
});
