// Stores the transactions that devices upload. Each is stored once, under its user's own rights, and overwrites no
// change that its device had not seen. Only `TABLES` is specific to this app.

import { createHash } from 'node:crypto';
import pg from 'pg';

/** What devices may write to. Postgres's grants and policies decide the rest. Any that they may update needs stamps. */
const TABLES = new Map([
  ['inspections', { hasStamps: true }],
  ['photos', { hasStamps: false }],
  ['photo_files', { hasStamps: false }],
]);

/** Postgres's errors that a retry cannot cure: a bad value, a constraint, a missing right or column, a size, a `RAISE`. */
const LASTING_ERROR = /^(22|23|42|44|54|P0)/;

/** For the errors that ordinary use can meet, by Postgres's code. */
const PLAIN_WORDS = new Map([
  ['23503', 'someone else has added something to it since, or has deleted what it belongs to'],
]);

export interface Write {
  op: string;
  table: string;
  id: string;
  data?: Record<string, unknown>;
  /** The row's `stamps` as the device had them. */
  seen?: Stamps;
}

export interface Upload {
  device: string;
  /** Rises with each of the device's transactions. */
  sequence: number;
  writes: Write[];
}

export interface Outcome {
  /** Why the writes were not stored, and never will be. */
  refusal: string | null;
}

type Stamps = Record<string, string>;

class Refusal extends Error {}

const digest = (value: unknown) => createHash('sha256').update(JSON.stringify(value)).digest('base64url');

export async function transaction<T>(pool: pg.Pool, work: (postgres: pg.PoolClient) => Promise<T>) {
  const postgres = await pool.connect();
  // A connection that breaks also fails its query, which is handled below.
  postgres.on('error', console.error);
  let isCommitted = false;
  try {
    await postgres.query('BEGIN');
    const result = await work(postgres);
    await postgres.query('COMMIT');
    isCommitted = true;
    return result;
  } finally {
    // Closing the connection rolls its transaction back.
    if (isCommitted) postgres.off('error', console.error);
    postgres.release(!isCommitted);
  }
}

/** For the rest of the transaction. */
export async function actAs(postgres: pg.PoolClient, user: string) {
  await postgres.query(
    "SELECT set_config('role', 'app_user', true), set_config('request.jwt.claims', $1, true)",
    [JSON.stringify({ sub: user })],
  );
}

/** Stores all of the writes, or none. Any failure but a refusal is thrown, so the device tries again. */
export function storeUpload(pool: pg.Pool, user: string, upload: Upload): Promise<Outcome> {
  const key = digest([user, upload]);
  return transaction(pool, async (postgres) => {
    // If an earlier attempt is still running, this waits for it.
    const claim = await postgres.query('INSERT INTO uploads VALUES ($1) ON CONFLICT DO NOTHING', [key]);
    if (claim.rowCount === 1) {
      const refusal = await attempt(postgres, user, upload);
      await postgres.query('UPDATE uploads SET refusal = $2 WHERE key = $1', [key, refusal]);
    }
    return (await postgres.query<Outcome>('SELECT refusal FROM uploads WHERE key = $1', [key])).rows[0];
  });
}

/** Returns the refusal, if there is one. */
async function attempt(postgres: pg.PoolClient, user: string, upload: Upload) {
  await postgres.query('SAVEPOINT attempt');
  try {
    if (!Array.isArray(upload?.writes)) throw new Refusal('this is not an upload');
    const device = digest([user, upload.device]).slice(0, 12);
    await postgres.query("SELECT set_config('app.device', $1, true)", [device]);
    await actAs(postgres, user);
    for (const write of upload.writes) await store(postgres, device, write);
    await postgres.query('SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL ROLE NONE');
    return null;
  } catch (error) {
    const isLasting = error instanceof pg.DatabaseError && LASTING_ERROR.test(error.code ?? '');
    if (!isLasting && !(error instanceof Refusal)) throw error;
    await postgres.query('ROLLBACK TO attempt');
    return (error instanceof pg.DatabaseError && PLAIN_WORDS.get(error.code ?? '')) || error.message;
  }
}

async function store(postgres: pg.PoolClient, device: string, write: Write) {
  const hasStamps = TABLES.get(write?.table)?.hasStamps;
  if (hasStamps === undefined) throw new Refusal('devices may not write to that table');
  const { op, table, id, data, seen } = write;
  const columns = Object.keys(data ?? {}).map((name) => pg.escapeIdentifier(name));
  const slots = columns.map((_, index) => `$${index + 2}`);
  const run = async (sql: string, values: unknown[] = []) => {
    const { rows } = await postgres.query<{ stamps?: Stamps }>(sql, [id, ...values]);
    return rows.length > 0 ? (rows[0].stamps ?? {}) : undefined;
  };

  if (op === 'PUT') {
    const insert = `INSERT INTO ${table} (${['id', ...columns].join()}) VALUES (${['$1', ...slots].join()})`;
    return void (await run(insert, Object.values(data ?? {})));
  }
  const before = await run(
    hasStamps ? `SELECT stamps FROM ${table} WHERE id = $1 FOR UPDATE` : `SELECT FROM ${table} WHERE id = $1`,
  );
  let after;
  if (op === 'DELETE') {
    after = await run(`DELETE FROM ${table} WHERE id = $1 RETURNING id`);
  } else if (op === 'PATCH' && hasStamps) {
    if (columns.length === 0) return;
    const update = `UPDATE ${table} SET (${columns.join()}) = ROW(${slots.join()}) WHERE id = $1 RETURNING stamps`;
    after = await run(update, Object.values(data ?? {}));
  } else {
    throw new Refusal(`devices may not make that kind of change to ${table}`);
  }
  if (!before || !after) throw new Refusal('the row has been deleted, or you may not change it');

  // This device's own stamp is that of an earlier write in its queue, which passed this check.
  const overwritten = Object.entries(before).filter(
    ([column, stamp]) =>
      stamp !== after[column] && stamp !== seen?.[column] && !stamp.startsWith(`${device}/`),
  );
  if (overwritten.length > 0)
    throw new Refusal(
      `someone else has changed ${overwritten.map(([column]) => column).join(' and ')} since`,
    );
}
