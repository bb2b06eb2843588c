// The page's clock stands still unless a test sets it, and its requests have no timeout. So no result depends on the
// host's speed: a test waits for a state that a correct page reaches and keeps, and a faulty page never reaches.
import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Page } from 'playwright-core';
import { runWithDevnet, type Devnet } from '../live/devnet.js';
import { launchBrowser, overrideFields, postToConnector, runWhileFrozen, submitLookup, waitForText } from './page.js';

const START_TIME_MS = Date.now();
const WAIT_TIMEOUT_MS = 120_000;
const VALIDATOR_COUNT = 5;
/** No change of stake takes effect during the tests. */
const EPOCH_ROUNDS = 10_000;

async function fetchJson<T>(devnet: Devnet, path: string): Promise<T> {
  for (;;) {
    const response = await fetch(`${devnet.urls[0]}${path}`);
    if (response.status !== 503) return (await response.json()) as T;
    await sleep(100);
  }
}

/** Repeats a request until its answer matches `finalPattern`, and returns that match. */
async function postUntilFinal(devnet: Devnet, firm: number, path: string, body: string, finalPattern: RegExp): Promise<RegExpExecArray> {
  for (;;) {
    const response = await postToConnector(devnet, firm, path, body);
    const text = await response.text();
    const match = finalPattern.exec(text);
    if (match) return match;
    assert(response.status === 503 || /PDNG|"pending"/.test(text), text);
    await sleep(100);
  }
}

function formatAgent(element: string, firm: number): string {
  return `<${element}><FinInstnId><BICFI>DV0${firm}US00</BICFI></FinInstnId></${element}>`;
}

function buildDocument(name: string, root: string, transaction: string): string {
  const header = `<MsgId>${randomUUID().slice(0, 8)}</MsgId><CreDtTm>${new Date().toISOString()}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>`;
  return `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:${name}"><${root}><GrpHdr>${header}</GrpHdr>${transaction}</${root}></Document>`;
}

/** Returns a pacs.008 from firm 2 to firm 1. */
function buildPayment(reference: string, minorUnits: bigint): string {
  const amount = `<IntrBkSttlmAmt Ccy="USD">${minorUnits / 100n}.${String(minorUnits % 100n).padStart(2, '0')}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>`;
  const parties = `<Dbtr><Nm>Payer</Nm></Dbtr>${formatAgent('DbtrAgt', 2)}${formatAgent('CdtrAgt', 1)}<Cdtr><Nm>Payee</Nm></Cdtr>`;
  return buildDocument('pacs.008.001.09', 'FIToFICstmrCdtTrf', `<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId>${reference}</PmtId>${amount}${parties}</CdtTrfTxInf>`);
}

/** Returns the message's position as the console writes it. */
async function sendMessage(devnet: Devnet, firm: number, message: string, expectedStatus: 'ACSC' | 'RJCT', resubmission = 0): Promise<string> {
  const path = `/v1/iso20022${resubmission > 0 ? `?resubmission=${resubmission}` : ''}`;
  const [, height, index] = await postUntilFinal(devnet, firm, path, message, new RegExp(`<TxSts>${expectedStatus}<.*<ClrSysRef>(\\d+)-(\\d+)<`, 's'));
  return `block ${height}, index ${index}`;
}

async function sendPayment(devnet: Devnet, key: string): Promise<void> {
  const payment = { idempotency_key: key, debit_account: 'F3-1', credit_account: 'F1-1', currency: 'USD', amount: '0.07' };
  await postUntilFinal(devnet, 3, '/v1/payments', JSON.stringify(payment), /"settled"/);
}

async function getBalance(devnet: Devnet, account: string): Promise<bigint> {
  return BigInt((await fetchJson<{ balance: string }>(devnet, `/v1/accounts/${account}`)).balance);
}

/** Adds one minor unit to `account`. */
async function creditAccount(devnet: Devnet, account: string): Promise<void> {
  await devnet.runCommand('transfer', 'send', '--from', 'F4-1', '--to', account, '--currency', 'USD', '--amount', '1', '--timeout', '0');
}

