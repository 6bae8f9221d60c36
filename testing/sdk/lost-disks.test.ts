// An SDK that has written applies no checkpoint with a lower write checkpoint, so a number that goes back stalls it.

import { randomUUID } from 'node:crypto';
import { cp, mkdtemp, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { expect, onTestFinished, test } from 'vitest';
import { CLIENTS } from './support/clients.ts';
import type { Device } from './support/device.ts';
import { BUCKET_DEFINITIONS } from './support/source.ts';
import { useCluster } from './support/world.ts';

const { testbed, source, newDevice } = useCluster(BUCKET_DEFINITIONS);

/** Kills every node, acts on each one's data directory, and starts them again. */
async function coldStart(act: (dir: string, node: number) => Promise<void>) {
  const dirs = await testbed.dataDirs();
  for (const node of dirs.keys()) await testbed.kill(node);
  await Promise.all(dirs.map(act));
  await testbed.restartAll();
}

test('every SDK syncs on after a loss and then a restore, with the numbers above the clock', async () => {
  const [{ user, list }, devices] = [await source.user(3), [] as Device[]];
  for (const client of CLIENTS) {
    for (const choosesNumbers of client.hasCheckpointRequests ? [false, true] : [false]) {
      const device = await newDevice(client, user);
      await device.connect(choosesNumbers ? { checkpointMode: 'requests' } : {});
      devices.push(device);
    }
  }
  const expectAllSynced = async () => {
    for (const { app } of devices) await expect.poll(() => app.queuedWrites()).toBe(0);
    await Promise.all(devices.map((device) => device.expectSynced()));
  };
  const writeOnEach = async () => {
    for (const device of devices) await device.addTodo(randomUUID(), list, ' padded ');
    await expectAllSynced();
  };
  await writeOnEach();
  const backup = await mkdtemp(join(tmpdir(), 'bucketsync-sdk-'));
  onTestFinished(() => rm(backup, { recursive: true }));
  await coldStart((dir, node) => cp(dir, join(backup, String(node)), { recursive: true }));

  const chosen = await fetch(`http://${testbed.nodes[0]}/sync/checkpoint-request`, {
    method: 'POST',
    headers: { authorization: `Token ${await testbed.token(user)}` },
    body: JSON.stringify({ client_id: 'by-its-clock', checkpoint_request_id: (Date.now() + 59_000) * 1000 }),
  });
  expect(chosen.status).toBe(200);
  await coldStart((dir) => rm(dir, { recursive: true }));
  await source.churn(list, 3);
  await expectAllSynced();
  await writeOnEach();

  await coldStart(async (dir, node) => {
    await rm(dir, { recursive: true });
    await cp(join(backup, String(node)), dir, { recursive: true });
  });
  await source.churn(list, 3);
  await expectAllSynced();
  await writeOnEach();
});
