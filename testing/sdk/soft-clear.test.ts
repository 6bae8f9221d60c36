// A soft clear would leave a JavaScript SDK with rows that no later op removes. Either it fails to sync, or it syncs exactly.

import { readFile } from 'node:fs/promises';
import { describe, expect, test } from 'vitest';
import { CLIENTS, NODE_OVER_HTTP } from './support/clients.ts';
import type { Device } from './support/device.ts';
import { BUCKET_DEFINITIONS } from './support/source.ts';
import { useCluster } from './support/world.ts';

const { testbed, source, newDevice, syncedDevice, moveTo } = useCluster(BUCKET_DEFINITIONS);

const NO_ROWS = { lists: [], todos: [], notices: [] };

const keyless = ({ app }: Device) => app.query('SELECT op_id FROM ps_oplog WHERE key IS NULL');

async function replaceTodos(list: string) {
  await testbed.sql('DELETE FROM todos WHERE list_id = $1', list);
  await source.addTodos(list, 1);
}

async function expectRefusedUntilFullClear(device: Device, list: string) {
  await device.app.clear(true);
  await replaceTodos(list);
  await device.connect();
  const logged = async () => (await device.app.history()).logged.join('\n');
  await expect.poll(logged).toMatch(/Expected a text argument/);
  expect(await device.app.tables()).toEqual(NO_ROWS);

  await device.app.clear(false);
  await device.connect();
  await device.expectSynced();
}

async function expectSoftClearsToWork(device: Device, list: string) {
  for (let round = 0; round < 2; round++) {
    await device.app.clear(true);
    expect(await device.app.tables()).toEqual(NO_ROWS);
    await device.connect();
    await device.expectSynced();
    await replaceTodos(list);
    await device.expectSynced();
  }
}

describe.each(CLIENTS)('$name', (client) => {
  test('stores one guard if it has a soft clear, and none otherwise', async () => {
    const { user, list } = await source.user(3);
    const device = await syncedDevice(client, user);
    for (const node of [1, 2]) {
      await moveTo(device, node);
      await replaceTodos(list);
      await device.expectSynced();
    }
    expect(await keyless(device)).toEqual(client.hasSoftClear ? [{ op_id: 0 }] : []);
    expect(await device.app.query('SELECT * FROM ps_untyped')).toEqual([]);
  });

  test.runIf(client.hasSoftClear)('shows nothing after a soft clear, until a full one', async () => {
    const { user, list } = await source.user(3);
    await expectRefusedUntilFullClear(await syncedDevice(client, user), list);
  });

  test.runIf(client.hasSoftClear)("syncs after soft clears with the manual's trigger", async () => {
    const manual = await readFile(new URL('../../docs/building-an-app.md', import.meta.url), 'utf8');
    const { user, list } = await source.user(3);
    const device = await syncedDevice(client, user);
    await device.app.execute(/CREATE TRIGGER[^]*?END/.exec(manual)![0]);
    await expectSoftClearsToWork(device, list);
  });
});

test('a device that has its rows but no guard is given one at its next connect', async () => {
  const { user, list } = await source.user(3);
  const device = await syncedDevice(NODE_OVER_HTTP, user);
  await device.app.disconnect();
  await device.app.execute('DELETE FROM ps_oplog WHERE key IS NULL');
  await device.app.execute("DELETE FROM ps_buckets WHERE name = '!guard[]'");
  await device.connect();
  await expect.poll(() => keyless(device)).toHaveLength(1);
  await expectRefusedUntilFullClear(device, list);
});

test('a snapshot syncs after soft clears, even before its first connect', async () => {
  const { user, list } = await source.user(3);
  await syncedDevice(NODE_OVER_HTTP, user);
  const device = await newDevice(NODE_OVER_HTTP, user);
  expect(await device.app.downloadSnapshot()).toBe('saved');
  await expectSoftClearsToWork(device, list);
});
