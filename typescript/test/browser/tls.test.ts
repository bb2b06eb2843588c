import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { chmodSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { test } from 'node:test';
import type { Browser, Page } from 'playwright-core';
import { runWithDevnet, type Devnet } from '../live/devnet.js';
import { launchBrowser, readManifest, runWhileFrozen, submitLookup, waitForText } from './page.js';

/** Calls `callback` with the origin of an observer of validator 0 that serves TLS. */
async function runWithTlsObserver(devnet: Devnet, callback: (origin: string) => Promise<void>): Promise<void> {
  const options = { cwd: devnet.directory, stdio: 'ignore' } as const;
  const binary = readManifest(devnet).validators[0]?.command[0] ?? '';
  execFileSync('openssl', 'req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -keyout tls.key -out tls.crt'.split(' '), options);
  chmodSync(join(devnet.directory, 'tls.key'), 0o600);
  execFileSync(binary, 'keys certificate --access-key firms/1/access.pem --out access.crt'.split(' '), options);
  writeFileSync(join(devnet.directory, 'observer.json'), JSON.stringify({
    format_version: 1, genesis_file: 'genesis.json', data_directory: 'observer-data', api_address: '127.0.0.1:0',
    tls_certificate_file: 'tls.crt', tls_key_file: 'tls.key', observer: { validators: [devnet.urls[0]], firm: 0 },
  }));
  const child = spawn(binary, ['node', 'run', '--config', 'observer.json'], { cwd: devnet.directory, stdio: ['ignore', 'ignore', 'pipe'] });
  try {
    let address: string | undefined;
    for await (const line of createInterface({ input: child.stderr })) {
      if ((address = /api_address\W+(127\.0\.0\.1:\d+)/.exec(line)?.[1])) break;
    }
    assert(address, 'the observer has exited before its start');
    child.stderr.resume();
    await callback(`https://${address}`);
  } finally {
    if (child.kill('SIGKILL')) await once(child, 'exit');
  }
}

async function openConsole(browser: Browser, origin: string, certificate?: { certPath: string; keyPath: string }): Promise<Page> {
  const page = await browser.newPage({ ignoreHTTPSErrors: true, clientCertificates: certificate ? [{ origin, ...certificate }] : [] });
  page.setDefaultTimeout(60_000);
  await page.goto(`${origin}/console/`);
  await waitForText(page, '#state', 'Advancing');
  return page;
}

test('the console over TLS shows the public and a member only their own data', { timeout: 300_000 }, async (context) => {
  const browser = await launchBrowser(context);
  await runWithDevnet(['--validators', '4', '--round-interval', '500ms'], context.signal, (devnet) => runWithTlsObserver(devnet, async (origin) => {
    const [ownId, otherId] = [randomUUID(), randomUUID()];
    for (const [id, payee] of [[ownId, 'F1-1'], [otherId, 'F2-1']] as const) {
      await devnet.runCommand('transfer', 'send', '--id', id, '--from', 'F3-1', '--to', payee, '--currency', 'USD', '--amount', '1');
    }
    const visitor = await openConsole(browser, origin);
    await waitForText(visitor, '#members-notice', 'only to members and the operator');
    await submitLookup(visitor, '1', /Block1Hash/);
    await submitLookup(visitor, `3/${ownId}`, 'Not found');
    await waitForText(visitor, '#lookup-scope', 'Transfers are shown only to members');

    const member = await openConsole(browser, origin, { certPath: join(devnet.directory, 'access.crt'), keyPath: join(devnet.directory, 'firms/1/access.pem') });
    await waitForText(member, '#validator-count', 'Showing 4 of 4');
    await submitLookup(member, ownId, /Statussettled.*Credit accountF1-1/);
    await submitLookup(member, otherId, 'Not found');
    await waitForText(member, '#lookup-scope', "Another firm's payment is found only");
    await submitLookup(member, 'F2-1', 'Not found');
    await submitLookup(member, 'F1-1', 'Balance');
    await runWhileFrozen(devnet, [0], async () => {
      await waitForText(member, '#state', 'Not advancing');
      await waitForText(member, '#lookup-result', /ledger is not current/);
      assert.doesNotMatch(await member.innerText('#lookup-result'), /Balance/);
    });
  }));
});
