import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer, type ServerResponse } from 'node:http';
import type { AddressInfo } from 'node:net';
import { text } from 'node:stream/consumers';
import { test, type TestContext } from 'node:test';
import { setImmediate as yieldToEventLoop } from 'node:timers/promises';
import { ZERO_HASH } from '../src/digest.js';
import { Client } from '../src/index.js';
import { getElement, network } from './fixtures.js';

type Handler = (response: ServerResponse) => void;

const transaction = Uint8Array.of(1, 2, 3);
const transferKey = { firm: 1, id: '00030000-0000-4000-8000-000000000001' };

function createHandler(status: number, body: object, genesisHash = network.genesisHash): Handler {
  return (response) => response.writeHead(status, { 'Dovetail-Genesis-Hash': genesisHash }).end(JSON.stringify(body));
}

const settledBody = { results: [{ ...transferKey, status: 'settled', result: 'settled', position: { height: 7, index: 0 } }] };
const sendSettled = createHandler(200, settledBody);
const sendPending = createHandler(202, { results: [{ ...transferKey, status: 'pending' }] });
const sendRefusal = createHandler(422, { code: 'unauthorized_key', detail: 'the key is revoked' });
const sendOverloaded = createHandler(503, { code: 'overloaded' });
const closeConnection: Handler = (response) => response.destroy();

