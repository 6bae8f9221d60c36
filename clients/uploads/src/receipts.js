// Receipts, by which a repeated upload gets its first answer.
//
// After a statement has failed, the SDK can give two transactions one number, and hand them over as one. An upload can
// so have grown since its first attempt, or since a backup of its device. Therefore each write has a receipt, whose key
// covers the upload up to that write.

import { createHash } from 'node:crypto';

/** @import { Pool, PoolClient, QueryResult } from 'pg' */
/** @import * as api from './backend-api.js' */

/** @param {unknown} value */
export const digest = (value) => createHash('sha256').update(JSON.stringify(value)).digest('base64url');

/**
 * The keys of the upload's first 0, 1, 2… writes. Each is `digest([user, { device, sequence, writes }])`.
 * The app's version is left out, since the app can be updated between two attempts.
 * @param {string} user
 * @param {api.Upload} upload
 * @param {unknown[]} writes
 */
function keysOf(user, { device, sequence }, writes) {
  const end = ']}]';
  const start = JSON.stringify([user, { device, sequence, writes: [] }]).slice(0, -end.length);
  const hash = createHash('sha256').update(start);
  const key = () => hash.copy().update(end).digest('base64url');
  const keys = [key()];
  for (const [at, write] of writes.entries()) {
    hash.update((at > 0 ? ',' : '') + JSON.stringify(write));
    keys.push(key());
  }
  return keys;
}

/**
 * Returns the answer that the upload's first `count` writes have had. If there is none, it makes the upload's receipts
 * and returns their keys.
 * @param {PoolClient} postgres
 * @param {string} user
 * @param {api.Upload} upload
 * @returns {Promise<{ keys: string[] } | { refusal: string | null, run: string, count: number }>}
 */
export async function claim(postgres, user, upload) {
  const { writes, history } = upload;
  // 0.5.0 has no marks, and may have sent or answered this upload before an update.
  const unmarked = keysOf(user, upload, writes);
  const marked = history
    ? keysOf(
        user,
        upload,
        writes.map((write, at) => [history.marks[at], write]),
      )
    : [];
  const first = Math.min(1, writes.length);
  const counts = new Map(
    [unmarked, marked].flatMap((list) =>
      list.map((key, count) => /** @type {const} */ ([key, count])).slice(first),
    ),
  );
  // If an earlier attempt is still running, this waits for it.
  const name = digest([user, upload.device, upload.sequence]);
  await postgres.query('SELECT pg_advisory_xact_lock(hashtextextended($1, 0))', [name]);
  /** @type {QueryResult<{ key: string, refusal: string | null, run: string }>} */
  const { rows } = await postgres.query(
    "SELECT key, refusal, coalesce(run, '') AS run FROM uploads WHERE key = ANY ($1)",
    [[...counts.keys()]],
  );
  const answers = rows.map(({ key, ...answer }) => ({ ...answer, count: counts.get(key) ?? 0 }));
  if (answers.length > 0) return answers.reduce((a, b) => (b.count > a.count ? b : a));
  // Without marks, an equal first write may be a new one, so only the whole upload has a receipt.
  const keys = history ? marked.slice(first) : unmarked.slice(-1);
  await postgres.query('INSERT INTO uploads (key, run) SELECT unnest($1::text[]), $2', [keys, history?.run]);
  return { keys };
}

/**
 * Notes that the upload has timed out. Returns whether it did so ten minutes ago too, which a busy spell does not explain.
 * @param {Pool} pool
 * @param {string} user
 * @param {api.Upload} upload
 */
export async function keepsTimingOut(pool, user, { device, sequence }) {
  /** @type {QueryResult<{ lasts: boolean }>} */
  const { rows } = await pool.query(
    `INSERT INTO uploads (key) VALUES ($1) ON CONFLICT (key) DO UPDATE SET key = $1
     RETURNING received_at < now() - interval '10 minutes' AS lasts`,
    [digest(['timeout', user, device, sequence])],
  );
  return rows[0].lasts;
}
