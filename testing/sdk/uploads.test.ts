// The example's upload path, against its own schema.

import { randomUUID } from 'node:crypto';
import { readFile } from 'node:fs/promises';
import { afterAll, beforeAll, expect, test } from 'vitest';
import { storeUpload, type Upload, type Write } from '../../examples/browser/backend/uploads.ts';
import { Testbed } from './support/testbed.ts';

const testbed = new Testbed();
const schema = new URL('../../examples/browser/setup/schema.sql', import.meta.url);
beforeAll(async () => testbed.createSource(await readFile(schema, 'utf8')));
afterAll(() => testbed.stop());

let sequence = 0;
const uploadOf = (device: string, ...writes: Write[]): Upload => ({ device, sequence: sequence++, writes });
const send = async (upload: Upload, user = 'tech-1') =>
  (await storeUpload(testbed.postgres, user, upload)).refusal;
const stored = (id: string) => testbed.sql('SELECT title, done FROM inspections WHERE id = $1', id);

/** A new row of the north crew, and writes by a device that has just synced it. */
async function synced() {
  const insert =
    "INSERT INTO inspections (crew, title) VALUES ('north', 'first') RETURNING id, stamps AS seen";
  const [row] = await testbed.sql<Pick<Write, 'id' | 'seen'>>(insert);
  const patch = (data: Write['data']): Write => ({ ...row, table: 'inspections', op: 'PATCH', data });
  return { id: row.id, patch, remove: { ...patch(undefined), op: 'DELETE' } };
}

test('a repeated upload changes nothing, even beside its first attempt or after a later change', async () => {
  const id = randomUUID();
  const upload = uploadOf('a', { op: 'PUT', table: 'inspections', id, data: { title: 'new', done: 0 } });
  expect(await Promise.all([send(upload), send(upload), send(upload)])).toEqual([null, null, null]);
  expect(await testbed.sql('DELETE FROM inspections WHERE id = $1 RETURNING crew', id)).toEqual([
    { crew: 'north' },
  ]);
  expect(await send(upload)).toBeNull();
  expect(await stored(id)).toEqual([]);
});

test("a device's edits follow each other, and merge with another's of other columns", async () => {
  const { id, patch } = await synced();
  for (const upload of [
    uploadOf('a', patch({ title: 'second' })),
    uploadOf('b', patch({ done: 1 })),
    uploadOf('a', patch({ title: 'third', done: 1 })),
  ])
    expect(await send(upload)).toBeNull();
  expect(await stored(id)).toEqual([{ title: 'third', done: true }]);
});

test('an older edit overwrites no newer one, even if that put the old value back', async () => {
  const { id, patch, remove } = await synced();
  for (const done of [true, false])
    await testbed.sql('UPDATE inspections SET done = $2 WHERE id = $1', id, done);
  const late = uploadOf('a', patch({ title: 'second' }), patch({ done: 1 }));
  for (const upload of [late, late, uploadOf('a', remove)])
    expect(await send(upload)).toBe('someone else has changed done since');
  expect(await stored(id)).toEqual([{ title: 'first', done: false }]);
});

test('of two devices that edit at once, one is told', async () => {
  const { patch } = await synced();
  const refusals = await Promise.all(['a', 'b'].map((title) => send(uploadOf(title, patch({ title })))));
  expect(refusals.filter(Boolean)).toHaveLength(1);
});

test("writes have only their user's rights", async () => {
  const { id, patch, remove } = await synced();
  const put = (table: string, data: Write['data']): Write => ({ op: 'PUT', table, id: randomUUID(), data });
  for (const [user, write, reason] of [
    ['tech-2', patch({ title: 'mine' }), 'you may not change it'],
    ['tech-2', remove, 'you may not change it'],
    ['tech-2', put('photos', { inspection_id: id }), 'row-level security'],
    ['tech-2', put('inspections', { crew: 'north', title: 'planted' }), 'row-level security'],
    ['tech-1', patch({ crew: 'south' }), 'permission denied'],
    ['tech-1', patch({ 'title") = ROW(1); --': 'x' }), 'does not exist'],
    ['tech-1', put('members', { crew: 'south' }), 'may not write'],
  ] as const)
    expect(await send(uploadOf('a', write), user)).toContain(reason);
  expect(await stored(id)).toEqual([{ title: 'first', done: false }]);
});
