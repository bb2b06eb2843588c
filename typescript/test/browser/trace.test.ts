import { randomUUID } from 'node:crypto';
import { test } from 'node:test';
import { runWithDevnet } from '../live/devnet.js';
import { launchBrowser, readManifest, runWhileFrozen, submitLookup, waitForText } from './page.js';

test("the console shows a transfer's stages and the cause of its wait", { timeout: 300_000 }, async (context) => {
  const browser = await launchBrowser(context);
  await runWithDevnet(['--validators', '4', '--round-interval', '500ms', '--observers', '1'], context.signal, async (devnet) => {
    const page = await browser.newPage();
    page.setDefaultTimeout(60_000);
    const observerUrl = readManifest(devnet).observers[0]?.api_url ?? '';
    const sendTransfer = (id: string, url: string): Promise<unknown> => devnet.runCommand('transfer', 'send', '--node', url, '--id', id, '--from', 'F0-1', '--to', 'F3-1', '--currency', 'USD', '--amount', '1');
    const [observedId, delayedId] = [randomUUID(), randomUUID()];

    await sendTransfer(observedId, observerUrl);
    await page.goto(`${observerUrl}/console/`);
    await submitLookup(page, observedId, /Accepted[^A-Y]+T[^A-Y]+Proposed.*Applied.*Answered.*This is an observer/);

    await page.goto(devnet.consoleUrl);
    const { sent } = await runWhileFrozen(devnet, [1, 2], async () => {
      const sending = sendTransfer(delayedId, devnet.urls[0] ?? '');
      await submitLookup(page, delayedId, /Statuspending.*Accepted.*Delaylost_quorum, .*% of stake/);
      return { sent: sending };
    });
    await sent;
    await waitForText(page, '#lookup-result', /Statussettled.*Accepted.*\(\+0\.000 s\)Batched.*Proposed.*Applied.*Delaylost_quorum/);
  });
});