async function applyProposal(devnet: Devnet, ...actions: string[]): Promise<void> {
  const proposalFile = `${randomUUID()}.json`;
  await devnet.runCommand('governance', 'propose', '--timeout', '0', '--out', proposalFile, ...actions.flatMap((action) => ['--action', action]));
  const approvalFiles = Array.from({ length: VALIDATOR_COUNT }, (_, firm) => `${firm}-${proposalFile}`);
  for (const [firm, file] of approvalFiles.entries()) await devnet.runCommand('governance', 'sign', proposalFile, '--firm', String(firm), '--out', file);
  await devnet.runCommand('governance', 'submit', proposalFile, ...approvalFiles, '--firm', '0', '--timeout', '0');
}

/** Leaves each later request that matches `pattern` without an answer, and returns once one is open. */
async function blockRequests(page: Page, pattern: string): Promise<void> {
  await new Promise((resolve) => void page.route(pattern, resolve));
}

async function checkResubmission(page: Page, devnet: Devnet): Promise<void> {
  const uetr = randomUUID();
  const message = buildPayment(`<UETR>${uetr}</UETR>`, (await getBalance(devnet, 'F2-0')) + 1n);
  const firstPosition = await sendMessage(devnet, 2, message, 'RJCT');
  await submitLookup(page, uetr, `Statusrejected: insufficient_fundsPosition${firstPosition}`);
  const secondPosition = await sendMessage(devnet, 2, message, 'RJCT', 1);
  await creditAccount(devnet, 'F2-0');
  const position = await sendMessage(devnet, 2, message, 'ACSC', 2);
  const expected = new RegExp(`StatussettledPosition${position}.*Earlier attempt2/${uetr} at ${firstPosition}, rejected.*Earlier attempt.* at ${secondPosition}, rejected`);
  await waitForText(page, '#lookup-result', expected);
  const [, settledId] = /Transfer\s+2\/(\S+)/.exec(await page.innerText('#lookup-result')) ?? [];
  await submitLookup(page, firstPosition, expected);
  await submitLookup(page, secondPosition, new RegExp(`Matched asposition \\(${secondPosition}\\).*${expected.source}`));
  await page.route('**/rejections*', (route) => route.fulfill({ json: { next: '0', has_more: true, transfers: [] } }));
  await submitLookup(page, secondPosition, /Statusrejected.*This is a resubmission, and a later one may have settled/);

  // Only the marker shows an attempt that another connector holds, or that has expired.
  await page.route(`**/v1/transfers/2/${settledId}*`, (route) => route.fulfill({ status: 404, json: { code: 'not_found', height: 1 } }));
  await submitLookup(page, uetr, `2/${settledId}Statusunknown: this resubmission was announced`);
  await page.unrouteAll();
  await waitForText(page, '#lookup-result', expected);

  // The payee may read only the attempt that settled.
  await page.route((url) => url.pathname.startsWith('/v1/transfers/2/') && !url.pathname.endsWith(`/${settledId}`), (route) => route.fulfill({ status: 403, json: { code: 'forbidden' } }));
  await submitLookup(page, uetr, new RegExp(`StatussettledPosition${position}Time[^E]*Kind`));
}

async function checkRetriedRow(page: Page, devnet: Devnet): Promise<void> {
  const id = randomUUID();
  writeFileSync(join(devnet.directory, 'row.csv'), `id,from,to,currency,amount_minor\n${id},F0-2,F1-1,USD,${(await getBalance(devnet, 'F0-2')) + 1n}\n`);
  const payFile = (...flags: string[]): Promise<string> => devnet.runCommand('transfer', 'send', '--file', 'row.csv', '--results', 'results.csv', '--timeout', '0', ...flags);
  await assert.rejects(payFile());
  await submitLookup(page, id, 'Statusrejected: insufficient_funds');
  await creditAccount(devnet, 'F0-2');
  await payFile('--retry-rejected');
  await waitForText(page, '#lookup-result', new RegExp(`Statussettled.*Earlier attempt0/${id}`));
}

