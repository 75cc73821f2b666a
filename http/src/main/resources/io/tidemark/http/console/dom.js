// Builds and updates elements. Text only ever becomes a text node, so what users wrote is never parsed as markup.

import { formatDuration, formatTime } from './format.js';

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value != null) element.setAttribute(name, value === true ? '' : value);
  }
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false && child !== ''));
  return element;
}

export function createHtml(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

/** Makes the children of parent equal to content. Unchanged nodes keep their focus, selection and scroll position. */
export function updateChildren(parent, ...content) {
  patchChildren(parent, [...createHtml('div', {}, content).childNodes]);
}

function patchChildren(parent, newNodes) {
  const oldNodes = [...parent.childNodes];
  oldNodes.slice(newNodes.length).forEach((node) => node.remove());
  newNodes.forEach((newNode, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) {
      parent.append(newNode);
    } else if (oldNode.nodeName !== newNode.nodeName) {
      oldNode.replaceWith(newNode);
    } else if (oldNode.nodeType === Node.TEXT_NODE) {
      if (oldNode.data !== newNode.data) oldNode.data = newNode.data;
    } else {
      patchAttributes(oldNode, newNode);
      patchChildren(oldNode, [...newNode.childNodes]);
    }
  });
}

function patchAttributes(oldNode, newNode) {
  oldNode.getAttributeNames().filter((name) => !newNode.hasAttribute(name))
    .forEach((name) => oldNode.removeAttribute(name));
  for (const { name, value } of newNode.attributes) {
    if (oldNode.getAttribute(name) !== value) oldNode.setAttribute(name, value);
  }
}

/**
 * Returns a titled section, and a function that shows the latest value of a poll in it. renderValue is told whether that
 * value is current.
 */
export function createCard(id, title, ...controls) {
  const problem = createHtml('p', { class: 'problem', role: 'status', hidden: true });
  const body = createHtml('div', { class: 'card-body' }, createNote('Loading…'));
  const element = createHtml('section', { id, class: 'card' },
    createHtml('div', { class: 'card-head' }, createHtml('h2', {}, title), controls), problem, body);
  const showResult = ({ value, error, timeMillis }, renderValue) => {
    problem.hidden = !error;
    updateChildren(problem, error && [value !== undefined && createHtml('strong', { title: formatTime(timeMillis) },
      `Stale, from ${formatDuration(Math.max(2000, Date.now() - timeMillis))} ago. `), `${error.code}: ${error.message}`]);
    body.classList.toggle('stale', Boolean(error));
    updateChildren(body, value === undefined ? !error && createNote('Loading…') : renderValue(value, !error));
  };
  return { element, body, showResult };
}

/** A column whose title ends in '#' holds numbers, and is aligned to the right. */
export function createTable(titles, rows) {
  const getClass = (index) => titles[index].endsWith('#') && 'number';
  return createHtml('table', {},
    createHtml('thead', {}, createHtml('tr', {},
      titles.map((title, index) => createHtml('th', { class: getClass(index) }, title.replace('#', ''))))),
    createHtml('tbody', {}, rows.map((cells) => createHtml('tr', {},
      cells.map((cell, index) => createHtml('td', { class: getClass(index) }, cell))))));
}

/** severity is 'good', 'warning', 'critical' or 'neutral'. */
export function createBadge(text, severity = 'neutral') {
  return createHtml('span', { class: `badge ${severity}` }, text);
}

export function createNote(...content) {
  return createHtml('p', { class: 'note' }, content);
}

/** Returns text that is cut to its column, with the whole of it as a tooltip. */
export function createClippedText(text) {
  return createHtml('span', { class: 'clipped', title: text }, text);
}

export function createMeter(fraction, severity) {
  return createSvg('svg', { class: 'meter', 'aria-hidden': 'true' },
    createSvg('rect', { class: 'track', width: '100%', height: '100%', rx: 3 }),
    createSvg('rect', { class: severity, width: `${100 * Math.min(1, fraction)}%`, height: '100%', rx: 3 }));
}
