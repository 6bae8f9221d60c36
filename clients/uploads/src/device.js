// The device's side. A transaction leaves the SDK's queue only once the backend has stored or refused it.

import { Ledger } from './ledger.js';

/** @import * as api from './device-api.js' */

const DEFAULT_TIMEOUT_MS = 10_000;
const SLOWEST_BYTES_PER_MS = 10;
const TOO_LARGE = 413;

class StatusError extends Error {
  /** @param {number} status */
  constructor(status) {
    super(describeStatus(status));
    this.status = status;
  }
}

/** @param {number} status */
function describeStatus(status) {
  if (status === 401 || status === 403) return 'you need to sign in again';
  if (status === TOO_LARGE) return 'it is too large for the server';
  if (status === 429) return 'the server is busy';
  return 'the server has a problem at the moment';
}

/** @type {typeof api.post} */
export async function post(url, content = {}, options = {}) {
  const headers = { 'Content-Type': 'application/json', ...(await options.headers?.()) };
  const [body, abort] = [JSON.stringify(content), new AbortController()];
  // Without a limit, a request to a server that hangs would never end, and none would follow it.
  const limit = (options.timeoutMs ?? DEFAULT_TIMEOUT_MS) + body.length / SLOWEST_BYTES_PER_MS;
  const timer = setTimeout(() => abort.abort(), limit);
  try {
    const response = await fetch(url, { method: 'POST', headers, body, signal: abort.signal });
    if (!response.ok) throw new StatusError(response.status);
    /** @type {unknown} */
    const answer = await response.json();
    return answer;
  } catch (cause) {
    if (cause instanceof StatusError) throw cause;
    const why = abort.signal.aborted ? 'the server did not answer in time' : 'the server cannot be reached';
    throw new Error(why, { cause });
  } finally {
    clearTimeout(timer);
  }
}

/**
 * The SDK rounds an integer past 2^53 when it parses its queue. So those are read again, as text.
 * @param {api.Database} db
 * @param {api.Entry} entry
 */
async function exactData(db, { clientId, opData }) {
  /** @param {unknown} value */
  const isRounded = (value) => typeof value === 'number' && Math.abs(value) > Number.MAX_SAFE_INTEGER;
  if (!opData || !Object.values(opData).some(isRounded)) return opData;
  /** @type {{ name: string, digits: string }[]} */
  const integers = await db.getAll(
    `SELECT field.key AS name, CAST(field.value AS text) AS digits
     FROM ps_crud, json_each(ps_crud.data, '$.data') AS field WHERE ps_crud.id = ? AND field.type = 'integer'`,
    [clientId],
  );
  const exact = { ...opData };
  for (const { name, digits } of integers) if (isRounded(exact[name])) exact[name] = digits;
  return exact;
}

/**
 * @param {api.Database} db
 * @param {api.Entry} entry
 * @returns {Promise<api.Write>}
 */
async function writeOf(db, entry) {
  const { op, table, id, previousValues } = entry;
  return { op, table, id, data: await exactData(db, entry), seen: parseStamps(previousValues?.stamps) };
}

/**
 * An app can write anything to `stamps`, as in a row that it inserts. The device has then seen no stamp.
 * @param {unknown} text
 * @returns {api.Stamps}
 */
function parseStamps(text) {
  try {
    /** @type {unknown} */
    const stamps = JSON.parse(String(text));
    return typeof stamps === 'object' && !Array.isArray(stamps) ? /** @type {api.Stamps} */ (stamps) : {};
  } catch {
    return {};
  }
}

/**
 * @param {string} url
 * @param {api.Upload} upload
 * @param {api.PostOptions} options
 * @returns {Promise<api.Outcome>}
 */
async function send(url, upload, options) {
  let answer;
  try {
    answer = /** @type {Partial<api.Outcome> | null} */ (await post(url, upload, options));
  } catch (error) {
    // No retry makes an upload smaller, and the device shows nothing new until its queue is empty.
    if (error instanceof StatusError && error.status === TOO_LARGE)
      return { refusal: error.message, isKept: false };
    throw error;
  }
  // Another program's answer, such as a hotel's login page, must not pass for a receipt.
  if (answer?.refusal !== null && typeof answer?.refusal !== 'string')
    throw new Error('the server cannot be reached', { cause: answer });
  return { ...answer, refusal: answer.refusal, isKept: answer.isKept === true };
}

/** @type {typeof api.uploadTo} */
export function uploadTo(url, options) {
  if (typeof options?.onRefused !== 'function')
    throw new TypeError('uploadTo needs `onRefused`, which tells the user of a refused change');
  return async (db) => {
    const transaction = await db.getNextCrudTransaction();
    if (!transaction) return;
    const entries = transaction.crud;
    const sequence = entries[0].clientId;
    const ledger = await Ledger.open(db, sequence, entries.length);
    const upload = {
      device: await db.getClientId(),
      sequence,
      writes: await Promise.all(entries.map((entry) => writeOf(db, entry))),
      appVersion: options.appVersion,
      history: ledger.history,
    };
    const { refusal, isKept, run, count = entries.length } = await send(url, upload, options);
    if (isKept) await ledger.noteAnswer(count, run);
    if (refusal !== null) {
      const refused = { ...upload, writes: upload.writes.slice(0, count) };
      await options.onRefused(
        { upload: refused, entries: entries.slice(0, count), reason: refusal, isKept },
        db,
      );
    }
    await (count < entries.length ? await db.getCrudBatch(count) : transaction)?.complete();
  };
}
