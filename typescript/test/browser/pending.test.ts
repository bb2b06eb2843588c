import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Page } from 'playwright-core';
import { runWithDevnet, type Devnet } from '../live/devnet.js';
import { launchBrowser, readManifest, runWhileFrozen, submitLookup, waitForText } from './page.js';

const WAIT_TIMEOUT_MS = 60_000;
const BALANCE = 100_000_000;

/** Runs `reservation create` or `queue send`, and returns the transfer's ID. */
async function startTransfer(devnet: Devnet, command: string, account: string, amount: number, durationSeconds: number, ...flags: string[]): Promise<string> {
  const [id, deadline] = [randomUUID(), new Date(Date.now() + 1000 * durationSeconds).toISOString()];
  await devnet.runCommand(...command.split(' '), '--id', id, '--from', account, '--to', 'F3-1', '--currency', 'USD', '--amount', String(amount), '--until', deadline, ...flags);
  return id;
}

async function checkReservations(page: Page, devnet: Devnet, firm: number): Promise<void> {
  const account = `F${firm}-1`;
  const released = await startTransfer(devnet, 'reservation create', `F${firm}-3`, 5, 10);
  const id = await startTransfer(devnet, 'reservation create', account, 1250, 600);
  await submitLookup(page, account, /Balance1000000\.00 USD.*Reserved12\.50 USD.*Available999987\.50 USD.*Queued payments0 at/);
  await submitLookup(page, id, /Statusreserved: the amount is held.*Kindreservation.*Deadline\d{4}-/);
  await devnet.runCommand('reservation', 'post', '--firm', String(firm), '--amount', '1000', id);
  await waitForText(page, '#lookup-result', /Statussettled, after it was reserved.*Endingpost 3\/.*Settled amount10\.00 USD.*Amount12\.50 USD/);
  const [, postPosition = ''] = /Ending\s+post \S+ at (block \d+, index \d+)/.exec(await page.innerText('#lookup-result')) ?? [];
  await submitLookup(page, postPosition, new RegExp(`Statussettled.*Kindpost.*Reservation${firm}/${id}`));
  await submitLookup(page, released, /Statustimed_out, after it was reserved.*Endingrelease by the ledger at block \d+, index \d+Kind/);
}

async function checkQueue(page: Page, devnet: Devnet, firm: number): Promise<void> {
  const account = `F${firm}-2`;
  const low = await startTransfer(devnet, 'queue send', account, BALANCE + 2, 300, '--priority', 'low');
  const urgent = await startTransfer(devnet, 'queue send', account, BALANCE + 1, 600, '--priority', 'urgent');
  const expectedQueue = new RegExp(`Queued payments2 at height \\d+${account}, urgent1000000\\.01 USD.*${urgent}${account}, low.*${low}`);
  await submitLookup(page, account, expectedQueue);
  await submitLookup(page, `F${firm}`, new RegExp(`queue of firm ${firm}${expectedQueue.source}`));
  const [, queueHeight] = /2 at height (\d+)/.exec(await page.innerText('#lookup-result')) ?? [];
  await page.locator('#lookup-result dd', { hasText: urgent }).selectText();
  await waitForText(page, '#lookup-result', new RegExp(`2 at height (?!${queueHeight}F)\\d+F`));
  assert.match(await page.evaluate('String(getSelection())'), new RegExp(urgent));
  await devnet.runCommand('queue', 'cancel', '--firm', String(firm), low);
  await waitForText(page, '#lookup-result', 'Queued payments1 at');
  await submitLookup(page, low, /Statuscancelled, after it was queued.*Endingcancellation/);
  await submitLookup(page, urgent, /Statusqueued: no money is held.*Priorityurgent/);
  await devnet.runCommand('transfer', 'send', '--from', 'F3-2', '--to', account, '--currency', 'USD', '--amount', '1');
  await waitForText(page, '#lookup-result', /Statussettled, after it was queued.*Endingsettlement by the ledger/);
}

async function checkMessage(page: Page, devnet: Devnet, firm: number): Promise<void> {
  const [paymentId, id] = [randomUUID(), randomUUID()];
  await devnet.runCommand('transfer', 'send', '--id', paymentId, '--from', `F${firm}-4`, '--to', 'F3-1', '--currency', 'USD', '--amount', '1');
  await devnet.runCommand('recall', 'send', '--firm', String(firm), '--id', id, paymentId);
  await submitLookup(page, id, /Statusdelivered.*Kindmessage, which moves no moneyRecipientfirm 3Content/);
}

