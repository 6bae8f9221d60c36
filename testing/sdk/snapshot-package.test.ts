// The package in Node, with schemas and faults that the app of the other tests does not have.

import { execFile } from 'node:child_process';
import { randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { mkdtemp, readdir, readFile, rm, writeFile } from 'node:fs/promises';
import { createServer, type RequestListener } from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { basename, join } from 'node:path';
import { createInterface } from 'node:readline';
import { Readable } from 'node:stream';
import { text } from 'node:stream/consumers';
import type { ReadableStream } from 'node:stream/web';
import { promisify } from 'node:util';
import { column, PowerSyncDatabase, Schema, SyncStreamConnectionMethod, Table } from '@powersync/node';
import { downloadSnapshot, type NodeSnapshotOptions } from 'bucketsync-snapshot/node';
import { expect, onTestFinished, test } from 'vitest';
import { NODE_OVER_HTTP } from './support/clients.ts';
import { BUCKET_DEFINITIONS } from './support/source.ts';
import { useCluster } from './support/world.ts';

const { testbed, source, syncedDevice } = useCluster(BUCKET_DEFINITIONS);
const lists = new Table({ name: column.text });
const TITLES = 'SELECT id, title FROM todos ORDER BY id';

async function setUp() {
  const { user, list } = await source.user(50);
  await syncedDevice(NODE_OVER_HTTP, user);
  const dbLocation = await mkdtemp(join(tmpdir(), 'bucketsync-sdk-'));
  onTestFinished(() => rm(dbLocation, { recursive: true }));
  const credentials = { endpoint: `http://${testbed.nodes[0]}`, token: await testbed.token(user) };
  const connector = { fetchCredentials: () => Promise.resolve(credentials), uploadData: async () => {} };
  const database = { dbFilename: basename(dbLocation), dbLocation };
  return {
    list,
    credentials,
    connector,
    path: join(dbLocation, database.dbFilename),
    files: async () => (await readdir(dbLocation)).map((name) => name.replace(database.dbFilename, 'db')),
    titles: async () => (await source.expected(user)).todos.map(({ id, title }) => ({ id, title })),
    download: (options: Partial<NodeSnapshotOptions> = {}) =>
      downloadSnapshot({ schema: new Schema({ lists }), database, connector, ...options }),
    open: (schema: Schema) => {
      const db = new PowerSyncDatabase({ schema, database });
      onTestFinished(() => db.close());
      return db;
    },
  };
}

async function startServer(listener: RequestListener) {
  const server = createServer(listener);
  await once(server.listen(0, '127.0.0.1'), 'listening');
  onTestFinished(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const NO_SCHEMA = { toJSON: () => null };

test.for([
  ['lacked', new Schema({ lists })],
  ['was not sent with', NO_SCHEMA],
] as const)('a table that the schema %s has its rows when the app opens with it', async ([, schema]) => {
  const { download, open, titles } = await setUp();
  expect(await download({ schema })).toMatchObject({ status: 'saved' });
  const db = open(new Schema({ lists, todos: new Table({ title: column.text }) }));
  expect(await db.getAll(TITLES)).toEqual(await titles());
});

test.for(['with', 'without'])('a raw table is filled at the first checkpoint, %s a schema', async (given) => {
  const { download, open, titles, connector } = await setUp();
  const schema = new Schema({ lists });
  schema.withRawTables({ todos: { schema: {} } });
  expect(await download({ schema: given === 'with' ? schema : NO_SCHEMA })).toMatchObject({
    status: 'saved',
  });
  const db = open(schema);
  await db.execute('CREATE TABLE todos (id TEXT PRIMARY KEY, title TEXT)');
  expect(db.currentStatus.hasSynced).toBe(given === 'without');
  await db.connect(connector);
  await expect.poll(() => db.getAll(TITLES)).toEqual(await titles());
});

test.for(['with', 'without'])(
  'a raw table is full once its priority has synced, %s a schema',
  async (given) => {
    const { download, open, titles, connector, credentials } = await setUp();
    const schema = new Schema({ lists });
    schema.withRawTables({ todos: { schema: {} } });
    await download({ schema: given === 'with' ? schema : NO_SCHEMA });
    // The node's first checkpoint, as far as a completion of every priority that it has.
    const { endpoint } = credentials;
    credentials.endpoint = await startServer((request, response) => {
      const headers = { authorization: request.headers.authorization! };
      void (async () => {
        const reply = await fetch(`${endpoint}${request.url}`, {
          method: 'POST',
          headers,
          body: await text(request),
        });
        const body = Readable.fromWeb(reply.body as ReadableStream);
        for await (const line of createInterface(body)) {
          response.write(
            `${line.replace(/"checkpoint_complete":\{/, '"partial_checkpoint_complete":{"priority":3,')}\n`,
          );
          if (line.includes('checkpoint_complete')) break;
        }
        body.on('error', () => {}).destroy();
      })();
    });
    const db = open(schema);
    await db.execute('CREATE TABLE todos (id TEXT PRIMARY KEY, title TEXT)');
    await db.connect(connector, { connectionMethod: SyncStreamConnectionMethod.HTTP });
    await expect.poll(() => db.getAll(TITLES)).toEqual(await titles());
  },
);

test('a row that is deleted after a snapshot with a raw table leaves the other tables too', async () => {
  const { download, open, connector, list } = await setUp();
  const schema = new Schema({ todos: new Table({ title: column.text }) });
  schema.withRawTables({ lists: { schema: {} } });
  await download({ schema });
  await testbed.sql(`DELETE FROM todos WHERE list_id = '${list}'`);
  const db = open(schema);
  await db.execute('CREATE TABLE lists (id TEXT PRIMARY KEY, name TEXT)');
  expect(await db.getAll(TITLES)).not.toEqual([]);
  await db.connect(connector);
  await expect.poll(() => db.getAll(TITLES)).toEqual([]);
});

test("it removes none of the app's own files", async () => {
  const { download, path, files } = await setUp();
  const suffixes = ['.bucketsync-draft-notes', `.snapshot-${randomUUID()}`, '.snapshot-2027-01-06'];
  await Promise.all(['', ...suffixes].map((suffix) => writeFile(path + suffix, 'theirs')));
  expect(await download()).toEqual({ status: 'exists' });
  expect((await files()).sort()).toEqual(['', ...suffixes].map((suffix) => `db${suffix}`).sort());
});

test('it reports progress, and removes the draft of a process that was killed', async () => {
  const { download, path, files } = await setUp();
  await writeFile(`${path}.bucketsync-draft-${randomUUID()}`, 'half');
  const progress: number[][] = [];
  const result = await download({ onProgress: (...figures) => progress.push(figures) });
  const bytes = (await readFile(path)).length;
  expect([result, progress.at(-1), await files()]).toEqual([
    { status: 'saved', bytes },
    [bytes, bytes],
    ['db'],
  ]);
});

test('it replaces no database that appears meanwhile, and starts none beside an old log', async () => {
  const { download, path, files, credentials } = await setUp();
  const fetchCredentials = () => writeFile(path, 'theirs').then(() => credentials);
  expect(await download({ connector: { fetchCredentials } })).toEqual({ status: 'exists' });
  expect([await readFile(path, 'utf8'), await files()]).toEqual(['theirs', ['db']]);

  await rm(path);
  await writeFile(`${path}-wal`, 'old');
  expect([await download(), await files()]).toEqual([{ status: 'exists' }, ['db-wal']]);
});

test.for<[string, RequestListener]>([
  ['answered 404', (_, response) => response.writeHead(404).end()],
  ['not a SQLite database', (_, response) => response.end('<p>Sign in to this network</p>'.repeat(10))],
  ['ended after 0 bytes', (_, response) => response.end()],
  ['nothing arrived', (_, response) => response.write('SQLite format 3\0')],
])('it fails with "%s", and leaves nothing', async ([message, listener]) => {
  const { download, files, credentials } = await setUp();
  credentials.endpoint = await startServer(listener);
  const result = await download({ timeoutMs: message === 'nothing arrived' ? 200 : undefined });
  expect(result.status === 'failed' && String(result.error)).toContain(message);
  expect(await files()).toEqual([]);
});

test('it stops when it is aborted', async () => {
  const { download, files, credentials } = await setUp();
  const controller = new AbortController();
  credentials.endpoint = await startServer(() => controller.abort());
  expect(await download({ signal: controller.signal, timeoutMs: 3_600_000 })).toMatchObject({
    status: 'failed',
  });
  expect(await files()).toEqual([]);
});

const APP = `
  const { downloadSnapshot } = await import('bucketsync-snapshot/node');
  const [endpoint, dbFilename] = process.argv.slice(1);
  const connector = { fetchCredentials: async () => ({ endpoint, token: '' }) };
  console.log((await downloadSnapshot({ schema: {}, database: { dbFilename }, connector })).status);`;

test.for<[string, RequestListener]>([
  ['a page of error', (_, response) => response.writeHead(502).end('<h1>Bad Gateway</h1>')],
  ['an error that never ends', (_, response) => response.writeHead(502).write('<h1>')],
  ['bad gzip', (_, response) => response.writeHead(502, { 'content-encoding': 'gzip' }).end('<h1>')],
  ['a reset', (request) => request.socket.resetAndDestroy()],
])('an app lives on, and then exits, after %s from a proxy', async ([, listener]) => {
  const { path } = await setUp();
  const args = ['--input-type=module', '-e', APP, await startServer(listener), path];
  expect(await promisify(execFile)(process.execPath, args)).toEqual({ stdout: 'failed\n', stderr: '' });
});
