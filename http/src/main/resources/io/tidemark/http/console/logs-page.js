// The list of logs and partitions. Only one page of them is queried, unless the user asks for the fullest or busiest of all.

import { sendRequest, startPolling, streamLines } from './api.js';
import { createCard, createHtml, createNote } from './dom.js';
import { formatClock, formatCount, formatDuration, formatInteger, formatSize } from './format.js';
import { formatListUrl, formatQuery, formatRecordsUrl } from './links.js';
import { createLogTable } from './log-table.js';

const PAGE_SIZE = 25;
const REFRESH_MILLIS = 4000;
/** An answer is no longer shown at this age. A log without a majority delays the next ones by up to 10 s. */
const MAX_ANSWER_AGE_MILLIS = 20_000;
/** Ranking wakes every idle log, so the time between two rankings grows with their number. */
const RANKING_MILLIS_PER_LOG = 10;
const TYPING_DELAY_MILLIS = 200;
/** By the parameter 'order': its label, and the value by which a line of retention is ranked. */
const RANKINGS = new Map([
  ['use', { label: 'Fullest', getValue: (line) => (line.error ? Number.MAX_VALUE : line.used_bytes / line.budget_bytes) }],
  ['rate', { label: 'Busiest', getValue: (line) => line.append_bytes_per_second ?? -1 }],
]);

/** parameters has search, order, node, name, and in 'after' the last name of each earlier page. */
export function showLogsPage(page, parameters, pageSignal) {
  const [node, name] = ['node', 'name'].map((key) => parameters.get(key) ?? '');
  const search = createHtml('input',
    { id: 'log-search', type: 'search', placeholder: 'Search', 'aria-label': 'Search logs', value: parameters.get('search') });
  const order = createHtml('select', { id: 'log-order', 'aria-label': 'Order' }, createHtml('option', { value: '' }, 'By name'),
    [...RANKINGS].map(([value, { label }]) => createHtml('option', { value, selected: parameters.get('order') === value }, `${label} first`)));
  const card = createCard('logs', [name ? `Partitions of ${name}` : 'Logs', node && ` on node ${node}`],
    name && createHtml('a', { class: 'button', href: formatRecordsUrl(name) }, 'Records'),
    (node || name) && createHtml('a', { class: 'button', href: formatListUrl() }, 'All logs'), search, order);
  page.replaceChildren(card.element);

  let cursors;
  let controller = new AbortController();
  let typingTimer;
  const loadView = (newCursors) => {
    if (pageSignal.aborted) return;
    cursors = newCursors;
    const filter = { search: search.value, node, name };
    history.replaceState(null, '',
      formatListUrl([...Object.entries(filter), ['order', order.value], ...cursors.map((cursor) => ['after', cursor])]));
    controller.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([pageSignal, controller.signal]);
    if (RANKINGS.has(order.value)) showRankedLogs(card, filter, RANKINGS.get(order.value), signal);
    else showLogsByName(card, filter, cursors, signal);
  };
  search.addEventListener('input', () => {
    clearTimeout(typingTimer);
    typingTimer = setTimeout(() => loadView([]), TYPING_DELAY_MILLIS);
  });
  order.addEventListener('change', () => loadView([]));
  card.body.addEventListener('click', ({ target }) => {
    if (target.id === 'next-page') loadView([...cursors, target.dataset.after]);
    if (target.id === 'previous-page') loadView(cursors.slice(0, -1));
  });
  loadView(parameters.getAll('after'));
  search.focus();
}

/** The list is needed most while the metadata log has no majority. The page's banner then says that it may be outdated. */
function formatPath(path, selection) {
  return path + formatQuery({ ...selection, unconfirmed: true });
}

/** Keeps the latest line of each log from one streamed query. A slow log delays neither the list nor its other rows. */
function createLineCache(path, signal, onChange) {
  // By log id, because a name may later belong to another log.
  const entries = new Map();
  let isLoading = false;
  return {
    findLine(log) {
      const entry = entries.get(log.log_id);
      return entry && Date.now() - entry.timeMillis < MAX_ANSWER_AGE_MILLIS ? entry.line : undefined;
    },
    async loadLines(logs) {
      if (isLoading || logs.length === 0) return;
      isLoading = true;
      try {
        await streamLines(formatPath(path, { ids: logs.map((log) => log.log_id) }), signal, (lines) => {
          lines.forEach((line) => entries.set(line.log_id, { line, timeMillis: Date.now() }));
          onChange();
        });
      } catch {
        // The poll of the list reports the cause.
        entries.clear();
      }
      isLoading = false;
    },
  };
}

