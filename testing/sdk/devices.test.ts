// What the list of devices shows of a stock SDK, and what a revocation does to its app.

import { describe, expect, test } from 'vitest';
import type { DeviceListing } from '../../crates/bucketsync/src/admin/page/types.js';
import { CLIENTS, NODE_OVER_HTTP } from './support/clients.ts';
import type { Device } from './support/device.ts';
import { STREAMS } from './support/source.ts';
import { useCluster } from './support/world.ts';

const { testbed, source, newDevice, syncedDevice, moveTo } = useCluster(STREAMS);

const revoke = (user: string, ...flags: string[]) =>
  testbed.admin(2, 'devices', 'revoke', '--user', user, ...flags);

async function listed(user: string) {
  const text = await testbed.admin(2, 'devices', 'list', '--json', '--user', user);
  return (JSON.parse(text) as DeviceListing).devices;
}

async function clientId({ app }: Device) {
  return String((await app.query('SELECT powersync_client_id() AS id'))[0].id);
}

async function expectEmptied({ app }: Device) {
  await expect.poll(() => app.tables()).toEqual({ lists: [], todos: [], notices: [] });
  expect(await app.query('SELECT * FROM ps_oplog')).toEqual([]);
}

async function failToBeEmptied({ app }: Device) {
  const isEmptied = async () => {
    await expect.poll(() => app.query('SELECT id FROM lists'), { timeout: 3000 }).toEqual([]);
  };
  await expect(isEmptied(), 'this is expected to fail').rejects.toThrow();
}

async function subscribe(device: Device, list: string) {
  await device.app.subscribe('todos', { list });
  await device.connect();
  await device.expectSynced();
  return device;
}

describe.each(CLIENTS)('$name', (client) => {
  test('loses its rows when it is revoked, also after it has written, and gets them back', async () => {
    const { user, list } = await source.user(30);
    const device = await subscribe(await newDevice(client, user), list);
    const other = await subscribe(await newDevice(NODE_OVER_HTTP, user), list);
    await device.addTodo(`${list}-before`, list, ' before ');
    await device.expectSynced();

    const id = await clientId(device);
    await revoke(user, '--client', id, '--keep-tokens');
    await expectEmptied(device);
    await device.addTodo(`${list}-during`, list, ' during ');
    await expect.poll(() => device.app.queuedWrites()).toBe(0);
    await expectEmptied(device);
    await source.churn(list, 5);
    await other.expectSynced();
    await expect
      .poll(async () => (await listed(user)).find((it) => it.client_id === id))
      .toMatchObject({ is_revoked: true, is_told_to_delete: true });

    await revoke(user, '--client', id, '--undo');
    await device.expectSynced();
    await device.addTodo(`${list}-after`, list, ' after ');
    await device.expectSynced();
  });

  test('is emptied at its next contact, with a write waiting and a token that is refused', async () => {
    const { user, list } = await source.user(30);
    const device = await subscribe(await newDevice(client, user), list);
    await device.link.goOffline();
    await moveTo(device, 1);
    await revoke(user, '--client', await clientId(device), '--refuse-tokens');
    await device.addTodo(`${list}-offline`, list, ' offline ');
    await device.link.goOnline();
    await expectEmptied(device);
  });

  test("keeps its rows and fetches a new token when its user's old ones are refused", async () => {
    const { user, list } = await source.user(30);
    const device = await subscribe(await newDevice(client, user), list);
    const before = await device.app.tables();
    await revoke(user, '--client', 'stolen');
    const refusedAt = Date.now();
    await source.churn(list, 5);
    if (client.renewsEarly) {
      // It has come back with the old token, and is asked again.
      const fetched = device.tokensFetched;
      await expect.poll(() => device.tokensFetched, { timeout: 120_000 }).toBeGreaterThan(fetched + 1);
    } else {
      await expect.poll(async () => (await listed(user)).map((it) => it.ended)).toEqual(['token_revoked']);
    }
    expect(await device.app.tables()).toEqual(before);

    // `iat` counts whole seconds. An issuer that is 30 s ahead spares this test the rest of the wait.
    await expect.poll(() => Date.now()).toBeGreaterThan(refusedAt + 1000);
    device.token = await testbed.token(user, 3600, 30);
    await device.addTodo(`${list}-after`, list, ' after ');
    await device.expectSynced();
  });
});

