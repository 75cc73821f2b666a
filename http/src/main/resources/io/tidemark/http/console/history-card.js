// The charts of a log's last hour.

import { fetchJson, startPolling } from './api.js';
import { createLinearAxis, createLogarithmicAxis, findPointerFraction, renderChart } from './chart.js';
import { createBadge, createCard, createHtml, createNote } from './dom.js';
import { formatClock, formatCompact, formatCount, formatDuration, formatLatency, formatSize } from './format.js';

const RANGES = [['1h', 'Last hour'], ['15m', 'Last 15 minutes'], ['5m', 'Last 5 minutes']];
const MIN_RANGE_MILLIS = 60_000;
/** A point ends every 5 s, so the newest is older only if nothing is being recorded. */
const MAX_POINT_AGE_MILLIS = 12_000;
const MIN_CHART_WIDTH = 290;
const CHART_GAP = 24;
/** As many as a point lists. */
const MAX_CONSUMER_COUNT = 5;
/** A replica is slow with the first lag in two points in a row, or with the second in one. */
const SUSTAINED_LAG_MILLIS = 200;
const SLOW_LAG_MILLIS = 1000;
const LAG_ERROR_MILLIS = 50;

/** Returns the card, its poll, and a function that redraws it. getStatus returns the log's current status, if any. */
export function createHistoryCard(path, getStatus, signal) {
  const range = createHtml('select', { id: 'history-range', 'aria-label': 'Time range' },
    RANGES.map(([value, text]) => createHtml('option', { value }, text)));
  const card = createCard('history', 'History', range);
  let cursorFraction = null;
  const showCharts = () => card.showResult(history, (value) => renderCharts(value, {
    isCurrent: !history.error, status: getStatus(), cursorFraction, availableWidth: card.body.clientWidth,
  }));
  const history = startPolling(() => fetchJson(`${path}/history?from_time=${range.value}`, signal), 2500, signal, showCharts);
  const moveCursor = (fraction) => {
    if (fraction === cursorFraction) return;
    cursorFraction = fraction;
    showCharts();
  };
  range.addEventListener('change', history.refresh);
  card.body.addEventListener('pointermove', (event) => moveCursor(findPointerFraction(event)));
  card.body.addEventListener('pointerleave', () => moveCursor(null));
  window.addEventListener('resize', showCharts, { signal });
  return { element: card.element, history };
}

function findCurrentPoint(history) {
  const point = history.points.at(-1);
  return point && history.to_millis - point.end_millis < MAX_POINT_AGE_MILLIS ? point : undefined;
}

function findLag(point, nodeId) {
  return point?.replica_lags?.find((lag) => lag.node_id === nodeId);
}

/** Returns the lags of the replicas that are slow now, the highest first. */
export function listSlowReplicas(history) {
  const isSustained = (lag) =>
    Math.min(lag.lag_millis, findLag(history.points.at(-2), lag.node_id)?.lag_millis ?? 0) >= SUSTAINED_LAG_MILLIS;
  return (findCurrentPoint(history)?.replica_lags ?? []).filter((lag) => lag.lag_millis >= SLOW_LAG_MILLIS || isSustained(lag))
    .sort((first, second) => second.lag_millis - first.lag_millis);
}

function renderCharts(history, { isCurrent, status, cursorFraction, availableWidth }) {
  const { points, to_millis: toMillis } = history;
  if (points.length === 0) return createNote('No reachable replica has recorded a point yet. Each takes 5 s.');
  const fromMillis = Math.min(toMillis - MIN_RANGE_MILLIS, Math.max(history.from_millis, points[0].start_millis));
  const cursorMillis = cursorFraction == null ? null : fromMillis + cursorFraction * (toMillis - fromMillis);
  const selectedPoint = cursorMillis == null ? isCurrent && findCurrentPoint(history) || undefined
    : points.find((point) => point.start_millis <= cursorMillis && cursorMillis < point.end_millis);
  const columnCount = [4, 2, 1].find((count) => count === 1 || availableWidth >= count * (MIN_CHART_WIDTH + CHART_GAP));
  const width = Math.floor((availableWidth - CHART_GAP * (columnCount - 1)) / columnCount) - 1;
  const view = { points, fromMillis, toMillis, width, cursorMillis, selectedPoint };
  return [
    createHtml('div', { class: 'charts' }, [describeRate(selectedPoint), describeLatency(selectedPoint),
      describeReplicaLag(history, isCurrent, status), describeConsumerLag(points)].map((chart) => renderChart(view, chart))),
    createNote(cursorMillis == null ? 'Times are UTC. Point at a chart for earlier values.'
      : `Values at ${formatClock(cursorMillis)} UTC${describeLeader(selectedPoint)}.`,
    points.some((point) => point.leader_id == null) && ' Red: no leader.',
    history.unreachable_node_ids.length > 0 && ` Without the history of node ${history.unreachable_node_ids.join(', ')}.`)];
}

function describeLeader(point) {
  if (!point) return ': none were recorded';
  return point.leader_id ? `, led by node ${point.leader_id}` : ', without a leader';
}

