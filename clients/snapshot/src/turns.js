// Lets one tab at a time download a database. The others wait for as long as it gets somewhere.

import { DEFAULT_TIMEOUT_MS } from './transfer.js';

/** @import { SnapshotOptions, SnapshotResult } from './api.js' */

/**
 * One time limit runs through the wait and into the tab's own download, so that the tabs' limits do not add up.
 * @param {string} name
 * @param {SnapshotOptions} options
 * @param {(signal: AbortSignal, noteBytes: () => void) => Promise<SnapshotResult>} run
 * @returns {Promise<SnapshotResult>}
 */
export async function inTurn(name, { signal, timeoutMs = DEFAULT_TIMEOUT_MS }, run) {
  const [tabs, given] = [new BroadcastChannel(name), new AbortController()];
  const abort = () => given.abort(signal?.reason);
  const late = () => given.abort(new Error(`nothing arrived for ${timeoutMs} ms`));
  const startTimer = () => setTimeout(late, Math.min(timeoutMs, 2 ** 31 - 1));
  let timer = startTimer();
  tabs.onmessage = () => {
    clearTimeout(timer);
    timer = startTimer();
  };
  // From its first bytes on, a download keeps its own time.
  const noteBytes = () => {
    tabs.onmessage = null;
    clearTimeout(timer);
    tabs.postMessage(null);
  };
  signal?.addEventListener('abort', abort);
  if (signal?.aborted) abort();
  try {
    const result = await navigator.locks.request(name, { signal: given.signal }, () =>
      run(given.signal, noteBytes),
    );
    if (result.status === 'failed' && !signal?.aborted) given.signal.throwIfAborted();
    return result;
  } finally {
    clearTimeout(timer);
    tabs.close();
    signal?.removeEventListener('abort', abort);
  }
}
