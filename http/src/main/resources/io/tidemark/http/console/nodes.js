// Nodes by rack: those of the cluster, and those of one log.

import { fetchJson, startPolling } from './api.js';
import { createBadge, createCard, createClippedText, createHtml, createMeter, createNote, createTable } from './dom.js';
import { formatCount, formatDuration, formatEnum, formatInteger, formatSize, formatTimeUntil } from './format.js';
import { createNodeLink, formatListUrl } from './links.js';

const MAX_MOVE_COUNT = 100;
const MAX_OUTAGE_COUNT = 10;
const MAX_PROXY_READER_COUNT = 3;
const STALE_PROXY_MILLIS = 2000;
const ROLE_NAMES = { learner: 'learner', read_replica: 'read-only', none: 'no member' };

export function getReplicaSeverity(replica) {
  if (replica.state === 'active' || replica.state === 'read_replica') return 'good';
  return replica.state === 'unreachable' || replica.state === 'failed' ? 'critical' : 'warning';
}

/** Returns nothing for an ordinary voter. */
export function describeRole(replica, status) {
  if (replica.node_id === status.leader_id) return 'leader';
  return ROLE_NAMES[replica.role] ?? '';
}

function renderRacks(nodes, renderNode) {
  const racks = [...Map.groupBy(nodes, (node) => node.rack)]
    .sort(([first], [second]) => first.localeCompare(second, 'en', { numeric: true }));
  return createHtml('div', { class: 'racks' }, racks.map(([rack, members]) => createHtml('div', {},
    createHtml('h3', {}, rack), createHtml('div', { class: 'rack-nodes' }, members.map(renderNode)))));
}

export function renderReplicasByRack(status) {
  const describeReplica = (replica) => (getReplicaSeverity(replica) === 'good'
    ? describeRole(replica, status) || (status.leader_id ? 'follower' : 'no leader') : formatEnum(replica.state));
  return [
    renderRacks(status.replicas, (replica) => createHtml('a',
      { class: `node ${getReplicaSeverity(replica)}`, title: replica.address, href: formatListUrl({ node: replica.node_id }) },
      `node ${replica.node_id}`, createHtml('small', {}, describeReplica(replica)))),
    `${status.membership?.voters}` !== `${status.membership?.target_voters}` && createNote(
      `Moving to nodes ${status.membership.target_voters.join(', ')}: ${formatSize(status.membership.remaining_bytes)} to copy`,
      status.membership.waiting_for && `; ${status.membership.waiting_for}`),
    status.replicas.filter((replica) => replica.waiting_for || replica.problem)
      .map((replica) => createNote(`node ${replica.node_id}: ${replica.waiting_for ?? replica.problem}`))];
}

/** Returns the banner of every page. nodes is undefined unless it is current. */
export function renderOutages(nodes) {
  if (!nodes) return null;
  if (!nodes[0].confirmed) {
    return createHtml('p', { class: 'alert critical' }, createHtml('strong', {}, 'No controller answers. '),
      'The ', createHtml('a', { href: '#/nodes' }, 'metadata log'), ' has no leader, or this node is cut off, so the lists of logs and ',
      'nodes may be outdated. Logs that have their own majority keep working.');
  }
  const downNodes = nodes.filter((node) => node.up === false);
  return downNodes.length > 0 && createHtml('p', { class: 'alert warning' },
    createHtml('strong', {}, `${formatCount(downNodes.length, 'node')} down. `), 'See the logs on ',
    downNodes.slice(0, MAX_OUTAGE_COUNT).map((node, index) => [index > 0 && ', ', createNodeLink(node.node_id)]),
    downNodes.length > MAX_OUTAGE_COUNT && ' and others', '.');
}

/** Returns a function that shows a result of the poll of nodes. */
export function showNodesPage(page, signal) {
  const nodes = createCard('nodes', 'Nodes by rack');
  const metadata = createCard('metadata', 'Replicas of the metadata log');
  const proxies = createCard('proxies', 'Read proxies');
  const moves = createCard('moves', 'Moves');
  page.replaceChildren(nodes.element, metadata.element, proxies.element, moves.element);
  // These replicas are asked directly, so they show which nodes answer while there is no controller.
  startPolling(() => fetchJson('logs/tidemark.metadata', signal), 2000, signal, (result) => {
    metadata.element.hidden = result.error?.code === 'ACCESS_DENIED';
    metadata.showResult(result, renderReplicasByRack);
  });
  startPolling(() => fetchJson('proxies', signal), 2000, signal, (result) => proxies.showResult(result, renderProxies));
  startPolling(() => fetchJson('moves', signal), 2000, signal, (result) => moves.showResult(result, renderMoves));
  return (result) => nodes.showResult(result, (value, isCurrent) => renderNodes(value, !isCurrent));
}

