// Draws a log as a bar. The commit, visible and durable points are usually less than a pixel apart on the scale of the
// whole log, so a second panel magnifies its end.

import { matchesFilter } from './consumer-table.js';
import { createHtml, createSvg } from './dom.js';
import { formatCompact, formatCount, formatDuration, formatInteger, formatSize, shortenText } from './format.js';
import { describeRole, getReplicaSeverity } from './nodes.js';
import { countRecords } from './offsets.js';

const MIN_WIDTH = 720;
const LABEL_WIDTH = 124;
const DELETED_WIDTH = 44;
const PANEL_GAP = 28;
const CHARACTER_WIDTH = 6.8;
const BAR_TOP = 62;
const BAR_HEIGHT = 40;
const BAR_BOTTOM = BAR_TOP + BAR_HEIGHT;
const DOT_SPACING = 8;
const COLUMN_WIDTH = 20;
const MAX_STACKED_DOTS = 8;
const NAME_TOP = BAR_BOTTOM + 64;
const NAME_ROW_COUNT = 3;
const MAX_TOOLTIP_LINES = 12;
const MAX_NAMED_CONSUMERS = 6;
const REPLICAS_TOP = NAME_TOP + 16 * NAME_ROW_COUNT + 36;
const ROW_HEIGHT = 26;
const MAX_MAGNIFIED_RECORDS = 200_000;

/** retention, consumers and snapshots are undefined unless they are current. */
export function renderLogBar({ status, retention, consumers, snapshots, filterText, width: availableWidth }) {
  const width = Math.max(MIN_WIDTH, availableWidth);
  const height = REPLICAS_TOP + ROW_HEIGHT * status.replicas.length + 22;
  const floor = status.floor_offset;
  const end = Math.max(floor + 1, status.visible_offset, status.commit_offset,
    ...status.replicas.map((replica) => replica.durable_offset));
  const left = LABEL_WIDTH + (floor > 0 ? DELETED_WIDTH : 0);
  const right = width - Math.round(0.27 * width) - PANEL_GAP;
  const getX = (offset) => (offset < floor ? (LABEL_WIDTH + left) / 2
    : left + (right - left) * Math.min(1, countRecords(status, floor, offset) / Math.max(1, countRecords(status, floor, end))));
  const scale = { left, right, getX };
  return [
    createSvg('svg', { class: 'bar', width, height, role: 'img', 'aria-label': `Watermarks of ${status.name}` },
      createSvg('defs', {}, createSvg('pattern',
        { id: 'hatch', width: 6, height: 6, patternUnits: 'userSpaceOnUse', patternTransform: 'rotate(45)' },
        createSvg('line', { class: 'hatch', x1: 1, x2: 1, y2: 6 }))),
      drawMagnifiedEnd(status, right, width, height),
      drawRecords(status, retention, scale, height),
      drawSnapshots(snapshots, scale),
      drawConsumers(consumers, filterText, scale),
      drawReplicas(status, scale)),
    createHtml('ul', { class: 'legend' }, [['deleted', 'deleted'], ['releasable', 'can be cut'], ['pinned', 'pinned'],
      ['snapshot', 'snapshot'], ['protected', 'protected consumer'], ['evictable', 'evictable'], ['evicted', 'evicted'],
      ['durable', 'durable'], ['visible', 'visible on the replica'],
    ].map(([name, text]) => createHtml('li', { class: name }, text)))];
}

function drawText(x, y, className, text, anchor) {
  return createSvg('text', { x, y, class: className, 'text-anchor': anchor }, text);
}

function drawRange(fromX, toX, y, height, className, tooltip) {
  return createSvg('rect', { x: fromX, y, width: Math.max(0, toX - fromX), height, class: className },
    tooltip && createSvg('title', {}, tooltip));
}

function drawLine(x, fromY, toY, className) {
  return createSvg('line', { x1: x, x2: x, y1: fromY, y2: toY, class: className });
}