async function checkMessageKeys(page: Page, devnet: Devnet): Promise<void> {
  await creditAccount(devnet, 'F2-0');
  const position = await sendMessage(devnet, 2, buildPayment('<TxId>TX-é</TxId>', 1n), 'ACSC');
  await submitLookup(page, 'TX-é', `Matched asTxId TX-é of firm 2`);
  await waitForText(page, '#lookup-result', `StatussettledPosition${position}`);
  const original = `<OrgnlClrSysRef>${position.match(/\d+/g)?.join('-')}</OrgnlClrSysRef><RtrdIntrBkSttlmAmt Ccy="USD">0.01</RtrdIntrBkSttlmAmt>`;
  const transaction = `<TxInf><RtrId>RETURN-A</RtrId>${original}${formatAgent('InstgAgt', 1)}${formatAgent('InstdAgt', 2)}<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>`;
  const returnPosition = await sendMessage(devnet, 1, buildDocument('pacs.004.001.10', 'PmtRtr', transaction), 'ACSC');
  await submitLookup(page, '1/RETURN-A', new RegExp(`RtrId RETURN-A of firm 1.*StatussettledPosition${returnPosition}`));
  await submitLookup(page, 'E1', 'Not found');
  await waitForText(page, '#lookup-scope', /Not searched: the TxId of a message with a UETR.*EndToEndId/);
}

async function checkExpiredGroup(page: Page, devnet: Devnet): Promise<void> {
  const buildLeg = (key: string, debit: string): object => ({ idempotency_key: key, debit_account: debit, credit_account: 'F1-1', currency: 'USD', amount: '11.00' });
  const group = { expiry_ms: START_TIME_MS - 60_000, legs: [buildLeg('deal-a', 'F3-1'), buildLeg('deal-b', 'F3-2')] };
  await postUntilFinal(devnet, 3, '/v1/groups', JSON.stringify(group), /"group_expired"/);
  await submitLookup(page, 'deal-b', /Statusrefused: group_expired.*Kindmarker.*Debit accountF3-2$/);
  assert.doesNotMatch(await page.innerText('#lookup-scope'), /later attempt/);
}

async function checkLaterPayment(page: Page, devnet: Devnet): Promise<void> {
  await submitLookup(page, 'later', 'Not found');
  await sendPayment(devnet, 'later');
  await waitForText(page, '#lookup-result', 'Statussettled');

  await page.route('**/v1/transfers/**', (route) => route.fulfill({ status: 404, json: { code: 'not_found', height: 1, stale_ms: 9000 } }));
  await submitLookup(page, 'later', 'Not found');
  await waitForText(page, '#lookup-scope', /up to height 1\. This validator is not current.*may be pending at another validator/);
  await page.unrouteAll();
  await waitForText(page, '#lookup-result', 'Statussettled');
}

async function checkKeyThatIsAPosition(page: Page, devnet: Devnet): Promise<void> {
  const output = await devnet.runCommand('transfer', 'send', '--from', 'F0-1', '--to', 'F1-1', '--currency', 'USD', '--amount', '1', '--timeout', '0', '--json');
  const { height, index } = (JSON.parse(output) as { position: { height: number; index: number } }).position;
  const key = `${height}-${index}`;
  await submitLookup(page, key, `Matched asposition (block ${height}, index ${index})`);
  await waitForText(page, '#lookup-scope', /^Searched up to height \d+\. A payment that has this text as its key would be shown too\.$/);
  await sendPayment(devnet, key);
  await waitForText(page, '#lookup-result', new RegExp(`Matched asposition.*Matched asidempotency key ${key} of firm 3`));
}

async function checkSearchedHeight(page: Page, devnet: Devnet): Promise<void> {
  await overrideFields(page, devnet, '/v1/status', { height: 1 });
  await page.reload();
  await submitLookup(page, '2', 'Hash');
  await waitForText(page, '#lookup-scope', 'Searched up to height 2.');
}

