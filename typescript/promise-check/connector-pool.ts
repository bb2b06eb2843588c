import assert from 'node:assert/strict';
import { spawn, type ChildProcess } from 'node:child_process';
import { once } from 'node:events';
import { closeSync, openSync, readFileSync } from 'node:fs';
import { createServer, type AddressInfo } from 'node:net';
import { join } from 'node:path';
import { getBinaryPath, type Cluster } from './cluster.js';
import type { ConnectorRequest } from './connector-messages.js';
import type { History } from './history.js';

export const CONNECTORS_PER_FIRM = 2;
const REQUEST_TIMEOUT_MS = 8_000;

export interface Connector {
  readonly index: number;
  readonly firm: number;
  readonly address: string;
  readonly token: string;
  /** Its first validator differs from that of the firm's other connector, so the two can see different heights. */
  readonly nodeUrls: string[];
}

const assignedPorts = new Set<number>();

async function findFreeAddress(): Promise<string> {
  const server = createServer().listen(0, '127.0.0.1');
  await once(server, 'listening');
  const { port } = server.address() as AddressInfo;
  await once(server.close(), 'close');
  // A connector that is starting, or was killed, does not hold its port.
  if (assignedPorts.has(port)) return findFreeAddress();
  assignedPorts.add(port);
  return `127.0.0.1:${port}`;
}

/** The connector processes of some firms. The cluster must have been created with connectors. */
export class ConnectorPool {
  readonly connectors: Connector[] = [];
  readonly exits: History['exits'] = [];
  readonly #processes = new Map<Connector, ChildProcess>();

  constructor(private readonly cluster: Cluster) {}

  async startConnectors(firms: readonly number[]): Promise<void> {
    const { validators } = this.cluster;
    for (const firm of firms.flatMap((value) => Array<number>(CONNECTORS_PER_FIRM).fill(value))) {
      const index = this.connectors.length;
      await this.addConnector(firm, [index, index + 3].flatMap((offset) => validators[offset % validators.length]?.url ?? []));
    }
  }

  async addConnector(firm: number, nodeUrls: string[]): Promise<Connector> {
    const token = readFileSync(join(this.cluster.directory, `firms/${firm}/connector.token`), 'utf8').trim();
    const connector = { index: this.connectors.length, firm, token, nodeUrls, address: await findFreeAddress() };
    this.connectors.push(connector);
    this.startConnector(connector);
    return connector;
  }

  startConnector(connector: Connector): void {
    const { directory } = this.cluster;
    const logPath = join(directory, `connector-${connector.firm}-${connector.index}.log`);
    const log = openSync(logPath, 'a');
    const args = ['connector', '--devnet', directory, '--firm', String(connector.firm), '--listen', connector.address, '--node', connector.nodeUrls.join()];
    const child = spawn(getBinaryPath(), args, { stdio: ['ignore', log, log], env: { ...process.env, GOMAXPROCS: '2' } });
    closeSync(log);
    this.#processes.set(connector, child);
    child.once('exit', () => {
      if (this.#processes.get(connector) !== child) return;
      this.#processes.delete(connector);
      this.exits.push({ validator: connector.index, logTail: `connector: ${readFileSync(logPath, 'utf8').slice(-500)}` });
    });
  }

  signalConnector(connector: Connector, signal: 'SIGSTOP' | 'SIGCONT'): void {
    this.#processes.get(connector)?.kill(signal);
  }

  async killConnector(connector: Connector): Promise<void> {
    const child = this.#processes.get(connector);
    this.#processes.delete(connector);
    if (child?.kill('SIGKILL')) await once(child, 'exit');
  }

  getConnector(firm: number, offset: number): Connector {
    const connector = this.connectors.filter((candidate) => candidate.firm === firm)[offset % CONNECTORS_PER_FIRM];
    assert(connector, `firm ${firm} has no connector`);
    return connector;
  }
}

/** Returns undefined if no complete response arrived. */
export async function callConnector({ address, token }: Connector, { path, body }: ConnectorRequest): Promise<{ httpStatus: number; text: string } | undefined> {
  try {
    const headers = { authorization: `Bearer ${token}`, 'content-type': body?.startsWith('<') ? 'application/xml' : 'application/json' };
    const response = await fetch(`http://${address}${path}`, { method: body ? 'POST' : 'GET', headers, body, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    return { httpStatus: response.status, text: await response.text() };
  } catch {
    return undefined;
  }
}
