import type { Browser } from 'playwright-core';
import { afterAll, afterEach, beforeAll, expect } from 'vitest';
import { launchChromium } from './chromium.ts';
import type { Client } from './clients.ts';
import { Device } from './device.ts';
import { SCHEMA, Source } from './source.ts';
import { Testbed } from './testbed.ts';

/**
 * A cluster for the tests of one file, and devices on it.
 * A test fails if any of its devices met a wrong checksum.
 */
export function useCluster(syncConfig: string) {
  const testbed = new Testbed();
  const source = new Source(testbed);
  const devices: Device[] = [];
  let nginxes: string[] = [];
  let browser: Promise<Browser> | undefined;

  const tools = { browser: () => (browser ??= launchChromium()), certificates: testbed.certificates };

  beforeAll(async () => {
    await testbed.createSource(SCHEMA);
    await testbed.startCluster(syncConfig);
    nginxes = await Promise.all(testbed.nodes.map(testbed.nginx));
  });
  afterEach(async ({ task }) => {
    const ended = devices.splice(0);
    const judged = ended.filter((device) => !device.expectsChecksumFailures);
    const checksumFailures = (await Promise.all(judged.map((device) => device.checksumFailures()))).flat();
    if (task.result?.state === 'fail' || checksumFailures.length > 0) {
      console.error(await testbed.logs());
      for (const { app } of ended) console.error((await app.history()).logged.slice(-20).join('\n'));
    }
    expect(checksumFailures).toEqual([]);
  });
  afterAll(async () => {
    await (await browser)?.close();
    await testbed.stop();
  });

  const route = (client: Client, node: number) => (client.behindNginx ? nginxes : testbed.nodes)[node];

  /** A new device, not yet connected, whose link leads to this node. */
  async function newDevice(client: Client, user: string, node = 0) {
    const link = await testbed.link(route(client, node));
    const device = new Device(client, user, link, await testbed.token(user), source);
    device.app = await client.launch(device, tools);
    devices.push(device);
    return device;
  }

  async function syncedDevice(client: Client, user: string, node = 0) {
    const device = await newDevice(client, user, node);
    await device.connect();
    await device.expectSynced();
    return device;
  }

  /** Cuts the device's connections, and sends its next ones to this node. */
  const moveTo = (device: Device, node: number) => device.link.retarget(route(device.client, node));

  return { testbed, source, newDevice, syncedDevice, moveTo };
}