test.for(CLIENTS.filter((it) => it.hasCheckpointRequests))(
  '$name is listed with its metadata',
  async (client) => {
    const [{ user }, app_metadata] = [await source.user(0), { version: '4.2 "β"\u007f\u009b' }];
    const device = await newDevice(client, user);
    await device.connect({ appMetadata: app_metadata });
    await device.expectSynced();
    const sdk = expect.stringMatching(/powersync-(node|web)/) as string;
    await expect
      .poll(() => listed(user))
      .toMatchObject([{ client_id: await clientId(device), is_connected: true, sdk, app_metadata }]);
    await device.app.disconnect();
    await expect.poll(() => listed(user)).toMatchObject([{ is_connected: false, ended: 'client_left' }]);
  },
);

test('a device that has had rows since an earlier revocation is not listed as told', async () => {
  const { user, list } = await source.user(1);
  const device = await subscribe(await newDevice(NODE_OVER_HTTP, user), list);
  const state = () => testbed.admin(2, 'devices', 'list', '--user', user);
  await revoke(user);
  await expect.poll(state).toContain('told to delete its rows');
  await device.app.disconnect();
  await revoke(user, '--undo');

  await source.addTodos(list, 50_000);
  await device.link.degrade({ bytesPerSecond: 10_000 });
  const lists = [{ id: await source.list(user, 0) }];
  await syncedDevice(NODE_OVER_HTTP, (await source.user(0)).user);
  const returned = Date.now();
  await device.connect();
  await expect.poll(() => device.app.query('SELECT id FROM lists WHERE id != ?', list)).toEqual(lists);
  await device.app.disconnect();
  await expect.poll(async () => (await listed(user))[0].last_contact_unix_ms).toBeGreaterThan(returned);

  await revoke(user);
  expect(await state()).toContain('revoked, not told yet');
});

test('a revoked user gets no snapshot, and loses the rows of one that has never connected', async () => {
  const { user, list } = await source.user(30);
  await syncedDevice(NODE_OVER_HTTP, (await source.user(0)).user);
  const [early, late] = [await newDevice(NODE_OVER_HTTP, user), await newDevice(NODE_OVER_HTTP, user, 1)];
  const options = { subscriptions: [{ stream: 'todos', parameters: { list } }] };
  expect(await early.app.downloadSnapshot(options)).toBe('saved');
  await early.expectSynced();

  await revoke(user);
  expect(await late.app.downloadSnapshot(options)).toContain('revoked');
  await early.connect();
  await expectEmptied(early);

  await revoke(user, '--undo');
  expect(await late.app.downloadSnapshot(options)).toBe('saved');
  await late.expectSynced();
  await subscribe(early, list);
});

test('a revocation holds when the leader dies, and on a node that was paused meanwhile', async () => {
  const [{ user, list }, leader] = [await source.user(30), await testbed.leader()];
  const [paused, third] = [(leader + 1) % 3, (leader + 2) % 3];
  const device = await subscribe(await newDevice(NODE_OVER_HTTP, user, paused), list);
  await device.app.execute(`CREATE TABLE seen (title TEXT)`);
  await device.app.execute(
    `CREATE TRIGGER seen AFTER INSERT ON ps_oplog BEGIN INSERT INTO seen VALUES (NEW.data); END`,
  );
  await testbed.pause(paused);
  expect(await testbed.admin(third, 'devices', 'revoke', '--user', user)).toContain('Not confirmed by');
  await source.addTodos(list, 5);
  const { user: bystander } = await source.user(0);
  await syncedDevice(NODE_OVER_HTTP, bystander, third);
  await testbed.kill(leader);
  await testbed.resume(paused);
  await expectEmptied(device);
  expect(await device.app.query('SELECT * FROM seen')).toEqual([]);
  await testbed.restart(leader);
});

async function withoutTheSource(act: () => Promise<void>) {
  await testbed.stopSource();
  try {
    await act();
  } finally {
    await testbed.restartSource();
  }
}

describe.each(CLIENTS.filter((it) => it.renewsEarly))('$name', (client) => {
  test('is emptied after it has dropped its token and written, and gets its rows back', async () => {
    const { user, list } = await source.user(30);
    const device = await subscribe(await newDevice(client, user), list);
    await device.addTodo(`${list}-before`, list, ' before ');
    await device.expectSynced();
    const fetched = device.tokensFetched;
    device.hasSession = false;
    await revoke(user, '--client', 'first');
    await device.addTodo(`${list}-during`, list, ' during ');
    await expect.poll(() => device.app.queuedWrites()).toBe(0);
    await expect.poll(() => device.tokensFetched, { timeout: 120_000 }).toBeGreaterThan(fetched);
    await revoke(user, '--client', await clientId(device));
    await expectEmptied(device);

    device.hasSession = true;
    for (const id of ['first', await clientId(device)]) await revoke(user, '--client', id, '--undo');
    await device.addTodo(`${list}-after`, list, ' after ');
    await device.expectSynced();
  });
});