function renderProxies(proxies, isCurrent) {
  if (proxies.length === 0) return createNote('No read proxy is running. Readers connect to the replicas.');
  return createTable(['Address', 'Rack', 'State', 'Lag, records#', 'Cache#', 'Readers#', 'Slowest readers', 'HTTP', 'Kafka'], proxies.map((proxy) => [
    proxy.address, createClippedText(proxy.rack), isCurrent && createProxyBadge(proxy), formatInteger(proxy.lag_records),
    formatSize(proxy.cache_bytes), formatInteger(proxy.reader_count),
    createHtml('div', {}, ...proxy.readers.slice(0, MAX_PROXY_READER_COUNT).map(renderProxyReader)),
    proxy.http_address ?? '–', proxy.kafka_address ?? '–']));
}

function createProxyBadge(proxy) {
  if (proxy.state === 'silent') return createBadge(`silent for ${formatDuration(proxy.silent_millis)}`, 'critical');
  if (proxy.staleness_millis >= STALE_PROXY_MILLIS) {
    return createBadge(`has not heard of a log for ${formatDuration(proxy.staleness_millis)}`, 'warning');
  }
  return createBadge(proxy.state, proxy.state === 'current' ? 'good' : 'warning');
}

function renderProxyReader(reader) {
  const name = reader.consumer === null ? reader.log : `${reader.consumer} of ${reader.log}`;
  return createHtml('div', {}, createClippedText(name), `, ${formatCount(reader.lag_records, 'record')} behind`);
}

function renderNodes(allNodes, isStale) {
  const nodes = allNodes.filter((node) => node.state !== 'removed');
  const downIds = nodes.filter((node) => !node.up).map((node) => node.node_id);
  const isCurrent = !isStale && nodes[0].confirmed;
  const summary = isCurrent ? `; ${downIds.length > 0 ? `down: ${downIds.join(', ')}` : 'all are up'}`
    : `. ${isStale ? 'The list is not current' : 'No controller answers'}, so it is unknown which of them are up.`;
  return [createNote(formatCount(nodes.length, 'node'), summary), renderRacks(nodes, (node) => renderNode(node, isCurrent))];
}

function renderNode(node, isCurrent) {
  const operatingSeverity = isCurrent && node.state === 'active' ? 'good' : 'warning';
  const activity = isCurrent
    ? `leads ${formatInteger(node.leader_count)}, ${formatSize(node.leader_bytes_per_second)}/s` : 'state unknown';
  const outage = node.repair_at_millis
    ? `down; repair ${formatTimeUntil(Math.max(0, node.repair_at_millis - Date.now()))}` : 'down';
  return createHtml('a',
    { class: `node ${node.up ? operatingSeverity : 'critical'}`, title: node.address, href: formatListUrl({ node: node.node_id }) },
    createHtml('strong', {}, `node ${node.node_id}`), node.controller && ' controller',
    node.state !== 'active' && ` ${node.state}`,
    createHtml('small', {}, formatCount(node.replica_count, 'replica')),
    createHtml('small', {}, node.up ? activity : outage),
    createMeter(node.used_bytes / Math.max(1, node.capacity_bytes), 'good'),
    createHtml('small', {}, `${node.confirmed ? formatSize(node.used_bytes) : '–'} of ${formatSize(node.capacity_bytes)}`));
}

function renderMoves({ moves, pending_count: pendingCount, blocked_by: blockedBy }) {
  const queueNote = (pendingCount > 0 || blockedBy)
    && createNote(`${formatCount(pendingCount, 'log')} waiting to move`, blockedBy && `: ${blockedBy}`);
  if (moves.length === 0) return queueNote || createNote('No replica is being moved.');
  return [createTable(['Log', 'Reason', 'Voters', 'Progress', 'Remaining#', 'Done#', 'Waiting for'],
    moves.slice(0, MAX_MOVE_COUNT).map((move) => [
      createHtml('a', { href: `#/logs/${move.log_name}` }, createClippedText(move.log_name)), formatEnum(move.reason),
      `${move.voters.join(', ')} → ${move.target_voters.join(', ')}`,
      createMeter(Math.max(0, 1 - move.remaining_bytes / Math.max(1, move.total_bytes)), 'good'),
      formatSize(move.remaining_bytes), move.remaining_millis == null ? '–' : formatTimeUntil(move.remaining_millis),
      createClippedText(move.waiting_for)])),
  moves.length > MAX_MOVE_COUNT && createNote(`and ${moves.length - MAX_MOVE_COUNT} more`), queueNote];
}
