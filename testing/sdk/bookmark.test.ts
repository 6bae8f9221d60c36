import { describe, expect, test } from 'vitest';
import { CLIENTS } from './support/clients.ts';
import type { Device } from './support/device.ts';
import { syncInPieces } from './support/pieces.ts';
import { BUCKET_DEFINITIONS, NOISE_BYTES } from './support/source.ts';
import { useCluster } from './support/world.ts';

const { testbed, source, newDevice, syncedDevice } = useCluster(BUCKET_DEFINITIONS);
const ROWS = 1000;
const IS_BOOKMARK = "name GLOB '!bookmark*'";

const bookmarks = ({ app }: Device) => app.query(`SELECT name FROM ps_buckets WHERE ${IS_BOOKMARK}`);

test('after a cold start, synced and seeded devices take the new bookmark and keep their rows', async () => {
  const { user, list } = await source.user(ROWS);
  const synced = await Promise.all(CLIENTS.map((client) => syncedDevice(client, user)));
  const seeded = await newDevice(CLIENTS[0], user);
  expect(await seeded.app.downloadSnapshot()).toBe('saved');
  const devices = [...synced, seeded];
  const old = await bookmarks(seeded);
  expect(old).toHaveLength(1);
  for (const device of synced) expect(await bookmarks(device), device.client.name).toEqual(old);
  const before = await Promise.all(devices.map(({ link }) => link.downloaded()));

  await testbed.restartAll();
  await source.churn(list, 5);
  await seeded.connect();
  const current = await bookmarks(await syncedDevice(CLIENTS[0], user));
  expect(current).not.toEqual(old);
  for (const [at, device] of devices.entries()) {
    await device.expectSynced();
    expect(await bookmarks(device), device.client.name).toEqual(current);
    expect((await device.link.downloaded()) - before[at]).toBeLessThan((ROWS * NOISE_BYTES) / 2);
  }
});

describe.each(CLIENTS)('$name', (client) => {
  test('drops what it has under an unknown bookmark, and never shows a gap', async () => {
    const { user, list } = await source.user(ROWS);
    const device = await syncedDevice(client, user);
    const known = await bookmarks(device);
    await device.app.disconnect();
    const lost = `!bookmark["${'f'.repeat(32)}"]`;
    await device.app.execute(`UPDATE ps_buckets SET name = ? WHERE ${IS_BOOKMARK}`, lost);
    // Any bucket that it kept would now fail its checksum. The soft-clear guard is the same in every history.
    await device.app.execute(
      `UPDATE ps_buckets SET add_checksum = add_checksum + 1 WHERE name NOT IN ('$local', '!guard[]')`,
    );

    await source.churn(list, 5);
    await device.connect();
    let fewest = ROWS;
    const expected = await source.expected(user);
    const tables = async () => {
      const shown = await device.app.tables();
      fewest = Math.min(fewest, shown.todos.length);
      return shown;
    };
    await expect.poll(tables).toEqual(expected);
    expect(fewest).toBeGreaterThanOrEqual(Math.min(ROWS - 5, expected.todos.length));
    expect(await bookmarks(device)).toEqual(known);
  });

  test.runIf(client.hasFullStatus)(
    'keeps its progress through a download that is cut again and again',
    async () => {
      const [{ user }, other] = [await source.user(6000), await source.user(1)];
      const witness = await syncedDevice(CLIENTS[0], other.user);
      const device = await newDevice(client, user);
      await device.link.goOffline();
      await device.connect();
      // Each connection then aims at a later checkpoint, and so moves the bookmark.
      await syncInPieces(device, 250_000, async () => {
        await source.churn(other.list, 1);
        await witness.expectSynced();
      });

      const [{ moves }] = await device.app.query(
        `SELECT count_at_last AS moves FROM ps_buckets WHERE ${IS_BOOKMARK}`,
      );
      expect(moves).toBeGreaterThan(2);
      const { statuses } = await device.app.history();
      const reports = statuses.flatMap(({ progress }) => (progress?.total ? [progress] : []));
      const done = reports.map((it) => it.done);
      expect(done).toEqual(done.toSorted((a, b) => a - b));
      expect(done.at(-1)).toBe(reports.at(-1)?.total);
    },
    600_000,
  );
});
