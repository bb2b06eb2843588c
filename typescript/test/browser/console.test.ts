import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import type { Page } from 'playwright-core';
import { Client, parseGenesis, parseSecretKey, signTransaction } from '../../src/index.js';
import { runWithDevnet, type Devnet } from '../live/devnet.js';
import { launchBrowser, overrideFields, overrideMembers, postToConnector, readManifest, runWhileFrozen, submitLookup, waitForText } from './page.js';

const MARKUP = '<img id="injected" src="x" onerror="document.title=1"><b>é</b>';

async function checkRounds(page: Page): Promise<void> {
  await waitForText(page, '#state', /^Advancing$/);
  const latestRow = page.locator('#rounds tbody tr').first();
  await latestRow.waitFor();
  const [height, , , , seats, stake] = await latestRow.locator('td').allTextContents();
  const genesis = await page.request.get(new URL('/v1/genesis', page.url()).href);
  const { parameters } = (await genesis.json()) as { parameters: { committee_threshold: number } };
  assert(Number(seats) >= parameters.committee_threshold / 2, `seats is ${seats}`);
  assert(parseFloat(stake ?? '') > 66.6, `stake is ${stake}`);
  await waitForText(page, '#rounds td:first-child', new RegExp(`^${Number(height) + 2}$`));
  await waitForText(page, '#latency-chart', /latency: [\d.,]+ ms/);
  await waitForText(page, '#interval-chart', /interval: [\d.]+ s/);
  await waitForText(page, '#validator-count', 'Showing 4 of 4');
  await waitForText(page, '#validators td:last-child', /^0$/);
}

async function checkLookups(page: Page, devnet: Devnet): Promise<void> {
  const id = randomUUID();
  await devnet.runCommand('transfer', 'send', '--id', id, '--from', 'F0-1', '--to', 'F1-1', '--currency', 'USD', '--amount', '1250', '--reference', MARKUP, '--plaintext-references');
  await submitLookup(page, ` 0/${id.toUpperCase()} `, /settled.*F0-1.*F1-1.*12\.50 USD/);
  assert.equal(await page.locator('#lookup-result dd').last().textContent(), MARKUP);
  assert.equal(await page.locator('#injected').count(), 0);
  const block = (await (await page.request.get(`${devnet.urls[0]}/v1/blocks/1`)).json()) as { hash: string };
  await submitLookup(page, '1', block.hash);
  await submitLookup(page, '999999', /Not found999999/);
  await submitLookup(page, `0 ${randomUUID()}`, /Not found0 /);
  await submitLookup(page, MARKUP, `Not found${MARKUP}`);
}

/** Replaces the registry with one of 2,000 validators, whose firm names and release contain markup. */
async function checkLargeRegistry(page: Page, devnet: Devnet): Promise<void> {
  const firms = Array.from({ length: 60 }, (_, id) => ({ id, name: `${MARKUP} ${id}`, suspended: false }));
  const validators = Array.from({ length: 2000 }, (_, id) => ({ id, firm: id % 60, stake: 1 + id }));
  const releases = [{ release: MARKUP, validators: validators.slice(1).map((validator) => validator.id) }];
  await overrideMembers(page, firms, validators);
  await overrideFields(page, devnet, '/v1/diagnosis', { unreachable_validators: [0] });
  await page.route('**/v1/versions', (route) => route.fulfill({ json: { releases } }));
  await page.reload();
  await waitForText(page, '#validator-count', 'Showing 100 of 2000');
  assert.equal(await page.locator('#firms tbody tr').count(), 60);
  const [id, firmName, , state] = await page.locator('#validators tbody tr:first-child td').allTextContents();
  assert.deepEqual([id, firmName, state], ['0', `${MARKUP} 0`, 'unreachable']);
  assert.equal(await page.locator('#injected').count(), 0);
  await page.fill('#validator-filter', '1500');
  await waitForText(page, '#validator-count', 'Showing 1 of 1');
  await waitForText(page, '#validators tbody', /^1500/);
}

/** Answers the diagnosis as the TLS listener does without an access key. */
async function checkPublicView(page: Page): Promise<void> {
  await page.route('**/v1/diagnosis*', (route) => route.fulfill({ status: 401, json: { code: 'unauthenticated', detail: 'no access key' } }));
  await page.reload();
  await waitForText(page, '#members-notice', 'only to members');
  await waitForText(page, '#state', /^Advancing$/);
  await page.locator('#rounds tbody tr').first().waitFor();
  assert.equal(await page.locator('#validators').isVisible(), false);
}

async function checkConnectorPayment(page: Page, devnet: Devnet): Promise<void> {
  const key = 'Invoice 2027/é';
  const payment = { idempotency_key: key, debit_account: 'F2-1', credit_account: 'F1-1', currency: 'USD', amount: '0.07', remittance: 'secret' };
  const response = await postToConnector(devnet, 2, '/v1/payments', JSON.stringify(payment));
  const { transfer_id: id, position } = (await response.json()) as { transfer_id: string; position: { height: number; index: number } };
  for (const query of [id, key, `2/${key}`, `${position.height}/${position.index}`, `height ${position.height}, index ${position.index}`, JSON.stringify(position)]) {
    await submitLookup(page, '1', 'Hash');
    await submitLookup(page, query, new RegExp(`2/${id}.*settled.*0\\.07 USD.*Encrypted to the two firms`));
  }
}

