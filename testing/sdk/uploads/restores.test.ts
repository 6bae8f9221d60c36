// Copies of a device whose writes were queued before the package first ran on it, and so have no random marks.

import { cp, mkdtemp, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { column, PowerSyncDatabase, Schema, Table } from '@powersync/node';
import { Uploads } from 'bucketsync-uploads/backend';
import { uploadTo } from 'bucketsync-uploads/device';
import { expect, onTestFinished, test, vi } from 'vitest';
import { uploadsSchema } from '../support/example-schema.ts';
import { Testbed } from '../support/testbed.ts';

test("a backup's queued write is stored once, and an equal write after a sync is a new one", async () => {
  const testbed = new Testbed();
  const root = await mkdtemp(join(tmpdir(), 'bucketsync-uploads-'));
  onTestFinished(() => testbed.stop().then(() => rm(root, { recursive: true })));
  await testbed.createSource(`${await uploadsSchema()};
    CREATE TABLE jobs (id text PRIMARY KEY, note text); INSERT INTO jobs VALUES ('a', 'old');
    CREATE PUBLICATION powersync FOR TABLE jobs`);
  await testbed.startCluster(
    '{config: {edition: 3}, streams: {s: {auto_subscribe: true, query: SELECT * FROM jobs}}}',
  );
  const tables = { jobs: { conflicts: 'device-wins' } } as const;
  const uploads = new Uploads({ pool: testbed.postgres, actAs: () => Promise.resolve(), tables });
  const [url, realFetch] = ['http://127.0.0.1/api/write', fetch];
  vi.stubGlobal('fetch', async (to: string, request: RequestInit) =>
    to === url ? Response.json(await uploads.store('ann', request.body)) : realFetch(to, request),
  );
  const uploadData = uploadTo(url, { onRefused: ({ reason }) => expect.unreachable(reason) });
  const credentials = { endpoint: `http://${testbed.nodes[0]}`, token: await testbed.token('ann') };

  /** Runs the app on a copy of a backup, and leaves its files under a new name. */
  async function onCopy(
    backup: string,
    name: string,
    ...steps: ((db: PowerSyncDatabase) => Promise<unknown>)[]
  ) {
    const dbLocation = join(root, name);
    await cp(join(root, backup), dbLocation, { recursive: true });
    const schema = new Schema({ jobs: new Table({ note: column.text }) });
    const db = new PowerSyncDatabase({ schema, database: { dbFilename: 'app.db', dbLocation } });
    await db.init();
    for (const step of steps) await step(db);
    await db.close();
  }
  const syncTo = (note: string) => async (db: PowerSyncDatabase) => {
    await db.connect({ fetchCredentials: () => Promise.resolve(credentials), uploadData });
    await expect.poll(() => db.getAll('SELECT note FROM jobs')).toEqual([{ note }]);
    await db.disconnect();
  };
  const edit = (db: PowerSyncDatabase) => db.execute("UPDATE jobs SET note = 'device'");
  const stored = () => testbed.sql('SELECT note FROM jobs');

  const empty = (await mkdtemp(join(root, 'empty'))).slice(root.length);
  await onCopy(empty, 'synced', syncTo('old'), (db) => db.getClientId());
  await onCopy('synced', 'queued', edit);
  await onCopy('queued', 'first', uploadData);
  await testbed.sql("UPDATE jobs SET note = 'office'");
  await onCopy('queued', 'second', uploadData);
  expect(await stored()).toEqual([{ note: 'office' }]);
  await onCopy('synced', 'third', syncTo('office'), edit, uploadData);
  expect(await stored()).toEqual([{ note: 'device' }]);

  // A sign-out leaves nothing of the package's behind.
  await onCopy(
    'third',
    'cleared',
    syncTo('device'),
    (db) => db.execute('DELETE FROM jobs'),
    async (db) => {
      await db.disconnectAndClear();
      expect(await db.getAll("SELECT key FROM ps_kv WHERE key LIKE 'bucketsync%'")).toEqual([]);
    },
  );
});
