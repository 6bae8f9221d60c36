// All clients share one bucket here, so that they all meet the same few compactions and faults.

import { randomUUID } from 'node:crypto';
import { expect, test } from 'vitest';
import { CLIENTS, NODE_OVER_HTTP } from './support/clients.ts';
import type { Device } from './support/device.ts';
import { downloadPiece, syncInPieces } from './support/pieces.ts';
import { BUCKET_DEFINITIONS, NOISE_BYTES } from './support/source.ts';
import { useCluster } from './support/world.ts';

const { testbed, source, newDevice, syncedDevice, moveTo } = useCluster(BUCKET_DEFINITIONS);

const each = <T>(devices: Device[], action: (device: Device) => Promise<T>) =>
  Promise.all(devices.map(action));

const firstOp = (device: Device) =>
  device.app.query('SELECT 1 FROM ps_oplog WHERE row_id IS NOT NULL LIMIT 1');

/** Folds all that Postgres has committed. A new device gets that far only once the node has. */
async function foldAll(node: number) {
  await syncedDevice(NODE_OVER_HTTP, (await source.user(1)).user, node);
  await testbed.compact(node, '--fold-all');
}

test('a fold costs an up-to-date device nothing, and resets one that missed deletes', async () => {
  const rows = 2000;
  const { user, list } = await source.user(rows);
  const devices = await Promise.all(CLIENTS.map((client) => syncedDevice(client, user)));

  /** The bytes that each device needs to catch up after `absence`. */
  async function costOf(absence: () => Promise<void>) {
    await each(devices, (device) => device.link.goOffline());
    const before = await each(devices, (device) => device.link.downloaded());
    await absence();
    await source.addTodos(list, 1);
    await each(devices, (device) => device.link.goOnline());
    await each(devices, (device) => device.expectSynced());
    const after = await each(devices, (device) => device.link.downloaded());
    return after.map((bytes, index) => bytes - before[index]);
  }

  await source.churn(list, 200);
  await each(devices, (device) => device.expectSynced());
  expect(Math.max(...(await costOf(() => foldAll(0))))).toBeLessThan(5000);

  const afterMissedDeletes = await costOf(async () => {
    await source.churn(list, 10);
    await foldAll(0);
  });
  expect(Math.min(...afterMissedDeletes)).toBeGreaterThan(rows * NOISE_BYTES);
});

test('a download that is cut off again and again, between folds and nodes, ends with the right rows', async () => {
  const cutAfter = 700_000;
  const { user, list } = await source.user(Math.ceil((2.5 * cutAfter) / NOISE_BYTES));
  await source.churn(list, 3000);
  await foldAll(0);

  const devices = await Promise.all(CLIENTS.map((client) => newDevice(client, user)));
  await each(devices, (device) => device.link.goOffline());
  await each(devices, (device) => device.connect());
  for (const next of [1, 2]) {
    await each(devices, async (device) => {
      await downloadPiece(device, cutAfter);
      await moveTo(device, next);
    });
    if (next === 1) {
      const stored = await each(devices, firstOp);
      expect(stored.flat(), 'every device is part of the way through').toHaveLength(devices.length);
    }
    expect((await each(devices, (device) => device.app.query('SELECT id FROM todos'))).flat()).toEqual([]);
    // This deletes rows that the devices already hold, and the fold forgets that it did.
    await source.churn(list, 500);
    await foldAll(next);
  }

  await each(devices, (device) => syncInPieces(device, cutAfter));
  await each(devices, (device) => device.expectSynced());
}, 600_000);

test('devices carry on at another node when the leader is killed', async () => {
  const { user, list } = await source.user(500);
  const leader = await testbed.leader();
  const devices = await Promise.all(CLIENTS.map((client) => syncedDevice(client, user, leader)));

  await source.churn(list, 50);
  await testbed.kill(leader);
  await each(devices, (device) => device.addTodo(randomUUID(), list, ' during the failover '));
  await source.churn(list, 50);
  await each(devices, (device) => moveTo(device, (leader + 1) % 3));
  for (const device of devices) await expect.poll(() => device.app.queuedWrites()).toBe(0);
  await each(devices, (device) => device.expectSynced());

  await testbed.restart(leader);
  await syncedDevice(NODE_OVER_HTTP, user, leader);
});
