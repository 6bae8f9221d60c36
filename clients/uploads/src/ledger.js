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
  (SELECT value FROM ps_kv WHERE key = '${ANSWERED}') AS answered`;

const QUEUED = `SELECT value AS mark FROM ps_crud JOIN ps_kv ON key = '${MARK}' || id WHERE id < ? ORDER BY id`;
const MARK_OLDER = `INSERT OR IGNORE INTO ps_kv (key, value) SELECT '${MARK}' || id, ? FROM ps_crud WHERE id < ?`;

/**
 * Only in memory, so that no copy of a database goes on with the original's run.
 * @type {WeakMap<api.Database, { syncedAt: string, run: string }>}
 */
const runs = new WeakMap();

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
   * @param {number} count How many writes it has.
   */
  static async open(db, sequence, count) {
    if (!runs.has(db)) for (const sql of TRIGGERS) await db.execute(sql);
    /** @type {{ random: string, syncedAt: string, answered: string | null }[]} */
    const [{ random, syncedAt, answered }] = await db.getAll(READ, []);
    // For writes that are older than the triggers. A copy that has synced since the backup still gets other marks.
    await db.execute(MARK_OLDER, [syncedAt, sequence + count]);
    /** @type {{ mark: string }[]} */
    const queued = await db.getAll(QUEUED, [sequence + count]);

    const last = runs.get(db);
    const run = last?.syncedAt === syncedAt ? last.run : random;
    runs.set(db, { syncedAt, run });

    // The run '' is that of 0.5.0, which may have sent the queue's earlier writes.
    /** @type {unknown} */
    const parsed = answered === null ? { syncedAt, earlier: { '': sequence - 1 } } : JSON.parse(answered);
    const known = /** @type {{ syncedAt: string, earlier: Record<string, number> }} */ (parsed);
    // After a sync, the rows' own stamps say what the device has seen.
    const earlier = known.syncedAt === syncedAt ? known.earlier : {};
    return new Ledger(db, sequence, syncedAt, { marks: queued.map(({ mark }) => mark), run, earlier });
  }

  /**
   * @param {number} count How many writes were answered.
   * @param {string} run A backend of 0.5.0 names none.
   */
  async noteAnswer(count, run = '') {
    const earlier = { ...this.history.earlier, [run]: this.sequence + count - 1 };
    await this.db.execute('INSERT OR REPLACE INTO ps_kv (key, value) VALUES (?, ?)', [
      ANSWERED,
      JSON.stringify({ syncedAt: this.syncedAt, earlier }),
    ]);
  }
}
