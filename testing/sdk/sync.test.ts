import { randomUUID } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { describe, expect, test } from 'vitest';
import { CLIENTS, NODE_OVER_HTTP } from './support/clients.ts';
import { BUCKET_DEFINITIONS, NOISE_BYTES } from './support/source.ts';
import { useCluster } from './support/world.ts';

const { testbed, source, newDevice, syncedDevice, moveTo } = useCluster(BUCKET_DEFINITIONS);

describe.each(CLIENTS)('$name', (client) => {
  test.for([0, 1, 2])('syncs from node %i, follows changes, and gets its own writes back', async (node) => {
    const { user, list } = await source.user(300);
    await source.user(5);
    const device = await syncedDevice(client, user, node);

    await source.churn(list, 20);
    await device.expectSynced();

    const id = randomUUID();
    await device.addTodo(id, list, '  check the valve  ');
    const title = async () =>
      (await device.app.query('SELECT title FROM todos WHERE id = ?', id)).at(0)?.title;
    const seen = new Set<unknown>();
    await expect.poll(async () => seen.add(await title())).toContain('check the valve');
    expect(seen, 'the write flickered away').not.toContain(undefined);

    await device.app.execute('DELETE FROM todos WHERE id = ?', id);
    await source.churn(list, 1);
    await device.expectSynced();
  });

  test('takes long lines, and a row that a WebSocket carries in several fragments', async () => {
    const { user, list } = await source.user(6000);
    const megabyte = "SELECT $1, string_agg(noise(), '') FROM generate_series(1, 4000)";
    await testbed.sql(`INSERT INTO todos (list_id, title) ${megabyte}`, list);
    const device = await syncedDevice(client, user);
    // Its titles are 2.5 MB of hex digits, so every transport has compressed them.
    expect(await device.link.downloaded()).toBeLessThan(2.2e6);
  });

  test('works offline, then downloads only what it missed from another node', async () => {
    const { user, list } = await source.user(2000);
    const device = await syncedDevice(client, user);

    await device.link.goOffline();
    device.acceptsUploads = false;
    await device.addTodo(randomUUID(), list, ' written offline ');
    await source.churn(list, 20);
    const before = await device.link.downloaded();

    await moveTo(device, 1);
    await device.link.goOnline();
    device.acceptsUploads = true;
    await device.expectSynced();
    expect((await device.app.tables()).todos).toContainEqual(
      expect.objectContaining({ title: 'written offline' }),
    );
    expect((await device.link.downloaded()) - before).toBeLessThan((2000 * NOISE_BYTES) / 4);
  });

  test('loses a list when access is revoked, online or offline, and regains it', async () => {
    const { user, list } = await source.user(50);
    const other = await source.list(user, 30);
    const device = await syncedDevice(client, user);

    await source.revoke(user, list);
    await device.expectSynced();
    expect((await device.app.tables()).todos).toHaveLength(30);

    await device.link.goOffline();
    await source.churn(list, 5);
    await source.grant(user, list);
    await source.revoke(user, other);
    await device.link.goOnline();
    await device.expectSynced();
    expect((await device.app.tables()).todos).toHaveLength(50);
  });

  test('gets nothing once its token has expired, and resumes with a new one', async () => {
    const { user, list } = await source.user(10);
    const witness = await syncedDevice(NODE_OVER_HTTP, user);
    const device = await syncedDevice(client, user);
    const held = await device.app.tables();

    await device.app.disconnect();
    device.token = await testbed.token(user, 2);
    await device.connect();
    await sleep(3000);
    await source.churn(list, 3);
    await witness.expectSynced();
    const fetched = device.tokensFetched;
    await expect.poll(() => device.tokensFetched).toBeGreaterThan(fetched + 1);
    expect(await device.app.tables()).toEqual(held);

    device.token = await testbed.token(user);
    await device.expectSynced();
  });

  test.runIf(client.hasCheckpointRequests)(
    'is up to date when its checkpoint request is answered',
    async () => {
      const { user, list } = await source.user(10);
      const device = await newDevice(client, user, 2);
      await device.connect({ checkpointMode: 'requests' });

      for (const changes of [0, 500, 1]) {
        await source.churn(list, changes);
        await device.app.requestCheckpoint();
        expect(await device.app.tables()).toEqual(await source.expected(user));
      }
      await device.addTodo(randomUUID(), list, ' padded ');
      await device.expectSynced();
    },
  );

  test.runIf(client.hasCheckpointRequests)(
    'does not take its first download for the answer to a later checkpoint request',
    async () => {
      const { user, list } = await source.user(400);
      await syncedDevice(NODE_OVER_HTTP, user);
      const device = await newDevice(client, user, 2);
      await device.link.degrade({ bytesPerSecond: 50_000 });
      // The request that the SDK makes as it connects is then answered after its stream has begun.
      await source.user(20_000);
      await device.connect({ checkpointMode: 'requests' });
      await expect.poll(() => device.link.downloaded()).toBeGreaterThan(2000);

      await source.churn(list, 20);
      await device.app.requestCheckpoint();
      expect(await device.app.tables()).toEqual(await source.expected(user));
    },
  );

  test.runIf(client.hasFullStatus).for(['uncompacted', 'compacted'])(
    'reports progress up to the whole of a bucket that is %s',
    async (state) => {
      const { user, list } = await source.user(2500);
      await source.rewriteTodos(list);
      await source.churn(list, 300);
      await syncedDevice(NODE_OVER_HTTP, user);
      if (state === 'compacted') await testbed.compact(0);

      const device = await syncedDevice(client, user);
      const { statuses } = await device.app.history();
      const fractions = statuses.flatMap(({ progress }) =>
        progress?.total ? [progress.done / progress.total] : [],
      );
      expect(fractions.some((fraction) => fraction > 0 && fraction < 1)).toBe(true);
      expect(fractions).toEqual(fractions.toSorted((a, b) => a - b));
      expect(fractions.at(-1)).toBe(1);
    },
  );
});
