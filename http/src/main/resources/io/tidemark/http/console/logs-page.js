// The list of logs. Only one page of them is queried, unless the user asks for the fullest of all.

import { convertError, sendRequest, startPolling, streamLines } from './api.js';
import { createBadge, createCard, createClippedText, createHtml, createMeter, createNote, createTable } from './dom.js';
import { formatCount, formatInteger, formatSize, formatTimeUntil } from './format.js';
import { describeHolder, getSeverity } from './log-panels.js';

const PAGE_SIZE = 25;
const REFRESH_MILLIS = 10_000;
const TYPING_DELAY_MILLIS = 200;

export function showLogsPage(page, pageSignal) {
  const search = createHtml('input', { id: 'log-search', type: 'search', placeholder: 'Search', 'aria-label': 'Search logs' });
  const order = createHtml('select', { id: 'log-order', 'aria-label': 'Order' },
    createHtml('option', { value: 'name' }, 'By name'), createHtml('option', { value: 'use' }, 'Fullest first'));
  const card = createCard('logs', 'Logs', search, order);
  page.replaceChildren(card.element);

  // The last name of each earlier page.
  let cursors = [];
  let controller = new AbortController();
  let typingTimer;
  const loadView = (newCursors) => {
    cursors = newCursors;
    controller.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([pageSignal, controller.signal]);
    if (order.value === 'use') showFullestLogs(card, search.value, signal);
    else showLogsByName(card, search.value, cursors, signal);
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
  loadView([]);
  search.focus();
}

function showLogsByName(card, search, cursors, signal) {
  const query = new URLSearchParams({ search, after: cursors.at(-1) ?? '', limit: PAGE_SIZE });
  // By log id, because a name may later belong to another log.
  const explanations = new Map();
  const renderPage = ({ logs, firstIndex, totalCount }) => {
    const endIndex = firstIndex + logs.length;
    if (totalCount === 0) return createEmptyNote(search);
    return [createLogTable(logs.map((log) => explanations.get(log.log_id) ?? { log: log.name })),
      createHtml('div', { class: 'pager' },
        createNote(logs.length > 0 ? `${formatInteger(firstIndex + 1)}–${formatInteger(endIndex)}` : 'No more',
          ` of ${formatCount(totalCount, 'log')}`),
        createHtml('button', { id: 'previous-page', disabled: firstIndex === 0 }, 'Previous'),
        createHtml('button', { id: 'next-page', disabled: endIndex >= totalCount, 'data-after': logs.at(-1)?.name }, 'Next'))];
  };
  startPolling(async () => {
    const response = await sendRequest(`logs?${query}`, signal);
    const value = {
      logs: await response.json(), firstIndex: Number(response.headers.get('x-start-index')),
      totalCount: Number(response.headers.get('x-total-count')),
    };
    const logIds = new Map(value.logs.map((log) => [log.name, log.log_id]));
    card.showResult({ value }, renderPage);
    await streamLines(`retention?${query}`, signal, (lines) => {
      lines.forEach((line) => explanations.set(logIds.get(line.log), line));
      card.showResult({ value }, renderPage);
    });
    return value;
  }, REFRESH_MILLIS, signal, (result) => card.showResult(result, renderPage));
}

/** Queries every log once. It is not repeated, because it wakes all idle logs. */
async function showFullestLogs(card, search, signal) {
  const getUse = (line) => (line.error ? Number.MAX_VALUE : line.used_bytes / line.budget_bytes);
  let fullest = [];
  let queriedCount = 0;
  const showProgress = (state, error) => card.showResult({ value: fullest, error }, () => [createLogTable(fullest),
    createHtml('div', { class: 'pager' }, createNote(`${state} ${formatCount(queriedCount, 'log')}`))]);
  try {
    await streamLines(`retention?${new URLSearchParams({ search })}`, signal, (lines) => {
      queriedCount += lines.length;
      fullest = [...fullest, ...lines].sort((left, right) => getUse(right) - getUse(left)).slice(0, PAGE_SIZE);
      showProgress('Querying:');
    });
    showProgress(`As of ${new Date().toLocaleTimeString()}, the fullest of`);
  } catch (error) {
    if (!signal.aborted) showProgress('Stopped after', convertError(error));
  }
}

function createEmptyNote(search) {
  return search ? createNote('No log matches.')
    : createNote('There is no log yet. Create one with ', createHtml('code', {}, 'tidemark log create NAME'), '.');
}

function createLogTable(lines) {
  return createTable(['Log', 'Budget use', 'Used#', 'Budget#', 'Appending#', 'Floor held by', 'Refusal'],
    lines.map((line) => [createHtml('a', { href: `#/logs/${line.log}` }, createClippedText(line.log)),
      ...createRetentionCells(line)]));
}

function createRetentionCells(line) {
  if (line.error || !line.holders) {
    return [line.error && createBadge(line.error, 'critical'), '', '', '', createClippedText(line.message ?? ''), ''];
  }
  const severity = getSeverity(line);
  const refusal = line.refusing_appends ? 'refusing appends' : formatTimeUntil(line.millis_until_refusal);
  return [createMeter(line.used_bytes / line.budget_bytes, severity), formatSize(line.used_bytes),
    formatSize(line.budget_bytes), `${formatSize(line.append_bytes_per_second)}/s`,
    line.holders.length > 0 ? createClippedText(describeHolder(line.holders[0])) : '–',
    severity === 'good' ? createHtml('span', { class: 'muted' }, refusal) : createBadge(refusal, severity)];
}
