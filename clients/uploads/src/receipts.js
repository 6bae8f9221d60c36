// Receipts, by which a repeated upload gets its first answer.
//
// After a statement has failed, the SDK can give two transactions one number, and hand them over as one. An upload can
// so have grown since its first attempt. Therefore each run of its first writes is looked up, and not only the whole.

import { createHash } from 'node:crypto';

/** @import { PoolClient, QueryResult } from 'pg' */
/** @import * as api from './backend-api.js' */

/** @param {unknown} value */
export const digest = (value) => createHash('sha256').update(JSON.stringify(value)).digest('base64url');

/**
 * The keys of the upload's first 0, 1, 2… writes. Each is `digest([user, { ...name, writes }])`. With no mark, they are
 * the keys of 0.5.0. The app's version is left out, since the app can be updated between two attempts.
 * @param {string} user
 * @param {api.Upload} upload
 * @param {string} [mark]
 */
function keysOf(user, { device, sequence, writes }, mark) {
  const end = ']}]';
  const start = JSON.stringify([user, { device, sequence, mark, writes: [] }]).slice(0, -end.length);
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
 * Returns the answer that the upload, or its first `count` writes, have had. If there is none, it makes a receipt and
 * returns that receipt's key.
 * @param {PoolClient} postgres
 * @param {string} user
 * @param {api.Upload} upload
 * @returns {Promise<{ key: string } | { refusal: string | null, run: string, count: number }>}
 */
export async function claim(postgres, user, upload) {
  const keys = keysOf(user, upload, upload.history?.mark);
  const counts = new Map(
    [keys, upload.history ? keysOf(user, upload) : []].flatMap((list) =>
      list.map((key, count) => /** @type {const} */ ([key, count])).slice(Math.min(1, upload.writes.length)),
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
  const key = keys[upload.writes.length];
  await postgres.query('INSERT INTO uploads (key, run) VALUES ($1, $2)', [key, upload.history?.run]);
  return { key };
}
