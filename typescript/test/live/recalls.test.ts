import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import {
  Client, parseEncryptionKey, parseGenesis, parseSecretKey, Recalls, signMessages, signReturn, signTransaction, verifyChain, verifyReceipt, type Message, type Network, type Recall, type Signer,
} from '../../src/index.js';
import { runWithDevnet } from './devnet.js';

test('a recall and its answer pass between this client and the command line', { timeout: 300_000 }, async (context) => {
  const { signal } = context;
  await runWithDevnet(['--validators', '4', '--round-interval', '250ms'], signal, async ({ directory, urls, runCommand }) => {
    const network = parseGenesis(JSON.parse(readFileSync(join(directory, 'genesis.json'), 'utf8')));
    const client = new Client(network, urls);
    const signAs = (firm: number): [Network, Uint8Array, Signer] =>
      [network, parseSecretKey(readFileSync(join(directory, `firms/${firm}/payment.pem`), 'utf8')), { firm, expiryMs: Date.now() + 60_000 }];
    const [payer, , third] = [0, 1, 2].map((firm) => {
      const keyDirectory = join(directory, `firms/${firm}/encryption`);
      return new Recalls(client, network, firm, readdirSync(keyDirectory).map((name) => parseEncryptionKey(readFileSync(join(keyDirectory, name), 'utf8'))));
    }) as [Recalls, Recalls, Recalls];
    const send = async (firm: number, message: Message) => (await client.submitTransaction(signMessages(...signAs(firm), [message]), signal))[0];

    const payment = { id: randomUUID(), debit_account: 'F0-1', credit_account: 'F1-1', currency: 'USD', amount: '100' };
    const request = { type: 'request', payer_firm: 0, original_id: payment.id, reason: 'DUPL', text: 'sent twice' } as const;
    await assert.rejects(payer.createMessage(randomUUID(), request, signal), RangeError);
    await client.submitTransaction(signTransaction(network, signAs(0)[1], { ...signAs(0)[2], transfers: [payment] }), signal);
    await assert.rejects(third.createMessage(randomUUID(), request, signal), RangeError);
    const startTimeMs = performance.now();
    const message = await payer.createMessage(randomUUID(), request, signal);
    const outcome = await send(0, message);
    context.diagnostic(`a recall took ${Math.round(performance.now() - startTimeMs)} ms`);
    assert.equal(outcome?.status, 'delivered');
    assert.deepEqual(await send(0, message), outcome);
    assert.deepEqual(await send(0, await payer.createMessage(message.id, request, signal)), outcome);
    await assert.rejects(send(0, await payer.createMessage(message.id, { ...request, text: 'other' }, signal)), { name: 'ApiError', code: 'id_conflict' });
    const head = await verifyChain(network, client.streamRecords(1, outcome?.position?.height ?? 0, signal));
    assert.equal(verifyReceipt(network, await client.getReceipt(0, message.id, signal), head).result, 'delivered');

    await send(2, { id: randomUUID(), recipient: 0, content: btoa('not encrypted') });
    assert.match(await runCommand('recall', 'list', '--firm', '1'), new RegExp(`request DUPL "sent twice"  payment ${payment.id}`));
    await runCommand('recall', 'answer', payment.id, '--firm', '0', '--type', 'accepted', '--text', 'less a fee');
    await client.submitTransaction(signReturn(network, signAs(1)[1], { ...signAs(1)[2], id: randomUUID(), original: await client.getProof(0, payment.id, signal), amount: '90' }), signal);
    const recalls: Recall[] = [];
    for await (const page of client.followMessages(0, '0', signal)) {
      for (const { transfer } of page.transfers) if (transfer !== undefined) recalls.push(await payer.readMessage(transfer, signal));
      if (recalls.length >= 3) break;
    }
    assert.deepEqual(recalls.map((recall) => ('fault' in recall ? recall.fault : `${recall.content.type} ${recall.content.text} ${recall.returnedAmount}`)),
      ['request sent twice 90', 'RangeError: the reference is not encrypted', 'accepted less a fee 90']);
  });
});
