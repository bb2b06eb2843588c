import assert from 'node:assert/strict';
import { rmSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import type { Cluster, Validator } from './cluster.js';
import { restoreBackup, saveBackup } from './faults.js';
import type { Random } from './random.js';
import { Relay } from './relay.js';

const OBSERVER_COUNT = 2;
const FOLLOWED_OFFSETS = [0, 2, 4];
const FAULT_ACTIONS = ['kill', 'pause', 'cut', 'wipe', 'reindex', 'restore'] as const;
/** Exceeds the time for which an observer without a new block is current. */
const MAX_FAULT_DURATION_MS = 6_000;

/** The observers of a cluster. Each follows three validators. */
export class ObserverPool {
  readonly #relays = new Map<Validator, Relay>();

  constructor(private readonly cluster: Cluster) {}

  async startObservers(): Promise<void> {
    const { cluster } = this;
    for (let index = 0; index < OBSERVER_COUNT; index++) {
      const relay = new Relay();
      const urls = FOLLOWED_OFFSETS.flatMap((offset) => cluster.validators[index + offset]?.url ?? []);
      this.#relays.set(cluster.addObserver(await Promise.all(urls.map((url) => relay.addTarget(url)))), relay);
    }
    cluster.observers.forEach(saveBackup);
    cluster.startValidators(cluster.observers);
  }

  /** Applies one fault to `observer`, and ends it. */
  async injectFault(observer: Validator, action: (typeof FAULT_ACTIONS)[number], durationMs: number): Promise<void> {
    const { cluster } = this;
    const relay = this.#relays.get(observer);
    assert(relay, `node ${observer.index} is no observer`);
    if (action === 'pause') cluster.signalValidators([observer], 'SIGSTOP');
    else if (action === 'cut') relay.setCut(true);
    else await cluster.killValidators([observer]);
    if (action === 'kill') saveBackup(observer);
    if (action === 'restore') restoreBackup(observer);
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
