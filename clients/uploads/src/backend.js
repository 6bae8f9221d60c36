// The backend's side. An upload's writes, or else the upload itself, are committed together with its receipt.

import { createHash } from 'node:crypto';
import { asRefusal } from './refusal.js';
import { checkOptions, checkRule, checkUpload } from './shape.js';
import { Writer } from './writer.js';

/** @import { PoolClient, QueryResult } from 'pg' */
/** @import * as api from './backend-api.js' */

const DEFAULT_MAX_BYTES = 16 * 2 ** 20;

/** @param {unknown} value */
const digest = (value) => createHash('sha256').update(JSON.stringify(value)).digest('base64url');

/** @type {typeof api.withClaims} */
export const withClaims = (role) => (postgres, user) =>
  postgres.query("SELECT set_config('role', $1, true), set_config('request.jwt.claims', $2, true)", [
    role,
    JSON.stringify({ sub: user }),
  ]);

/**
 * @param {unknown} name
 * @param {string} what
 */
function checkName(name, what) {
  if (typeof name !== 'string' || name === '') throw new TypeError(`${what} must be a user's id, as text`);
}

/** @implements {api.Uploads} */
export class Uploads {
  #options;

  /** @param {api.Options} options */
  constructor(options) {
    checkOptions(options);
    this.#options = options;
  }

  /** @type {api.Uploads['receive']} */
  async receive(user, body) {
    const chunks = [];
    let room = this.#options.maxBytes ?? DEFAULT_MAX_BYTES;
    // The rest is read too, since a device that is cut off in mid-request would only send it again.
    for await (const chunk of body) if ((room -= chunk.length) >= 0) chunks.push(chunk);
    if (room < 0) return { refusal: 'it is too large for the server', isKept: false };
    // The device's side sends only JSON. So this throws if something else has read the body, and the device keeps its writes.
    return this.store(user, JSON.parse(Buffer.concat(chunks).toString()));
  }

  /** @type {api.Uploads['store']} */
  async store(user, upload) {
    checkName(user, 'the user');
    if (upload === undefined) throw new TypeError('there is no upload to store');
    // The app's version is left out, since the app can be updated between two attempts.
    const { device, sequence, writes } = /** @type {Partial<api.Upload>} */ (upload ?? {});
    const key = digest([user, { device, sequence, writes }]);
    return this.#transaction(async (postgres) => {
      // If an earlier attempt is still running, this waits for it.
      const claim = await postgres.query('INSERT INTO uploads (key) VALUES ($1) ON CONFLICT DO NOTHING', [
        key,
      ]);
      if (claim.rowCount === 0) {
        /** @type {QueryResult<{ refusal: string | null }>} */
        const { rows } = await postgres.query('SELECT refusal FROM uploads WHERE key = $1', [key]);
        return { refusal: rows[0].refusal, isKept: true };
      }
      const refusal = await this.#attempt(postgres, user, upload);
      if (refusal) {
        await postgres.query('UPDATE uploads SET refusal = $2 WHERE key = $1', [key, refusal.message]);
        await postgres.query(
          'INSERT INTO refused_uploads (user_id, upload, reason, detail) VALUES ($1, $2, $3, $4)',
          [user, JSON.stringify(upload), refusal.message, refusal.detail],
        );
      }
      return { refusal: refusal?.message ?? null, isKept: true };
    });
  }

  /** @type {api.Uploads['refused']} */
  async refused({ user, after = '0', limit = 100 } = {}) {
    /** @type {QueryResult<api.RefusedUpload>} */
    const { rows } = await this.#options.pool.query(
      `SELECT id::text, user_id AS "user", upload, reason, detail, refused_at AS "refusedAt"
       FROM refused_uploads WHERE outcome IS NULL AND id > $1 AND ($2::text IS NULL OR user_id = $2)
       ORDER BY refused_uploads.id LIMIT $3`,
      [after, user, limit],
    );
    return rows;
  }

  /** @type {api.Uploads['applyAgain']} */
  async applyAgain(id, { by, as, conflicts, writes }) {
    checkRule(conflicts);
    return this.#transaction(async (postgres) => {
      // The upload is settled first, since the user's role may not write to this table. That also locks its row.
      const refused = await settle(postgres, id, 'applied', by);
      if (!refused) return { refusal: 'somebody has dealt with it already' };
      const upload = writes ? { ...refused.upload, writes } : refused.upload;
      const refusal = await this.#attempt(postgres, refused.user_id, upload, { as, conflicts });
      if (refusal)
        await postgres.query(
          `UPDATE refused_uploads
           SET (outcome, settled_by, settled_at, reason, detail) = (NULL, NULL, NULL, $2, $3) WHERE id = $1`,
          [id, refusal.message, refusal.detail],
        );
      return { refusal: refusal?.message ?? null };
    });
  }

  /** @type {api.Uploads['discard']} */
  async discard(id, { by }) {
    return (await this.#transaction((postgres) => settle(postgres, id, 'discarded', by))) !== undefined;
  }

  /** @type {api.Uploads['asUser']} */
  asUser(user, work) {
    return this.#transaction(async (postgres) => {
      await this.#options.actAs(postgres, user);
      return work(postgres);
    });
  }

  /**
   * Returns the refusal, if there is one. If there is none, the transaction is left with the user's rights.
   * @param {PoolClient} postgres
   * @param {string} user
   * @param {unknown} upload
   * @param {Pick<api.ApplyOptions, 'as' | 'conflicts'>} options
   */
  async #attempt(postgres, user, upload, { as = user, conflicts } = {}) {
    const { actAs, tables, reasons = {} } = this.#options;
    await postgres.query('SAVEPOINT attempt');
    // A failure of this is the backend's own, and refuses no upload.
    await actAs(postgres, as);
    try {
      checkUpload(upload);
      const origin = { user, device: digest([user, upload.device]).slice(0, 12), sequence: upload.sequence };
      await new Writer(postgres, tables, origin, conflicts).apply(upload.writes);
    } catch (error) {
      const refusal = asRefusal(error, reasons);
      if (!refusal) throw error;
      await postgres.query('ROLLBACK TO attempt');
      return refusal;
    }
  }

  /**
   * @template T
   * @param {(postgres: PoolClient) => Promise<T>} work
   */
  async #transaction(work) {
    const postgres = await this.#options.pool.connect();
    // A connection that breaks also fails its query, which reports it. With no listener, it would end the process.
    const ignore = () => {};
    postgres.on('error', ignore);
    let isCommitted = false;
    try {
      await postgres.query('BEGIN');
      const result = await work(postgres);
      await postgres.query('COMMIT');
      isCommitted = true;
      return result;
    } finally {
      if (isCommitted) postgres.off('error', ignore);
      // Closing the connection rolls its transaction back.
      postgres.release(!isCommitted);
    }
  }
}

/**
 * Returns the refused upload, unless it was settled already.
 * @param {PoolClient} postgres
 * @param {string} id
 * @param {'applied' | 'discarded'} outcome
 * @param {string} by
 */
async function settle(postgres, id, outcome, by) {
  checkName(by, '`by`');
  /** @type {QueryResult<{ user_id: string, upload: api.Upload }>} */
  const { rows } = await postgres.query(
    `UPDATE refused_uploads SET (outcome, settled_by, settled_at) = ($2, $3, now())
     WHERE id = $1 AND outcome IS NULL RETURNING user_id, upload`,
    [id, outcome, by],
  );
  return rows.at(0);
}
