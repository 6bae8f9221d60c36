// What a device remembers of its uploads, in the SDK's table `ps_kv`, which a sign-out empties.
//
// A phone's backup copies the client id and the queue's counter. So a write that was queued before the backup must have
// one name on both copies, and a write that either makes afterwards must have a name of its own.

/** @import * as api from './device-api.js' */

const MARK = 'bucketsync_mark_';
const ANSWERED = 'bucketsync_answered';

/** Each write gets a random mark as it joins the queue. */
const TRIGGERS = [
  `CREATE TRIGGER IF NOT EXISTS bucketsync_mark AFTER INSERT ON ps_crud BEGIN
     INSERT OR REPLACE INTO ps_kv (key, value) VALUES ('${MARK}' || NEW.id, hex(randomblob(8))); END`,
  `CREATE TRIGGER IF NOT EXISTS bucketsync_unmark AFTER DELETE ON ps_crud BEGIN
     DELETE FROM ps_kv WHERE key = '${MARK}' || OLD.id; END`,
];

// The SDK applies only priority 0 while it has writes queued, so `syncedAt` is the same for all of the queue.
const READ = `SELECT hex(randomblob(8)) AS random,
  (SELECT 'synced ' || coalesce(max(last_synced_at), '') FROM ps_sync_state WHERE priority > 0) AS syncedAt,
  (SELECT value FROM ps_kv WHERE key = ?) AS mark, (SELECT value FROM ps_kv WHERE key = ?) AS answered`;

/**
 * Only in memory, so that no copy of a database goes on with the original's run.
 * @type {WeakMap<api.Database, { syncedAt: string, run: string }>}
 */
const runs = new WeakMap();

/**
 * @param {api.Database} db
 * @param {string} key
 * @param {string} value
 */
const save = (db, key, value) =>
  db.execute('INSERT OR REPLACE INTO ps_kv (key, value) VALUES (?, ?)', [key, value]);

export class Ledger {
  /**
   * @param {api.Database} db
   * @param {number} sequence
   * @param {string} syncedAt
   * @param {api.History} history
   */
  constructor(db, sequence, syncedAt, history) {
    this.db = db;
    this.sequence = sequence;
    this.syncedAt = syncedAt;
    this.history = history;
  }

  /**
   * @param {api.Database} db
   * @param {number} sequence That of the upload which is about to be sent.
   */
  static async open(db, sequence) {
    if (!runs.has(db)) for (const sql of TRIGGERS) await db.execute(sql);
    /** @type {{ random: string, syncedAt: string, mark: string | null, answered: string | null }[]} */
    const [{ random, syncedAt, mark, answered }] = await db.getAll(READ, [MARK + sequence, ANSWERED]);
    // This write is older than the triggers. A copy that has synced since the backup still gets another mark.
    if (mark === null) await save(db, MARK + sequence, syncedAt);

    const last = runs.get(db);
    const run = last?.syncedAt === syncedAt ? last.run : random;
    runs.set(db, { syncedAt, run });

    // The run '' is that of 0.5.0, which may have sent the queue's earlier writes.
    /** @type {unknown} */
    const parsed = answered === null ? { syncedAt, earlier: { '': sequence - 1 } } : JSON.parse(answered);
    const known = /** @type {{ syncedAt: string, earlier: Record<string, number> }} */ (parsed);
    // After a sync, the rows' own stamps say what the device has seen.
    const earlier = known.syncedAt === syncedAt ? known.earlier : {};
    return new Ledger(db, sequence, syncedAt, { mark: mark ?? syncedAt, run, earlier });
  }

  /** @param {string} run A backend of 0.5.0 names none. */
  async noteAnswer(run = '') {
    const earlier = { ...this.history.earlier, [run]: this.sequence };
    await save(this.db, ANSWERED, JSON.stringify({ syncedAt: this.syncedAt, earlier }));
  }
}
