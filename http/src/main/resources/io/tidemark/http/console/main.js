// Shows the page that the URL's fragment names.

import { fetchJson, getToken, sessionEvents, setToken, startPolling } from './api.js';
import { showLogPage } from './log-page.js';
import { showLogsPage } from './logs-page.js';
import { showNodesPage } from './nodes.js';
import { showSignIn } from './sign-in.js';

const page = document.getElementById('page');
const signOutButton = document.getElementById('sign-out');
let pageController = new AbortController();

/** Ends the requests of the current page, and returns the signal of the next. */
function closePage() {
  pageController.abort();
  pageController = new AbortController();
  signOutButton.hidden = !getToken();
  return pageController.signal;
}

function showPage() {
  const signal = closePage();
  const [, section, logName] = location.hash.split('/');
  document.getElementById('logs-link').ariaCurrent = section === 'nodes' ? null : 'page';
  document.getElementById('nodes-link').ariaCurrent = section === 'nodes' ? 'page' : null;
  document.title = `${logName || (section === 'nodes' ? 'Nodes' : 'Logs')} · Tidemark`;
  startPolling(() => fetchJson('cluster', signal), 30_000, signal, ({ value }) => {
    document.getElementById('cluster').textContent = value
      ? [value.cluster_id, value.identity].filter(Boolean).join(' · ') : '';
  });
  if (section === 'nodes') showNodesPage(page, signal);
  else if (section === 'logs' && logName) showLogPage(page, logName, signal);
  else showLogsPage(page, signal);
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
