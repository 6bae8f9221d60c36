// The database that the package makes of packed rows, against the file that the server makes, and what each costs the link.

import { mkdtemp, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { PowerSyncDatabase, Schema } from '@powersync/node';
import { downloadSnapshot } from 'bucketsync-snapshot/node';
import { beforeAll, expect, onTestFinished, test } from 'vitest';
import { NODE_OVER_HTTP } from './support/clients.ts';
import { BUCKET_DEFINITIONS } from './support/source.ts';
import { useCluster } from './support/world.ts';

// Tables whose names start alike, and rows that two buckets give with different data.
const { testbed, source, syncedDevice } = useCluster(`${BUCKET_DEFINITIONS}
  odd:
    parameters: SELECT list_id FROM members WHERE user_id = request.user_id() AND user_id = 'odd'
    data:
      - SELECT id, done FROM todos WHERE list_id = bucket.list_id AND done
      - SELECT id FROM todos AS "todos-2" WHERE list_id = bucket.list_id AND done
      - SELECT id, title FROM todos AS "todos/é" WHERE list_id = bucket.list_id AND done
`);

beforeAll(async () => {
  // One bucket for each part. Ids are the start of others, and cells overflow at every length.
  for (const [prefix, rows] of [
    ['', 9000],
    ['1', 300],
  ] as const) {
    await testbed.sql(
      `INSERT INTO todos SELECT $2 || n / 3 || repeat((ARRAY['', '-', '/'])[n % 3 + 1], 1 + n % 1400) || $2, $1, repeat('t', n), n % 7 = 0
       FROM generate_series(0, $3) n ON CONFLICT DO NOTHING`,
      await source.list('odd', 10),
      prefix,
      rows,
    );
  }
});

async function newFolder() {
  const folder = await mkdtemp(join(tmpdir(), 'bucketsync-sdk-'));
  onTestFinished(() => rm(folder, { recursive: true }));
  return folder;
}

const QUERIES = [
  'PRAGMA integrity_check',
  'SELECT name, last_op, add_checksum, op_checksum, count_at_last FROM ps_buckets ORDER BY 1',
  'SELECT name, op_id, row_type, row_id, key, data, hash FROM ps_oplog JOIN ps_buckets ON id = bucket ORDER BY 1, 2',
  'SELECT * FROM ps_untyped ORDER BY 1, 2',
  'SELECT * FROM ps_updated_rows',
  // The rows that show other data than their newest op's.
  `SELECT id FROM ps_untyped u WHERE data != (
     SELECT data FROM ps_oplog WHERE row_type = type AND row_id = u.id ORDER BY op_id DESC)`,
];

/** Opening it with no tables moves the app's rows to `ps_untyped`. */
async function contents(dbLocation: string) {
  const db = new PowerSyncDatabase({
    schema: new Schema({}),
    database: { dbFilename: 'app.db', dbLocation },
  });
  const results = await Promise.all(QUERIES.map((query) => db.getAll(query)));
  await db.close();
  return results;
}

test.for([
  ['no schema', null],
  [
    'a table of each kind',
    { tables: [{ name: 'todos' }, { name: 'todos/é' }], raw_tables: [{ name: 'lists' }] },
  ],
] as const)('both forms give the same database, with %s', async ([, schema]) => {
  // Once a later user has synced, the cluster has the rows.
  await syncedDevice(NODE_OVER_HTTP, (await source.user(1)).user);
  const [packed, file] = [await newFolder(), await newFolder()];
  const credentials = { endpoint: `http://${testbed.nodes[0]}`, token: await testbed.token('odd') };
  const result = await downloadSnapshot({
    schema: { toJSON: () => schema },
    database: { dbFilename: 'app.db', dbLocation: packed },
    connector: { fetchCredentials: () => Promise.resolve(credentials) },
  });
  expect(result).toMatchObject({ status: 'saved' });
  const reply = await fetch(`http://${testbed.nodes[1]}/sync/snapshot`, {
    method: 'POST',
    headers: { authorization: `Token ${credentials.token}` },
    body: JSON.stringify({ schema }),
  });
  await writeFile(join(file, 'app.db'), new Uint8Array(await reply.arrayBuffer()));

  const found = await contents(packed);
  // Three buckets for each list, since its todos' are sealed, and the bookmark.
  expect([found[0], found[1].length, found.at(-1)]).toEqual([[{ integrity_check: 'ok' }], 7, []]);
  expect(found[2].length).toBeGreaterThan(13_000);
  expect(found).toEqual(await contents(file));
});

test('a snapshot takes about the bytes of a plain sync, and cuts at two nodes in turn add few', async () => {
  const { user } = await source.user(20_000);
  const plain = await (await syncedDevice(NODE_OVER_HTTP, user)).link.downloaded();
  const links = await Promise.all(testbed.nodes.slice(1).map((node) => testbed.link(node)));
  await Promise.all(links.map((link) => link.degrade({ cutAfter: Math.round(plain / 4) })));
  const token = await testbed.token(user);
  let attempts = 0;
  const result = await downloadSnapshot({
    schema: { toJSON: () => null },
    database: { dbFilename: 'app.db', dbLocation: await newFolder() },
    connector: { fetchCredentials: () => Promise.resolve({ endpoint: links[attempts++ % 2].url, token }) },
  });
  expect(result).toMatchObject({ status: 'saved' });
  expect(attempts).toBeGreaterThanOrEqual(3);
  expect((await links[0].downloaded()) + (await links[1].downloaded())).toBeLessThan(1.3 * plain);
});
