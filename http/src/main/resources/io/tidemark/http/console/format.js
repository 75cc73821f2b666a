// The text forms of numbers, sizes and times.

const INTEGER_FORMAT = new Intl.NumberFormat('en-US');
const COMPACT_FORMAT = new Intl.NumberFormat('en-US', { notation: 'compact', maximumFractionDigits: 1 });
const SIZE_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'];
const DURATION_UNITS = [['d', 86_400_000], ['h', 3_600_000], ['min', 60_000], ['s', 1000]];

export function formatInteger(value) {
  return value == null ? '–' : INTEGER_FORMAT.format(value);
}

export function formatCompact(value) {
  return COMPACT_FORMAT.format(value);
}

export function formatCount(count, noun) {
  return `${formatInteger(count)} ${noun}${count === 1 ? '' : 's'}`;
}

export function formatSize(bytes) {
  const exponent = Math.min(SIZE_UNITS.length - 1, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  const value = bytes / 1024 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${SIZE_UNITS[exponent]}`;
}

export function formatDuration(millis) {
  const [unit, unitMillis] = DURATION_UNITS.find(([, size]) => millis >= 2 * size) ?? ['ms', 1];
  const value = millis / unitMillis;
  return `${value.toFixed(unit !== 'ms' && value < 10 ? 1 : 0)} ${unit}`;
}

/** Keeps three significant digits, also below a millisecond. */
export function formatLatency(millis) {
  const [unit, unitMillis] = millis >= 1000 ? [millis >= 1e6 ? 'min' : 's', millis >= 1e6 ? 60_000 : 1000] : ['ms', 1];
  return `${Number((millis / unitMillis).toPrecision(3))} ${unit}`;
}

/** millis is null for a threshold that is not being approached. */
export function formatTimeUntil(millis) {
  if (millis == null) return 'not approaching';
  return millis === 0 ? 'now' : `in ${formatDuration(millis)}`;
}

export function formatTime(epochMillis) {
  return `${new Date(epochMillis).toISOString().slice(0, 19).replace('T', ' ')} UTC`;
}

export function formatClock(epochMillis) {
  return new Date(epochMillis).toISOString().slice(11, 19);
}

/** A producer may give a record any number as its timestamp. */
export function formatTimestamp(epochMillis) {
  return new Date(epochMillis).toJSON()?.slice(0, -1).replace('T', ' ') ?? `${epochMillis}`;
}

export function formatEnum(name) {
  return name.replaceAll('_', ' ');
}

export function shortenText(text, maxLength) {
  return text.length > maxLength ? `${text.slice(0, maxLength - 1)}…` : text;
}
