import { renderChart } from './chart.js';
import { createElement, createField, formatShare, formatTime, getElement, renderChildren, renderTable } from './dom.js';
import { handleLookup } from './lookup.js';
import { renderMembers } from './members.js';
import { Model } from './model.js';

/** @import { Diagnosis, Round } from './api.js' */
/** @import { Field } from './dom.js' */

const POLL_INTERVAL_MS = 1000;
const ROUND_ROW_COUNT = 10;
const MAX_NAMED_FIRMS = 5;

/** @param {Model} model */
function describeState({ status, diagnosis }) {
  if (!status) return diagnosis ? 'Catching up' : 'No status';
  if (status.stale_ms || diagnosis?.advancing === false) return 'Not advancing';
  return 'Advancing';
}

/** @param {Diagnosis} diagnosis */
function listCauses({ causes = [], advancing, unreachable_firms: firms = [], total_stake: totalStake }) {
  if (advancing) return causes;
  return causes.concat(firms.slice(0, MAX_NAMED_FIRMS).map((firm) =>
    `Unreachable: ${formatShare(firm.unreachable_stake, totalStake)} of stake, in ${firm.unreachable_validators} of the ${firm.validator_count} validators of ${firm.name}`));
}

/** @param {Model} model */
function renderState(model) {
  const { status, diagnosis } = model;
  const state = describeState(model);
  renderChildren('state', [document.createTextNode(state)]);
  getElement('state').classList.toggle('error', state !== 'Advancing');
  if (status) getElement('network-name').textContent = status.network_name;
  const causes = [...model.errors, ...(diagnosis ? listCauses(diagnosis) : [])];
  if (status?.stale_ms) causes.push(`This validator's latest block is ${Math.round(status.stale_ms / 1000)} s old.`);
  renderChildren('causes', causes.filter(Boolean).map((cause) => createElement('li', cause)));
}

/** @param {Model} model */
function renderSummary({ status, diagnosis }) {
  /** @type {Field[]} */
  const fields = status ? [['Height', status.height], ['Epoch', status.epoch], ['Protocol version', status.protocol_version]] : [];
  if (diagnosis) {
    fields.push(
      ['Reachable stake', formatShare(diagnosis.reachable_stake, diagnosis.total_stake)], ['Pending transfers', diagnosis.pending_transfers],
      [`Validator ${diagnosis.validator ?? ''}`, diagnosis.state.replace('_', ' ')], ['Blocks behind', diagnosis.lag_blocks],
    );
  }
  renderChildren('summary', fields.map((field) => Object.assign(createElement('div', ...createField(field)), { className: 'panel' })));
}

/** @param {Model} model */
function renderCharts({ rounds, latencies }) {
  const intervals = rounds.slice(1).map((round, index) => ({
    timeMs: round.timestamp_ms, entryCount: round.entry_count,
    seconds: Math.max(1, round.timestamp_ms - /** @type {Round} */ (rounds[index]).timestamp_ms) / 1000,
  }));
  renderChart('throughput-chart', 'Throughput', 'entries/s', intervals.map(({ timeMs, entryCount, seconds }) => ({ timeMs, value: entryCount / seconds })));
  renderChart('interval-chart', 'Block interval', 's', intervals.map(({ timeMs, seconds }) => ({ timeMs, value: seconds })));
  renderChart('latency-chart', 'Proposal-to-commit latency', 'ms', latencies);
}

/** @param {Model} model */
function renderRounds({ rounds }) {
  renderTable('rounds', ['Height', 'Time (UTC)', 'Proposer', 'Period', 'Committee seats', 'Countersigned', 'Entries'],
    rounds.slice(-ROUND_ROW_COUNT).reverse().map((round) => ({
      cells: [round.height, formatTime(round.timestamp_ms), round.proposer, round.commit_period, round.committee_seats, formatShare(round.signed_stake, round.total_stake), round.entry_count],
    })));
}

/** @param {Model} model */
function renderMemberPanels({ registry, versions, rounds, isPublic }) {
  const isAvailable = registry !== undefined && versions !== undefined;
  const notice = isPublic ? 'Firms, validators and the causes of a halt are shown only to members and the operator.' : 'No data.';
  getElement('members-notice').textContent = isAvailable ? '' : notice;
  getElement('validators-panel').hidden = getElement('firms').hidden = !isAvailable;
  if (isAvailable) renderMembers(registry, versions, rounds);
}

const model = new Model();
getElement('lookup-form').addEventListener('submit', handleLookup);
getElement('validator-filter').addEventListener('input', () => renderMemberPanels(model));
for (;;) {
  if (!document.hidden) {
    await model.update();
    for (const render of [renderState, renderSummary, renderCharts, renderRounds, renderMemberPanels]) render(model);
  }
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