async function checkReturn(page: Page, devnet: Devnet, firm: number): Promise<void> {
  const [paymentId, id] = [randomUUID(), randomUUID()];
  await devnet.runCommand('transfer', 'send', '--id', paymentId, '--from', `F${firm}-5`, '--to', 'F3-1', '--currency', 'USD', '--amount', '500');
  await page.route('**/trace*', (route) => route.abort());
  await submitLookup(page, paymentId.replaceAll('-', '').toUpperCase(), /Statussettled.*TraceThe validator does not answer/);
  await page.unrouteAll();
  await waitForText(page, '#lookup-result', /StatussettledPosition[^A-Z]*Time.*Proposed/);
  await devnet.runCommand('transfer', 'return', '--firm', String(firm), '--id', id, '--amount', '200', paymentId);
  await waitForText(page, '#lookup-result', /Statussettled.*Returned2\.00 USD.*Amount5\.00 USD/);
  await submitLookup(page, id, new RegExp(`Kindreturn.*Return of${firm}/${paymentId}`));
}

async function checkAvailableFunds(page: Page): Promise<void> {
  await submitLookup(page, 'F0-999999', 'Not found');
  assert.match(await page.innerText('#lookup-scope'), /^(?!.*may be pending).*No such block, position, firm or account/);
  const account = { currency: 'USD', balance: '900', credit_limit: '5000', reserved: '200', height: 1 };
  for (const [suspended, expected] of [[false, /Available7\.00 USD/], [true, /Availablenone, because the firm is suspended/]] as const) {
    await page.route('**/v1/accounts/F0-7*', (route) => route.fulfill({ json: { ...account, suspended } }));
    await submitLookup(page, 'F0-7', expected);
  }
  await page.unrouteAll();
}

async function checkRestartInHalt(page: Page, devnet: Devnet): Promise<void> {
  const [validator] = readManifest(devnet).validators;
  assert(validator);
  await runWhileFrozen(devnet, [1, 2], async () => {
    process.kill(validator.pid, 'SIGKILL');
    const isAnswering = (): Promise<boolean> => fetch(`${validator.api_url}/healthz`).then(() => true, () => false);
    while (await isAnswering()) await sleep(100);
    const [executable = '', ...args] = validator.command;
    const child = spawn(executable, args, { stdio: 'ignore' });
    try {
      while (!(await isAnswering())) await sleep(100);
      await page.reload();
      await waitForText(page, '#state', 'No quorum reachable');
      await waitForText(page, '#validators tbody', /^1unreachable2unreachable0reachable.*3reachable/);
      await waitForText(page, '#firms', 'firm-1');
      await waitForText(page, '#summary', 'Blocks behindunknown');
    } finally {
      if (child.kill('SIGKILL')) await once(child, 'exit');
    }
  });
}

test('the console shows pending transfers, at a validator and at an observer', { timeout: 600_000 }, async (context) => {
  const browser = await launchBrowser(context);
  await runWithDevnet(['--validators', '4', '--round-interval', '500ms', '--observers', '1'], context.signal, async (devnet) => {
    const page = await browser.newPage();
    const errors: Error[] = [];
    page.on('pageerror', (error) => errors.push(error));
    page.setDefaultTimeout(WAIT_TIMEOUT_MS);
    const nodes = { Observer: `${readManifest(devnet).observers[0]?.api_url}/console/`, Validator: devnet.consoleUrl };
    for (const [firm, [name, url]] of Object.entries(nodes).entries()) {
      await page.goto(url);
      await waitForText(page, '#summary', name);
      await waitForText(page, '#validator-count', 'Showing 4 of 4');
      await context.test(`${name}: reservations and funds`, () => checkReservations(page, devnet, firm));
      await context.test(`${name}: queues`, () => checkQueue(page, devnet, firm));
      await context.test(`${name}: messages`, () => checkMessage(page, devnet, firm));
      await context.test(`${name}: latency`, () => waitForText(page, '#latency-chart', /latency: [\d.,]+ ms/));
      await context.test(`${name}: returns`, () => checkReturn(page, devnet, firm));
    }
    await context.test('available funds are those of the commands', () => checkAvailableFunds(page));
    await context.test('a validator that restarts in a halt shows who is unreachable', () => checkRestartInHalt(page, devnet));
    assert.deepEqual(errors, []);
  });
});