test('every SDK is emptied after a write while the source is away, and awaits its writes after an undo', async () => {
  const devices: [Device, string][] = [];
  for (const client of CLIENTS) {
    for (const kind of [
      'with a number',
      'with none',
      ...(client.hasCheckpointRequests ? ['requests'] : []),
    ]) {
      const { user, list } = await source.user(30);
      const device = await newDevice(client, user);
      await device.app.subscribe('todos', { list });
      await device.connect(kind === 'requests' ? { checkpointMode: kind } : {});
      if (kind !== 'with none') await device.addTodo(`${list}-before`, list, ' before ');
      await device.expectSynced();
      devices.push([device, list]);
    }
  }
  const onEach = (act: (device: Device, list: string) => Promise<void>) =>
    Promise.all(devices.map(([device, list]) => act(device, list)));
  await withoutTheSource(async () => {
    await onEach(async (device, list) => {
      device.discardsUploads = true;
      await device.addTodo(`${list}-during`, list, ' during ');
      await expect.poll(() => device.app.queuedWrites()).toBe(0);
    });
    for (const [device] of devices) await revoke(device.user);
    await onEach(expectEmptied);
  });
  for (const [device] of devices) await revoke(device.user, '--undo');
  await onEach(async (device, list) => {
    device.discardsUploads = false;
    await device.addTodo(`${list}-after`, list, ' after ');
    await device.expectSynced();
  });
});

test.for([undefined, 'requests'] as const)(
  'a device whose upload ends after its empty checkpoint is emptied while the source is away, in mode %s',
  async (checkpointMode) => {
    const { user, list } = await source.user(30);
    const device = await newDevice(NODE_OVER_HTTP, user);
    await device.app.subscribe('todos', { list });
    await device.connect(checkpointMode && { checkpointMode });
    await device.expectSynced();
    await withoutTheSource(async () => {
      [device.acceptsUploads, device.discardsUploads] = [false, true];
      await device.addTodo(`${list}-during`, list, ' during ');
      await revoke(user);
      await expect.poll(() => listed(user)).toMatchObject([{ is_told_to_delete: true }]);
      device.acceptsUploads = true;
      await expectEmptied(device);
    });

    await revoke(user, '--undo');
    await device.expectSynced();
    const seen =
      "SELECT cast(value AS text) AS number FROM ps_kv WHERE key = 'last_seen_checkpoint_request_id'";
    expect(BigInt((await device.app.query(seen))[0].number!)).toBeLessThan(2n ** 62n);
  },
);

test('stolen devices that one command names all keep their tokens, and are emptied', async () => {
  const [{ user }, stolen] = [await source.user(0), [] as Device[]];
  for (const node of [0, 1, 2]) {
    const device = await newDevice(NODE_OVER_HTTP, user, node);
    await device.connect({ checkpointMode: 'requests' });
    await device.expectSynced();
    device.hasSession = false;
    stolen.push(device);
  }
  const ids = await Promise.all(stolen.map(clientId));
  const flags = ids.flatMap((id) => ['--client', id]);
  await expect.poll(() => listed(user)).toHaveLength(3);
  await stolen[2].link.goOffline();
  const fetched = stolen.map((device) => device.tokensFetched);

  const said = await revoke(user, ...flags, '--client', 'mistyped');
  for (const id of ids) expect(said).toContain(`Device "${id}" of user "${user}" is revoked.`);
  expect(said).toContain('No such device is listed: ["mistyped"]');
  await stolen[2].link.goOnline();
  for (const device of stolen) await expectEmptied(device);
  expect(stolen.map((device) => device.tokensFetched)).toEqual(fetched);

  for (const device of stolen) device.hasSession = true;
  await expect(revoke(user, ...flags, '--client', 'never', '--undo')).rejects.toThrow('no such revocation');
  await revoke(user, ...flags, '--client', 'mistyped', '--undo');
  for (const device of stolen) await device.expectSynced();
});

test('known_issue_a_second_stolen_device_drops_its_token', async () => {
  const device = await newDevice(NODE_OVER_HTTP, (await source.user(0)).user, 2);
  await device.connect({ checkpointMode: 'requests' });
  await device.expectSynced();
  device.hasSession = false;
  await revoke(device.user, '--client', 'first');
  const fetched = device.tokensFetched;
  const reconnect = async () => {
    await moveTo(device, 2);
    return device.tokensFetched;
  };
  await expect.poll(reconnect, { interval: 3000 }).toBeGreaterThan(fetched);
  await reconnect();
  await revoke(device.user, '--client', await clientId(device));
  await failToBeEmptied(device);
});
