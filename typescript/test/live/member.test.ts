import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { Cluster } from '../../promise-check/cluster.js';
import { approveGroup, Client, signGroup, signReturn, signTransaction, verifyReceipt } from '../../src/index.js';

test('members pay, return and exchange over TLS with their access keys', { timeout: 240_000 }, async (context) => {
  const { signal } = context;
  const directory = mkdtempSync(join(tmpdir(), 'dovetail-typescript-'));
  context.after(() => rmSync(directory, { recursive: true, force: true, maxRetries: 5 }));
  const cluster = await Cluster.create(directory, false);
  const { network, tlsListener, validators } = cluster;
  const rootCertificates = tlsListener.certificate.toString();
  const connect = (firm: number): Client =>
    new Client(network, [tlsListener.url], { accessKey: readFileSync(cluster.getKeyPath(firm, 'access'), 'utf8'), rootCertificates });
  const [payer, payee] = [connect(0), connect(1)];
  const [payerKey, payeeKey] = [cluster.readKey(0, 'payment'), cluster.readKey(1, 'payment')];
  const expiryMs = Date.now() + 240_000;
  const transfer = { id: randomUUID(), debit_account: 'F0-1', credit_account: 'F1-1', currency: 'USD', amount: '1250' };
  const payment = signTransaction(network, payerKey, { firm: 0, expiryMs, transfers: [transfer] });
  const listResults = async (client: Client, transaction: Uint8Array): Promise<unknown[]> =>
    (await client.submitTransaction(transaction, signal)).map(({ result }) => result);

  cluster.startValidators(validators);
  try {
    await payer.getStatus(signal);
    await assert.rejects(new Client(network, [tlsListener.url], { rootCertificates }).submitTransaction(payment, signal), { code: 'unauthenticated' });
    await assert.rejects(new Client(network, [tlsListener.url]).submitTransaction(payment, signal), { name: 'UntrustedServerError' });
    assert.deepEqual(await listResults(payer, payment), ['settled']);
    assert.equal((await payee.getTransfer(0, transfer.id, signal)).transfer?.amount, '1250');
    await assert.rejects(connect(2).getTransfer(0, transfer.id, signal), { code: 'forbidden' });

    const request = { firm: 1, expiryMs, id: randomUUID(), original: await payee.getProof(0, transfer.id, signal) };
    assert.deepEqual(await listResults(payee, signReturn(network, payeeKey, { ...request, amount: '250' })), ['settled']);
    assert.deepEqual(await listResults(payee, signReturn(network, payeeKey, { ...request, id: randomUUID() })), ['return_exceeds_original']);
    assert.equal(verifyReceipt(network, await payer.getReceipt(1, request.id, signal), 'trust_retired_keys').transfer.return_of, transfer.id);

    const legs = [{ ...transfer, id: randomUUID() }, { ...transfer, id: randomUUID(), debit_account: 'F1-2', credit_account: 'F0-2' }];
    const approval = approveGroup(network, payeeKey, { firm: 1, expiryMs, legs });
    assert.deepEqual(await listResults(payer, signGroup(network, payerKey, { firm: 0, expiryMs, legs }, [approval])), ['settled', 'settled']);
  } finally {
    await cluster.killValidators(validators);
  }
});
