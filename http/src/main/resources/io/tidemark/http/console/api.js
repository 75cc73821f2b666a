// Requests to the node that served the page.

const TOKEN_KEY = 'tidemark-token';
const MAX_ANSWER_MILLIS = 5000;

/** Dispatches 'unauthenticated' when the node asks for credentials. */
export const sessionEvents = new EventTarget();

class ApiError extends Error {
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
    const lines = (partialLine + chunk.value).split('\n');
    partialLine = lines.pop();
    onObjects(lines.map((line) => JSON.parse(line)));
  }
}

export async function fetchLines(path, signal) {
  const objects = [];
  await streamLines(path, signal, (batch) => objects.push(...batch));
  return objects;
}

/**
 * Calls loadValue repeatedly until signal aborts, one call at a time and only while the tab is visible. Returns
 * {value, error}, which it keeps current: value is the last success, and error is set while that is out of date.
 * A slow call sets error but is not cancelled, because the node's own error may follow.
 */
export function startPolling(loadValue, intervalMillis, signal, onChange) {
  const result = { value: undefined, error: undefined };
  const pollOnce = async () => {
    if (signal.aborted) return;
    if (!document.hidden) {
      const timer = setTimeout(() => {
        result.error ??= new ApiError({
          error: 'NO_ANSWER',
          message: `${location.host} has not answered for ${MAX_ANSWER_MILLIS / 1000} s. Any other node serves this page.`,
        });
        if (!signal.aborted) onChange(result);
      }, MAX_ANSWER_MILLIS);
      try {
        Object.assign(result, { value: await loadValue(), error: undefined });
      } catch (error) {
        result.error = convertError(error);
        if (result.error.code === 'UNKNOWN_LOG') result.value = undefined;
      }
      clearTimeout(timer);
      if (!signal.aborted) onChange(result);
    }
    setTimeout(pollOnce, document.hidden ? 500 : intervalMillis);
  };
  setTimeout(pollOnce);
  return result;
}

export function convertError(error) {
  return error instanceof ApiError ? error : new ApiError({
    error: 'UNREACHABLE', message: `${location.host} does not answer (${error.message}). Any other node serves this page.`,
  });
}
