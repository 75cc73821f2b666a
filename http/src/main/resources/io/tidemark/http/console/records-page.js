// Shows a page of a log's records. The node checks the read right, as for any reader.

import { ApiError, convertError, fetchJson, streamLines } from './api.js';
import { createBadge, createHtml, createNote, createTable, updateChildren } from './dom.js';
import { formatCount, formatInteger, formatTimestamp } from './format.js';
import { createLogTabs, createLogTitle, formatListUrl, formatQuery, formatRecordsUrl } from './links.js';
import { subtractRecords } from './offsets.js';

const PAGE_SIZE = 50;
const PREVIEW_LENGTH = 300;
const MAX_FIELD_LENGTH = 100_000;
/** A page ends early once its values are this long together. */
const MAX_PAGE_LENGTH = 8 << 20;
const FIELDS = [['from', 'From offset', 'latest', 18], ['from_time', 'or from time', '10m, or 2030-01-31 08:00 UTC', 28],
  ['key', 'Key', 'any', 28]];

export function showRecordsPage(page, logName, parameters, signal) {
  const form = createForm(parameters);
  const problem = createHtml('p', { class: 'problem', role: 'alert', hidden: true });
  const table = createTable(['Offset#', 'Timestamp (UTC)', 'Key', 'Value'], []);
  const pager = createHtml('div', { class: 'pager' }, createNote('Reading…'));
  page.replaceChildren(createHtml('div', { id: 'summary' }, createLogTitle(logName), createLogTabs(logName, 'Records')),
    createHtml('section', { id: 'record-viewer', class: 'card' }, form, problem, table, pager));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    const oldHash = location.hash;
    location.hash = formatRecordsUrl(logName, new FormData(form));
    if (location.hash === oldHash) window.dispatchEvent(new HashChangeEvent('hashchange'));
  });
  readPage(logName, parameters, signal, form, table.tBodies[0], pager).catch((failure) => {
    const error = convertError(failure);
    problem.hidden = false;
    updateChildren(problem, `${error.code}: ${error.message}`);
    updateChildren(pager);
  });
}

function createForm(parameters) {
  const form = createHtml('form', { class: 'fields' },
    FIELDS.map(([name, label, placeholder, size]) => createHtml('label', {}, label,
      createHtml('input', { name, placeholder, size, value: parameters.get(name), spellcheck: 'false', autocomplete: 'off' }))),
    createHtml('button', { type: 'submit', class: 'primary' }, 'Show'),
    createHtml('label', { class: 'option', title: 'Works without a majority, but may miss the newest records.' },
      createHtml('input', { type: 'checkbox', name: 'local', value: 'true', checked: parameters.has('local') }), 'Local read'));
  form.elements.from.addEventListener('input', () => { form.elements.from_time.value = ''; });
  form.elements.from_time.addEventListener('input', () => { form.elements.from.value = ''; });
  return form;
}

/** Returns null for a partitioned log, which has a status only for each partition. */
async function fetchStatus(path, signal) {
  try {
    return await fetchJson(path, signal);
  } catch (error) {
    if (error.code === 'INVALID_ARGUMENT') return null;
    throw error;
  }
}

