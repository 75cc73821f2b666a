// The URLs of the pages. Each holds the page's whole state, so Back and a shared link restore it.

import { createHtml } from './dom.js';

/** parameters is anything that URLSearchParams accepts. Empty values are left out. */
export function formatQuery(parameters) {
  const query = new URLSearchParams([...new URLSearchParams(parameters)].filter(([, value]) => value !== ''));
  return query.size > 0 ? `?${query}` : '';
}

export function formatListUrl(parameters) {
  return `#/${formatQuery(parameters)}`;
}

export function formatRecordsUrl(logName, parameters) {
  return `#/logs/${logName}/records${formatQuery(parameters)}`;
}

export function createNodeLink(nodeId) {
  return createHtml('a', { href: formatListUrl({ node: nodeId }) }, `node ${nodeId}`);
}

/** A partition's title leads to the other partitions of its log. */
export function createLogTitle(logName) {
  const [name, partition] = logName.split(':');
  return createHtml('h1', {}, partition === undefined ? name
    : [createHtml('a', { href: formatListUrl({ name }) }, name), ` partition ${partition}`]);
}

export function createLogTabs(logName, currentTitle) {
  return createHtml('nav', { class: 'tabs' }, [['Overview', `#/logs/${logName}`], ['Records', formatRecordsUrl(logName)]]
    .map(([title, href]) => createHtml('a',
      { id: `${title.toLowerCase()}-link`, href, 'aria-current': title === currentTitle && 'page' }, title)));
}