async function checkPendingLookupFades(page: Page): Promise<void> {
  await page.route('**/v1/transfers/0/**', (route) => route.fulfill({ json: { firm: 0, id: 'ID', status: 'pending' } }));
  await submitLookup(page, randomUUID(), 'Statuspending');
  assert.equal(await page.locator('#lookup-result.stale').count(), 0);
  await blockRequests(page, '**/v1/transfers/**');
  await page.clock.setFixedTime(START_TIME_MS + 3000);
  await page.locator('#lookup-result.stale').waitFor();
}

async function checkHiddenTitle(page: Page, route: 'status' | 'diagnosis'): Promise<void> {
  await waitForText(page, '#summary', 'Height');
  await page.evaluate("Object.defineProperty(document, 'hidden', { value: true })");
  await blockRequests(page, `**/v1/${route}*`);
  assert.doesNotMatch(await page.title(), /^No answer/);
  await page.clock.setFixedTime(START_TIME_MS + 3000);
  await waitForText(page, '#state', 'No answer');
  assert.match(await page.title(), /^No answer/);
}

async function checkLookupDuringCatchUp(page: Page): Promise<void> {
  await page.route(/\/v1\/(status|registry)/, (route) => route.fulfill({ status: 503, json: { code: 'catching_up', detail: 'this validator has not caught up' } }));
  await page.reload();
  await submitLookup(page, '1', /Not searched1.*this validator has not caught up/);
  await page.unrouteAll();
  await waitForText(page, '#lookup-result', 'Hash');
}

async function checkThroughputAfterHalt(page: Page, devnet: Devnet): Promise<void> {
  const [template] = (await fetchJson<{ rounds: object[] }>(devnet, '/v1/rounds?limit=1')).rounds;
  // A halt of 20 s, and its backlog in the second of two blocks that are 313 ms apart.
  const timesMs = [0, 500, 1000, 1500, 2000, 2500, 22_500, 22_813, 23_313, 23_813, 24_313];
  const rounds = timesMs.map((timeMs, index) => ({ ...template, height: index + 1, timestamp_ms: timeMs, entry_count: timeMs === 22_813 ? 3350 : 0 }));
  await overrideFields(page, devnet, '/v1/status', { height: rounds.length });
  await page.route('**/v1/rounds*', (route) => route.fulfill({ json: { rounds } }));
  await page.reload();
  await page.locator('#throughput-chart polyline').waitFor({ state: 'attached' });
  // The axis ends at 1.1 times the peak, which is 3,350 entries in 1,313 ms.
  assert.equal(await page.locator('#throughput-chart text').nth(2).textContent(), '2,810');
}

async function checkLostQuorum(page: Page, devnet: Devnet): Promise<void> {
  const diagnosis = { advancing: true, block_age_ms: 0, total_stake: 300, pending_transfers: 7 };
  await overrideFields(page, devnet, '/v1/status', { stale_ms: 0 });
  for (const [stake, state, cause] of [[171, 'No quorum reachable', 'Only 57%'], [201, 'Quorum at risk', 'at risk: 67%'], [200, 'No quorum reachable', 'Only 66.7%']] as const) {
    await overrideFields(page, devnet, '/v1/diagnosis', { ...diagnosis, reachable_stake: stake });
    await page.reload();
    await waitForText(page, '#causes', cause);
    assert.equal((await page.innerText('#causes')).includes('at risk'), state === 'Quorum at risk');
    assert.equal(await page.innerText('#state'), state);
  }
  await waitForText(page, '#summary', 'Pending at this validator7');
}

async function checkSuspension(page: Page, devnet: Devnet): Promise<void> {
  await waitForText(page, '#firms', 'firm-3');
  await applyProposal(devnet, 'suspend_firm firm=3');
  await waitForText(page, '#firms', '(suspended) firm-3');
  // Before protocol version 2, another operation can fill a page that lists no proposal.
  await page.route('**/v1/governance/history*', (route) => route.fulfill({ json: { proposals: [], has_more: true } }));
  await applyProposal(devnet, 'resume_firm firm=3');
  await page.locator('#firms', { hasNotText: 'suspended' }).waitFor();
}