async function readPage(logName, parameters, signal, form, tableBody, pager) {
  const path = `logs/${encodeURIComponent(logName)}`;
  const status = await fetchStatus(path, signal);
  if (!status) form.elements.from.placeholder = 'oldest';
  const getPageStart = (endOffset) => Math.max(status.floor_offset, subtractRecords(status, endOffset, PAGE_SIZE));
  const [key, local] = ['key', 'local'].map((name) => parameters.get(name) ?? '');
  // Offsets and times may be pasted as the console shows them: with commas, and in UTC without a zone.
  const fromTime = (parameters.get('from_time') ?? '').trim().replace(/(^[\d-]+[T ][\d:.]+)( UTC)?$/, '$1Z');
  const from = parameters.get('from')?.replaceAll(',', '') ?? (status && !key && !fromTime ? getPageStart(status.visible_offset) : '');
  // The viewer shows what is stored now, so it needs no position token for an offset above a restore.
  const query = formatQuery({
    from, from_time: fromTime, key, local, limit: PAGE_SIZE, progress: status ? 'true' : '', force: from === '' ? '' : 'true',
  });
  // The read still starts, because an election may end before its timeout.
  if (status?.confirmed === false && (!local || fromTime)) {
    updateChildren(pager, createNote('Waiting for a majority. A local read from an offset works without one.'));
  }
  const pageEnd = new AbortController();
  let firstOffset;
  let nextOffset;
  let valueLength = 0;
  await streamLines(`${path}/records${query}`, AbortSignal.any([signal, pageEnd.signal]), (lines) => {
    for (const line of lines) {
      if (line.error) throw new ApiError(line);
      nextOffset = line.next_offset ?? line.offset + 1;
      firstOffset ??= nextOffset;
      if (line.offset === undefined) continue;
      tableBody.append(renderRecord(line, !status));
      valueLength += (line.value ?? line.value_base64 ?? '').length;
      if (valueLength > MAX_PAGE_LENGTH) return pageEnd.abort();
    }
    return updateChildren(pager, createNote(`Reading at offset ${formatInteger(nextOffset)}…`));
  }).catch((error) => {
    if (!pageEnd.signal.aborted) throw error;
  });

  const rowCount = tableBody.rows.length;
  const isFull = rowCount === PAGE_SIZE || pageEnd.signal.aborted;
  const createPageLink = (id, text, offset) =>
    createHtml('a', { id, class: 'button', href: formatRecordsUrl(logName, { from: offset, key, local }) }, text);
  updateChildren(pager, !status
    ? [createNote(formatCount(rowCount, 'record'), isFull
      ? ': the oldest of the partitions that answered first. Open a partition for its latest records.' : ' of all partitions.'),
    createHtml('a', { id: 'partitions-link', class: 'button', href: formatListUrl({ name: logName }) }, 'Partitions')]
    : [createNote(`${formatCount(rowCount, 'record')}${key && ' with this key'} from offset ${formatInteger(firstOffset)} to `
      + `${isFull ? formatInteger(nextOffset - 1) : 'the end'}. The floor is ${formatInteger(status.floor_offset)}.`),
    !key && firstOffset > status.floor_offset && createPageLink('older-records', 'Older', getPageStart(firstOffset)),
    createPageLink('newer-records', 'Newer', nextOffset)]);
}

function renderRecord(record, showsPartition) {
  const headers = record.headers ?? [];
  const getLength = (name) => (record[name] ?? record[`${name}_base64`] ?? '').length;
  return createHtml('tr', {},
    createHtml('td', { class: 'number' }, showsPartition && `partition ${record.partition}: `, formatInteger(record.offset)),
    createHtml('td', {}, formatTimestamp(record.timestamp_millis)),
    createHtml('td', { class: 'record-key' }, renderBytes(record, 'key', PREVIEW_LENGTH)),
    createHtml('td', { class: 'record-value' }, createHtml('details', {},
      createHtml('summary', {}, headers.length > 0 && createBadge(formatCount(headers.length, 'header')),
        renderBytes(record, 'value', PREVIEW_LENGTH)),
      createHtml('dl', {}, [getLength('key') > 0 && ['key', renderBytes(record, 'key', MAX_FIELD_LENGTH)],
        ['value', renderBytes(record, 'value', MAX_FIELD_LENGTH)],
        ...headers.map((header) => [['header ', renderBytes(header, 'name', PREVIEW_LENGTH)],
          renderBytes(header, 'value', MAX_FIELD_LENGTH)]),
      ].filter(Boolean).map(([term, content]) => [createHtml('dt', {}, term), createHtml('dd', {}, content)])))));
}

/** The bdi element keeps direction controls in the text from reordering what is beside it. */
function renderBytes(object, name, maxLength) {
  const base64 = object[`${name}_base64`];
  const text = base64 ?? object[name];
  if (!text) return createHtml('em', { class: 'muted' }, text === '' ? 'empty' : 'null');
  return [base64 && createBadge('base64'), createHtml('bdi', { dir: 'ltr' }, text.slice(0, maxLength)),
    text.length > maxLength && createHtml('em', { class: 'muted' }, ` and ${formatCount(text.length - maxLength, 'more character')}`)];
}
