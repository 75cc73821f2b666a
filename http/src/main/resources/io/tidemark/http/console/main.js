// Shows the page that the URL's fragment names.

import { fetchJson, getCurrentValue, getToken, sessionEvents, setToken, startPolling } from './api.js';
import { createHtml, updateChildren } from './dom.js';
import { showLogPage } from './log-page.js';
import { showLogsPage } from './logs-page.js';
import { renderOutages, showNodesPage } from './nodes.js';
import { showRecordsPage } from './records-page.js';
import { showSignIn } from './sign-in.js';

const page = document.getElementById('page');
const alerts = document.getElementById('alerts');
const signOutButton = document.getElementById('sign-out');
let pageController = new AbortController();

/** Ends the requests of the current page, and returns the signal of the next. */
function closePage() {
  pageController.abort();
  pageController = new AbortController();
  updateChildren(alerts);
  signOutButton.hidden = !getToken();
  return pageController.signal;
}

function showPage() {
  const signal = closePage();
  const [path, ...queryParts] = location.hash.split('?');
  const parameters = new URLSearchParams(queryParts.join('?'));
  const [, section, logName, tab] = path.replaceAll(/%3A/gi, ':').split('/');
  document.getElementById('logs-link').ariaCurrent = section === 'nodes' ? null : 'page';
  document.getElementById('nodes-link').ariaCurrent = section === 'nodes' ? 'page' : null;
  document.title = `${logName || (section === 'nodes' ? 'Nodes' : 'Logs')} · Tidemark`;
  const showHeader = () => {
    document.getElementById('cluster').textContent = [cluster.value?.cluster_id, cluster.value?.identity].filter(Boolean).join(' · ');
    updateChildren(alerts, cluster.error
      ? createHtml('p', { class: 'alert critical' }, createHtml('strong', {}, 'Nothing on this page is current. '), cluster.error.message)
      : renderOutages(getCurrentValue(nodes)));
  };
  const cluster = startPolling(() => fetchJson('cluster', signal), 2000, signal, showHeader);
  const nodes = startPolling(() => fetchJson('nodes', signal), 2000, signal, () => {
    showHeader();
    showNodes?.(nodes);
  });
  let showNodes;
  if (section === 'nodes') showNodes = showNodesPage(page, signal);
  else if (section !== 'logs' || !logName) showLogsPage(page, parameters, signal);
  else if (tab === 'records') showRecordsPage(page, logName, parameters, signal);
  else showLogPage(page, logName, signal);
}

sessionEvents.addEventListener('unauthenticated', ({ detail: error }) => {
  const rejection = getToken() && error.message;
  setToken(null);
  closePage();
  document.getElementById('cluster').textContent = '';
  showSignIn(page, rejection, showPage);
});
signOutButton.addEventListener('click', () => {
  setToken(null);
  showPage();
});
window.addEventListener('hashchange', showPage);
showPage();
