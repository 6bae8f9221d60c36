// The refused uploads that are kept for the office.
//
// A device's later write can change nothing just because its earlier one was refused, as when it deletes a row whose
// insert was refused. Such a write leaves no stamp. So each kept upload lists what its device has written since.

import { asciiJson, storable } from './postgres.js';
import { digest } from './receipts.js';
import { isUpload, isWrite } from './shape.js';

/** @import { PoolClient, QueryResult } from 'pg' */
/** @import * as api from './backend-api.js' */
/** @import { Refusal } from './refusal.js' */

/** @typedef {[table: string, id: string, column: string | null]} LaterWrite The column is null for a deletion. */

/** @param {unknown} upload */
const writesOf = (upload) => (isUpload(upload) ? upload.writes.filter(isWrite) : []);

/**
 * The table is left out, since apps can have several names for it.
 * @param {api.Upload} upload
 * @param {api.Write} write
 */
const rowKey = ({ device }, { id }) => digest([device, id]).slice(0, 16);

/** @param {api.Upload} upload */
const rowKeys = (upload) => [...new Set(writesOf(upload).map((write) => rowKey(upload, write)))];

/**
 * @param {PoolClient} postgres
 * @param {Refusal} refusal
 */
export const wordsOf = async (postgres, { message, detail }) => [
  await storable(postgres, message),
  await storable(postgres, detail),
];

/**
 * @param {PoolClient} postgres
 * @param {string} user
 * @param {api.Upload} upload
 * @param {(string | null)[]} words The reason and the detail.
 */
export async function keep(postgres, user, upload, words) {
  await postgres.query(
    'INSERT INTO refused_uploads (user_id, upload, row_keys, reason, detail) VALUES ($1, $2, $3, $4, $5)',
    [user, asciiJson(upload), rowKeys(upload), ...words],
  );
}

/**
 * Notes the upload's writes in its device's open refusals of the same rows.
 * @param {PoolClient} postgres
 * @param {string} user
 * @param {api.Upload} upload
 * @param {string} [id] The upload's own id, if it is being applied again. Only older refusals are then noted.
 */
export async function noteLaterWrites(postgres, user, upload, id) {
  // 0.5.0 kept no `row_keys`, so they are filled in here.
  /** @type {QueryResult<{ id: string, keys: string[] | null, upload: api.Upload, later: LaterWrite[] | null }>} */
  const { rows } = await postgres.query(
    `SELECT id::text, row_keys AS keys, later_writes AS later, CASE WHEN row_keys IS NULL THEN upload END AS upload
     FROM refused_uploads WHERE outcome IS NULL AND user_id = $1 AND coalesce(row_keys && $2 , true)
       AND coalesce(id < $3, true) ORDER BY refused_uploads.id FOR UPDATE`,
    [user, rowKeys(upload), id],
  );
  if (rows.length === 0) return;
  const keyed = writesOf(upload).map((write) => ({ ...write, key: rowKey(upload, write) }));
  for (const refused of rows) {
    const keys = new Set(refused.keys ?? rowKeys(refused.upload));
    const later = new Set(refused.later?.map(asciiJson));
    for (const { op, table, id, data } of keyed.filter(({ key }) => keys.has(key)))
      for (const column of op === 'DELETE' ? [null] : Object.keys(data ?? {}))
        later.add(asciiJson([table, id, column]));
    await postgres.query('UPDATE refused_uploads SET (row_keys, later_writes) = ($2, $3) WHERE id = $1', [
      refused.id,
      [...keys],
      `[${[...later].join()}]`,
    ]);
  }
}

/**
 * Returns the refused upload, unless it was settled already.
 * @param {PoolClient} postgres
 * @param {string} id
 * @param {'applied' | 'discarded'} outcome
 * @param {string} by
 */
export async function settle(postgres, id, outcome, by) {
  /** @type {QueryResult<{ user: string, upload: api.Upload, later: LaterWrite[] | null }>} */
  const { rows } = await postgres.query(
    `UPDATE refused_uploads SET (outcome, settled_by, settled_at) = ($2, $3, now())
     WHERE id = $1 AND outcome IS NULL RETURNING user_id AS "user", upload, later_writes AS later`,
    [id, outcome, by],
  );
  return rows.at(0);
}

/**
 * @param {PoolClient} postgres
 * @param {string} id
 * @param {Refusal} refusal
 */
export async function reopen(postgres, id, refusal) {
  await postgres.query(
    `UPDATE refused_uploads
     SET (outcome, settled_by, settled_at, reason, detail) = (NULL, NULL, NULL, $2, $3) WHERE id = $1`,
    [id, ...(await wordsOf(postgres, refusal))],
  );
}

/**
 * For each corrected write, the columns whose value the office has supplied. Also how many writes the device had sent.
 * @param {unknown} refused The upload as the device sent it.
 * @param {api.Write[]} writes
 */
export function corrections(refused, writes) {
  /** @param {api.Write} write */
  const cells = ({ table, id, data }) =>
    Object.entries(data ?? {}).map(([column, value]) => [column, JSON.stringify([table, id, column, value])]);
  const sent = new Set(writesOf(refused).flatMap((write) => cells(write).map(([, cell]) => cell)));
  const corrected = writes.map((write) =>
    cells(write).flatMap(([column, cell]) => (sent.has(cell) ? [] : [column])),
  );
  return { corrected, sentCount: writesOf(refused).length };
}
