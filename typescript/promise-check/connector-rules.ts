// Each rule yields one message for each violation of the connector's promises in docs/guarantees.md.
import type { Answer, ConnectorHistory, Instruction } from './connector-history.js';
import { checkReferenceCoverage, checkReferences, checkResubmissions } from './connector-reference-rules.js';
import { formatKey, getFirm, type Movement, type Position } from './history.js';
import { getOrCreateList } from './model.js';

function formatPosition(position?: Position): string {
  return position ? `${position.height}.${position.index}` : 'none';
}

/** Matches the final ledger's debits with instructions by their amounts, so it needs no connector's transfer ID. */
class Settlements {
  readonly unknownDebits: Movement[] = [];
  readonly byKey = new Map<string, { instruction: Instruction; position: Position }[]>();

  constructor({ instructions, debits }: ConnectorHistory) {
    const byAmount = new Map(instructions.map((instruction) => [`-${instruction.amount}`, instruction]));
    for (const debit of debits) {
      const { transfer, amount, account, position } = debit;
      const instruction = byAmount.get(amount);
      const isMatch = instruction?.firm === getFirm(account) && transfer?.credit_account === `F${instruction.payee}-0` && transfer.return_of === instruction.returnOf;
      if (isMatch) getOrCreateList(this.byKey, formatKey(instruction.firm, instruction.key)).push({ instruction, position });
      else this.unknownDebits.push(debit);
    }
  }
}

function* checkPaidOnce(history: ConnectorHistory): Iterable<string> {
  const { unknownDebits, byKey } = new Settlements(history);
  for (const debit of unknownDebits) yield `no instruction has the debit ${JSON.stringify(debit)}`;
  for (const [key, settlements] of byKey) if (settlements.length > 1) yield `${key} settled at ${settlements.map(({ position }) => formatPosition(position)).join(' and ')}`;
}

function* checkFinalAnswers(history: ConnectorHistory): Iterable<string> {
  const { byKey } = new Settlements(history);
  for (const answer of history.answers.filter(({ verdict }) => verdict !== 'open')) {
    const instruction = history.instructions[answer.instruction] as Instruction;
    const key = formatKey(instruction.firm, instruction.key);
    const entry = history.entries[key];
    const settlements = byKey.get(key) ?? [];
    const own = settlements.find((settlement) => answer.isStatusRequest || settlement.instruction === instruction);
    // The transfer ID of a pacs.004 is not known, so only its debits can be compared.
    const isKeyAnId = instruction.key.includes('-');
    const isEntryOwn = answer.isStatusRequest || entry?.amount === String(instruction.amount);
    const isCorrect = {
      settled: own && formatPosition(own.position) === formatPosition(answer.position),
      rejected: !own && (!isKeyAnId || (isEntryOwn && formatPosition(entry?.position) === formatPosition(answer.position))),
      conflict: !own && (isKeyAnId ? entry && !isEntryOwn : settlements.length > 0),
      // Every instruction of the workload can be valid, but a connector may see that an excessive return is not.
      refused: !own && instruction.returnOf !== undefined && instruction.amount > (history.instructions.find((other) => other.key === instruction.returnOf)?.amount ?? 0),
      open: true,
    }[answer.verdict];
    if (isCorrect) continue;
    const ledger = own ? `it settled at ${formatPosition(own.position)}` : `it did not settle, and the key's entry is ${JSON.stringify(entry)}`;
    yield `${describeAnswer(answer, instruction)}, but ${ledger}: ${answer.text}`;
  }
}

function describeAnswer({ connector, verdict, isStatusRequest }: Answer, instruction: Instruction): string {
  return `connector ${connector} answered ${verdict} to ${isStatusRequest ? 'a status request for' : 'a submission of'} ${JSON.stringify(instruction)}`;
}

function* checkResolution({ instructions, answers }: ConnectorHistory): Iterable<string> {
  const submissions = answers.filter(({ isStatusRequest }) => !isStatusRequest);
  const resolved = new Set(submissions.filter(({ verdict }) => verdict !== 'open').map(({ instruction }) => instruction));
  for (const [index, instruction] of instructions.entries()) {
    if (!resolved.has(index)) yield `${JSON.stringify(instruction)} has no final answer; the last is ${submissions.findLast((answer) => answer.instruction === index)?.text}`;
  }
}

function* checkExits({ exits }: ConnectorHistory): Iterable<string> {
  for (const { validator, logTail } of exits) yield `process ${validator} ended: ${logTail}`;
}

/** Counts the answers by format, kind of instruction and request, and verdict. */
export function countAnswers({ instructions, answers }: ConnectorHistory): Map<string, number> {
  const counts = new Map<string, number>();
  for (const { instruction, isStatusRequest, verdict } of answers) {
    const { format, returnOf } = instructions[instruction] as Instruction;
    const key = `${format} ${returnOf ? 'return' : 'payment'} ${isStatusRequest ? 'status ' : ''}${verdict}`;
    counts.set(key, (counts.get(key) ?? 0) + 1);
  }
  return counts;
}

function* checkCoverage(history: ConnectorHistory): Iterable<string> {
  const counts = countAnswers(history);
  const kinds = ['json payment', 'iso payment', 'json return', 'iso return'];
  for (const key of kinds.flatMap((kind) => ['settled', 'rejected', 'conflict', 'status settled', 'status rejected'].map((answer) => `${kind} ${answer}`))) {
    if (!counts.has(key)) yield `the run has no answer "${key}"`;
  }
  if (history.connectorKillCount === 0 || history.faults.length === 0) yield 'the run has no kill of a connector, or no fault of a validator';
  yield* checkReferenceCoverage(history);
}

export const CONNECTOR_RULES = {
  connector_pays_once: checkPaidOnce,
  connector_answers: checkFinalAnswers,
  connector_references: checkReferences,
  connector_resubmissions: checkResubmissions,
  connector_resolves: checkResolution,
  connector_no_crash: checkExits,
  connector_coverage: checkCoverage,
} satisfies Record<string, (history: ConnectorHistory) => Iterable<string>>;