/** Starts a mock validator that answers request i with handlers[i]. */
async function startServer(context: TestContext, ...handlers: Handler[]): Promise<{ url: string; requests: { path: string; body: string }[] }> {
  const requests: { path: string; body: string }[] = [];
  const server = createServer(async (request, response) => {
    requests.push({ path: request.url ?? '', body: await text(request) });
    getElement(handlers, requests.length - 1)(response);
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, requests };
}

test('a submission repeats the same bytes at the next validator until the outcome is final', async (context) => {
  const first = await startServer(context, closeConnection, sendPending, sendSettled);
  const second = await startServer(context, sendOverloaded, createHandler(200, settledBody, ZERO_HASH));
  const outcomes = await new Client(network, [first.url, second.url]).submitTransaction(transaction, context.signal);
  assert.deepEqual(outcomes.map((outcome) => outcome.status), ['settled']);
  assert.deepEqual([...first.requests, ...second.requests].map((request) => request.body), Array(5).fill('{"transactions":["AQID"]}'));
});

test('a refusal is definite if no attempt was queued', async (context) => {
  const { url } = await startServer(context, sendOverloaded, sendRefusal);
  await assert.rejects(new Client(network, [url]).submitTransaction(transaction, context.signal), { name: 'ApiError', code: 'unauthorized_key' });
});

test('a refusal after a lost response is an unknown outcome', async (context) => {
  const { url } = await startServer(context, closeConnection, sendRefusal);
  await assert.rejects(new Client(network, [url]).submitTransaction(transaction, context.signal), { name: 'UnknownOutcomeError' });
});

test('an abort during a submission is an unknown outcome', async (context) => {
  const controller = new AbortController();
  const { url } = await startServer(context, () => controller.abort());
  await assert.rejects(new Client(network, [url]).submitTransaction(transaction, controller.signal), { name: 'UnknownOutcomeError' });
});

test('a read after an outcome requires its height', async (context) => {
  const { url, requests } = await startServer(context, sendSettled, createHandler(200, {}));
  const client = new Client(network, [url]);
  await client.submitTransaction(transaction, context.signal);
  await client.getReceipt(transferKey.firm, transferKey.id, context.signal);
  assert.equal(getElement(requests, 1).path, `/v1/transfers/1/${transferKey.id}/receipt?min_height=7`);
});

test('a read after a lookup requires the height that it showed', async (context) => {
  const record = { status: 'settled', result: 'settled', position: { height: 7, index: 0 } };
  const { url, requests } = await startServer(context, createHandler(200, record), createHandler(200, { block: { header: { height: 8 } } }), createHandler(404, { code: 'not_found', height: 9 }), createHandler(200, record));
  const client = new Client(network, [url]);
  await client.getTransfer(transferKey.firm, transferKey.id, context.signal);
  await client.getReceipt(transferKey.firm, transferKey.id, context.signal);
  await assert.rejects(client.getTransfer(transferKey.firm, transferKey.id, context.signal), { code: 'not_found' });
  await client.getTransfer(transferKey.firm, transferKey.id, context.signal);
  assert.deepEqual(requests.map(({ path }) => path.split('min_height=')[1]), ['0', '7', '8', '9']);
});

test('concurrent calls each fail over to the next validator', async (context) => {
  const first = await startServer(context, ...Array<Handler>(4).fill(closeConnection), sendSettled, sendSettled);
  const second = await startServer(context, sendSettled, sendSettled);
  const client = new Client(network, [first.url, second.url]);
  await Promise.all([client.submitTransaction(transaction, context.signal), client.submitTransaction(transaction, context.signal)]);
  assert.deepEqual([first.requests.length, second.requests.length], [2, 2]);
});

test('a receipt that arrives in chunks may take longer than one attempt', async (context) => {
  const chunks = ['{"block":', '{"header":', '{"height":8', '}}}'];
  let response: ServerResponse | undefined;
  const { url, requests } = await startServer(context, (opened) => {
    response = opened.writeHead(200, { 'Dovetail-Genesis-Hash': network.genesisHash });
    response.write(chunks.shift());
  });
  // Each timer that the client starts shows that it has received a chunk. 20 s then pass before the next one.
  context.mock.timers.enable({ apis: ['setTimeout'] });
  const startTimer = context.mock.method(globalThis, 'setTimeout');
  const controller = new AbortController();
  const receipt = new Client(network, [url]).getReceipt(transferKey.firm, transferKey.id, controller.signal);
  for (let timerCount = 3; chunks.length > 0; timerCount++) {
    for (const deadline = Date.now() + 20_000; startTimer.mock.callCount() < timerCount && Date.now() < deadline; ) await yieldToEventLoop();
    if (startTimer.mock.callCount() < timerCount) controller.abort();
    context.mock.timers.tick(20_000);
    response?.write(chunks.shift());
  }
  response?.end();
  assert.deepEqual(await receipt, { block: { header: { height: 8 } } });
  assert.equal(requests.length, 1);
});

test('a refusal of the content itself is final after a lost response', async (context) => {
  const refused = { ...transferKey, status: 'refused', code: 'unauthorized_account' };
  const { url } = await startServer(context, closeConnection, createHandler(200, { results: [...settledBody.results, refused] }),
    closeConnection, createHandler(403, { code: refused.code, results: [refused] }),
    closeConnection, createHandler(403, { code: refused.code, results: [refused, { ...refused, code: 'unknown_credit_account' }] }));
  const [client, signal] = [new Client(network, [url]), AbortSignal.timeout(20_000)];
  assert.deepEqual((await client.submitTransaction(transaction, signal)).map(({ status }) => status), ['settled', 'refused']);
  await assert.rejects(client.submitTransaction(transaction, signal), { name: 'ApiError', code: refused.code });
  await assert.rejects(client.submitTransaction(transaction, signal), { name: 'UnknownOutcomeError' });
});

test('the retry of an archived transfer is never called unsent', async (context) => {
  const sendArchived = createHandler(503, { code: 'unavailable', results: [{ ...transferKey, status: 'refused', code: 'unavailable', archived: true }] });
  const { url } = await startServer(context, sendArchived, sendRefusal);
  await assert.rejects(new Client(network, [url]).submitTransaction(transaction, context.signal), { name: 'UnknownOutcomeError' });
});

test('the timeout of a request includes its wait', async (context) => {
  const { url } = await startServer(context, createHandler(404, { code: 'not_found' }));
  const startTimer = context.mock.method(globalThis, 'setTimeout');
  await assert.rejects(new Client(network, [url]).getEnding(transferKey.firm, transferKey.id, context.signal, 60_000), { code: 'not_found' });
  assert.ok(startTimer.mock.calls.some(({ arguments: [, delayMs] }) => (delayMs ?? 0) > 60_000));
});
