// Asks for a token when the browser has presented no client certificate.

import { setToken } from './api.js';
import { createHtml, createNote } from './dom.js';

export function showSignIn(page, rejection, onSignedIn) {
  const input = createHtml('input', { id: 'token', type: 'password', required: true, pattern: '\\s*[!-~]+\\s*' });
  const form = createHtml('form', { id: 'sign-in', class: 'card' },
    createHtml('h1', {}, 'Sign in'),
    createNote('This cluster needs a client certificate or a token. The token is kept until this tab is closed.'),
    rejection && createHtml('p', { class: 'problem', role: 'alert' }, rejection),
    createHtml('label', { for: 'token' }, 'Token'), input,
    createHtml('button', { type: 'submit', class: 'primary' }, 'Sign in'));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    setToken(input.value.trim());
    onSignedIn();
  });
  page.replaceChildren(form);
  input.focus();
}
