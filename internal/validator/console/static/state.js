// The state of the ledger in one word, with its causes and warnings.
import { createElement, formatAge, formatShare, getElement, renderChildren } from './dom.js';

/** @import { Diagnosis, Resource } from './api.js' */
/** @import { Model } from './model.js' */

const MAX_NAMED_FIRMS = 5;
/** As in the alerts DovetailReachableStakeLow and DovetailBeaconSharesLow. */
const LOW_STAKE_RATIO = 0.8;
const LOW_SHARES_FACTOR = 1.4;
const SECONDS_PER_DAY = 86_400;
const startMs = Date.now();

/** @param {Resource} resource */
function describeResource({ name, subject, remaining, capacity }) {
  if (name !== 'tls_certificate_seconds') return `Running out: ${subject ?? ''} ${name.replaceAll('_', ' ')}, with ${remaining} of ${capacity} left.`;
  return remaining < 0 ? 'The TLS certificate has expired.' : `The TLS certificate expires in ${(remaining / SECONDS_PER_DAY).toFixed(1)} days.`;
}

/** @param {Diagnosis} diagnosis */
const isStakeLow = ({ reachable_stake: reachable, total_stake: total }) => reachable < LOW_STAKE_RATIO * total;

/** An observer that reaches no validator reports a total stake of 0. @param {Diagnosis} diagnosis */
const lacksQuorum = ({ reachable_stake: reachable, total_stake: total }) => total > 0 && 3n * BigInt(reachable) <= 2n * BigInt(total);

/** @param {Diagnosis} diagnosis */
function listWarnings(diagnosis) {
  const { reachable_stake: reachable, total_stake: total, beacon, equivocators = [], resources = [] } = diagnosis;
  const warnings = resources.filter((resource) => resource.low).map(describeResource);
  if (equivocators.length > 0) warnings.unshift(`Equivocation: validators ${equivocators.join(', ')} have signed conflicting messages.`);
  if (!diagnosis.advancing) return warnings;
  if (reachable < total && beacon.reachable_shares < LOW_SHARES_FACTOR * beacon.threshold) {
    warnings.unshift(`Only ${beacon.reachable_shares} beacon shares are reachable, and the next epoch needs ${beacon.threshold}.`);
  }
  if (lacksQuorum(diagnosis)) {
    warnings.unshift(`Only ${formatShare(reachable, total)} of stake is reachable, and a block needs more than two thirds.`);
  } else if (isStakeLow(diagnosis)) {
    const margin = formatShare(Math.max(0, reachable - (2 * total) / 3), total);
    warnings.unshift(`The quorum is at risk: ${formatShare(reachable, total)} of stake is reachable, and blocks stop if another ${margin} is lost.`);
  }
  return warnings;
}

/** @param {Diagnosis} diagnosis */
function listUnreachableFirms(diagnosis) {
  const firms = diagnosis.advancing && !isStakeLow(diagnosis) ? [] : (diagnosis.unreachable_firms ?? []);
  return firms.slice(0, MAX_NAMED_FIRMS).map((firm) =>
    `Unreachable: ${formatShare(firm.unreachable_stake, diagnosis.total_stake)} of stake, in ${firm.unreachable_validators} of the ${firm.validator_count} validators of ${firm.name}`);
}

/** @type {(model: Model, hasWarnings: boolean) => [name: string, level: 'success' | 'warning' | 'error']} */
function describeState(model, hasWarnings) {
  const [status, diagnosis] = [model.status.getCurrent(), model.diagnosis.getCurrent()];
  if (diagnosis?.fork) return ['Forked', 'error'];
  if (!status && diagnosis && model.status.error && lacksQuorum(diagnosis)) return ['No quorum reachable', 'error'];
  if (!status && diagnosis) return [model.status.error ? 'Catching up' : 'No answer', 'error'];
  if (!status) return !model.status.error && !model.status.value && Date.now() - startMs < 3000 ? ['Connecting', 'warning'] : ['No answer', 'error'];
  if (status.stale_ms || diagnosis?.advancing === false) return ['Not advancing', 'error'];
  if (diagnosis && lacksQuorum(diagnosis)) return ['No quorum reachable', 'error'];
  if (model.getBlockAgeMs() > model.getMaxGapMs()) return ['Block overdue', 'warning'];
  if (diagnosis && isStakeLow(diagnosis)) return ['Quorum at risk', 'warning'];
  return hasWarnings ? ['Advancing, with warnings', 'warning'] : ['Advancing', 'success'];
}

/** @param {Model} model */
export function renderState(model) {
  const { status } = model;
  const diagnosis = model.diagnosis.getCurrent();
  const problems = model.listErrors();
  if (status.value && !status.isCurrent()) problems.push(`No current status for ${formatAge(status.getAgeMs())}. The faded figures are from before that.`);
  if (diagnosis) problems.push(...(diagnosis.causes ?? []), ...listWarnings(diagnosis), ...listUnreachableFirms(diagnosis));
  if (status.getCurrent()?.stale_ms) problems.push(`This validator's latest block is ${formatAge(model.getBlockAgeMs())} old.`);
  const [name, level] = describeState(model, problems.length > 0);
  renderChildren('state', [document.createTextNode(name)]);
  renderChildren('causes', problems.filter(Boolean).map((problem) => createElement('li', problem)));
  document.body.dataset['level'] = level;
  getElement('network-name').textContent = status.value?.network_name ?? '';
  document.title = `${name} · Dovetail ${status.value?.network_name ?? 'console'}`;
}