async function checkSlowLookup(page: Page): Promise<void> {
  await submitLookup(page, '1', 'Hash');
  await page.route('**/v1/transfers/**', () => undefined);
  await submitLookup(page, 'slow', /^Looking upslow$/);
}

async function checkFilterAndFailedPoll(page: Page): Promise<void> {
  const firms = Array.from({ length: 60 }, (_, id) => ({ id, name: `firm-${id}`, suspended: false }));
  await overrideMembers(page, firms, firms.map(({ id }) => ({ id, firm: id, stake: 1 })));
  await page.reload();
  await waitForText(page, '#validator-count', 'Showing 60 of 60');
  await page.fill('#validator-filter', 'irm-1');
  await waitForText(page, '#validator-count', 'Showing 11 of 11');
  await page.fill('#validator-filter', 'firm-1');
  await waitForText(page, '#validator-count', 'Showing 1 of 1');
  await page.evaluate("document.querySelector('.scroll').scrollTop = 200");
  await page.route('**/v1/**', (route) => route.abort());
  await waitForText(page, '#state', 'No answer');
  assert.doesNotMatch(await page.innerText('#causes'), /Error|fetch/);
  await page.unroute('**/v1/**');
  await waitForText(page, '#state', /^Advancing$/);
  assert.deepEqual(await page.evaluate("[document.activeElement.id, document.querySelector('.scroll').scrollTop]"), ['validator-filter', 200]);
}

async function checkPhone(page: Page, devnet: Devnet): Promise<void> {
  await page.setViewportSize({ width: 360, height: 740 });
  await page.goto(`${devnet.urls[0]}/`);
  await waitForText(page, '#validator-count', 'Showing 4 of 4');
  await submitLookup(page, '1', 'Hash');
  const listClipped = "[...document.querySelectorAll('html, .panel, .scroll, td')].filter((element) => element.scrollWidth > element.clientWidth + 1).map((element) => element.textContent)";
  assert.deepEqual(await page.evaluate(listClipped), []);
}

async function checkWarnings(page: Page, devnet: Devnet): Promise<void> {
  const diagnosis = (await (await fetch(`${devnet.urls[0]}/v1/diagnosis`)).json()) as object;
  const resources = [{ name: 'tls_certificate_seconds', remaining: 172_800, capacity: 7_776_000, low: true }];
  await page.route('**/v1/diagnosis*', (route) => route.fulfill({ json: { ...diagnosis, equivocators: [2], resources } }));
  await waitForText(page, '#causes', /validators 2 have signed conflicting.*expires in 2.0 days/);
  await waitForText(page, '#state', 'with warnings');
  await waitForText(page, '#validators tbody tr:first-child', /^2.*equivocated/);
}

async function checkFrozenValidator(page: Page, devnet: Devnet): Promise<void> {
  await waitForText(page, '#throughput-chart', 'entries/s');
  assert.match(await page.title(), /^Advancing/);
  await runWhileFrozen(devnet, [0], async () => {
    await page.locator('#state', { hasText: 'No answer' }).waitFor({ timeout: 5000 });
    assert.match(await page.title(), /^No answer/);
    for (const chart of ['throughput', 'interval']) await waitForText(page, `#${chart}-chart`, 'no current data');
    for (const selector of ['#charts', '#rounds-panel', '#validators', '#summary .panel']) await page.locator(`${selector}.stale`).first().waitFor();
  });
  await waitForText(page, '#state', /^Advancing$/);
}

async function checkQuorumWarning(page: Page, devnet: Devnet): Promise<void> {
  await runWhileFrozen(devnet, [1], async () => {
    await waitForText(page, '#causes', /73.8% of stake is reachable, and blocks stop if another 7.\d+% is lost.*Unreachable: .*firm-1/);
    await waitForText(page, '#state', 'Quorum at risk');
  });
  await waitForText(page, '#state', /^Advancing$/);
}

/** Submits one transfer for each of `ids` to validator 0. A payment file would wait for its marker's block first. */
async function sendTransfers({ directory, urls }: Devnet, ids: string[]): Promise<void> {
  const [transactionCount, timeoutMs] = [3, 120_000];
  const network = parseGenesis({ ...(JSON.parse(readFileSync(join(directory, 'genesis.json'), 'utf8')) as object), state: undefined });
  const secretKey = parseSecretKey(readFileSync(join(directory, 'firms/0/payment.pem'), 'utf8'));
  const client = new Client(network, urls.slice(0, 1));
  await Promise.all(Array.from({ length: transactionCount }, async (_, part) => {
    const transfers = ids.filter((_, index) => index % transactionCount === part).map((id) => ({ id, debit_account: 'F0-1', credit_account: 'F1-1', currency: 'USD', amount: '1' }));
    const outcomes = await client.submitTransaction(signTransaction(network, secretKey, { firm: 0, expiryMs: Date.now() + timeoutMs, transfers }), AbortSignal.timeout(timeoutMs));
    assert(outcomes.every(({ status }) => status === 'settled'));
  }));
}

