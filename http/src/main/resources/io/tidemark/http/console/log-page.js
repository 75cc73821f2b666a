// One log. Each part is polled by itself, so the replicas stay visible while queries that need a majority hang.

import { ApiError, fetchJson, fetchLines, getCurrentValue, startPolling } from './api.js';
import { renderConsumers } from './consumer-table.js';
import { createBadge, createCard, createHtml, updateChildren } from './dom.js';
import { formatInteger, formatSize } from './format.js';
import { createHistoryCard, listSlowReplicas } from './history-card.js';
import { createLogTabs, createLogTitle, formatListUrl } from './links.js';
import { renderLogBar } from './log-bar.js';
import { renderArchive, renderDecisions, renderForecast, renderHolders } from './log-panels.js';
import { getReplicaSeverity, renderReplicasByRack } from './nodes.js';

const DECISION_COUNT = 50;
const NO_QUORUM = new ApiError({ error: 'NO_QUORUM', message: 'no majority of the log\'s replicas answers.' });

export function showLogPage(page, logName, signal) {
  const path = `logs/${encodeURIComponent(logName)}`;
  const filter = createHtml('input', { id: 'consumer-filter', type: 'search', placeholder: 'Filter', 'aria-label': 'Filter consumers' });
  const summary = createHtml('div', { id: 'summary' });
  const cards = {
    history: createHistoryCard(path, () => getCurrentValue(status), signal),
    bar: createCard('log-bar', 'Watermarks'),
    forecast: createCard('forecast', 'Disk forecast'),
    archive: createCard('archive', 'Archive'),
    holders: createCard('holders', 'What holds the floor'),
    consumers: createCard('consumers', 'Consumers', filter),
    decisions: createCard('decisions', 'Decisions'),
    racks: createCard('racks', 'Replicas by rack'),
  };
  const createColumn = (...members) => createHtml('div', { class: 'column' }, members.map((card) => card.element));
  page.replaceChildren(summary, cards.history.element, createHtml('div', { class: 'columns' },
    createColumn(cards.racks, cards.bar, cards.consumers), createColumn(cards.forecast, cards.archive, cards.holders, cards.decisions)));

  // The polls of the log that has the id detailsLogId. The name may later belong to another log.
  let details;
  let detailsLogId;
  let detailsController = new AbortController();

  // The status is the first to learn of a lost majority or node. No detail is current while it reports either.
  const findProblem = () => status.error ?? (status.value?.confirmed === false ? NO_QUORUM : undefined);
  const getDetail = (name) => ({ ...details[name], error: findProblem() ?? details[name].error });

  const showBar = () => {
    const [retention, consumers, snapshots] = ['retention', 'consumers', 'snapshots'].map((name) => getCurrentValue(getDetail(name)));
    updateChildren(summary, renderSummary(logName, status, retention, getCurrentValue(cards.history.history)));
    cards.bar.showResult(status, (value) => renderLogBar({
      status: value, retention, consumers, snapshots, filterText: filter.value, width: cards.bar.body.clientWidth,
    }));
  };
  const showConsumers = () => cards.consumers.showResult(getDetail('consumers'),
    (value, isCurrent) => renderConsumers(value, getCurrentValue(getDetail('retention'))?.holders ?? [], filter.value, isCurrent));
  const showRetention = () => {
    const retention = getDetail('retention');
    cards.forecast.showResult(retention, renderForecast);
    cards.holders.showResult(retention, renderHolders);
    cards.archive.element.hidden = !retention.value?.archive;
    cards.archive.showResult(retention, (value, isCurrent) => value.archive && renderArchive(value.archive, isCurrent));
  };
  const showDecisions = () => cards.decisions.showResult(getDetail('decisions'), renderDecisions);
  const showDetails = () => [showRetention, showConsumers, showDecisions].forEach((showCards) => showCards());

  const restartDetails = () => {
    detailsController.abort();
    detailsController = new AbortController();
    const detailsSignal = AbortSignal.any([signal, detailsController.signal]);
    // A browser has six connections to a node, and queries that wait for a majority would take them all.
    const pollDetail = (loadValue, intervalMillis, onChange) =>
      startPolling(() => (findProblem() ? Promise.reject(findProblem()) : loadValue()), intervalMillis, detailsSignal, onChange);
    const pollJson = (suffix, intervalMillis, onChange) =>
      pollDetail(() => fetchJson(path + suffix, detailsSignal), intervalMillis, onChange);
    const decisions = pollDetail(async () => {
      const known = decisions.value ?? [];
      const fromId = (known.at(-1)?.decision_id ?? 0) + 1;
      const added = await fetchLines(`${path}/decisions?from_id=${fromId}&last=${DECISION_COUNT}`, detailsSignal);
      return [...known, ...added].slice(-DECISION_COUNT);
    }, 2000, showDecisions);
    details = {
      retention: pollJson('/retention', 1000, showRetention),
      consumers: pollJson('/consumers', 1000, showConsumers),
      snapshots: pollJson('/snapshots', 2000, () => {}),
      decisions,
    };
    showDetails();
  };

  const status = startPolling(() => fetchJson(path, signal), 500, signal, () => {
    // A partitioned log has a status only for each partition.
    if (status.error?.code === 'INVALID_ARGUMENT' && !logName.includes(':')) location.replace(formatListUrl({ name: logName }));
    if (status.value?.log_id !== detailsLogId) {
      if (detailsLogId !== undefined) cards.history.history.reset();
      detailsLogId = status.value?.log_id;
      restartDetails();
    }
    if (findProblem()) showDetails();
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

/** retention and history are undefined unless they are current. */
function renderSummary(logName, statusResult, retention, history) {
  const status = getCurrentValue(statusResult);
  const createFigure = (label, text) => createHtml('div', {}, createHtml('dt', {}, label), createHtml('dd', {}, text ?? '–'));
  // Without a majority, the replicas that answer may be behind.
  const formatOffset = (offset) => (status?.confirmed === false ? 'at least ' : '') + formatInteger(offset);
  const formatRange = (range) => `${formatInteger(range.from_offset)} to ${formatInteger(range.to_offset)}`;
  return [createLogTitle(logName), createLogTabs(logName, 'Overview'),
    createHtml('div', { class: 'inline' }, statusResult.error && createBadge('not current', 'critical'),
      status && createHealthBadges(status, retention, history)),
    statusResult.value && createHtml('dl', {},
      createFigure('Leader', status && (status.leader_id ? `node ${status.leader_id}, term ${status.term}` : 'none')),
      createFigure('Appending', retention && `${formatSize(retention.append_bytes_per_second)}/s`),
      createFigure('Floor', formatOffset(status?.floor_offset)),
      statusResult.value.lost_ranges.length > 0 && createFigure('Last lost range', formatRange(statusResult.value.lost_ranges.at(-1))),
      createFigure('Visible', formatOffset(status?.visible_offset)),
      createFigure('Commit', formatInteger(status?.commit_offset)))];
}

function createHealthBadges(status, retention, history) {
  const activeIds = status.replicas.filter((replica) => getReplicaSeverity(replica) === 'good').map((replica) => replica.node_id);
  const activeText = `${activeIds.length} of ${status.replicas.length} replicas active`;
  if (!status.confirmed) return createBadge(`no majority: ${activeText}`, 'critical');
  return [createBadge(activeText, activeIds.length === status.replicas.length ? 'good' : 'warning'),
    retention?.refusing_appends && createBadge('refusing appends', 'critical'),
    retention?.archive?.problem && createBadge('archive failing', 'critical'),
    history && listSlowReplicas(history).filter((lag) => activeIds.includes(lag.node_id))
      .map((lag) => createBadge(`node ${lag.node_id} is slow`, 'warning'))];
}
