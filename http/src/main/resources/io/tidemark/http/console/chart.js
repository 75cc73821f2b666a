// Draws lines over time. A point is an interval with start_millis and end_millis; a time without one is a gap.

import { createHtml, createSvg } from './dom.js';
import { formatClock, shortenText } from './format.js';

const HEIGHT = 132;
const LEFT = 56;
const RIGHT_MARGIN = 4;
const TOP = 8;
const BOTTOM = HEIGHT - 20;
const HALF_INTERVAL_MILLIS = 2500;
const TICK_SECONDS = [15, 30, 60, 120, 300, 600, 900, 1800];
const MIN_TICK_WIDTH = 62;

/** Returns an axis from 0 to a round value that is at least maxValue. */
export function createLinearAxis(maxValue) {
  const magnitude = 10 ** Math.floor(Math.log10(maxValue));
  const top = magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= maxValue);
  return { ticks: [0, top / 2, top], getFraction: (value) => value / top };
}

/** Returns an axis of whole decades, on which one spike does not flatten all other values. */
export function createLogarithmicAxis(minValue, maxValue) {
  const low = Math.floor(Math.log10(minValue));
  const decadeCount = Math.max(1, Math.ceil(Math.log10(maxValue)) - low);
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (low + index)),
    getFraction: (value) => Math.max(0, Math.log10(value) - low) / decadeCount,
  };
}

/** Returns the fraction of the time range at which a pointer event is, or null outside any chart. */
export function findPointerFraction(event) {
  const bounds = event.target.closest('svg.plot')?.getBoundingClientRect();
  const fraction = bounds && (event.clientX - bounds.left - LEFT) / (bounds.width - LEFT - RIGHT_MARGIN);
  return fraction >= 0 && fraction <= 1 ? fraction : null;
}

/**
 * view is shared by charts of one time range: {points, fromMillis, toMillis, width, cursorMillis, selectedPoint}. A
 * series is {name, color, getValue}, where getValue returns null for an unknown value. The legend shows selectedPoint.
 */
export function renderChart(view, { id, title, series, createAxis, formatValue, note }) {
  const right = view.width - RIGHT_MARGIN;
  const getX = (millis) => Math.round(10 * (LEFT + (right - LEFT)
    * Math.min(1, Math.max(0, (millis - view.fromMillis) / (view.toMillis - view.fromMillis))))) / 10;
  const axis = createAxis(series.flatMap(({ getValue }) => view.points.map(getValue)).filter((value) => value != null));
  const getY = (value) => Math.round(10 * (BOTTOM - (BOTTOM - TOP) * axis.getFraction(value))) / 10;
  const formatSelection = (getValue) => {
    const value = view.selectedPoint && getValue(view.selectedPoint);
    return value == null ? '–' : formatValue(value);
  };
  return createHtml('figure', { id, class: 'chart' }, createHtml('figcaption', {}, title),
    createSvg('svg', { class: 'plot', width: view.width, height: HEIGHT, role: 'img', 'aria-label': title },
      createSvg('path', {
        class: 'no-leader',
        d: view.points.filter((point) => point.leader_id == null)
          .map((point) => `M${getX(point.start_millis)},${TOP}H${getX(point.end_millis)}V${BOTTOM}H${getX(point.start_millis)}z`).join(''),
      }),
      axis.ticks.map((value) => [createSvg('line', { class: 'grid', x1: LEFT, x2: right, y1: getY(value), y2: getY(value) }),
        createSvg('text', { x: LEFT - 6, y: getY(value) + 4, 'text-anchor': 'end' }, formatValue(value))]),
      drawTimeAxis(view, getX, right),
      series.toReversed().map(({ color, getValue }) => createSvg('path',
        { class: `line color-${color}`, d: tracePath(view.points, getValue, getX, getY) })),
      view.cursorMillis != null
        && createSvg('line', { class: 'cursor', x1: getX(view.cursorMillis), x2: getX(view.cursorMillis), y1: TOP, y2: BOTTOM })),
    createHtml('ul', { class: 'series' }, series.map(({ name, color, getValue }) => createHtml('li',
      { class: `color-${color}`, title: name }, shortenText(name, 22), ' ', createHtml('strong', {}, formatSelection(getValue))))),
    note);
}

function drawTimeAxis({ fromMillis, toMillis }, getX, right) {
  const minStepMillis = (toMillis - fromMillis) * MIN_TICK_WIDTH / (right - LEFT);
  const stepMillis = 1000 * (TICK_SECONDS.find((seconds) => 1000 * seconds >= minStepMillis) ?? TICK_SECONDS.at(-1));
  const ticks = [];
  for (let millis = stepMillis * Math.ceil(fromMillis / stepMillis); millis < toMillis; millis += stepMillis) ticks.push(millis);
  return ticks.filter((millis) => getX(millis) < right - 22).map((millis) => [
    createSvg('line', { class: 'grid', x1: getX(millis), x2: getX(millis), y1: BOTTOM, y2: BOTTOM + 4 }),
    createSvg('text', { x: getX(millis), y: HEIGHT - 3, 'text-anchor': 'middle' },
      formatClock(millis).slice(0, stepMillis < 60_000 ? 8 : 5))]);
}

function tracePath(points, getValue, getX, getY) {
  let previousEndMillis;
  return points.filter((point) => getValue(point) != null).map((point) => {
    const command = point.start_millis === previousEndMillis ? 'L' : 'M';
    previousEndMillis = point.end_millis;
    return `${command}${getX(point.start_millis + HALF_INTERVAL_MILLIS)},${getY(getValue(point))}`
      + `H${getX(point.end_millis - HALF_INTERVAL_MILLIS)}`;
  }).join('');
}