/** Polls the logs that getQuery selects, with their health and retention. renderPage gets the list and its rows. */
function pollLogs(card, getQuery, renderPage, signal) {
  const showList = () => !signal.aborted && card.showResult(list, (value) => renderPage(value, value.logs.map((log) => (
    list.error ? { log } : { log, status: statuses.findLine(log), retention: retentions.findLine(log) }))));
  const statuses = createLineCache('status', signal, showList);
  const retentions = createLineCache('retention', signal, showList);
  const list = startPolling(async () => {
    const response = await sendRequest(formatPath('logs', getQuery()), signal);
    const logs = await response.json();
    statuses.loadLines(logs);
    retentions.loadLines(logs);
    return {
      logs, firstIndex: Number(response.headers.get('x-start-index')), totalCount: Number(response.headers.get('x-total-count')),
    };
  }, REFRESH_MILLIS, signal, showList);
  return list;
}

function showLogsByName(card, filter, cursors, signal) {
  pollLogs(card, () => ({ ...filter, after: cursors.at(-1) ?? '', limit: PAGE_SIZE }), ({ logs, firstIndex, totalCount }, rows) => {
    const endIndex = firstIndex + logs.length;
    if (totalCount === 0) return createEmptyNote(filter);
    return [createLogTable(rows), createHtml('div', { class: 'pager' },
      createNote(logs.length > 0 ? `${formatInteger(firstIndex + 1)}–${formatInteger(endIndex)}` : 'No more',
        ` of ${formatCount(totalCount, filter.name ? 'partition' : 'log')}`,
        rows.length === totalCount && describeTotalRate(rows.map((row) => row.retention))),
      createHtml('button', { id: 'previous-page', disabled: firstIndex === 0 }, 'Previous'),
      createHtml('button', { id: 'next-page', disabled: endIndex >= totalCount, 'data-after': logs.at(-1)?.name }, 'Next'))];
  }, signal);
}

/** All logs are ranked from time to time. The rows of the highest are refreshed like those of any page. */
function showRankedLogs(card, filter, { label, getValue }, signal) {
  let highest = [];
  let rankedCount = 0;
  let rankedMillis;
  let totalRateText = '';
  const getIntervalMillis = () => Math.max(REFRESH_MILLIS, RANKING_MILLIS_PER_LOG * rankedCount);
  const getIds = () => highest.map((line) => line.log_id);
  const getQuery = () => (highest.length > 0 ? { ids: getIds() } : { limit: 0 });
  const list = pollLogs(card, getQuery, (_, rows) => {
    if (rankedMillis && rankedCount === 0) return createEmptyNote(filter);
    const getRowValue = (row) => getValue(row.retention ?? highest.find((line) => line.log_id === row.log.log_id) ?? { error: true });
    return [createLogTable(rows.sort((left, right) => getRowValue(right) - getRowValue(left))),
      createHtml('div', { class: 'pager' }, createNote(rankedMillis
        ? `As of ${formatClock(rankedMillis)} UTC, the ${label.toLowerCase()} of ${formatCount(rankedCount, 'log')}${totalRateText}; ranked every `
          + formatDuration(getIntervalMillis())
        : `Ranking: ${formatCount(rankedCount, 'log')} so far`))];
  }, signal);
  startPolling(async () => {
    let candidates = [];
    let queriedCount = 0;
    const rateLines = [];
    await streamLines(formatPath('retention', filter), signal, (lines) => {
      queriedCount += lines.length;
      lines.forEach((line) => rateLines.push({ append_bytes_per_second: line.append_bytes_per_second }));
      candidates = [...candidates, ...lines].sort((left, right) => getValue(right) - getValue(left)).slice(0, PAGE_SIZE);
      if (!rankedMillis) [highest, rankedCount] = [candidates, queriedCount];
    });
    [highest, rankedCount, rankedMillis] = [candidates, queriedCount, Date.now()];
    totalRateText = describeTotalRate(rateLines);
    list.refresh();
  }, getIntervalMillis, signal, () => {});
}

/** A log that has not answered makes the sum a lower bound. */
function describeTotalRate(lines) {
  const rates = lines.map((line) => line?.append_bytes_per_second).filter((rate) => typeof rate === 'number');
  const total = formatSize(rates.reduce((sum, rate) => sum + rate, 0));
  return rates.length === 0 ? '' : `, appending ${rates.length < lines.length ? 'at least ' : ''}${total}/s in total`;
}

function createEmptyNote(filter) {
  return Object.values(filter).some(Boolean) ? createNote('No log matches.')
    : createNote('There is no log yet. Create one with ', createHtml('code', {}, 'tidemark log create NAME'), '.');
}
