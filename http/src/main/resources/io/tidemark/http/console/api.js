// Requests to the node that served the page.

const TOKEN_KEY = 'tidemark-token';
const MAX_ANSWER_MILLIS = 5000;
const CHECK_INTERVAL_MILLIS = 1000;
/** The header polls the node, so one that runs is never silent for this long. */
const MAX_SILENCE_MILLIS = 4000;

let lastAnswerMillis = 0;

/** Dispatches 'unauthenticated' when the node asks for credentials. */
export const sessionEvents = new EventTarget();

export class ApiError extends Error {
  constructor({ error, message }) {
    super(message);
    this.code = error;
  }
}

/** The token lasts as long as the tab. Unlike a cookie, it is never attached to a request of another page. */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

export function setToken(token) {
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else sessionStorage.removeItem(TOKEN_KEY);
}

export async function sendRequest(path, signal) {
  const headers = getToken() ? { Authorization: `Bearer ${getToken()}` } : {};
  const response = await fetch(`api/v1/${path}`, { headers, signal });
  lastAnswerMillis = Date.now();
  if (response.ok) return response;
  const error = new ApiError(await response.json());
  if (response.status === 401) sessionEvents.dispatchEvent(new CustomEvent('unauthenticated', { detail: error }));
  throw error;
}

export async function fetchJson(path, signal) {
  return (await sendRequest(path, signal)).json();
}

/** Passes the objects of a stream of JSON lines to onObjects as they arrive. */
export async function streamLines(path, signal, onObjects) {
  const reader = (await sendRequest(path, signal)).body.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = '';
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = chunk.value.split('\n');
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop();
    onObjects(lines.map((line) => JSON.parse(line)));
  }
}

export async function fetchLines(path, signal) {
  const objects = [];
  await streamLines(path, signal, (batch) => objects.push(...batch));
  return objects;
}

/** Returns the value of a poll, or undefined if it is out of date. */
export function getCurrentValue({ value, error }) {
  return error ? undefined : value;
}

/**
 * Calls loadValue repeatedly until signal aborts, one call at a time and only while the tab is visible. Returns
 * {value, error, timeMillis}, which it keeps current: value is the last success, from timeMillis, and error is set while
 * that is out of date. A slow call sets error but is not cancelled, because the node's own error may follow.
 * interval is in milliseconds, or a function that returns them.
 */
export function startPolling(loadValue, interval, signal, onChange) {
  const getIntervalMillis = typeof interval === 'function' ? interval : () => interval;
  // Undefined during a call.
  let nextPollTimer;
  let isRefreshDue = false;
  const result = {
    value: undefined,
    error: undefined,
    timeMillis: undefined,
    refresh() {
      isRefreshDue = true;
      if (nextPollTimer) schedulePoll(0);
    },
    reset() {
      updateResult({ value: undefined });
      result.refresh();
    },
  };
  const updateResult = (changes) => {
    Object.assign(result, changes);
    if (!signal.aborted) onChange(result);
  };
  const schedulePoll = (delayMillis) => {
    clearTimeout(nextPollTimer);
    nextPollTimer = setTimeout(pollOnce, delayMillis);
  };
  const pollOnce = async () => {
    if (signal.aborted) return;
    const startMillis = Date.now();
    if (!result.error && startMillis - result.timeMillis > getIntervalMillis() + MAX_ANSWER_MILLIS) {
      updateResult({ error: new ApiError({ error: 'PAUSED', message: 'the page was not refreshed while it was hidden.' }) });
    }
    if (document.hidden) {
      schedulePoll(500);
      return;
    }
    nextPollTimer = undefined;
    isRefreshDue = false;
    const checkTimer = setInterval(() => {
      if (Date.now() - startMillis >= MAX_ANSWER_MILLIS) updateResult({ error: explainDelay(result.error) });
    }, CHECK_INTERVAL_MILLIS);
    let changes;
    try {
      changes = { value: await loadValue(), error: undefined, timeMillis: Date.now() };
    } catch (error) {
      changes = { error: convertError(error), ...(error.code === 'UNKNOWN_LOG' && { value: undefined }) };
    }
    clearInterval(checkTimer);
    schedulePoll(isRefreshDue ? 0 : getIntervalMillis());
    updateResult(changes);
  };
  schedulePoll(0);
  return result;
}

/** Blames the serving node only if it answers no request at all. */
function explainDelay(previousError) {
  if (Date.now() - lastAnswerMillis > MAX_SILENCE_MILLIS) {
    return new ApiError({ error: 'NO_ANSWER', message: `${location.host} does not answer. Any other node serves this page.` });
  }
  return previousError && !['NO_ANSWER', 'UNREACHABLE', 'PAUSED'].includes(previousError.code) ? previousError
    : new ApiError({ error: 'WAITING', message: `${location.host} is running, and waits for the answers of other nodes.` });
}

export function convertError(error) {
  return error instanceof ApiError ? error : new ApiError({
    error: 'UNREACHABLE', message: `${location.host} does not answer (${error.message}). Any other node serves this page.`,
  });
}
