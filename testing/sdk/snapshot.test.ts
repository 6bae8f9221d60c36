import { randomUUID } from 'node:crypto';
import { describe, expect, test, vi } from 'vitest';
import { CLIENTS, WEB_ON_OPFS, type Client } from './support/clients.ts';
import type { Device } from './support/device.ts';
import { BUCKET_DEFINITIONS, NOISE_BYTES } from './support/source.ts';
import { useCluster } from './support/world.ts';

const { testbed, source, newDevice, syncedDevice, moveTo } = useCluster(BUCKET_DEFINITIONS);
const ALL = [...CLIENTS, WEB_ON_OPFS];

/** A device that has saved a snapshot, and has not opened it. */
async function seededDevice(client: Client, user: string, node = 0) {
  const device = await newDevice(client, user, node);
  expect(await device.app.downloadSnapshot(), client.name).toBe('saved');
  return device;
}

/** A user with this many todos, all of which the cluster has. */
async function knownUser(todos: number) {
  const { user, list } = await source.user(todos);
  await source.churn(list, 50);
  await syncedDevice(CLIENTS[0], user);
  return { user, list };
}

/** The SDK's tables, each with its columns and its indexes' columns. */
const layoutOf = ({ app }: Device) =>
  app.query(`
    SELECT t.name, t.strict, t.wr,
      (SELECT json_group_array(json_array(name, type, "notnull", dflt_value, pk)) FROM pragma_table_info(t.name)) AS columns,
      (SELECT json_group_array(json_array(i.name, i."unique", (SELECT group_concat(name) FROM pragma_index_info(i.name))))
        FROM (SELECT * FROM pragma_index_list(t.name) ORDER BY name) i) AS indexes
    FROM pragma_table_list t WHERE t.type = 'table' AND t.name GLOB 'ps_*' ORDER BY 1`);

describe.each(ALL)('$name', (client) => {
  test('shows its rows offline, and syncs on at another node with nothing downloaded twice', async () => {
    const rows = 2000;
    const { user, list } = await knownUser(rows);
    const device = await seededDevice(client, user, 1);
    expect(await device.app.tables()).toEqual(await source.expected(user));
    if (client.hasFullStatus) expect((await device.app.status())?.hasSynced).toBe(true);

    await source.churn(list, 20);
    await moveTo(device, 2);
    const before = await device.link.downloaded();
    await device.connect();
    await device.expectSynced();
    expect((await device.link.downloaded()) - before).toBeLessThan((rows * NOISE_BYTES) / 4);

    await device.addTodo(randomUUID(), list, ' written after the snapshot ');
    await source.list(user, 10);
    await device.expectSynced();
    await source.revoke(user, list);
    await device.expectSynced();
  });

  test('gets the tables that its SDK makes, and leaves a database that exists alone', async () => {
    const { user, list } = await knownUser(100);
    const [seeded, synced] = [await seededDevice(client, user), await syncedDevice(client, user)];
    expect(await layoutOf(seeded)).toEqual(await layoutOf(synced));
    expect(await seeded.app.query('PRAGMA integrity_check')).toEqual([{ integrity_check: 'ok' }]);

    await synced.app.disconnect();
    await synced.addTodo(randomUUID(), list, 'not uploaded');
    const held = await synced.app.tables();
    expect(await synced.app.downloadSnapshot()).toBe('exists');
    expect([await synced.app.tables(), await synced.app.queuedWrites()]).toEqual([held, 1]);
  });
});

test('tabs wait for the one that downloads, but their time limits do not add up', async () => {
  const { user } = await knownUser(12_000);
  const whole = await (await seededDevice(WEB_ON_OPFS, user)).link.downloaded();
  const { app, link } = await newDevice(WEB_ON_OPFS, user);
  const inTabs = (length: number, timeoutMs: number) =>
    Promise.all(Array.from({ length }, () => app.downloadSnapshot({ timeoutMs })));

  await link.degrade({ bytesPerSecond: 1 });
  const began = performance.now();
  for (const outcome of await inTabs(40, 1000)) expect(outcome).toMatch(/^failed.*nothing arrived/);
  expect(performance.now() - began).toBeLessThan(30_000);

  await link.degrade({ bytesPerSecond: Math.round(whole / 20) });
  expect((await inTabs(2, 12_000)).sort()).toEqual(['exists', 'saved']);
});

test('a download that is cut off leaves a device free to sync as usual, or to try again', async () => {
  // Enough that some of the file has been stored by the time of the cut.
  const { user } = await knownUser(12_000);
  const whole = await (await seededDevice(CLIENTS[0], user)).link.downloaded();
  for (const [index, client] of ALL.entries()) {
    const device = await newDevice(client, user);
    await device.link.degrade({ cutAfter: Math.round(whole * 0.7) });
    // The user is signed out before the package can resume.
    vi.spyOn(device, 'token', 'get')
      .mockReturnValue('')
      .mockReturnValueOnce(await testbed.token(user));
    expect(await device.app.downloadSnapshot(), client.name).toMatch(/^failed/);
    vi.restoreAllMocks();
    await device.link.degrade({});
    if (index % 2 === 1) expect(await device.app.downloadSnapshot(), client.name).toBe('saved');
    else expect((await device.app.tables()).todos).toEqual([]);
    await device.connect();
    await device.expectSynced();
    await device.app.disconnect();
  }
});

test.for(ALL.filter(({ name }) => !name.startsWith('Rust')))(
  '$name resumes a download that is cut off',
  async (client) => {
    const { user } = await knownUser(12_000);
    const whole = await (await seededDevice(client, user)).link.downloaded();
    const device = await newDevice(client, user);
    await device.link.degrade({ cutAfter: Math.round(whole * 0.4) });
    expect(await device.app.downloadSnapshot()).toBe('saved');
    expect(device.tokensFetched).toBeGreaterThanOrEqual(3);
    expect(await device.app.tables()).toEqual(await source.expected(user));
    expect(await device.app.query('PRAGMA integrity_check')).toEqual([{ integrity_check: 'ok' }]);
  },
);

test('devices have client ids of their own, and follow a fold and a deploy', async () => {
  const { user, list } = await knownUser(500);
  const devices = await Promise.all(ALL.map((client) => seededDevice(client, user)));
  const ids = await Promise.all(devices.map(({ app }) => app.query('SELECT powersync_client_id() AS id')));
  expect(new Set(ids.map(([{ id }]) => id)).size).toBe(devices.length);

  await source.churn(list, 100);
  await syncedDevice(CLIENTS[0], user);
  await testbed.compact(0, '--fold-all');
  await Promise.all(devices.map((device) => device.connect()));
  for (const device of devices) await device.expectSynced();

  await testbed.sql('INSERT INTO notices (body) SELECT noise() FROM generate_series(1, 20)');
  await testbed.deploy(1, `${BUCKET_DEFINITIONS}  notices: {data: [SELECT * FROM notices]}`);
  await source.churn(list, 5);
  for (const device of devices) await device.expectSynced({ notices: true });
  await testbed.deploy(1, BUCKET_DEFINITIONS);
});
