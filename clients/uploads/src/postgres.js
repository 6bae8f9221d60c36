// Transactions, savepoints, and text that every database can store.

import { setTimeout as sleep } from 'node:timers/promises';
import { asRefusal } from './refusal.js';

/** @import { Pool, PoolClient } from 'pg' */

const LOCK_TIMEOUT_MS = 200;
/** With the waits for locks these add up to 7.7 s, and a device waits 10 s for its answer. */
const PAUSES_MS = [100, 200, 400, 800, 1600, 3200];

/**
 * @template T
 * @param {Pool} pool
 * @param {(postgres: PoolClient) => Promise<T>} work
 */
export async function transaction(pool, work) {
  const postgres = await pool.connect();
  // A connection that breaks also fails its query, which reports it. With no listener, it would end the process.
  const ignore = () => {};
  postgres.on('error', ignore);
  let isClean = true;
  try {
    await postgres.query('BEGIN');
    const result = await work(postgres);
    await postgres.query('COMMIT');
    return result;
  } catch (error) {
    // Closing the connection also rolls its transaction back.
    isClean = isLocked(error) && (await postgres.query('ROLLBACK').then(Boolean, () => false));
    throw error;
  } finally {
    if (isClean) postgres.off('error', ignore);
    postgres.release(!isClean);
  }
}

/** @param {unknown} error */
const codeOf = (error) => error instanceof Error && 'code' in error && error.code;

/** @param {unknown} error */
const isLocked = (error) => codeOf(error) === '55P03';

/**
 * Of a statement, or of the whole transaction.
 * @param {unknown} error
 */
export const isTimeout = (error) => codeOf(error) === '57014' || codeOf(error) === '25P04';

/**
 * A transaction that gives its connection back while it waits for a lock, so that a locked row delays nobody else.
 * @template T
 * @param {Pool} pool
 * @param {(postgres: PoolClient) => Promise<T>} work
 */
export async function yieldingTransaction(pool, work) {
  const attempt = () =>
    transaction(pool, async (postgres) => {
      await postgres.query(`SET LOCAL lock_timeout = ${LOCK_TIMEOUT_MS}`);
      return work(postgres);
    });
  for (const pause of PAUSES_MS) {
    try {
      return await attempt();
    } catch (error) {
      if (!isLocked(error)) throw error;
    }
    await sleep(pause);
  }
  return attempt();
}

/**
 * Does the work and undoes it. Returns nothing if Postgres refuses the work.
 * @template T
 * @param {PoolClient} postgres
 * @param {() => Promise<T>} work
 */
export async function trial(postgres, work) {
  await postgres.query('SAVEPOINT trial');
  const result = await work().catch((/** @type {unknown} */ error) => {
    if (!asRefusal(error, {})) throw error;
    return undefined;
  });
  await postgres.query('ROLLBACK TO trial; RELEASE trial');
  return result;
}

/** @param {string} text */
const escaped = (text) =>
  text.replace(/[^ -~\n]/g, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, '0')}`);

/**
 * JSON that a database of any encoding can store.
 * @param {unknown} value
 */
export const asciiJson = (value) => escaped(JSON.stringify(value));

/**
 * The text itself, or else with escapes, if it has a character that the database cannot store.
 * @param {PoolClient} postgres
 * @param {string | null} text
 */
export async function storable(postgres, text) {
  if (text === null || escaped(text) === text) return text;
  return (await trial(postgres, () => postgres.query('SELECT $1::text', [text]))) ? text : escaped(text);
}
