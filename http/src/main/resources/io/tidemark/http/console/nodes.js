// Nodes by rack: those of the cluster, and those of one log.

import { fetchJson, startPolling } from './api.js';
import { createCard, createClippedText, createHtml, createMeter, createNote, createTable } from './dom.js';
import { formatCount, formatEnum, formatSize, formatTimeUntil } from './format.js';

const MAX_MOVE_COUNT = 100;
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
    ? describeRole(replica, status) || 'follower' : formatEnum(replica.state));
  return [
    renderRacks(status.replicas, (replica) => createHtml('div',
      { class: `node ${getReplicaSeverity(replica)}`, title: replica.address },
      `node ${replica.node_id}`, createHtml('small', {}, describeReplica(replica)))),
    `${status.membership?.voters}` !== `${status.membership?.target_voters}` && createNote(
      `Moving to nodes ${status.membership.target_voters.join(', ')}: ${formatSize(status.membership.remaining_bytes)} to copy`,
      status.membership.waiting_for && `; ${status.membership.waiting_for}`),
    status.replicas.filter((replica) => replica.waiting_for || replica.problem)
      .map((replica) => createNote(`node ${replica.node_id}: ${replica.waiting_for ?? replica.problem}`))];
}

export function showNodesPage(page, signal) {
  const nodes = createCard('nodes', 'Nodes by rack');
  const moves = createCard('moves', 'Moves');
  page.replaceChildren(nodes.element, moves.element);
  startPolling(() => fetchJson('nodes', signal), 2000, signal,
    (result) => nodes.showResult(result, (value) => renderNodes(value, Boolean(result.error))));
  startPolling(() => fetchJson('moves', signal), 2000, signal, (result) => moves.showResult(result, renderMoves));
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
  const outage = node.repair_at_millis
    ? `down; repair ${formatTimeUntil(Math.max(0, node.repair_at_millis - Date.now()))}` : 'down';
  return createHtml('div', { class: `node ${node.up ? operatingSeverity : 'critical'}`, title: node.address },
    createHtml('strong', {}, `node ${node.node_id}`), node.controller && ' controller',
    node.state !== 'active' && ` ${node.state}`,
    createHtml('small', {}, node.up ? `${formatCount(node.replica_count, 'replica')}, leads ${node.leader_count ?? '–'}` : outage),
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
