// Times stock SDKs that return among the simulated tablets of a Fieldline wave. See docs/benchmark.md.

import assert from 'node:assert/strict';
import { createECDH, createHash, createPrivateKey, randomInt, sign } from 'node:crypto';
import { mkdir } from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';
import { isDeepStrictEqual, parseArgs } from 'node:util';
import { column, PowerSyncDatabase, Schema, Table } from '@powersync/node';
import pg from 'pg';

const { values: flags } = parseArgs({
  options: {
    state: { type: 'string', default: 'devices' },
    devices: { type: 'string', default: '60' },
    'start-at': { type: 'string', default: String(Date.now() / 1000) },
    seconds: { type: 'string', default: '60' },
  },
});
const PATIENCE_MS = 600_000;

/** For each table: the column that names a row's bucket, and where a technician's buckets are listed. */
const TABLES = {
  notices: ['region_id', 'technicians WHERE id'],
  crew_notes: ['crew_id', 'technicians WHERE id'],
  work_orders: ['work_order_id', 'assignments WHERE technician_id'],
  inspections: ['work_order_id', 'assignments WHERE technician_id'],
};

function setting(name: string) {
  return process.env[name] ?? assert.fail(`${name} is not set`);
}

const urls = setting('FLEET_URLS').split(',');
const postgres = new pg.Pool({ connectionString: setting('FLEET_POSTGRES') });

/** A token like those of `bucketsync-fleet`, whose key is the hash of the secret. */
function token(user: string) {
  const secret = createHash('sha256').update(setting('FLEET_JWT_SECRET')).digest();
  const curve = createECDH('prime256v1');
  curve.setPrivateKey(secret);
  const point = curve.getPublicKey();
  const [d, x, y] = [secret, point.subarray(1, 33), point.subarray(33)].map((n) => n.toString('base64url'));
  const key = createPrivateKey({ format: 'jwk', key: { kty: 'EC', crv: 'P-256', d, x, y } });
  const iat = Math.floor(Date.now() / 1000);
  const signed = [
    { alg: 'ES256', kid: 'test' },
    { sub: user, aud: 'bucketsync', iat, exp: iat + 3600 },
  ]
    .map((part) => Buffer.from(JSON.stringify(part)).toString('base64url'))
    .join('.');
  const signature = sign('sha256', Buffer.from(signed), { key, dsaEncoding: 'ieee-p1363' });
  return `${signed}.${signature.toString('base64url')}`;
}

async function until(what: string, holds: () => Promise<boolean>) {
  const deadline = Date.now() + PATIENCE_MS;
  while (!(await holds())) {
    assert(Date.now() < deadline, `gave up waiting for ${what}`);
    await sleep(500);
  }
}

/** Connects, and returns the milliseconds until the first checkpoint is in the device's tables. */
async function arrive(device: PowerSyncDatabase, user: string) {
  const [started, before] = [performance.now(), device.currentStatus.lastSyncedAt?.getTime()];
  void device.connect({
    fetchCredentials: () => Promise.resolve({ endpoint: urls[randomInt(urls.length)], token: token(user) }),
    uploadData: () => Promise.resolve(),
  });
  await device.waitForStatus((status) => status.lastSyncedAt?.getTime() !== before);
  return performance.now() - started;
}

async function hasSourceRows(device: PowerSyncDatabase, user: string) {
  for (const [table, [parent, granted]] of Object.entries(TABLES)) {
    const { rows } = await postgres.query(
      `SELECT id::text, status, body, written_us::float8 FROM ${table}
       WHERE ${parent} IN (SELECT ${parent} FROM ${granted} = $1) ORDER BY id`,
      [user],
    );
    const held = await device.getAll(`SELECT id, status, body, written_us FROM ${table} ORDER BY id`);
    if (!isDeepStrictEqual(held, rows)) return false;
  }
  return true;
}

async function writerHasEnded() {
  return (await postgres.query('SELECT 1 FROM fieldline_state WHERE fence IS NOT NULL')).rowCount === 1;
}

const columns = { status: column.text, body: column.text, written_us: column.integer };
const schema = new Schema(Object.fromEntries(Object.keys(TABLES).map((name) => [name, new Table(columns)])));
const users = await postgres.query<{ id: string }>('SELECT id FROM technicians ORDER BY id LIMIT $1', [
  flags.devices,
]);
await mkdir(flags.state, { recursive: true });

const waits = await Promise.all(
  users.rows.map(async ({ id: user }, index) => {
    const database = { dbFilename: user, dbLocation: flags.state, readWorkerCount: 1 };
    const device = new PowerSyncDatabase({ schema, database });
    await device.init();
    const due = Number(flags['start-at']) + (Number(flags.seconds) * index) / users.rows.length;
    await sleep(Math.max(0, due * 1000 - Date.now()));
    const waited = await arrive(device, user);
    await until('the writer to end', writerHasEnded);
    await until(`${user} to have the rows that Postgres has`, () => hasSourceRows(device, user));
    await device.close();
    return Math.round(waited);
  }),
);
await postgres.end();

waits.sort((a, b) => a - b);
const percentile = (share: number) => waits[Math.ceil(share * waits.length) - 1];
console.log({
  devices: waits.length,
  p50_ms: percentile(0.5),
  p90_ms: percentile(0.9),
  max_ms: percentile(1),
});