/** Returns a function that gives a label the first row in which it overlaps no other, or null if there is none. */
function createLabelLayout(rowCount, maxX) {
  const rows = Array.from({ length: rowCount }, () => []);
  return (x, text) => {
    const textWidth = CHARACTER_WIDTH * text.length + 10;
    const flipped = x + textWidth > maxX;
    const range = flipped ? [x - textWidth, x] : [x, x + textWidth];
    const row = rows.findIndex((ranges) => ranges.every(([fromX, toX]) => toX < range[0] || range[1] < fromX));
    if (row < 0) return null;
    rows[row].push(range);
    return { row, x: flipped ? x - 5 : x + 5, anchor: flipped ? 'end' : 'start' };
  };
}

function drawRecords(status, retention, { left, right, getX }, height) {
  const safeLimit = Math.max(status.floor_offset, status.archived_offset ?? retention?.safe_limit_offset ?? 0);
  // With no holder the safe limit is the end of the log, which has moved on since it was queried.
  const safeX = getX(retention?.holders.length === 0 ? status.visible_offset : safeLimit);
  const visibleX = getX(status.visible_offset);
  const drawCaption = (fromX, toX, className, text) => toX - fromX > CHARACTER_WIDTH * text.length + 16
    && drawText((fromX + toX) / 2, BAR_TOP + 24, className, text, 'middle');
  // The line is interrupted where it would cross the checkpoints.
  const drawWatermark = (x, className) => [drawLine(x, BAR_TOP - 6, BAR_BOTTOM + 3, className),
    drawLine(x, REPLICAS_TOP - 8, height - 16, className)];
  return createSvg('g', { id: 'records' },
    drawText(0, BAR_TOP + 24, 'row-title', 'Records'),
    drawRange(LABEL_WIDTH, right, BAR_TOP, BAR_HEIGHT, 'track'),
    drawRange(LABEL_WIDTH, left, BAR_TOP, BAR_HEIGHT, 'deleted', `${formatCount(countRecords(status, 0, status.floor_offset), 'record')} deleted`),
    drawRange(left, safeX, BAR_TOP, BAR_HEIGHT, 'releasable', `Can be cut up to offset ${formatInteger(safeLimit)}`),
    drawRange(safeX, visibleX, BAR_TOP, BAR_HEIGHT, 'pinned', `Pinned from offset ${formatInteger(safeLimit)}`),
    status.lost_ranges.filter((range) => range.to_offset > status.floor_offset).map((range) =>
      drawRange(getX(range.to_offset) - 2, getX(range.to_offset) + 2, BAR_TOP - 4, BAR_HEIGHT + 8, 'lost',
        `Offsets ${formatInteger(range.from_offset)} up to ${formatInteger(range.to_offset)} are lost, by decision ${range.decision}`)),
    drawWatermark(left, 'floor-line'),
    drawText(left, height - 3, 'floor-label', `floor ${status.confirmed ? '' : '≥ '}${formatInteger(status.floor_offset)}`, 'start'),
    drawWatermark(visibleX, 'commit-line'),
    status.visible_offset > status.floor_offset
      && drawText(right, height - 3, 'commit-label', `visible ${status.confirmed ? '' : '≥ '}${formatInteger(status.visible_offset)}`, 'end'),
    drawCaption(left, safeX, 'releasable-caption', status.archived_offset == null ? 'can be cut' : 'archived'),
    retention?.holders.length > 0
      && drawCaption(safeX, visibleX, 'pinned-caption', `${formatSize(retention.holders[0].pinned_bytes)} pinned`));
}

function drawSnapshots(snapshots, { right, getX }) {
  const placeLabel = createLabelLayout(2, right);
  return createSvg('g', { id: 'snapshots' }, drawText(0, BAR_TOP - 16, 'row-title', 'Snapshots'),
    !snapshots?.length && drawText(LABEL_WIDTH, BAR_TOP - 16, 'muted', snapshots ? 'none' : 'unknown'),
    snapshots?.toReversed().map((snapshot) => {
      const x = getX(snapshot.offset);
      const text = `${shortenText(snapshot.kind, 20)} #${snapshot.snapshot_id}`;
      const label = placeLabel(x, text);
      const labelY = BAR_TOP - 16 - 16 * (label?.row ?? 0);
      return createSvg('g', { class: 'snapshot' },
        createSvg('title', {}, `${snapshot.form} snapshot ${snapshot.snapshot_id} of kind ${snapshot.kind} at offset `
          + `${formatInteger(snapshot.offset)}, ${formatSize(snapshot.size_bytes)}`),
        createSvg('path', { d: `M${x},${BAR_TOP} l-5,-9 h10 z` }),
        label && [drawLine(x, labelY - 9, BAR_TOP - 9), drawText(label.x, labelY, null, text, label.anchor)]);
    }));
}

