import { renderCharts } from './charts.js';
import { createElement, createField, formatShare, formatTime, getElement, renderChildren, renderTable } from './dom.js';
import { Lookup } from './lookup.js';
import { renderMembers, renderReachability } from './members.js';
import { Model } from './model.js';
import { renderState } from './state.js';

/** @import { Field } from './dom.js' */

const POLL_INTERVAL_MS = 1000;
const RENDER_INTERVAL_MS = 250;
const ROUND_ROW_COUNT = 10;

/** @param {Model} model */
function renderSummary(model) {
  const [status, diagnosis] = [model.status.value, model.diagnosis.value];
  /** @type {(fields: Field[], isCurrent: boolean) => HTMLElement[]} */
  const createTiles = (fields, isCurrent) =>
    fields.map((field) => Object.assign(createElement('div', ...createField(field)), { className: isCurrent ? 'panel' : 'panel stale' }));
  const tiles = status
    ? createTiles([
      ['Height', status.height], ['Epoch', status.epoch], ['Protocol version', status.protocol_version], ['Round interval', `${status.round_interval_ms} ms`],
    ], model.status.isCurrent())
    : [];
  if (diagnosis) {
    tiles.push(...createTiles([
      ['Reachable stake', diagnosis.total_stake > 0 ? formatShare(diagnosis.reachable_stake, diagnosis.total_stake) : 'unknown'],
      ['Pending at this validator', diagnosis.pending_transfers],
      [diagnosis.observer ? 'Observer' : `Validator ${diagnosis.validator ?? ''}`, diagnosis.state.replace('_', ' ')],
      // Without new blocks, a node may not learn of later ones.
      ['Blocks behind', diagnosis.lag_blocks === 0 && !diagnosis.advancing ? 'unknown' : diagnosis.lag_blocks],
    ], model.diagnosis.isCurrent()));
  }
  renderChildren('summary', tiles);
}

/** @param {Model} model */
function renderRounds({ rounds }) {
  renderTable('rounds', ['Height', 'Time (UTC)', 'Proposer', 'Period', 'Committee seats', 'Countersigned', 'Entries'],
    (rounds.value ?? []).slice(-ROUND_ROW_COUNT).reverse().map((round) => ({
      cells: [round.height, formatTime(round.timestamp_ms), round.proposer, round.commit_period, round.committee_seats, formatShare(round.signed_stake, round.total_stake), round.entry_count],
    })));
}

/** @param {Model} model */
function renderMemberPanels(model) {
  const [registry, snapshot, versions, diagnosis] = [model.registry.value, model.snapshot.value, model.versions.value, model.diagnosis.value];
  const hasReachability = versions !== undefined && diagnosis !== undefined && diagnosis.total_stake > 0;
  let notice = model.isPublic() ? 'Firms, validators and the causes of a halt are shown only to members and the operator.' : 'No data.';
  const hasMembers = hasReachability && registry !== undefined && snapshot !== undefined;
  const hasOnlyReachability = hasReachability && !hasMembers && Boolean(model.registry.error ?? model.snapshot.error);
  if (hasMembers) {
    notice = '';
    renderMembers(registry, snapshot, versions, model.rounds.value ?? [], diagnosis);
  } else if (hasOnlyReachability) {
    notice = 'Without the registry, only firms with an unreachable validator are known.';
    renderReachability(versions, diagnosis);
  }
  getElement('members-notice').textContent = notice;
  getElement('validators-panel').hidden = getElement('firms').hidden = !hasMembers && !hasOnlyReachability;
}

/** Renders all that changes with time alone, so that it changes while a request hangs. @type {(model: Model, lookup: Lookup) => void} */
function renderFreshness(model, lookup) {
  renderState(model);
  renderSummary(model);
  renderCharts(model);
  for (const id of ['charts', 'rounds-panel']) getElement(id).classList.toggle('stale', !model.status.isCurrent() || !model.rounds.isCurrent());
  const hasCurrentMembers = [model.diagnosis, model.versions, ...(model.registry.value && model.snapshot.value ? [model.registry, model.snapshot] : [])].every((source) => source.isCurrent());
  for (const id of ['firms', 'validators', 'pending-changes']) getElement(id).classList.toggle('stale', !hasCurrentMembers);
  for (const id of ['lookup-result', 'lookup-scope']) getElement(id).classList.toggle('stale', lookup.isStale());
}

/** Each route has its own loop, so a slow one delays no other. @param {() => Promise<void>} poll */
async function repeatPoll(poll) {
  for (;;) await Promise.all([poll(), new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS))]);
}

const model = new Model();
const lookup = new Lookup(model);
getElement('lookup-form').addEventListener('submit', (event) => {
  event.preventDefault();
  void lookup.start();
});
getElement('validator-filter').addEventListener('input', () => renderMemberPanels(model));
// A hidden tab polls only the state, for its title. Its timers may be slow, so it renders only after a poll, or while one is late.
document.addEventListener('visibilitychange', () => renderFreshness(model, lookup));
setInterval(() => {
  if (!document.hidden) renderFreshness(model, lookup);
  else if (Date.now() - (model.status.requestTimeMs ?? model.diagnosis.requestTimeMs ?? Infinity) > POLL_INTERVAL_MS) renderState(model);
}, RENDER_INTERVAL_MS);
let statePoll = model.updateState();
await statePoll;
void repeatPoll(async () => {
  statePoll = model.updateState();
  await statePoll;
  renderState(model);
});
void repeatPoll(async () => {
  if (document.hidden) return;
  await statePoll;
  await model.updateRounds();
  renderRounds(model);
});
for (const update of [() => model.updateMembers(), () => model.updateRegistry(), () => model.updateSnapshot()]) {
  void repeatPoll(async () => {
    if (document.hidden) return;
    await update();
    renderMemberPanels(model);
  });
}
void repeatPoll(async () => (document.hidden ? undefined : model.updateLatency()));
void repeatPoll(async () => (document.hidden ? undefined : lookup.refresh()));
