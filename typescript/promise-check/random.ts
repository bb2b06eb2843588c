import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';

const MIN_CASE_DURATION_MS = 50;

/** A deterministic stream of random values for each `seed`. */
export class Random {
  #counter = 0;

  constructor(private readonly seed: string) {}

  #drawBytes(): Buffer {
    return createHash('sha256').update(`${this.seed}/${this.#counter++}`).digest();
  }

  /** Returns an integer from 0 to `limit` - 1. */
  drawInteger(limit: number): number {
    return this.#drawBytes().readUIntBE(0, 6) % limit;
  }

  drawElement<T>(values: readonly T[]): T {
    assert(values.length > 0, 'values is empty');
    return values[this.drawInteger(values.length)] as T;
  }

  drawPermutation<T>(values: readonly T[]): T[] {
    return values.map((value) => ({ value, rank: this.drawInteger(2 ** 40) })).sort((a, b) => a.rank - b.rank).map(({ value }) => value);
  }

  drawUuid(): string {
    return this.#drawBytes().toString('hex', 0, 16).replace(/(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');
  }

  /** Returns a version 4 UUID. */
  drawUetr(): string {
    return this.drawUuid().replace(/^(.{14}).(.{4})./, (_, start: string, middle: string) => `${start}4${middle}8`);
  }
}

/** Runs `clientCount` sequences of cases until `signal` aborts. Each case has a random stream of its own. */
export async function repeatCases(seed: string, clientCount: number, signal: AbortSignal, runCase: (random: Random) => Promise<void>): Promise<void> {
  await Promise.all(Array.from({ length: clientCount }, async (_, index) => {
    for (let caseIndex = 0; !signal.aborted; caseIndex++) await Promise.all([runCase(new Random(`${seed}/${index}/${caseIndex}`)), sleep(MIN_CASE_DURATION_MS)]);
  }));
}
