// The stock SDK against a cluster that syncs from MySQL. `scripts/test sources` runs it.

import { mkdtemp, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import * as sdk from '@powersync/node';
import { expect, onTestFinished, test } from 'vitest';
import { App } from './support/app.ts';
import { nodeSdk } from './support/node-sdk.ts';
import { Testbed } from './support/testbed.ts';

const SCHEMA = `
  CREATE TABLE lists (id varchar(9) PRIMARY KEY, owner varchar(9), name text);
  CREATE TABLE todos (id varchar(9) PRIMARY KEY, list_id varchar(9), title text, done boolean,
    FOREIGN KEY (list_id) REFERENCES lists (id) ON DELETE CASCADE);
  INSERT INTO lists VALUES ('a', 'ada', 'North'), ('b', 'bo', 'South');
  INSERT INTO todos VALUES ('1', 'a', 'Meter 😀', false), ('2', 'b', 'Not hers', false)`;
const CONFIG = `
config: { edition: 3 }
streams:
  todos:
    auto_subscribe: true
    query: SELECT * FROM todos WHERE list_id IN (SELECT id FROM lists WHERE owner = auth.user_id())`;

test.runIf(process.env.BUCKETSYNC_SOURCES)('the Node SDK syncs, uploads and follows a cascade', async () => {
  const [testbed, folder] = [new Testbed(), await mkdtemp(join(tmpdir(), 'bucketsync-mysql-'))];
  onTestFinished(() => testbed.stop().then(() => rm(folder, { recursive: true })));
  await testbed.mysql(SCHEMA);
  await testbed.startCluster(CONFIG);
  const credentials = { endpoint: `http://${testbed.nodes[1]}`, token: await testbed.token('ada') };
  const app = new App(nodeSdk(sdk, join(folder, 'app.db')), {
    credentials: () => Promise.resolve(credentials),
    upload: async () =>
      void (await testbed.mysql("UPDATE todos SET done = 1, title = 'Read' WHERE id = '1'")),
  });
  onTestFinished(() => app.close());
  const todos = async () => (await app.tables()).todos;

  await app.connect({ transport: 'http' });
  await expect.poll(todos).toEqual([{ id: '1', list_id: 'a', title: 'Meter 😀', done: 0 }]);
  // The SDK shows the server's title only once its write checkpoint has come.
  await app.execute("UPDATE todos SET done = 1 WHERE id = '1'");
  await expect.poll(todos).toEqual([{ id: '1', list_id: 'a', title: 'Read', done: 1 }]);
  await testbed.mysql(
    "BEGIN; DELETE FROM lists WHERE id = 'a'; INSERT INTO lists VALUES ('a', 'ada', 'New'); COMMIT",
  );
  await expect.poll(todos).toEqual([]);
});
