// The retention panels beside a log's bar.

import { createTrendBadge } from './consumer-table.js';
import { createBadge, createClippedText, createHtml, createNote, createSvg, createTable } from './dom.js';
import { formatDuration, formatEnum, formatInteger, formatSize, formatTime, formatTimeUntil } from './format.js';

const WARNING_MILLIS = 2 * 3_600_000;
const MAX_HOLDER_COUNT = 4;
const MAX_RELEASED_HOLDER_COUNT = 3;
const DECISION_SEVERITIES = { eviction: 'warning', refusal_start: 'critical', disk_trusted: 'critical', refusal_end: 'good' };

export function getSeverity(retention) {
  if (retention.refusing_appends) return 'critical';
  if (retention.archive?.problem) return 'warning';
  const millis = Math.min(retention.millis_until_refusal ?? Infinity, retention.millis_until_eviction ?? Infinity);
  return millis < WARNING_MILLIS ? 'warning' : 'good';
}

export function describeHolder(holder) {
  if (holder.type === 'archive') return 'the archive';
  return holder.type === 'snapshot' ? `${holder.exists ? 'newest' : 'missing'} snapshot ${holder.name}`.trim() : holder.name;
}

/** A log cuts as soon as it can, so one that stays above the threshold is waiting. */
function describeCutTime({ millis_until_cut: millis, holders: [holder], retain_bytes: retainBytes }) {
  if (millis !== 0) return formatTimeUntil(millis);
  return holder?.pinned_bytes > retainBytes ? 'once the floor is released' : 'once a segment is free';
}

export function renderForecast(retention, isCurrent) {
  const getPercentage = (bytes) => `${Math.min(100, 100 * bytes / retention.budget_bytes)}%`;
  const thresholds = [
    ['Cut', retention.retain_bytes, describeCutTime(retention)],
    ['Evict consumers', retention.eviction_bytes, formatTimeUntil(retention.millis_until_eviction)],
    ['Refuse appends', retention.refusal_bytes, formatTimeUntil(retention.millis_until_refusal)]];
  return [
    createHtml('p', { class: 'headline' }, createHtml('strong', {}, formatSize(retention.used_bytes)),
      ` of ${formatSize(retention.budget_bytes)} (${Math.floor(100 * retention.used_bytes / retention.budget_bytes)}%)`),
    createSvg('svg', { class: 'meter large', 'aria-hidden': 'true' },
      createSvg('rect', { class: 'track', y: 3, width: '100%', height: 14, rx: 3 }),
      createSvg('rect', { class: getSeverity(retention), y: 3, width: getPercentage(retention.used_bytes), height: 14, rx: 3 }),
      thresholds.map(([, bytes]) => createSvg('line', { x1: getPercentage(bytes), x2: getPercentage(bytes), y2: 20 }))),
    createTable(['Action', 'At#', 'When#'],
      thresholds.map(([action, bytes, time]) => [action, formatSize(bytes), isCurrent ? time : '–'])),
    isCurrent && createNote(retention.next_action)];
}

export function renderArchive(archive, isCurrent) {
  return [createHtml('code', { class: 'command' }, archive.uri),
    createTable(['Archived up to#', 'On disks from#', 'Waiting#', 'Lag#'], [[formatInteger(archive.archived_offset),
      formatInteger(archive.local_floor_offset), formatSize(archive.lag_bytes), isCurrent ? formatDuration(archive.lag_millis) : '–']]),
    archive.problem && createNote(createBadge('failing', 'critical'), ` ${archive.problem}`)];
}

export function renderHolders({ holders, retain_bytes: retainBytes, archive }, isCurrent) {
  if (holders.length === 0) return createNote('Nothing holds the floor.');
  if (archive && !archive.problem) {
    return createNote('The disks are cut up to the archived offset. Consumers that are further behind read from the archive.');
  }
  // The first holder, and each other one that would still prevent a cut to retain-bytes without it.
  const blockers = holders.slice(0, archive ? 1 : MAX_RELEASED_HOLDER_COUNT)
    .filter((holder) => holder.offset === holders[0].offset || holder.pinned_bytes > retainBytes);
  return [
    createTable(['Holder', '', 'Pinned#'], holders.slice(0, MAX_HOLDER_COUNT).map((holder) => [
      createClippedText(describeHolder(holder)), isCurrent && createTrendBadge(holder.trend), formatSize(holder.pinned_bytes)])),
    blockers.filter((holder) => !isHarmless(holder, retainBytes)).length > 1 && createNote('Releasing only one of these may free nothing.'),
    blockers.map((holder) => renderRemedy(holder, retainBytes))];
}

function isHarmless(holder, retainBytes) {
  return holder.trend === 'current' && holder.pinned_bytes <= retainBytes;
}

function renderRemedy(holder, retainBytes) {
  const subject = [describeHolder(holder), holder.owner && ` (owner: ${holder.owner})`];
  if (isHarmless(holder, retainBytes)) return createNote(subject, ' is current, and needs no release.');
  const commands = holder.commands.map((command) => createHtml('code', { class: 'command' }, command));
  if (holder.type !== 'archive') {
    return commands.length > 0 ? [createNote('To release ', subject, ':'), commands] : [];
  }
  return [createNote('Uploads resume by themselves once the store is available. ', commands.length > 0
    ? 'To stop archiving, and delete the records that only the archive has:'
    : 'Archiving cannot be stopped while a consumer or snapshot needs records that only the archive has.'), commands];
}

export function renderDecisions(decisions) {
  if (decisions.length === 0) return createNote('No decision has been made: nothing was deleted or evicted.');
  return createHtml('ol', { class: 'scroll', tabindex: 0 }, decisions.toReversed().map((decision) => createHtml('li', {},
    createHtml('div', { class: 'decision-head' },
      createBadge(formatEnum(decision.type), DECISION_SEVERITIES[decision.type]),
      createClippedText(decision.type === 'floor_advance'
        ? `to ${formatInteger(decision.floor_offset)}, freed ${formatSize(decision.freed_bytes)}` : decision.subject),
      createHtml('time', { title: formatTime(decision.time_millis) },
        `${formatDuration(Math.max(2000, Date.now() - decision.time_millis))} ago`)),
    createNote(`${decision.decision_id} · ${decision.actor}: ${decision.reason}`))));
}