async function checkPendingStakeChange(page: Page, devnet: Devnet): Promise<void> {
  const readStakes = async (): Promise<string[]> => (await page.locator('#validators tbody tr').allInnerTexts()).map((row) => row.split('\t', 3).join(' ')).sort();
  await waitForText(page, '#validator-count', 'Showing 5 of 5');
  const stakes = await readStakes();
  const { validators } = await fetchJson<{ validators: { stake: number }[] }>(devnet, '/v1/registry');
  await applyProposal(devnet, 'remove_validator validator=4', `set_stake validator=3 stake=${Math.floor(1.25 * (validators[3]?.stake ?? 0))}`);
  await page.reload();
  await waitForText(page, '#pending-changes', new RegExp(`From height ${2 * EPOCH_ROUNDS + 1}: remove_validator: validator 4`));
  assert.deepEqual(await readStakes(), stakes);
  await waitForText(page, '#validators tbody tr', /^4firm-4[\d.]+%reachable/);
  await runWhileFrozen(devnet, [4], () => waitForText(page, '#validators tbody tr', /^4firm-4[\d.]+%unreachable/));

  // A ledger that halts after an epoch's last block waits for the next epoch's validators.
  await overrideFields(page, devnet, '/v1/status', { height: EPOCH_ROUNDS, epoch: 0 });
  await page.route('**/v1/epochs/1/snapshot*', (route) => route.fulfill({ json: { epoch: 1, snapshot: { validators: [{ id: 9, firm: 7, stake: 1 }] } } }));
  await waitForText(page, '#validator-count', 'Showing 1 of 1');
  await waitForText(page, '#firms', '(removed) firm 7');
}

test("the console's answers", { timeout: 900_000 }, async (context) => {
  const browser = await launchBrowser(context);
  const flags = ['--validators', String(VALIDATOR_COUNT), '--round-interval', '500ms', '--epoch-rounds', String(EPOCH_ROUNDS), '--connectors'];
  await runWithDevnet(flags, context.signal, async (devnet) => {
    const runPageTest = (name: string, check: (page: Page, devnet: Devnet) => Promise<void>): Promise<void> =>
      context.test(name, async (subtest) => {
        const page = await browser.newPage();
        subtest.after(() => page.close());
        const errors: Error[] = [];
        page.on('pageerror', (error) => errors.push(error));
        page.setDefaultTimeout(WAIT_TIMEOUT_MS);
        await page.clock.setFixedTime(START_TIME_MS);
        await page.addInitScript('AbortSignal.timeout = () => new AbortController().signal');
        await page.goto(devnet.consoleUrl);
        await check(page, devnet);
        assert.deepEqual(errors, []);
      });
    await runPageTest('shows the latest attempt of a resubmitted message', checkResubmission);
    await runPageTest("shows the latest attempt of a payment file's row", checkRetriedRow);
    await runPageTest('finds a TxId and an RtrId, and says what it has not searched', checkMessageKeys);
    await runPageTest('shows the leg of an expired group as the connector does', checkExpiredGroup);
    await runPageTest('repeats a lookup that has found nothing', checkLaterPayment);
    await runPageTest('says that it has read a key as a position', checkKeyThatIsAPosition);
    await runPageTest('has searched at least up to the height of its match', checkSearchedHeight);
    await runPageTest('fades a pending lookup after 3 s without an answer', checkPendingLookupFades);
    for (const route of ['status', 'diagnosis'] as const) {
      await runPageTest(`changes a hidden tab's title after 3 s without a ${route}`, (page) => checkHiddenTitle(page, route));
    }
    await runPageTest('says why it cannot search while the validator catches up', checkLookupDuringCatchUp);
    await runPageTest('shows no rate above the backlog after a halt', checkThroughputAfterHalt);
    await runPageTest('tells a lost quorum from one at risk, and labels pending transfers as local', checkLostQuorum);
    await runPageTest('shows a suspension at the next poll', checkSuspension);
    await runPageTest('shows the stake and validators of the next block, not those of a later epoch', checkPendingStakeChange);
  });
});
