// The series of the three charts. Each axis ends at the present, and no line crosses a time without blocks or answers.
import { formatValue, renderChart } from './chart.js';
import { formatAge } from './dom.js';

/** @import { Round } from './api.js' */
/** @import { Sample } from './chart.js' */
/** @import { Model } from './model.js' */

/** @type {(samples: Sample[], maxGapMs: number) => Sample[][]} */
function splitAtGaps(samples, maxGapMs) {
  /** @type {Sample[][]} */
  const lines = [];
  for (const sample of samples) {
    const line = lines.at(-1);
    if (line && sample.timeMs - (line.at(-1)?.timeMs ?? 0) <= maxGapMs) line.push(sample);
    else lines.push([sample]);
  }
  return lines;
}

/**
 * Returns steps whose area is the number of entries. Blocks share a step until it lasts a second and most of a usual
 * interval, so blocks in quick succession show no rate above their entries. `haltEndMs` is set during a halt.
 * @type {(rounds: Round[], intervalMs: number, maxGapMs: number, haltEndMs: number | undefined) => Sample[]}
 */
function listThroughputs(rounds, intervalMs, maxGapMs, haltEndMs) {
  const minStepMs = Math.max(1000, 0.75 * intervalMs);
  /** @type {Sample[]} */ const samples = [];
  let [startMs, entryCount] = [rounds[0]?.timestamp_ms ?? 0, 0];
  /** @param {number} endMs */
  const endStep = (endMs) => {
    const value = (1000 * entryCount) / Math.max(minStepMs, endMs - startMs);
    samples.push({ timeMs: startMs, value }, { timeMs: endMs, value });
    [startMs, entryCount] = [endMs, 0];
  };
  /** @param {number} endMs */
  const addHalt = (endMs) => {
    if (entryCount > 0) endStep(startMs + minStepMs);
    if (endMs > startMs) endStep(endMs);
  };
  for (const [index, round] of rounds.slice(1).entries()) {
    // The block after a halt counts for one usual step, and the halt for zero.
    if (round.timestamp_ms - (rounds[index]?.timestamp_ms ?? 0) > maxGapMs) addHalt(round.timestamp_ms - Math.max(minStepMs, intervalMs));
    entryCount += round.entry_count;
    if (round.timestamp_ms - startMs >= minStepMs) endStep(round.timestamp_ms);
  }
  if (haltEndMs !== undefined && rounds.length > 0) addHalt(haltEndMs);
  return samples;
}

/** @param {Model} model */
export function renderCharts(model) {
  const rounds = model.rounds.value ?? [];
  const [intervalMs, maxGapMs, blockAgeMs] = [model.getRoundIntervalMs(), model.getMaxGapMs(), model.getBlockAgeMs()];
  const isCurrent = model.status.isCurrent() && model.rounds.isCurrent();
  const isOverdue = blockAgeMs > maxGapMs;
  const lastTimeMs = rounds.at(-1)?.timestamp_ms ?? 0;
  // Whole seconds keep the drawing equal between two polls.
  const endMs = lastTimeMs + (isOverdue || !isCurrent ? 1000 * Math.floor(blockAgeMs / 1000) : 0);
  const throughputs = listThroughputs(rounds, intervalMs, maxGapMs, isCurrent && isOverdue ? endMs : undefined);
  const intervals = rounds.slice(1).map(({ timestamp_ms: timeMs }, index) => ({ timeMs, value: (timeMs - (rounds[index]?.timestamp_ms ?? 0)) / 1000 }));

  /** @type {(samples: Sample[], unit: string, hasCurrentSource: boolean) => string} */
  const describeLatest = (samples, unit, hasCurrentSource) => {
    const last = samples.at(-1);
    if (isCurrent && isOverdue) return `no block for ${formatAge(blockAgeMs)}`;
    if (!last) return 'no data';
    return isCurrent && hasCurrentSource ? `${formatValue(last.value)} ${unit}` : 'no current data';
  };
  const { latencies } = model;
  const latencyTimeMs = latencies.at(-1)?.timeMs ?? 0;
  const hasCurrentLatency = Date.now() - latencyTimeMs <= maxGapMs + 1000;
  renderChart('throughput-chart', 'Throughput', describeLatest(throughputs, 'entries/s', true), [throughputs], endMs);
  renderChart('interval-chart', 'Block interval', describeLatest(intervals, 's', true), splitAtGaps(intervals, maxGapMs), endMs);
  renderChart('latency-chart', 'Proposal-to-commit latency', describeLatest(latencies, 'ms', hasCurrentLatency), splitAtGaps(latencies, maxGapMs),
    hasCurrentLatency ? latencyTimeMs : Date.now());
}
