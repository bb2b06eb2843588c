// The tables of firms and validators.
import { createElement, formatShare, getElement, getInputValue, renderChildren, renderTable } from './dom.js';

/** @import { Diagnosis, EpochSnapshot, Registry, Round, Versions } from './api.js' */
/** @typedef {{id: number, firm: number, firmName: string, stake: number, isReachable: boolean, release: string | undefined, lag: number, hasEquivocated: boolean}} Validator */

const MAX_VALIDATOR_ROWS = 100;

/** @type {(bitmap: string, id: number) => boolean} */
function containsSigner(bitmap, id) {
  const offset = 2 * (id >> 3);
  return (parseInt(bitmap.slice(offset, offset + 2) || '0', 16) & (1 << (id & 7))) !== 0;
}

/**
 * `release` is undefined for a validator that is unreachable or leaves. `lag` counts the rounds after its latest countersignature.
 * @type {(registry: Registry, snapshot: EpochSnapshot, versions: Versions, rounds: Round[], diagnosis: Diagnosis) => Validator[]}
 */
function listValidators(registry, { snapshot }, versions, rounds, diagnosis) {
  const [unreachable, equivocators] = [new Set(diagnosis.unreachable_validators), new Set(diagnosis.equivocators)];
  const firmNames = new Map(registry.firms.map((firm) => [firm.id, firm.name]));
  const releases = new Map(versions.releases.flatMap((group) => group.validators.map((id) => [id, group.release])));
  return snapshot.validators.map(({ id, firm, stake }) => ({
    id, firm, stake, firmName: firmNames.get(firm) ?? `(removed) firm ${firm}`,
    isReachable: !unreachable.has(id), release: releases.get(id), hasEquivocated: equivocators.has(id),
    lag: rounds.length - 1 - rounds.findLastIndex((round) => containsSigner(round.signers, id)),
  }));
}

/** @param {Validator[]} validators */
const sumStake = (validators) => validators.reduce((sum, validator) => sum + validator.stake, 0);

/** @param {Validator} validator */
const isReachable = (validator) => validator.isReachable;

/** @type {(lag: number, roundCount: number) => string} */
const formatLag = (lag, roundCount) => (lag < roundCount ? String(lag) : `≥ ${roundCount}`);

/** @type {(registry: Registry, validators: Validator[], roundCount: number) => void} */
function renderFirms(registry, validators, roundCount) {
  const totalStake = sumStake(validators);
  // A removed firm's validators vote until the change takes effect.
  const firms = new Map(validators.map(({ firm: id, firmName: name }) => [id, { id, name, suspended: false }]));
  for (const firm of registry.firms) firms.set(firm.id, firm);
  const rows = [...firms.values()].sort((a, b) => a.id - b.id).map((firm) => {
    const owned = validators.filter((validator) => validator.firm === firm.id);
    const reachable = owned.filter(isReachable);
    const releases = [...new Set(reachable.flatMap((validator) => validator.release ?? []))].join(', ');
    const lag = owned.length > 0 ? formatLag(Math.max(...owned.map((validator) => validator.lag)), roundCount) : '';
    return {
      isError: reachable.length < owned.length,
      cells: [firm.id, firm.suspended ? `(suspended) ${firm.name}` : firm.name, formatShare(sumStake(owned), totalStake), `${reachable.length} of ${owned.length}`, releases, lag],
    };
  });
  renderTable('firms', ['ID', 'Name', 'Stake', 'Reachable', 'Releases', 'Max. signature lag'], rows.sort((a, b) => Number(b.isError) - Number(a.isError)));
}

/** @type {(validators: Validator[], roundCount: number) => void} */
function renderValidators(validators, roundCount) {
  const totalStake = sumStake(validators);
  const filter = getInputValue('validator-filter').toLowerCase();
  /** @param {Validator} validator */
  const describeState = (validator) => (isReachable(validator) ? 'reachable' : 'unreachable') + (validator.hasEquivocated ? ', equivocated' : '');
  /** @param {Validator} validator */
  const hasProblem = (validator) => !isReachable(validator) || validator.hasEquivocated;
  /** @param {Validator} validator */
  const listNames = (validator) => [validator.firmName.toLowerCase(), validator.release?.toLowerCase() ?? ''];
  // A whole name matches only itself: firm-1 is not firm-10.
  const isWholeName = filter !== '' && validators.some((validator) => listNames(validator).includes(filter));
  /** @param {Validator} validator */
  const matchesFilter = (validator) => {
    if (/^\d+$/.test(filter)) return validator.id === Number(filter);
    if (isWholeName) return listNames(validator).includes(filter);
    return describeState(validator).split(', ').some((state) => state.startsWith(filter)) || listNames(validator).some((name) => name.includes(filter));
  };
  const matches = validators.filter(matchesFilter).sort((a, b) => Number(hasProblem(b)) - Number(hasProblem(a)) || b.stake - a.stake);
  const rows = matches.slice(0, MAX_VALIDATOR_ROWS).map((validator) => ({
    isError: hasProblem(validator),
    cells: [validator.id, validator.firmName, formatShare(validator.stake, totalStake), describeState(validator), validator.release ?? '', formatLag(validator.lag, roundCount)],
  }));
  getElement('validator-count').textContent = `Showing ${rows.length} of ${matches.length}`;
  renderTable('validators', ['ID', 'Firm', 'Stake', 'State', 'Release', 'Signature lag (blocks)'], rows);
}

/** @type {(registry: Registry, snapshot: EpochSnapshot, versions: Versions, rounds: Round[], diagnosis: Diagnosis) => void} */
export function renderMembers(registry, snapshot, versions, rounds, diagnosis) {
  const validators = listValidators(registry, snapshot, versions, rounds, diagnosis);
  renderChildren('pending-changes', (diagnosis.pending_changes ?? []).map((change) => createElement('li', `From height ${change.first_height}: ${change.description}`)));
  renderFirms(registry, validators, rounds.length);
  renderValidators(validators, rounds.length);
}

/** Renders what a validator reports while it may not show its head, and so neither the registry nor a snapshot. @type {(versions: Versions, diagnosis: Diagnosis) => void} */
export function renderReachability(versions, diagnosis) {
  renderTable('firms', ['ID', 'Name', 'Unreachable stake', 'Reachable'], (diagnosis.unreachable_firms ?? []).map((firm) => ({
    isError: true,
    cells: [firm.firm, firm.name, formatShare(firm.unreachable_stake, diagnosis.total_stake), `${firm.validator_count - firm.unreachable_validators} of ${firm.validator_count}`],
  })));
  const unreachable = new Set(diagnosis.unreachable_validators);
  const filter = getInputValue('validator-filter').toLowerCase();
  const rows = [
    ...[...unreachable].map((id) => ({ isError: true, cells: [id, 'unreachable', ''] })),
    ...versions.releases.flatMap(({ release, validators }) => validators.filter((id) => !unreachable.has(id)).map((id) => ({ cells: [id, 'reachable', release] }))),
  ].filter(({ cells }) => cells.some((cell) => (typeof cell === 'number' ? String(cell) === filter : cell.toLowerCase().startsWith(filter))));
  getElement('validator-count').textContent = `Showing ${Math.min(rows.length, MAX_VALIDATOR_ROWS)} of ${rows.length}`;
  renderTable('validators', ['ID', 'State', 'Release'], rows.slice(0, MAX_VALIDATOR_ROWS));
}
