// The bytes of a snapshot, over as many connections as it takes.

import { PACKED_VERSION } from './unpack.js';

/** @import { SnapshotOptions } from './api.js' */

/**
 * Sends a POST, and gives the reply's `snapshot-id` header, and its body without its compression.
 * @typedef {(url: string, request: Request) => Promise<Reply>} Post
 * @typedef {{ headers: Record<string, string>, body: string, signal: AbortSignal }} Request
 * @typedef {{ status: number, id: string | undefined, body: AsyncIterator<Uint8Array> }} Reply
 */

export const DEFAULT_TIMEOUT_MS = 60_000;
/** A mobile link often dies without a word. A connection is replaced after this share of the timeout. */
const STALL_SHARE = 1 / 3;
const FIRST_PAUSE_MS = 100;
const LONGEST_PAUSE_MS = 2000;
/** Refusals that waiting does not cure. A node that lacks the rest answers 404, but behind a load balancer the next may have it. */
const MAX_MISSES = 8;

class Refused extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export class Transfer {
  #received = 0;
  /** @type {string | undefined} */
  #id;
  /** @type {AsyncIterator<Uint8Array> | undefined} */
  #body;
  #connection = new AbortController();

  /**
   * @param {SnapshotOptions} options
   * @param {Post} post
   */
  constructor(options, post) {
    this.options = options;
    this.post = post;
    this.timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
  }

  /** The caller knows that there are more bytes. So an end counts as a cut, which is how one looks through HTTP/1.0. */
  async nextChunk() {
    const deadline = performance.now() + this.timeoutMs;
    const left = () => Math.ceil(deadline - performance.now());
    for (let [misses, pauseMs] = [0, FIRST_PAUSE_MS]; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      try {
        this.#body ??= await this.#within(left(), this.#connect());
        const next = await this.#within(this.#id ? this.timeoutMs * STALL_SHARE : left(), this.#body.next());
        if (next.done) throw new Error(`the snapshot ended after ${this.#received} bytes`);
        this.#received += next.value.length;
        return next.value;
      } catch (error) {
        this.close();
        const isMiss = error instanceof Refused && error.status < 500 && error.status !== 429;
        if (!this.#id || left() <= pauseMs || (isMiss && ++misses === MAX_MISSES)) throw error;
        if (isMiss) pauseMs = FIRST_PAUSE_MS;
        await this.#within(Infinity, new Promise((resolve) => setTimeout(resolve, pauseMs)));
      }
    }
  }

  /** Reads the reply's end, at which the checksum of its compression is checked. */
  async expectEnd() {
    const next = this.#body && (await this.#within(this.timeoutMs, this.#body.next()));
    if (!next?.done) throw new Error('the reply goes on after the snapshot');
  }

  close() {
    this.#connection.abort();
    [this.#connection, this.#body] = [new AbortController(), undefined];
  }

  async #connect() {
    const { connector, schema, params, includeDefaultStreams, subscriptions } = this.options;
    const { signal } = this.#connection;
    // Fetch credentials for each connection, since a download also ends when its token does.
    const credentials = await connector.fetchCredentials();
    if (!credentials) throw new Refused(401, 'nobody is signed in');
    const resume = this.#id && this.#received > 0 ? { id: this.#id, offset: this.#received } : undefined;
    const { status, id, body } = await this.post(
      `${credentials.endpoint.replace(/\/+$/, '')}/sync/snapshot`,
      {
        headers: { authorization: `Token ${credentials.token}`, 'content-type': 'application/json' },
        body: JSON.stringify({
          schema,
          parameters: params,
          streams: { include_defaults: includeDefaultStreams, subscriptions },
          packed: PACKED_VERSION,
          resume,
        }),
        signal,
      },
    );
    if (status !== 200) {
      const reason = await body.next();
      throw new Refused(
        status,
        `the server answered ${status}: ${reason.done ? '' : new TextDecoder().decode(reason.value)}`,
      );
    }
    signal.throwIfAborted();
    if (resume && id !== resume.id) throw new Refused(404, 'the server began another snapshot');
    this.#id = id;
    return body;
  }

  /**
   * Runs one step. Fails if that takes longer than its time limit, or if the app aborts the download.
   * @template T
   * @param {number} limitMs
   * @param {Promise<T>} step
   * @returns {Promise<T>}
   */
  async #within(limitMs, step) {
    const { signal } = this.options;
    let stopWaiting = () => {};
    /** @type {Promise<never>} */
    const givenUp = new Promise((_, reject) => {
      const abort = () => reject(new Error('the download was aborted', { cause: signal?.reason }));
      const late = () => reject(new Error(`nothing arrived for ${limitMs} ms`));
      const timer = setTimeout(late, Math.min(limitMs, 2 ** 31 - 1));
      signal?.addEventListener('abort', abort);
      if (signal?.aborted) abort();
      stopWaiting = () => {
        clearTimeout(timer);
        signal?.removeEventListener('abort', abort);
      };
    });
    return Promise.race([givenUp, step]).finally(stopWaiting);
  }
}
