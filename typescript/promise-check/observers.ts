import assert from 'node:assert/strict';
import { once } from 'node:events';
import { readFileSync, rmSync, writeFileSync } from 'node:fs';
import { connect, createServer, type AddressInfo, type Server, type Socket } from 'node:net';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Cluster, Validator } from './cluster.js';
import type { Random } from './random.js';

const FOLLOWED_OFFSETS = [0, 2, 4];
const FAULT_ACTIONS = ['kill', 'pause', 'cut', 'wipe', 'reindex'] as const;
/** Exceeds the time for which an observer without a new block is current. */
const MAX_FAULT_DURATION_MS = 6_000;

/** Relays one observer's connections to its validators, so that they can be cut while clients still reach both. */
class Relay {
  readonly #servers: Server[] = [];
  readonly #sockets = new Set<Socket>();
  #isCut = false;

  /** Returns the URL that leads to `targetUrl`. */
  async addTarget(targetUrl: string): Promise<string> {
    const { hostname, port } = new URL(targetUrl);
    const server = createServer({ noDelay: true }, (inbound) => {
      const outbound = connect({ host: hostname, port: Number(port), noDelay: true });
      for (const [from, to] of [[inbound, outbound], [outbound, inbound]] as const) {
        this.#sockets.add(from);
        from.on('data', (chunk) => to.write(chunk)).on('error', () => undefined).on('close', () => {
          this.#sockets.delete(from);
          to.end();
        });
        if (this.#isCut) from.pause();
      }
    }).listen(0, '127.0.0.1');
    await once(server, 'listening');
    this.#servers.push(server);
    return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  }

  /** While the relay is cut, it delays all data, as TCP does in a partition. */
  setCut(isCut: boolean): void {
    this.#isCut = isCut;
    for (const socket of this.#sockets) socket[isCut ? 'pause' : 'resume']();
  }

  close(): void {
    for (const server of this.#servers) server.close();
    for (const socket of this.#sockets) socket.destroy();
  }
}

/** The observers of a cluster that was created with some. Each follows three validators. */
export class ObserverPool {
  readonly #relays = new Map<Validator, Relay>();

  constructor(private readonly cluster: Cluster) {}

  async startObservers(): Promise<void> {
    const { validators, observers } = this.cluster;
    for (const observer of observers) {
      const relay = new Relay();
      this.#relays.set(observer, relay);
      const urls = FOLLOWED_OFFSETS.flatMap((offset) => validators[(observer.index + offset) % validators.length]?.url ?? []);
      const configPath = join(observer.dataDirectory, '../config.json');
      const config = JSON.parse(readFileSync(configPath, 'utf8')) as object;
      writeFileSync(configPath, JSON.stringify({ ...config, observer: { validators: await Promise.all(urls.map((url) => relay.addTarget(url))) } }));
    }
    this.cluster.startValidators(observers);
  }

  /** Applies one fault to `observer`, and ends it. */
  async injectFault(observer: Validator, action: (typeof FAULT_ACTIONS)[number], durationMs: number): Promise<void> {
    const { cluster } = this;
    const relay = this.#relays.get(observer);
    assert(relay, `node ${observer.index} is no observer`);
    if (action === 'pause') cluster.signalValidators([observer], 'SIGSTOP');
    else if (action === 'cut') relay.setCut(true);
    else await cluster.killValidators([observer]);
    if (action === 'wipe' || action === 'reindex') rmSync(join(observer.dataDirectory, action === 'reindex' ? 'index' : ''), { recursive: true, force: true });
    await sleep(durationMs);
    if (action === 'pause') cluster.signalValidators([observer], 'SIGCONT');
    else if (action === 'cut') relay.setCut(false);
    else cluster.startValidators([observer]);
  }

  /** Injects each kind of fault in turn until `signal` aborts, and returns their number. */
  async injectFaults(random: Random, signal: AbortSignal): Promise<number> {
    let faultCount = 0;
    while (!signal.aborted) {
      for (const action of random.drawPermutation(FAULT_ACTIONS)) {
        await sleep(random.drawInteger(MAX_FAULT_DURATION_MS));
        if (signal.aborted) break;
        await this.injectFault(random.drawElement(this.cluster.observers), action, random.drawInteger(action === 'pause' || action === 'cut' ? MAX_FAULT_DURATION_MS : 500));
        faultCount++;
      }
    }
    return faultCount;
  }

  async stopObservers(): Promise<void> {
    await this.cluster.killValidators(this.cluster.observers);
    for (const relay of this.#relays.values()) relay.close();
  }
}
