import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { randomUUID } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { chromium, type Page } from 'playwright-core';
import { runWithDevnet, type Devnet } from '../live/devnet.js';

const MARKUP = '<img id="injected" src="x" onerror="document.title=1"><b>é</b>';

async function waitForText(page: Page, selector: string, text: string | RegExp): Promise<void> {
  await page.locator(selector).filter({ hasText: text }).first().waitFor();
}

async function submitLookup(page: Page, query: string, expected: string | RegExp): Promise<void> {
  await page.fill('#lookup-query', query);
  await page.press('#lookup-query', 'Enter');
  await waitForText(page, '#lookup-result', expected);
}

async function checkRounds(page: Page): Promise<void> {
  await waitForText(page, '#state', /^Advancing$/);
  const latestRow = page.locator('#rounds tbody tr').first();
  await latestRow.waitFor();
  const [height, , , , seats, stake] = await latestRow.locator('td').allTextContents();
  const genesis = await page.request.get(new URL('/v1/genesis', page.url()).href);
  const { parameters } = (await genesis.json()) as { parameters: { committee_threshold: number } };
  assert(Number(seats) >= parameters.committee_threshold, `seats is ${seats}`);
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
  await submitLookup(page, ` 0/${id.toUpperCase()} `, /settled.*F0-1.*F1-1.*1250/);
  assert.equal(await page.locator('#lookup-result dd').last().textContent(), MARKUP);
  assert.equal(await page.locator('#injected').count(), 0);
  const block = (await (await page.request.get(`${devnet.urls[0]}/v1/blocks/1`)).json()) as { hash: string };
  await submitLookup(page, '1', block.hash);
  await submitLookup(page, '999999', 'no block 999999');
  await submitLookup(page, `0 ${randomUUID()}`, 'not_found');
  await submitLookup(page, MARKUP, 'Expected a block height');
}

/** Replaces the registry with one of 2,000 validators, whose firm names and release contain markup. */
async function checkLargeRegistry(page: Page): Promise<void> {
  const firms = Array.from({ length: 60 }, (_, id) => ({ id, name: `${MARKUP} ${id}`, suspended: false }));
  const validators = Array.from({ length: 2000 }, (_, id) => ({ id, firm: id % 60, stake: 1 + id }));
  const releases = [{ release: MARKUP, validators: validators.slice(1).map((validator) => validator.id) }];
  await page.route('**/v1/registry*', (route) => route.fulfill({ json: { firms, validators } }));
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

async function checkHalt(page: Page, devnet: Devnet): Promise<void> {
  const { validators } = JSON.parse(readFileSync(join(devnet.directory, 'devnet.json'), 'utf8')) as { validators: { pid: number }[] };
  const [own, ...peers] = validators;
  assert(own);
  for (const peer of peers) process.kill(peer.pid, 'SIGKILL');
  await waitForText(page, '#state', 'Not advancing');
  await waitForText(page, '#causes', /of stake is reachable, and a block needs more than two thirds.*Unreachable: /);
  await page.fill('#validator-filter', 'unreachable');
  await waitForText(page, '#validator-count', 'Showing 3 of 3');
  process.kill(own.pid, 'SIGKILL');
  await waitForText(page, '#causes', 'The validator does not answer');
}

test('console', { timeout: 180_000 }, async (context) => {
  const browser = await chromium.launch({ executablePath: execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim() });
  context.after(() => browser.close());
  await runWithDevnet(['--validators', '4', '--round-interval', '500ms'], context.signal, async (devnet) => {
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
    await runPageTest('explains a halt', checkHalt);
  });
});
