// Downloads that are cut again and again, at whatever speed the device stores them.

import { expect } from 'vitest';
import type { Device } from './device.ts';

const hasSynced = async (device: Device) => (await device.app.status())?.hasSynced ?? false;

/** The last op of its list that the device has stored. */
async function position(device: Device) {
  const sql = "SELECT cast(last_op AS text) AS op FROM ps_buckets WHERE name LIKE 'by_list%'";
  return (await device.app.query(sql)).at(0)?.op ?? '0';
}

/**
 * Brings a device online until its link has stalled after `bytes`, or it has synced. An SDK discards what it has
 * not stored when its link breaks, so the cut waits until it has stored some.
 */
export async function downloadPiece(device: Device, bytes: number) {
  const [start, stored] = [await device.link.downloaded(), await position(device)];
  await device.link.degrade({ stallAfter: bytes });
  await device.link.goOnline();
  const hasStalled = async () => (await device.link.downloaded()) >= start + bytes;
  const isOver = async () =>
    (await hasSynced(device)) || ((await hasStalled()) && (await position(device)) !== stored);
  // Only a device that stops storing runs out of time.
  for (let last = stored; !(await isOver()); last = await position(device)) {
    const hasMoved = async () => (await isOver()) || (await position(device)) !== last;
    await expect.poll(hasMoved, { message: device.client.name, interval: 200 }).toBe(true);
  }
  await device.link.goOffline();
}

/** Downloads piece after piece until the first sync is over. */
export async function syncInPieces(device: Device, bytes: number, between?: () => Promise<void>) {
  for (let cuts = 0; !(await hasSynced(device)); cuts++) {
    expect(cuts, `${device.client.name} starts again and again`).toBeLessThan(60);
    await between?.();
    await downloadPiece(device, bytes);
  }
}