function getConsumerClass(consumer) {
  if (consumer.state === 'evicted') return 'evicted';
  return consumer.evictable ? 'evictable' : 'protected';
}

/** Every checkpoint has a tick. Close ones share a stack of dots, and the furthest behind are named. */
function drawConsumers(consumers, filterText, { right, getX }) {
  const selected = (consumers ?? []).filter((consumer) => matchesFilter(consumer, filterText))
    .sort((first, second) => first.checkpoint_offset - second.checkpoint_offset);
  const getColumnIndex = (consumer) => Math.round((right - getX(consumer.checkpoint_offset)) / COLUMN_WIDTH);
  const columns = Map.groupBy(selected, getColumnIndex);
  const getColumnX = (consumer) => (columns.get(getColumnIndex(consumer)).length === 1
    ? getX(consumer.checkpoint_offset) : right - COLUMN_WIDTH * getColumnIndex(consumer));
  const placeName = createLabelLayout(NAME_ROW_COUNT, right);
  const isNamed = (consumer) => selected.length <= MAX_NAMED_CONSUMERS || getColumnIndex(consumer) > 1;
  const names = selected.filter(isNamed).slice(0, MAX_NAMED_CONSUMERS).map((consumer) => {
    const x = getColumnX(consumer);
    const lag = consumer.state === 'evicted' ? 'evicted' : formatDuration(consumer.lag_millis);
    const text = `${shortenText(consumer.name, 24)} · ${lag}`;
    return { x, text, label: placeName(x, text) };
  }).filter(({ label }) => label);
  return createSvg('g', { id: 'checkpoints' },
    drawText(0, BAR_BOTTOM + 22, 'row-title', 'Checkpoints'),
    drawText(0, BAR_BOTTOM + 38, 'muted', consumers ? formatCount(selected.length, 'consumer') : 'unknown'),
    createSvg('g', {}, names.map(({ x, label }) => drawLine(x, BAR_BOTTOM + 10, NAME_TOP + 16 * label.row + 2, 'name-line')),
      names.map(({ text, label }) => drawText(label.x, NAME_TOP + 16 * label.row, 'name', text, label.anchor))),
    createSvg('g', {}, selected.map((consumer) => drawLine(getX(consumer.checkpoint_offset), BAR_BOTTOM - 8,
      BAR_BOTTOM + 3, `tick ${getConsumerClass(consumer)}`))),
    [...columns.values()].map((members) => drawDots(members, getColumnX(members[0]))));
}

function drawDots(consumers, x) {
  const lines = consumers.slice(0, MAX_TOOLTIP_LINES).map((consumer) => `${consumer.name}: checkpoint `
    + `${formatInteger(consumer.checkpoint_offset)}, ${formatSize(consumer.lag_bytes)} behind`);
  if (consumers.length > lines.length) lines.push(`and ${consumers.length - lines.length} more`);
  return createSvg('g', {}, createSvg('title', {}, lines.join('\n')),
    consumers.slice(0, MAX_STACKED_DOTS).map((consumer, index) => createSvg('circle', {
      cx: consumers.length === 1 ? x : x + DOT_SPACING * (index % 2 - 0.5),
      cy: BAR_BOTTOM + 10 + DOT_SPACING * Math.floor(index / 2),
      r: 3.4,
      class: getConsumerClass(consumer),
    })),
    consumers.length > MAX_STACKED_DOTS && drawText(x, BAR_BOTTOM + 50, 'count', consumers.length, 'middle'));
}

function getRowY(index) {
  return REPLICAS_TOP + ROW_HEIGHT * index;
}