function describeRate(point) {
  return {
    id: 'rate-chart',
    title: 'Appends, records/s',
    series: [{ name: 'records/s', color: 0, getValue: (each) => each.records_per_second }],
    createAxis: (values) => createLinearAxis(Math.max(2, ...values)),
    formatValue: formatCompact,
    note: createNote(point && `${formatSize(point.bytes_per_second)}/s`),
  };
}

function describeLatency(point) {
  const createSeries = (name, color) =>
    ({ name, color, getValue: (each) => each.latency && each.latency[`${name}_micros`] / 1000 });
  return {
    id: 'latency-chart',
    title: 'Append latency at the leader',
    series: [createSeries('mean', 0), createSeries('p99', 1), createSeries('max', 'faint')],
    createAxis: (values) => createLogarithmicAxis(Math.max(0.1, Math.min(1, ...values)), Math.max(10, ...values)),
    formatValue: formatLatency,
    note: createNote(point?.latency && `of ${formatCount(point.latency.batch_count, 'request')}`),
  };
}

function describeReplicaLag(history, isCurrent, status) {
  const formerIds = history.points.flatMap((point) => point.replica_lags ?? []).map((lag) => lag.node_id);
  return {
    id: 'replica-lag-chart',
    title: 'Replica lag',
    series: [...new Set([...history.node_ids, ...formerIds])].map((nodeId, index) => ({
      name: `node ${nodeId}`, color: index % 6, getValue: (point) => point.replica_lags && (findLag(point, nodeId)?.lag_millis ?? 0),
    })),
    createAxis: (values) => createLinearAxis(Math.max(1000, ...values)),
    formatValue: formatLatency,
    note: createNote(nameSlowReplicas(history, isCurrent, status)),
  };
}

function nameSlowReplicas(history, isCurrent, status) {
  const describeState = (nodeId) => {
    const state = status?.replicas.find((replica) => replica.node_id === nodeId)?.state;
    return state && state !== 'active' ? state : 'slow';
  };
  const slowLags = isCurrent ? listSlowReplicas(history) : [];
  if (slowLags.length > 0) {
    return slowLags.map((lag) => [createBadge(`node ${lag.node_id} is ${describeState(lag.node_id)}`, 'warning'),
      ` ${formatCount(lag.lag_records, 'record')} behind in the last step `]);
  }
  const recentPoints = history.points.filter((point) => point.replica_lags && history.to_millis - point.end_millis < MIN_RANGE_MILLIS);
  const [slowest] = history.node_ids.map((nodeId) => ({
    nodeId, medianMillis: recentPoints.map((point) => findLag(point, nodeId)?.lag_millis ?? 0)
      .sort((first, second) => first - second)[Math.floor((recentPoints.length - 1) / 2)],
  })).sort((first, second) => second.medianMillis - first.medianMillis);
  if (isCurrent && slowest?.medianMillis > LAG_ERROR_MILLIS) {
    return `Slowest in the last minute: node ${slowest.nodeId}, typically ${formatLatency(slowest.medianMillis)} behind`;
  }
  const [peak] = history.points.flatMap((point) => (point.replica_lags ?? []).map((lag) => ({ ...lag, point })))
    .sort((first, second) => second.lag_millis - first.lag_millis);
  if (peak?.lag_millis >= SUSTAINED_LAG_MILLIS) {
    return `Slowest: node ${peak.node_id}, ${formatLatency(peak.lag_millis)} behind at ${formatClock(peak.point.end_millis)}`;
  }
  // Only a leader records lags, and its restart loses them.
  const { points } = history;
  const unknownMillis = points.at(-1).end_millis - points[0].start_millis
    - points.filter((point) => point.replica_lags).reduce((sum, point) => sum + point.end_millis - point.start_millis, 0);
  return unknownMillis > 0 ? `Unknown for ${formatDuration(unknownMillis)}, which no leader's history covers.`
    : `No replica was slow from ${formatClock(points[0].start_millis)} to ${formatClock(points.at(-1).end_millis)}.`;
}

/** A point lists only the highest lags. Another consumer may have been evicted, so its lag is unknown. */
function describeConsumerLag(points) {
  const sortLags = (lags) => lags.toSorted((first, second) => second.lag_records - first.lag_records);
  const names = new Set([...sortLags(points.at(-1).consumer_lags), ...sortLags(points.flatMap((point) => point.consumer_lags))]
    .filter((lag) => lag.lag_records > 0).map((lag) => lag.name));
  const getLag = (point, name) => point.consumer_lags.find((lag) => lag.name === name)?.lag_records;
  return {
    id: 'consumer-lag-chart',
    title: 'Consumer lag, records',
    series: [...names].slice(0, MAX_CONSUMER_COUNT).sort()
      .map((name, color) => ({ name, color, getValue: (point) => getLag(point, name) })),
    createAxis: (values) => createLinearAxis(Math.max(2, ...values)),
    formatValue: formatCompact,
    note: names.size === 0 && createNote('No consumer was behind at the end of a step.'),
  };
}
