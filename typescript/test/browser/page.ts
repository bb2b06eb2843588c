import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import type { TestContext } from 'node:test';
import { chromium, type Browser, type Page } from 'playwright-core';
import type { Devnet } from '../live/devnet.js';

export interface Manifest {
  validators: { pid: number; api_url: string; command: string[] }[];
  observers: { api_url: string }[];
  connectors: { url: string; token_file: string }[];
}

export async function launchBrowser(context: TestContext): Promise<Browser> {
  const browser = await chromium.launch({ executablePath: execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim() });
  context.after(() => browser.close());
  return browser;
}

export async function waitForText(page: Page, selector: string, text: string | RegExp): Promise<void> {
  await page.locator(selector).filter({ hasText: text }).first().waitFor();
}

export async function submitLookup(page: Page, query: string, expected: string | RegExp): Promise<void> {
  await page.fill('#lookup-query', query);
  await page.press('#lookup-query', 'Enter');
  await waitForText(page, '#lookup-result', expected);
}

export function readManifest({ directory }: Devnet): Manifest {
  return JSON.parse(readFileSync(join(directory, 'devnet.json'), 'utf8')) as Manifest;
}

/** Calls `callback` while the validators at `indexes` are stopped. */
export async function runWhileFrozen<T>(devnet: Devnet, indexes: number[], callback: () => Promise<T>): Promise<T> {
  const frozen = readManifest(devnet).validators.filter((_, index) => indexes.includes(index));
  for (const { pid } of frozen) process.kill(pid, 'SIGSTOP');
  try {
    return await callback();
  } finally {
    for (const { pid } of frozen) process.kill(pid, 'SIGCONT');
  }
}

export async function postToConnector(devnet: Devnet, firm: number, path: string, body: string): Promise<Response> {
  const connector = readManifest(devnet).connectors[firm];
  assert(connector);
  const headers = { authorization: `Bearer ${readFileSync(connector.token_file, 'utf8').trim()}`, 'content-type': body.startsWith('<') ? 'application/xml' : 'application/json' };
  return fetch(`${connector.url}${path}`, { method: 'POST', headers, body });
}

/** Answers `path` with its present response and `fields`, from now on. A later call takes precedence. */
export async function overrideFields(page: Page, devnet: Devnet, path: string, fields: object): Promise<void> {
  const original = (await (await fetch(`${devnet.urls[0]}${path}?${path === '/v1/diagnosis' ? '' : 'allow_stale=true'}`)).json()) as object;
  await page.route(`**${path}*`, (route) => route.fulfill({ json: { ...original, ...fields } }));
}

/** Replaces the firms of the registry, and the validators of every snapshot. */
export async function overrideMembers(page: Page, firms: object[], validators: object[]): Promise<void> {
  await page.route('**/v1/registry*', (route) => route.fulfill({ json: { height: 1, next_firm: firms.length, firms } }));
  await page.route('**/v1/epochs/*/snapshot*', (route) => route.fulfill({ json: { epoch: Number(route.request().url().split('/').at(-2)), snapshot: { validators } } }));
}
