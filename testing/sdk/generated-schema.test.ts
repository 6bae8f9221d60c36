// `bucketsync generate schema`, as an app would use its output.

import { execFileSync } from 'node:child_process';
import { mkdir, mkdtemp, rm, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import type * as node from '@powersync/node';
import { expect, onTestFinished, test } from 'vitest';
import { BUCKET_DEFINITIONS } from './support/source.ts';
import { BUCKETSYNC } from './support/testbed.ts';
import { useCluster } from './support/world.ts';

const { testbed, source } = useCluster(BUCKET_DEFINITIONS);

test.each([
  ['js', 'js', '@powersync/node'],
  ['js-legacy', 'js', '@powersync/node-0.18'],
  ['ts', 'ts', '@powersync/node'],
])('the Node SDK syncs with the schema for %s', async (sdk, extension, name) => {
  const endpoint = `http://${testbed.nodes[1]}`;
  const args = ['generate', 'schema', '--output', sdk, '--package', name, '--url', endpoint];
  const code = execFileSync(BUCKETSYNC, args, { env: { BUCKETSYNC_ADMIN_TOKEN: 'a-read-only-token' } });
  // It must be somewhere from which the SDK can be imported.
  await mkdir(join(import.meta.dirname, 'dist'), { recursive: true });
  const folder = await mkdtemp(join(import.meta.dirname, 'dist/schema-'));
  onTestFinished(() => rm(folder, { recursive: true }));
  await writeFile(join(folder, `schema.${extension}`), code);
  const { AppSchema: schema } = (await import(join(folder, `schema.${extension}`))) as {
    AppSchema: node.Schema;
  };

  const { user, list } = await source.user(2);
  const { PowerSyncDatabase } = (await import(name)) as typeof node;
  const db = new PowerSyncDatabase({ schema, database: { dbFilename: 'app.db', dbLocation: folder } });
  onTestFinished(() => db.close());
  await db.connect({
    fetchCredentials: async () => ({ endpoint, token: await testbed.token(user) }),
    uploadData: () => Promise.resolve(),
  });
  const todos = 'SELECT id, list_id, title, done::int FROM todos WHERE list_id = $1 ORDER BY id COLLATE "C"';
  const expected = await testbed.sql(todos, list);
  await expect.poll(() => db.getAll('SELECT * FROM todos ORDER BY id')).toEqual(expected);
  expect(await db.getAll('SELECT * FROM lists')).toEqual(
    await testbed.sql('SELECT * FROM lists WHERE id = $1', list),
  );
});
