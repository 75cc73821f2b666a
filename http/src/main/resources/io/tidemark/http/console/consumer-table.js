// A log's consumers, the furthest behind first.

import { createBadge, createClippedText, createHtml, createNote, createTable } from './dom.js';
import { formatDuration, formatEnum, formatInteger, formatSize } from './format.js';

const MAX_ROW_COUNT = 200;
const NAME_ORDER = new Intl.Collator('en', { numeric: true });
const TREND_SEVERITIES = { stalled: 'warning', falling_behind: 'warning', current: 'good' };

export function matchesFilter(consumer, filterText) {
  return `${consumer.name}\n${consumer.owner}`.toLowerCase().includes(filterText.trim().toLowerCase());
}

export function createTrendBadge(trend) {
  return trend && trend !== 'unknown' && createBadge(formatEnum(trend), TREND_SEVERITIES[trend]);
}

function createStateBadge(consumer, trend) {
  if (consumer.state === 'evicted') return createBadge('evicted', 'critical');
  return consumer.awaits_resume ? createBadge('awaits resume', 'warning') : createTrendBadge(trend);
}

export function renderConsumers(consumers, holders, filterText, isCurrent) {
  if (consumers.length === 0) return createNote('No consumer is registered, so none holds the floor.');
  const trends = new Map(holders.filter((holder) => holder.type.endsWith('_consumer')).map((holder) => [holder.name, holder.trend]));
  // Consumers that keep up would change places at every poll, so they are ordered by name.
  const getRank = (consumer) => (trends.get(consumer.name) === 'current' ? 0 : consumer.lag_records);
  const matches = consumers.filter((consumer) => matchesFilter(consumer, filterText))
    .sort((first, second) => getRank(second) - getRank(first) || NAME_ORDER.compare(first.name, second.name));
  const rows = matches.slice(0, MAX_ROW_COUNT).map((consumer) => [
    createClippedText(consumer.name),
    createStateBadge(consumer, trends.get(consumer.name)),
    formatInteger(consumer.checkpoint_offset), formatSize(consumer.lag_bytes), isCurrent ? formatDuration(consumer.lag_millis) : '–',
    consumer.evictable ? 'evictable' : 'protected', createClippedText(consumer.filter || 'all'), createClippedText(consumer.owner)]);
  return [createHtml('div', { id: 'shards' }, renderShardedConsumers(matches, trends)), createHtml('div', { id: 'consumer-rows', class: 'scroll', tabindex: 0 },
    createTable(['Name', 'State', 'Checkpoint#', 'Lag#', 'Age#', 'Class', 'Reads', 'Owner'], rows)),
  createNote(`${formatInteger(rows.length)} of ${formatInteger(consumers.length)} shown`,
    matches.length > rows.length && '; filter to find the others')];
}

/** Shard I of a sharded consumer is the consumer NAME:I. */
function renderShardedConsumers(consumers, trends) {
  const groups = Map.groupBy(consumers.filter((consumer) => consumer.name.includes(':')), (shard) => shard.name.split(':')[0]);
  return groups.size > 0 && createTable(['Sharded consumer', 'Shards#', 'Stalled#', 'Furthest behind', 'Its lag#'],
    [...groups].sort(([first], [second]) => NAME_ORDER.compare(first, second)).map(([name, shards]) => {
      const slowest = shards.reduce((left, right) => (right.lag_records > left.lag_records ? right : left));
      const stalledCount = shards.filter((shard) => trends.get(shard.name) === 'stalled').length;
      return [createClippedText(name), formatInteger(shards.length),
        stalledCount > 0 ? createBadge(formatInteger(stalledCount), 'warning') : trends.size > 0 ? '0' : '–',
        slowest.lag_records > 0 ? `shard ${slowest.name.split(':')[1]}` : '–', formatSize(slowest.lag_bytes)];
    }));
}
