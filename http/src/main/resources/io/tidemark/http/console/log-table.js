// The rows of the list of logs.

import { createBadge, createClippedText, createHtml, createMeter, createTable } from './dom.js';
import { formatDuration, formatEnum, formatSize, formatTimeUntil } from './format.js';
import { formatListUrl } from './links.js';
import { describeHolder, getSeverity } from './log-panels.js';
import { getReplicaSeverity } from './nodes.js';

const MAX_NAMED_REPLICAS = 2;

/** A row is {log, status, retention}. The last two are undefined unless a current answer exists. */
export function createLogTable(rows) {
  return createTable(['Log', 'Health', 'Leader', 'Budget use', 'Used#', 'Budget#', 'Appending#', 'Floor held by', 'Archive', 'Refusal'],
    rows.map(({ log, status, retention }) => [createNameCell(log), createHealthCell(status, retention),
      status?.leader_id ? `node ${status.leader_id}` : '–',
      ...createRetentionCells(status?.confirmed === false && !retention?.error ? undefined : retention)]));
}

function createNameCell(log) {
  // Only the log's own name is clipped, so that a partition's number stays visible.
  const baseName = log.partitions ? log.log : log.name;
  return createHtml('div', { class: 'inline' },
    createHtml('a', { class: 'log-name', href: `#/logs/${log.name}` }, createClippedText(baseName), log.name.slice(baseName.length)),
    log.partitions && createHtml('a', { class: 'muted', href: formatListUrl({ name: log.log }) }, `of ${log.partitions} partitions`));
}

function createHealthCell(status, retention) {
  if (!status) return createHtml('span', { class: 'muted' }, 'unknown');
  if (status.error) return createHtml('span', { title: status.message }, createBadge(status.error, 'critical'));
  const impaired = status.replicas.filter((replica) => getReplicaSeverity(replica) !== 'good');
  const text = [...Map.groupBy(impaired, (replica) => replica.state)].map(([state, replicas]) =>
    `${replicas.length > MAX_NAMED_REPLICAS ? `${replicas.length} nodes`
      : `node ${replicas.map((replica) => replica.node_id).join(', ')}`} ${formatEnum(state)}`).join('; ');
  if (!status.confirmed) return createBadge(['no majority', text].filter(Boolean).join(': '), 'critical');
  const problem = retention?.refusing_appends ? 'refusing appends' : retention?.archive?.problem && 'archive failing';
  if (problem) return createBadge([problem, text].filter(Boolean).join(': '), 'critical');
  return impaired.length > 0 ? createBadge(text, 'warning') : createBadge('healthy', 'good');
}

function createRetentionCells(line) {
  if (!line?.holders) return ['', '–', '–', '–', line ? createClippedText(`${line.error}: ${line.message}`) : '–', '–', '–'];
  const severity = getSeverity(line);
  const refusal = line.refusing_appends ? 'refusing appends' : formatTimeUntil(line.millis_until_refusal);
  const archive = line.archive?.problem ? createBadge('failing', 'critical') : line.archive && `${formatDuration(line.archive.lag_millis)} behind`;
  return [createMeter(line.used_bytes / line.budget_bytes, severity), formatSize(line.used_bytes),
    formatSize(line.budget_bytes), `${formatSize(line.append_bytes_per_second)}/s`,
    line.holders.length > 0 ? createClippedText(describeHolder(line.holders[0])) : '–', archive ?? '–',
    severity === 'good' ? createHtml('span', { class: 'muted' }, refusal) : createBadge(refusal, severity)];
}
