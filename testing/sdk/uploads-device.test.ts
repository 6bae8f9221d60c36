// The device's side of bucketsync-uploads, on the Node SDK's own queue, against answers that no good backend gives.

import { once } from 'node:events';
import { mkdtemp, rm } from 'node:fs/promises';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { column, PowerSyncDatabase, Schema, Table } from '@powersync/node';
import { uploadTo, type Refused } from 'bucketsync-uploads/device';
import { expect, onTestFinished, test } from 'vitest';

async function open() {
  const dbLocation = await mkdtemp(join(tmpdir(), 'bucketsync-sdk-'));
  const schema = new Schema({
    notes: new Table({ text: column.text, serial: column.integer }),
    readings: new Table({ level: column.real, stamps: column.text }, { trackPrevious: true }),
  });
  const db = new PowerSyncDatabase({ schema, database: { dbFilename: 'notes.db', dbLocation } });
  onTestFinished(() => db.close().then(() => rm(dbLocation, { recursive: true })));
  return db;
}

/** Returns the URL of a server that always gives this answer. */
async function serve(answer: () => [number, string]) {
  const server = createServer((_, response) => response.writeHead(answer()[0]).end(answer()[1]));
  await once(server.listen(0, '127.0.0.1'), 'listening');
  onTestFinished(() => void server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test('a transaction leaves the queue only for a receipt, or for a refusal that the app has taken', async () => {
  const db = await open();
  await db.execute("INSERT INTO notes (id, text) VALUES ('n1', 'Valve 7')");
  const queued = async () => (await db.getUploadQueueStats()).count;

  let answer: [number, string];
  const url = await serve(() => answer);

  const failing = uploadTo(url, { onRefused: () => Promise.reject(new Error('the disk is full')) });
  for (const [status, body, words] of [
    [500, '{"refusal": null}', 'the server has a problem at the moment'],
    [401, '', 'you need to sign in again'],
    [200, '<h1>Welcome to the hotel</h1>', 'the server cannot be reached'],
    [200, '{}', 'the server cannot be reached'],
    [200, '{"refusal": "no"}', 'the disk is full'],
  ] as const) {
    answer = [status, body];
    await expect(failing(db)).rejects.toThrow(words);
    expect(await queued()).toBe(1);
  }

  answer = [413, ''];
  const refused: Refused[] = [];
  await uploadTo(url, { onRefused: (it) => refused.push(it) })(db);
  expect(await queued()).toBe(0);
  expect(refused).toMatchObject([
    { isKept: false, upload: { writes: [{ id: 'n1', data: { text: 'Valve 7' } }] } },
  ]);
});

test('an integer keeps every digit', async () => {
  const db = await open();
  await db.execute(
    "INSERT INTO notes (id, serial) VALUES ('a', 9007199254740993), ('b', 7), ('c', -9007199254740995)",
  );
  const refused: Refused[] = [];
  await uploadTo(await serve(() => [413, '']), { onRefused: (it) => refused.push(it) })(db);
  expect(refused[0].upload.writes.map((it) => it.data?.serial)).toEqual([
    '9007199254740993',
    7,
    '-9007199254740995',
  ]);
});

test("an app's own text in `stamps` blocks nothing", async () => {
  const db = await open();
  await db.execute("INSERT INTO readings (id, level, stamps) VALUES ('a', 1, '')");
  await db.execute('UPDATE readings SET level = 2');
  const refused: Refused[] = [];
  const upload = uploadTo(await serve(() => [413, '']), { onRefused: (it) => refused.push(it) });
  await upload(db).then(() => upload(db));
  expect(refused[1].upload.writes).toEqual([expect.objectContaining({ data: { level: 2 }, seen: {} })]);
});
