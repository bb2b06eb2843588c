// The series of the three charts. Each axis ends at the present, and no line crosses a time without blocks or answers.
import { formatValue, renderChart } from './chart.js';
import { formatAge } from './dom.js';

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

/** @param {Model} model */
export function renderCharts(model) {
  const rounds = model.rounds.value ?? [];
  const [intervalMs, maxGapMs, blockAgeMs] = [model.getRoundIntervalMs(), model.getMaxGapMs(), model.getBlockAgeMs()];
  const isCurrent = model.status.isCurrent() && model.rounds.isCurrent();
  const isOverdue = blockAgeMs > maxGapMs;
  const lastTimeMs = rounds.at(-1)?.timestamp_ms ?? 0;
  // Whole seconds keep the drawing equal between two polls.
  const endMs = lastTimeMs + (isOverdue || !isCurrent ? 1000 * Math.floor(blockAgeMs / 1000) : 0);
  /** @type {Sample[]} */ const throughputs = [];
  /** @type {Sample[]} */ const intervals = [];
  for (const [index, { timestamp_ms: timeMs, entry_count: entryCount }] of rounds.entries()) {
    const previousMs = rounds[index - 1]?.timestamp_ms;
    if (previousMs === undefined) continue;
    intervals.push({ timeMs, value: (timeMs - previousMs) / 1000 });
    // The block after a halt counts for one usual interval, and the halt for zero.
    const startMs = timeMs - previousMs > maxGapMs ? timeMs - intervalMs : previousMs;
    if (startMs > previousMs) throughputs.push({ timeMs: previousMs, value: 0 }, { timeMs: startMs, value: 0 });
    const value = (1000 * entryCount) / Math.max(1, timeMs - startMs);
    throughputs.push({ timeMs: startMs, value }, { timeMs, value });
  }
  if (isCurrent && isOverdue && rounds.length > 0) throughputs.push({ timeMs: lastTimeMs, value: 0 }, { timeMs: endMs, value: 0 });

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