async function checkTemporaryHalt(page: Page, devnet: Devnet): Promise<void> {
  const ids = Array.from({ length: 2001 }, () => randomUUID());
  await waitForText(page, '#throughput-chart', 'entries/s');
  const { payment } = await runWhileFrozen(devnet, [2, 3], async () => {
    for (const chart of ['throughput', 'interval', 'latency']) await waitForText(page, `#${chart}-chart`, /no block for \d+ s/);
    await waitForText(page, '#state', 'Not advancing');
    const payment = sendTransfers(devnet, ids);
    await waitForText(page, '#summary', /Pending at this validator2001/);
    await submitLookup(page, ids[0] ?? '', 'pending');
    return { payment };
  });
  await payment;
  await waitForText(page, '#lookup-result', 'settled');
  await waitForText(page, '#throughput-chart', 'entries/s');
  // The longest horizontal step of the throughput's line is the halt, and lies on the zero line.
  const points = (await page.getAttribute('#throughput-chart polyline', 'points'))?.split(' ').map((point) => point.split(',').map(Number)) ?? [];
  const steps = points.slice(1).map(([x = 0, y], index) => ({ width: x - (points[index]?.[0] ?? 0), ys: [points[index]?.[1], y] }));
  const zero = Number(await page.locator('#throughput-chart line').first().getAttribute('y1'));
  assert.deepEqual(steps.sort((a, b) => b.width - a.width)[0]?.ys, [zero, zero]);
  assert((await page.locator('#interval-chart polyline').count()) > 1, 'the line of the block interval crosses the halt');
}

async function checkHalt(page: Page, devnet: Devnet): Promise<void> {
  const [own, ...peers] = readManifest(devnet).validators;
  assert(own);
  for (const peer of peers) process.kill(peer.pid, 'SIGKILL');
  await waitForText(page, '#state', 'Not advancing');
  await waitForText(page, '#causes', /of stake is reachable, and a block needs more than two thirds.*Unreachable: /);
  await page.fill('#validator-filter', 'unreachable');
  await waitForText(page, '#validator-count', 'Showing 3 of 3');
  process.kill(own.pid, 'SIGKILL');
  await waitForText(page, '#causes', 'The validator does not answer.');
  await waitForText(page, '#throughput-chart', 'no current data');
  assert.doesNotMatch(await page.innerText('#causes'), /Error|fetch/);
}

test('console', { timeout: 240_000 }, async (context) => {
  const browser = await launchBrowser(context);
  await runWithDevnet(['--validators', '4', '--round-interval', '500ms', '--connectors'], context.signal, async (devnet) => {
    const runPageTest = (name: string, check: (page: Page, devnet: Devnet) => Promise<void>): Promise<void> =>
      context.test(name, async (subtest) => {
        const page = await browser.newPage();
        subtest.after(() => page.close());
        const violations: string[] = [];
        page.on('pageerror', (error) => violations.push(error.message));
        page.on('console', (message) => {
          if (/Content Security Policy|Trusted/.test(message.text())) violations.push(message.text());
        });
        page.on('request', (request) => {
          const isOwnRead = request.method() === 'GET' && request.url().startsWith(`${devnet.urls[0]}/`);
          if (!isOwnRead) violations.push(`${request.method()} ${request.url()}`);
        });
        await page.goto(devnet.consoleUrl);
        await check(page, devnet);
        assert.deepEqual(violations, []);
      });
    await runPageTest('shows live rounds, charts and validators', checkRounds);
    await runPageTest('looks up blocks and transfers, and shows a reference as text', checkLookups);
    await runPageTest('lists 2,000 validators, and shows names as text', checkLargeRegistry);
    await runPageTest('shows only public data without a credential', checkPublicView);
    await runPageTest('finds a connector payment by its ID, key and position', checkConnectorPayment);
    await runPageTest('clears the previous result while a lookup loads', checkSlowLookup);
    await runPageTest('filters by a whole firm name, and keeps focus and scroll position through a failed poll', checkFilterAndFailedPoll);
    await runPageTest('opens at the root path, and fits a phone', checkPhone);
    await runPageTest('shows equivocators and resources that run out', checkWarnings);
    await runPageTest('shows no figure as current while its validator is frozen', checkFrozenValidator);
    await runPageTest('warns when the quorum is nearly lost', checkQuorumWarning);
    await runPageTest('shows a halt in the charts, counts its pending transfers and follows one', checkTemporaryHalt);
    await runPageTest('explains a halt', checkHalt);
  });
});