function drawReplicas(status, { right, getX }) {
  return createSvg('g', { id: 'replicas' }, drawText(0, REPLICAS_TOP - 12, 'row-title', 'Replicas'),
    status.replicas.map((replica, index) => {
      const y = getRowY(index);
      const role = describeRole(replica, status);
      return createSvg('g', { class: `replica ${getReplicaSeverity(replica)}` },
        createSvg('text', { x: 0, y: y + 11 }, `node ${replica.node_id} `, createSvg('tspan', { class: 'muted' }, role)),
        drawRange(LABEL_WIDTH, right, y + 2, 10, 'track'),
        replica.durable_offset != null && drawRange(getX(replica.first_stored_offset), getX(replica.durable_offset),
          y + 2, 10, 'durable', `node ${replica.node_id} stores offsets ${formatInteger(replica.first_stored_offset)} `
          + `to ${formatInteger(replica.durable_offset)}`),
        getReplicaSeverity(replica) !== 'good' && drawText(right - 8, y + 11, 'state', replica.state, 'end'));
    }));
}

/** Offsets are relative to the commit point, which stays in one position while the log grows. */
function drawMagnifiedEnd(status, barRight, right, height) {
  const left = barRight + PANEL_GAP;
  const origin = status.commit_offset ?? status.visible_offset;
  const originX = left + 0.56 * (right - left);
  const getDistance = (offset) => countRecords(status, origin, offset);
  const distances = status.replicas.filter((replica) => replica.durable_offset != null)
    .flatMap((replica) => [replica.durable_offset, replica.visible_offset]).map((offset) => Math.abs(getDistance(offset)));
  const span = 10 ** Math.ceil(Math.log10(Math.max(10, ...distances.filter((value) => value <= MAX_MAGNIFIED_RECORDS))));
  const halfWidth = right - originX - 48;
  const getDistanceX = (distance) => Math.min(originX + halfWidth, Math.max(left + 8, originX + halfWidth * distance / span));
  const getX = (offset) => getDistanceX(getDistance(offset));
  const formatDistance = (distance) => (distance === 0 ? '±0' : `${distance > 0 ? '+' : '−'}${formatCompact(Math.abs(distance))}`);
  const highestDurable = Math.max(origin, ...status.replicas.map((replica) => replica.durable_offset));
  return createSvg('g', { id: 'magnified-end' },
    createSvg('path', { class: 'lens', d: `M${barRight},${BAR_TOP} L${left},8 V${height - 18} L${barRight},${BAR_BOTTOM} z` }),
    drawRange(left, right, 8, height - 26, 'lens-panel'),
    drawText(left + 8, 26, 'row-title', 'The end, magnified'),
    drawRange(getX(status.floor_offset), getX(status.visible_offset), BAR_TOP, BAR_HEIGHT, 'pinned', 'Visible to readers'),
    drawRange(getX(status.visible_offset), originX, BAR_TOP, BAR_HEIGHT, 'releasable', 'Committed, not yet visible'),
    drawRange(originX, getX(highestDurable), BAR_TOP, BAR_HEIGHT, 'uncommitted', 'Durable on a minority'),
    drawLine(originX, BAR_TOP - 20, height - 16, 'commit-line'),
    drawText(originX + 6, BAR_TOP - 10, 'commit-label', status.confirmed ? 'commit' : 'commit ?'),
    drawText(getX(status.visible_offset) - 6, BAR_TOP - 10, 'commit-label', 'visible', 'end'),
    drawText(right - 8, REPLICAS_TOP - 12, 'muted', 'durable', 'end'),
    [-span, span].map((distance) => [drawLine(getDistanceX(distance), REPLICAS_TOP - 4, height - 16, 'name-line'),
      drawText(getDistanceX(distance), height - 3, 'muted', formatDistance(distance), 'middle')]),
    drawText(originX, height - 3, 'muted', 'records', 'middle'),
    status.replicas.map((replica, index) => replica.durable_offset != null
      && createSvg('g', { class: `replica ${getReplicaSeverity(replica)}` },
        createSvg('title', {}, `node ${replica.node_id}: durable ${formatInteger(replica.durable_offset)}, `
          + `visible ${formatInteger(replica.visible_offset)}`),
        drawRange(getX(replica.first_stored_offset), getX(replica.durable_offset), getRowY(index) + 2, 10, 'durable'),
        createSvg('path', { class: 'visible', d: `M${getX(replica.visible_offset)},${getRowY(index) + 1} l5,6 l-5,6 l-5,-6 z` }),
        drawText(right - 8, getRowY(index) + 11, null, formatDistance(getDistance(replica.durable_offset)), 'end'))));
}
