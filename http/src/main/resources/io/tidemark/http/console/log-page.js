// One log. Each part is polled by itself, so the replicas stay visible while queries that need a majority hang.

import { fetchJson, fetchLines, startPolling } from './api.js';
import { renderConsumers } from './consumer-table.js';
import { createBadge, createCard, createHtml, updateChildren } from './dom.js';
import { formatInteger, formatSize } from './format.js';
import { renderLogBar } from './log-bar.js';
import { renderDecisions, renderForecast, renderHolders } from './log-panels.js';
import { getReplicaSeverity, renderReplicasByRack } from './nodes.js';

const DECISION_COUNT = 50;

export function showLogPage(page, logName, signal) {
  const path = `logs/${encodeURIComponent(logName)}`;
  const filter = createHtml('input', { id: 'consumer-filter', type: 'search', placeholder: 'Filter', 'aria-label': 'Filter consumers' });
  const summary = createHtml('div', { id: 'summary' });
  const cards = {
    bar: createCard('log-bar', 'Watermarks'),
    forecast: createCard('forecast', 'Disk forecast'),
    holders: createCard('holders', 'What holds the floor'),
    consumers: createCard('consumers', 'Consumers', filter),
    decisions: createCard('decisions', 'Decisions'),
    racks: createCard('racks', 'Replicas by rack'),
  };
  page.replaceChildren(summary, createHtml('div', { class: 'columns' },
    createHtml('div', { class: 'column' }, cards.bar.element, cards.racks.element, cards.consumers.element),
    createHtml('div', { class: 'column' }, cards.forecast.element, cards.holders.element, cards.decisions.element)));

  const showBar = () => {
    updateChildren(summary, renderSummary(logName, status, retention.value));
    cards.bar.showResult(status, (value) => renderLogBar({
      status: value, retention: retention.value, consumers: consumers.value, snapshots: snapshots.value,
      filterText: filter.value, width: cards.bar.body.clientWidth,
    }));
  };
  const showConsumers = () => cards.consumers.showResult(consumers,
    (value) => renderConsumers(value, retention.value?.holders ?? [], filter.value));
  const pollJson = (suffix, intervalMillis, onChange) =>
    startPolling(() => fetchJson(path + suffix, signal), intervalMillis, signal, onChange);

  const status = pollJson('', 500, () => {
    showBar();
    cards.racks.showResult(status, renderReplicasByRack);
  });
  const retention = pollJson('/retention', 1000, () => {
    cards.forecast.showResult(retention, renderForecast);
    cards.holders.showResult(retention, renderHolders);
  });
  const consumers = pollJson('/consumers', 1000, showConsumers);
  const snapshots = pollJson('/snapshots', 2000, () => {});
  let decisionsLogId;
  const decisions = startPolling(async () => {
    // A log that was deleted and created again has a new chain.
    const known = (decisionsLogId === status.value?.log_id && decisions.value) || [];
    decisionsLogId = status.value?.log_id;
    const fromId = (known.at(-1)?.decision_id ?? 0) + 1;
    const added = await fetchLines(`${path}/decisions?from_id=${fromId}&last=${DECISION_COUNT}`, signal);
    return [...known, ...added].slice(-DECISION_COUNT);
  }, 2000, signal, () => cards.decisions.showResult(decisions, renderDecisions));

  filter.addEventListener('input', () => {
    showConsumers();
    showBar();
  });
  window.addEventListener('resize', showBar, { signal });
  showBar();
}

function renderSummary(logName, { value: status, error }, retention) {
  const createFigure = (label, text) => createHtml('div', {}, createHtml('dt', {}, label), createHtml('dd', {}, text));
  return [createHtml('h1', {}, logName), (status || error) && createHealthBadge(status, error, retention),
    status && createHtml('dl', {},
      createFigure('Leader', status.leader_id ? `node ${status.leader_id}, term ${status.term}` : 'none'),
      createFigure('Appending', retention ? `${formatSize(retention.append_bytes_per_second)}/s` : '–'),
      createFigure('Floor', formatInteger(status.floor_offset)),
      createFigure('Visible', formatInteger(status.visible_offset)),
      createFigure('Commit', formatInteger(status.commit_offset)))];
}

function createHealthBadge(status, error, retention) {
  if (error) return createBadge('not current', 'critical');
  if (!status.confirmed) return createBadge('no majority', 'critical');
  if (retention?.refusing_appends) return createBadge('refusing appends', 'critical');
  const activeCount = status.replicas.filter((replica) => getReplicaSeverity(replica) === 'good').length;
  return createBadge(`${activeCount} of ${status.replicas.length} replicas active`,
    activeCount === status.replicas.length ? 'good' : 'warning');
}
