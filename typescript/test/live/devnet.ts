import assert from 'node:assert/strict';
import { execFile, spawn, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { createInterface } from 'node:readline';
import { promisify } from 'node:util';

const STOP_TIMEOUT_MS = 30_000;
const START_ATTEMPT_COUNT = 3;

export interface Devnet {
  readonly directory: string;
  readonly urls: string[];
  readonly consoleUrl: string;
  /** Runs a `dovetail` command in `directory` against this network, and returns its standard output. */
  runCommand(...args: string[]): Promise<string>;
}

// Without a handler, these signals end the process without the 'exit' event that stops the cluster.
for (const signalName of ['SIGINT', 'SIGTERM', 'SIGHUP']) process.once(signalName, () => process.exit(1));

interface DevnetEvent {
  event: string;
  console_url: string;
}

async function waitUntilReady(child: ChildProcess, signal: AbortSignal): Promise<DevnetEvent | undefined> {
  await once(child, 'spawn');
  assert(child.stdout);
  for await (const line of createInterface({ input: child.stdout, signal })) {
    const event = JSON.parse(line) as DevnetEvent;
    if (event.event === 'ready') return event;
  }
  signal.throwIfAborted();
  return undefined;
}

async function stopProcess(child: ChildProcess): Promise<void> {
  if (child.pid === undefined || child.exitCode !== null || child.signalCode !== null) return;
  // If `devnet up` is killed, the kernel kills its validators.
  const timer = setTimeout(() => child.kill('SIGKILL'), STOP_TIMEOUT_MS);
  child.kill('SIGTERM');
  await once(child, 'exit');
  clearTimeout(timer);
}

/** Starts `dovetail devnet up` with `flags`, calls `callback`, then stops the cluster and deletes its directory. */
export async function runWithDevnet<T>(flags: string[], signal: AbortSignal, callback: (devnet: Devnet) => Promise<T>): Promise<T> {
  const binaryVariable = process.env['DOVETAIL_BINARY'];
  assert(binaryVariable, 'DOVETAIL_BINARY must be the path of a dovetail executable');
  const binary = resolve(binaryVariable);

  // The ports are random, so a start can fail because another process has bound one.
  for (let attempt = 0; attempt < START_ATTEMPT_COUNT; attempt++) {
    const directory = mkdtempSync(join(tmpdir(), 'dovetail-typescript-'));
    const child = spawn(binary, ['devnet', 'up', '--json', '--dir', directory, ...flags], { stdio: ['ignore', 'pipe', 'inherit'] });
    const removeCluster = (): void => {
      child.kill('SIGKILL');
      rmSync(directory, { recursive: true, force: true, maxRetries: 5 });
    };
    process.once('exit', removeCluster);
    try {
      const readyEvent = await waitUntilReady(child, signal);
      if (!readyEvent) continue;
      child.stdout.resume();
      const { validators } = JSON.parse(readFileSync(join(directory, 'devnet.json'), 'utf8')) as { validators: { api_url: string }[] };
      return await callback({
        directory,
        urls: validators.map((validator) => validator.api_url),
        consoleUrl: readyEvent.console_url,
        runCommand: async (...args) => (await promisify(execFile)(binary, [...args, '--devnet', directory], { cwd: directory, signal })).stdout,
      });
    } finally {
      await stopProcess(child);
      process.off('exit', removeCluster);
      removeCluster();
    }
  }
  throw new Error(`dovetail devnet up exited before it was ready, in ${START_ATTEMPT_COUNT} attempts`);
}
