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

  // The polls of the log that has the id detailsLogId. The name may later belong to another log.
  let details;
  let detailsLogId;
  let detailsController = new AbortController();

  const showBar = () => {
    updateChildren(summary, renderSummary(logName, status, details.retention.value));
    cards.bar.showResult(status, (value) => renderLogBar({
      status: value, retention: details.retention.value, consumers: details.consumers.value,
      snapshots: details.snapshots.value, filterText: filter.value, width: cards.bar.body.clientWidth,
    }));
  };
  const showConsumers = () => cards.consumers.showResult(details.consumers,
    (value) => renderConsumers(value, details.retention.value?.holders ?? [], filter.value));
  const showRetention = () => {
    cards.forecast.showResult(details.retention, renderForecast);
    cards.holders.showResult(details.retention, renderHolders);
  };
  const showDecisions = () => cards.decisions.showResult(details.decisions, renderDecisions);

  const restartDetails = () => {
    detailsController.abort();
    detailsController = new AbortController();
    const detailsSignal = AbortSignal.any([signal, detailsController.signal]);
    const pollJson = (suffix, intervalMillis, onChange) =>
      startPolling(() => fetchJson(path + suffix, detailsSignal), intervalMillis, detailsSignal, onChange);
    const decisions = startPolling(async () => {
      const known = decisions.value ?? [];
      const fromId = (known.at(-1)?.decision_id ?? 0) + 1;
      const added = await fetchLines(`${path}/decisions?from_id=${fromId}&last=${DECISION_COUNT}`, detailsSignal);
      return [...known, ...added].slice(-DECISION_COUNT);
    }, 2000, detailsSignal, showDecisions);
    details = {
      retention: pollJson('/retention', 1000, showRetention),
      consumers: pollJson('/consumers', 1000, showConsumers),
      snapshots: pollJson('/snapshots', 2000, () => {}),
      decisions,
    };
    showRetention();
    showConsumers();
    showDecisions();
  };

  const status = startPolling(() => fetchJson(path, signal), 500, signal, () => {
    if (status.value?.log_id !== detailsLogId) {
      detailsLogId = status.value?.log_id;
      restartDetails();
    }
    showBar();
    cards.racks.showResult(status, renderReplicasByRack);
  });
  restartDetails();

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
