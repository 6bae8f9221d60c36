import { randomUUID } from 'node:crypto';
import { describe, expect, test } from 'vitest';
import { CLIENTS } from './support/clients.ts';
import { STREAMS } from './support/source.ts';
import { useCluster } from './support/world.ts';

const { source, newDevice } = useCluster(STREAMS);

describe.each(CLIENTS)('$name', (client) => {
  const priority = (priority: number) => (client.hasFullStatus ? { priority } : {});

  test('holds the default streams, and a list only while it is subscribed and allowed', async () => {
    const { user, list } = await source.user(40);
    const other = await source.list(user, 30);
    const { list: strangers } = await source.user(20);
    const device = await newDevice(client, user, 1);
    await device.connect();
    await device.expectSynced({ todosOf: [] });

    await device.app.subscribe('todos', { list: strangers });
    await device.app.subscribe('todos', { list });
    await device.app.subscribe('todos', { list: other });
    await source.churn(list, 5);
    await device.expectSynced({ todosOf: [list, other] });
    await expect
      .poll(() => device.app.streams())
      .toEqual(
        expect.arrayContaining([
          { name: 'lists', parameters: null, active: true, isDefault: true, hasSynced: true, ...priority(1) },
          {
            name: 'todos',
            parameters: { list },
            active: true,
            isDefault: false,
            hasSynced: true,
            ...priority(3),
          },
        ]),
      );

    await source.revoke(user, other);
    await device.expectSynced({ todosOf: [list] });

    await device.app.unsubscribe('todos', { list });
    await device.app.disconnect();
    await device.connect();
    await device.expectSynced({ todosOf: [] });
  });

  test('starts from a snapshot that has the streams it asked for and may read', async () => {
    const { user, list } = await source.user(40);
    await source.list(user, 30);
    const { list: strangers } = await source.user(20);
    const warm = await newDevice(client, user);
    await source.list(user, 0);
    await warm.connect();
    await warm.expectSynced({ todosOf: [] });

    const device = await newDevice(client, user);
    const subscriptions = [list, strangers].map((list) => ({ stream: 'todos', parameters: { list } }));
    expect(await device.app.downloadSnapshot({ subscriptions })).toBe('saved');
    expect(await device.app.tables()).toEqual(await source.expected(user, { todosOf: [list] }));
    await device.app.subscribe('todos', { list });
    await device.connect();
    await source.churn(list, 5);
    await device.expectSynced({ todosOf: [list] });
  });

  test('can do without the default streams', async () => {
    const { user, list } = await source.user(10);
    const device = await newDevice(client, user, 2);
    await device.app.subscribe('todos', { list });
    await device.connect({ includeDefaultStreams: false });
    await expect.poll(() => device.app.tables()).toEqual({ ...(await source.expected(user)), lists: [] });
  });

  test('shows a change at priority 0 while an upload is stuck', async () => {
    const { user, list } = await source.user(3);
    const device = await newDevice(client, user);
    await device.app.subscribe('todos', { list }, 0);
    await device.connect();
    await device.expectSynced({ todosOf: [list] });

    device.acceptsUploads = false;
    await device.addTodo(randomUUID(), list, 'stuck');
    const data = { list_id: list, title: 'evacuate', done: 0 };
    await source.apply([{ table: 'todos', op: 'PUT', id: randomUUID(), data }]);
    await expect
      .poll(async () => (await device.app.tables()).todos)
      .toContainEqual(expect.objectContaining({ title: 'evacuate' }));
    expect(await device.app.queuedWrites()).toBe(1);

    device.acceptsUploads = true;
    await device.expectSynced({ todosOf: [list] });
  });

  test('shows urgent streams while the rest is still downloading', async () => {
    const { user, list: bulk } = await source.user(4000);
    const urgent = await source.list(user, 10);
    const warm = await newDevice(client, user);
    await warm.connect();
    await warm.expectSynced({ todosOf: [] });

    const device = await newDevice(client, user);
    await device.app.subscribe('todos', { list: bulk });
    await device.app.subscribe('todos', { list: urgent }, 2);
    await device.link.degrade({ bytesPerSecond: 20_000 });
    await device.connect();
    await device.expectSynced({ todosOf: [urgent] });
    const latest = async () => (await device.app.history()).statuses.at(-1);
    const syncedPriorities = expect.arrayContaining(client.hasFullStatus ? [2] : []) as number[];
    await expect.poll(latest).toMatchObject({ hasSynced: false, syncedPriorities });

    await device.link.degrade({});
    await device.expectSynced();
  });
});
