// The backend's side. An upload's writes, or else the upload itself, are committed together with its receipt.

import { corrections, keep, noteLaterWrites, reopen, settle, wordsOf } from './kept.js';
import { isTimeout, transaction, trial, yieldingTransaction } from './postgres.js';
import { claim, keepsTimingOut } from './receipts.js';
import { asRefusal, Refusal, TOO_SLOW } from './refusal.js';
import { checkOptions, checkRule, checkWrites, parseUpload } from './shape.js';
import { isShard, NEEDS_IS_HOME } from './shards.js';
import { describe, faultsOf } from './table.js';
import { Writer } from './writer.js';

/** @import { PoolClient, QueryResult } from 'pg' */
/** @import * as api from './backend-api.js' */
/** @import { LaterWrite } from './kept.js' */

const DEFAULT_MAX_BYTES = 16 * 2 ** 20;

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

  /** @type {api.Uploads['check']} */
  async check() {
    const faults = await transaction(this.#options.pool, async (postgres) => {
      const found = [];
      const own = 'SELECT key, refusal, run, row_keys, later_writes FROM uploads, refused_uploads LIMIT 0';
      if (!(await trial(postgres, () => postgres.query(own))))
        found.push(
          "Run this version's schema.sql, and grant the backend's role `uploads` and `refused_uploads`",
        );
      if (!this.#options.isHome && (await isShard(postgres))) found.push(NEEDS_IS_HOME);
      for (const [name, options] of Object.entries(this.#options.tables)) {
        const table = await trial(postgres, () => describe(postgres, name, options));
        found.push(...(table ? faultsOf(table) : [`The backend's role finds no table for \`${name}\``]));
      }
      return found;
    });
    if (faults.length > 0) throw new Error(faults.join('\n'));
  }

  /** @type {api.Uploads['receive']} */
  async receive(user, body) {
    const chunks = [];
    let room = this.#options.maxBytes ?? DEFAULT_MAX_BYTES;
    // The rest is read too, since a device that is cut off in mid-request would only send it again.
    for await (const chunk of body) if ((room -= chunk.length) >= 0) chunks.push(chunk);
    if (room < 0) return { refusal: 'it is too large for the server', isKept: false };
    // The device's side sends only JSON. So this throws if something else has read the body, and the device keeps its writes.
    return this.store(user, Buffer.concat(chunks));
  }

  /** @type {api.Uploads['store']} */
  async store(user, body) {
    checkName(user, 'the user');
    const upload = parseUpload(body);
    const { pool } = this.#options;
    const answer = (/** @type {Refusal | undefined} */ verdict) =>
      yieldingTransaction(pool, (postgres) => this.#answer(postgres, user, upload, verdict));
    const { refusal, run, count } = await answer(undefined).catch(async (/** @type {unknown} */ error) => {
      if (!isTimeout(error) || !(await keepsTimingOut(pool, user, upload))) throw error;
      return answer(new Refusal(TOO_SLOW, String(error)));
    });
    if (upload.history) return { refusal, isKept: true, run, count };
    if (count === upload.writes.length) return { refusal, isKept: true };
    // A device of 0.5.0 takes any answer for that of all its writes, so the rest are stored now.
    const rest = { ...upload, sequence: upload.sequence + count, writes: upload.writes.slice(count) };
    return { refusal: (await this.store(user, rest)).refusal ?? refusal, isKept: true };
  }

  /**
   * @param {PoolClient} postgres
   * @param {string} user
   * @param {api.Upload} upload
   * @param {Refusal} [verdict] Refuses the upload with no further attempt.
   */
  async #answer(postgres, user, upload, verdict) {
    const receipt = await claim(postgres, user, upload);
    if (!('keys' in receipt)) return receipt;
    const refusal = verdict ?? (await this.#attempt(postgres, user, upload));
    if (refusal) {
      const words = await wordsOf(postgres, refusal);
      await postgres.query('UPDATE uploads SET refusal = $2 WHERE key = ANY ($1)', [receipt.keys, words[0]]);
      await keep(postgres, user, upload, words);
    }
    return { refusal: refusal?.message ?? null, run: upload.history?.run, count: upload.writes.length };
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
    checkName(by, '`by`');
    checkRule(conflicts);
    return yieldingTransaction(this.#options.pool, async (postgres) => {
      // The upload is settled first, since the user's role may not write to this table. That also locks its row.
      const refused = await settle(postgres, id, 'applied', by);
      if (!refused) return { refusal: 'somebody has dealt with it already' };
      const upload = writes ? { ...refused.upload, writes } : refused.upload;
      const again = { id, as, conflicts, sent: refused.upload, later: refused.later ?? [] };
      const refusal = await this.#attempt(postgres, refused.user, upload, again);
      if (refusal) await reopen(postgres, id, refusal);
      return { refusal: refusal?.message ?? null };
    });
  }

  /** @type {api.Uploads['discard']} */
  async discard(id, { by }) {
    checkName(by, '`by`');
    const refused = await transaction(this.#options.pool, (postgres) =>
      settle(postgres, id, 'discarded', by),
    );
    return refused !== undefined;
  }

  /** @type {api.Uploads['asUser']} */
  asUser(user, work) {
    return transaction(this.#options.pool, async (postgres) => {
      await this.#options.actAs(postgres, user);
      return work(postgres);
    });
  }

  /**
   * Returns the refusal, if there is one. If there is none, the transaction is left with the user's rights.
   * @param {PoolClient} postgres
   * @param {string} user
   * @param {api.Upload} upload
   * @param {Pick<api.ApplyOptions, 'as' | 'conflicts'> & { id: string, sent: unknown, later: LaterWrite[] }} [again]
   */
  async #attempt(postgres, user, upload, again) {
    const { actAs, tables, reasons = {} } = this.#options;
    await postgres.query('SAVEPOINT attempt');
    // A failure of these is the backend's own, and refuses no upload.
    await noteLaterWrites(postgres, user, upload, again?.id);
    await actAs(postgres, again?.as ?? user);
    let refusal, writer;
    try {
      checkWrites(upload);
      const retry = again && { ...again, ...corrections(again.sent, upload.writes) };
      writer = new Writer(postgres, tables, user, upload, retry);
      await writer.apply();
    } catch (error) {
      refusal = asRefusal(error, reasons);
      if (!refusal) throw error;
      await postgres.query('ROLLBACK TO attempt');
    }
    // A shard loses a tenant's rows only after it has ceased to be the home. So if it still is, what was missing is gone.
    if (this.#options.isHome && !(await this.#options.isHome(user, upload)))
      throw new Error("this database is not the home of the upload's tenant");
    if (!this.#options.isHome && !refusal && writer?.hasSkippedDeletion && (await isShard(postgres)))
      throw new Error(NEEDS_IS_HOME);
    return refusal;
  }
}
