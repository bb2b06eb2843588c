import assert from 'node:assert/strict';
import { createHash, randomBytes, randomUUID } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import {
  Client, parseGenesis, parseSecretKey, signCancellations, signQueueableTransfers, signReservationAnswers, signReservations, signReturn, verifyChain, verifyEndingReceipt,
  type Network, type Signer,
} from '../../src/index.js';
import { runWithDevnet } from './devnet.js';

/** One more than a page of a list. */
const BULK_COUNT = 1001;

async function collectAll<T>(values: AsyncIterable<T>): Promise<T[]> {
  const collected: T[] = [];
  for await (const value of values) collected.push(value);
  return collected;
}

test('reservations and queued payments end in each way, with receipts, lists and the feed', { timeout: 300_000 }, async ({ signal }) => {
  await runWithDevnet(['--validators', '4', '--round-interval', '250ms'], signal, async ({ directory, urls }) => {
    const network = parseGenesis(JSON.parse(readFileSync(join(directory, 'genesis.json'), 'utf8')));
    const client = new Client(network, urls);
    const signAs = (firm: number): [Network, Uint8Array, Signer] =>
      [network, parseSecretKey(readFileSync(join(directory, `firms/${firm}/payment.pem`), 'utf8')), { firm, expiryMs: Date.now() + 60_000 }];
    const submit = async (transaction: Uint8Array): Promise<(string | undefined)[]> => (await client.submitTransaction(transaction, signal)).map(({ status }) => status);
    const createPayment = (debit: string, amount: bigint) => ({ id: randomUUID(), debit_account: debit, credit_account: 'F1-1', currency: 'USD', amount: String(amount) });
    const [distantMs, nearMs] = [Date.now() + 600_000, Date.now() + 10_000];

    const preimage = randomBytes(32);
    const posted = { ...createPayment('F0-1', 100n), reserve_until_ms: distantMs, hash_lock: createHash('sha256').update(preimage).digest('hex') };
    const voided = { ...createPayment('F0-1', 20n), reserve_until_ms: distantMs };
    const released = { ...createPayment('F0-3', 3n), reserve_until_ms: nearMs };
    assert.deepEqual(await submit(signReservations(...signAs(0), [posted, voided, released])), ['reserved', 'reserved', 'reserved']);
    assert.equal((await client.getAccount('F0-1', signal)).reserved, '120');

    const account = await client.getAccount('F0-2', signal);
    const excess = BigInt(account.balance) + BigInt(account.credit_limit) + 1n;
    const immediate = { ...createPayment('F0-4', 1n), queue_until_ms: distantMs };
    const settled = { ...createPayment('F0-2', excess), queue_until_ms: distantMs, priority: 'urgent' as const };
    const cancelled = { ...createPayment('F0-2', excess), queue_until_ms: distantMs };
    const discarded = { ...createPayment('F0-2', excess), queue_until_ms: nearMs, priority: 'low' as const };
    assert.deepEqual(await submit(signQueueableTransfers(...signAs(0), [immediate, settled, cancelled, discarded])), ['settled', 'queued', 'queued', 'queued']);
    await assert.rejects(client.waitForEnding(0, immediate.id, signal), RangeError);
    const queue = await collectAll(client.listQueue(0, signal));
    assert.deepEqual(queue.slice(-2).map(({ transfer }) => [transfer.id, transfer.priority]), [[settled.id, 'urgent'], [cancelled.id, undefined]]);

    const post = { kind: 'post', reservation: posted, amount: '60' } as const;
    const answers = [{ ...post, id: randomUUID() }, { ...post, id: randomUUID(), preimage: preimage.toString('hex') }, { kind: 'void', id: randomUUID(), reservation: voided } as const];
    assert.deepEqual(await submit(signReservationAnswers(...signAs(1), answers)), ['rejected', 'settled', 'voided']);
    assert.deepEqual(await submit(signCancellations(...signAs(0), [{ id: randomUUID(), payment: cancelled }])), ['cancelled']);
    assert.deepEqual(await submit(signQueueableTransfers(...signAs(2), [{ ...createPayment('F2-1', 1n), credit_account: 'F0-2', queue_until_ms: distantMs }])), ['settled']);

    const endings = [[posted, 'post', 'settled'], [voided, 'void', 'voided'], [released, 'release', 'timed_out'],
      [settled, 'settlement', 'settled'], [cancelled, 'cancellation', 'cancelled'], [discarded, 'discard', 'timed_out']] as const;
    for (const [{ id }, , result] of endings) assert.equal((await client.waitForEnding(0, id, signal)).status, result);
    const head = await verifyChain(network, client.streamRecords(1, (await client.getStatus(signal)).height, signal));
    assert.equal(head.header.version, 6);
    for (const [{ id }, kind, result] of endings) {
      const entry = verifyEndingReceipt(network, await client.getEndingReceipt(0, id, signal), 0, id, head);
      assert.deepEqual([entry.transfer.kind, entry.result], [kind, result]);
    }

    const feedKinds: (string | undefined)[] = [];
    for await (const page of client.followPendingFeed(0, '0', signal)) {
      feedKinds.push(...page.transfers.map(({ transfer }) => transfer?.kind));
      if (!page.has_more) break;
    }
    assert.deepEqual(feedKinds.sort(), [...endings.map(([, kind]) => kind), ...Array<string>(3).fill('reservation'), ...Array<string>(3).fill('queueable')].sort());

    const [, payeeKey, payee] = signAs(1);
    for (const original of [await client.getEndingProof(0, posted.id, signal), await client.getEndingProof(0, settled.id, signal), await client.getProof(0, immediate.id, signal)]) {
      assert.deepEqual(await submit(signReturn(network, payeeKey, { ...payee, id: randomUUID(), original, amount: '1' })), ['settled'], original.entry.transfer.kind);
    }

    const bulk = Array.from({ length: BULK_COUNT }, () => ({ ...createPayment('F0-1', 1n), reserve_until_ms: distantMs }));
    await submit(signReservations(...signAs(0), bulk));
    for (const [firm, direction] of [[0, 'outgoing'], [1, 'incoming']] as const) {
      const listed = await collectAll(client.listReservations(firm, direction, signal));
      assert.deepEqual(listed.map(({ transfer }) => transfer.id).sort(), bulk.map(({ id }) => id).sort());
    }
  });
});
