// Shows when a transfer passed each stage at this validator, and the causes of a long wait.
import { describeError, fetchTrace, hasCode } from './api.js';

/** @import { Trace, TransferRecord } from './api.js' */
/** @import { Field } from './dom.js' */

/** @type {(trace: Trace) => Field[]} */
function listFields(trace) {
  const stages = Object.entries({
    Accepted: trace.accepted_ms, Batched: trace.batched_ms, Proposed: trace.proposed_ms, Certified: trace.certified_ms, Applied: trace.applied_ms, Answered: trace.answered_ms,
  });
  const firstMs = stages.find(([, timeMs]) => timeMs)?.[1] ?? 0;
  /** @type {Field[]} */
  const fields = [];
  for (const [label, timeMs] of stages) {
    if (timeMs) fields.push([label, `${new Date(timeMs).toISOString()} (${timeMs < firstMs ? '' : '+'}${((timeMs - firstMs) / 1000).toFixed(3)} s)`]);
  }
  for (const delay of trace.delays ?? []) fields.push(['Delay', `${delay.cause}, ${(delay.duration_ms / 1000).toFixed(1)} s: ${delay.detail}`]);
  if (trace.note) fields.push(['Trace', trace.note]);
  return fields;
}

/** The trace of each record that has been read. A repeated search has new records. @type {WeakMap<TransferRecord, Field[]>} */
const traces = new WeakMap();

/** @param {TransferRecord} record */
export const hasTrace = (record) => traces.has(record);

/** The payee gets no fields. A failure does not hide the record. @type {(record: TransferRecord) => Promise<Field[]>} */
export async function describeTrace(record) {
  try {
    if (!hasTrace(record)) traces.set(record, listFields(await fetchTrace(record.firm, record.id)));
  } catch (error) {
    if (!hasCode(error, 'forbidden')) return [['Trace', describeError(error)]];
    traces.set(record, []);
  }
  return traces.get(record) ?? [];
}
