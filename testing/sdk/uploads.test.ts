// The backend's side of bucketsync-uploads, against the example's schema.

import { randomUUID } from 'node:crypto';
import { Readable } from 'node:stream';
import { Uploads, withClaims, type Options, type Upload, type Write } from 'bucketsync-uploads/backend';
import { afterAll, beforeAll, beforeEach, expect, test } from 'vitest';
import { RULES } from '../../examples/browser/backend/routes.ts';
import { exampleSchema } from './support/example-schema.ts';
import { Testbed } from './support/testbed.ts';

const testbed = new Testbed();
beforeAll(async () => testbed.createSource(await exampleSchema()));
beforeEach(() => testbed.sql('TRUNCATE refused_uploads'));
afterAll(() => testbed.stop());

const backend = (options: Partial<Options> = {}) =>
  new Uploads({ ...RULES, pool: testbed.postgres, ...options });
const by = 'office';

let sequence = 0;
const uploadOf = (device: string, ...writes: Write[]): Upload => ({ device, sequence: sequence++, writes });
const send = async (upload: Upload, user = 'tech-1', to = backend()) =>
  (await to.store(user, upload)).refusal;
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
    ['tech-2', patch({ title: 'mine' }), 'you may no longer change it'],
    ['tech-2', remove, 'you may no longer change it'],
    ['tech-2', put('photos', { inspection_id: id }), 'you may not make this change'],
    ['tech-2', put('inspections', { crew: 'north', title: 'planted' }), 'you may not make this change'],
    ['tech-1', patch({ crew: 'south' }), 'you may not make this change'],
    ['tech-1', patch({ 'title") = ROW(1); --': 'x' }), 'no longer fits the database'],
    ['tech-1', put('members', { crew: 'south' }), 'no longer fits the database'],
  ] as const)
    expect(await send(uploadOf('a', write), user)).toContain(reason);
  expect(await stored(id)).toEqual([{ title: 'first', done: false }]);
});

test('a refused upload is kept once and whole, whatever its text, and is applied only once', async () => {
  const { id, patch } = await synced();
  await testbed.sql("UPDATE inspections SET crew = 'south' WHERE id = $1", id);
  const upload = { ...uploadOf('a', patch({ title: 'Łódź "7" 🔌', done: 1 })), appVersion: '3.1' };
  const odd = uploadOf('a\0', patch({ title: 'a\0b \ud800' }), patch({ 'a\0b': 1 }));
  for (const it of [upload, { ...upload, appVersion: '3.2' }, odd]) expect(await send(it)).not.toBeNull();

  const [first, second, ...others] = await backend().refused();
  expect([first.user, first.upload, second.upload, others]).toEqual(['tech-1', upload, odd, []]);
  expect(await backend().refused({ after: first.id })).toEqual([second]);
  expect(await backend().refused({ user: 'tech-2' })).toEqual([]);

  expect((await backend().applyAgain(first.id, { by })).refusal).toContain('you may no longer change it');
  const tries = await Promise.all([1, 2].map(() => backend().applyAgain(first.id, { by, as: by })));
  expect(new Set(tries.map((it) => it.refusal))).toEqual(
    new Set([null, 'somebody has dealt with it already']),
  );
  expect(await stored(id)).toEqual([{ title: 'Łódź "7" 🔌', done: true }]);
  expect(await backend().discard(first.id, { by })).toBe(false);
  expect(await backend().discard(second.id, { by })).toBe(true);
  expect(await backend().refused()).toEqual([]);
  expect(await testbed.sql('SELECT outcome, settled_by FROM refused_uploads ORDER BY id')).toEqual([
    { outcome: 'applied', settled_by: by },
    { outcome: 'discarded', settled_by: by },
  ]);
});

test('an office corrects a refused insert, and the edits that followed it then apply in turn', async () => {
  const row = { table: 'inspections', id: randomUUID() };
  const insert: Write = { ...row, op: 'PUT', data: { title: null } };
  expect(await send(uploadOf('a', insert))).toBe('title must be filled in');
  expect(await send(uploadOf('a', { ...row, op: 'PATCH', data: { done: 1 } }))).not.toBeNull();
  const [first, second] = await backend().refused();
  expect(first.detail).toContain('violates not-null constraint');
  const writes = [{ ...insert, data: { title: 'mended' } }];
  expect(await backend().applyAgain(first.id, { by, writes })).toEqual({ refusal: null });
  expect(await backend().applyAgain(second.id, { by })).toEqual({ refusal: null });
  expect(await stored(row.id)).toEqual([{ title: 'mended', done: true }]);
});

test("a second try does not undo its own device's later edit, unless the office says so", async () => {
  const { id, patch } = await synced();
  const [early, late] = [uploadOf('a', patch({ title: 'early' })), uploadOf('a', patch({ title: 'late' }))];
  expect(await send(early, 'tech-1', backend({ tables: {} }))).not.toBeNull();
  expect(await send(late)).toBeNull();
  const [refused] = await backend().refused();
  expect((await backend().applyAgain(refused.id, { by })).refusal).toContain('changed title since');
  expect(await stored(id)).toEqual([{ title: 'late', done: false }]);
  await backend().applyAgain(refused.id, { by, conflicts: 'device-wins' });
  expect(await stored(id)).toEqual([{ title: 'early', done: false }]);
});

test.each([
  ['device-wins', 'device', []],
  ['server-wins', 'server', [{ title: 'server', done: true }]],
] as const)('under the rule %s, a conflict refuses nothing', async (verdict, title, afterDeletion) => {
  const asked: string[] = [];
  const byColumn = ({ column }: { column: string }) => (asked.push(column), verdict);
  for (const conflicts of [verdict, byColumn]) {
    const to = backend({ tables: { inspections: { conflicts } } });
    const { id, patch, remove } = await synced();
    await testbed.sql("UPDATE inspections SET title = 'server' WHERE id = $1", id);
    expect(await send(uploadOf('a', patch({ title: 'device', done: 1 })), 'tech-1', to)).toBeNull();
    expect(await stored(id)).toEqual([{ title, done: true }]);
    expect(await send(uploadOf('b', remove), 'tech-1', to)).toBeNull();
    expect(await stored(id)).toEqual(afterDeletion);
  }
  expect(asked).toEqual(['title', 'done', 'title']);
});

test("an old app's names are followed, and conflicts are found across a rename", async () => {
  await testbed.sql(`
    CREATE SCHEMA field;
    CREATE TABLE field.jobs (id text PRIMARY KEY, note text, legacy int, touched timestamptz, stamps jsonb);
    CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.touched := now(); RETURN NEW; END $$;
    CREATE TRIGGER a_touch BEFORE UPDATE ON field.jobs FOR EACH ROW EXECUTE FUNCTION touch();
    CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON field.jobs FOR EACH ROW EXECUTE FUNCTION stamp();
    GRANT USAGE ON SCHEMA field TO app_user; GRANT ALL ON field.jobs TO app_user;
    INSERT INTO field.jobs (id, note) VALUES ('after', 'first'), ('before', 'first'), ('never', 'first')`);
  const rows = await testbed.sql<Pick<Write, 'id' | 'seen'>>(
    'SELECT id, stamps AS seen FROM field.jobs ORDER BY id',
  );
  for (const sql of [
    "UPDATE field.jobs SET note = 'office' WHERE id = 'before'",
    'UPDATE field.jobs SET legacy = 1',
    'ALTER TABLE field.jobs RENAME note TO remark; ALTER TABLE field.jobs DROP legacy',
    'ALTER TABLE field.jobs RENAME TO orders',
    "UPDATE field.orders SET remark = 'office' WHERE id = 'after'",
  ])
    await testbed.sql(sql);
  const jobs = {
    schema: 'field',
    table: 'orders',
    formerNames: { remark: ['note'] },
    droppedColumns: ['legacy'],
  };
  const refusals = [];
  for (const row of rows) {
    const write = { ...row, op: 'PATCH', table: 'jobs', data: { note: 'device', legacy: 2 } };
    refusals.push(await send(uploadOf('a', write), 'tech-1', backend({ tables: { jobs } })));
  }
  const conflict = 'someone else has changed remark since';
  expect(refusals).toEqual([conflict, conflict, null]);
  expect(await testbed.sql("SELECT id FROM field.orders WHERE remark = 'device'")).toEqual([{ id: 'never' }]);
});

test("the backend's own failure refuses nothing, and an upload past the limit is not kept", async () => {
  const { id, patch } = await synced();
  const upload = uploadOf('a', patch({ title: 'second' }));
  await expect(send(upload, 'tech-1', backend({ actAs: withClaims('nobody') }))).rejects.toThrow('nobody');
  await expect(backend().receive('tech-1', Readable.from([]))).rejects.toThrow(SyntaxError);
  const body = () => Readable.from([Buffer.from(JSON.stringify(upload))]);
  expect(await backend({ maxBytes: 50 }).receive('tech-1', body())).toEqual({
    refusal: 'it is too large for the server',
    isKept: false,
  });
  expect(await backend().receive('tech-1', body())).toEqual({ refusal: null, isKept: true });
  expect([await stored(id), await backend().refused()]).toEqual([[{ title: 'second', done: false }], []]);
});

test('a mistake in the options is named at once', () => {
  for (const [jobs, words] of [
    [{ conflict: 'refuse' }, '`conflict` is not one of'],
    [{ conflicts: 'mine' }, '`conflicts` must be'],
    [{ formerNames: { a: 'b' } }, 'must be in lists'],
    [{ formerNames: { a: ['b'], b: ['c'] } }, '`b` would mean two different columns'],
  ] as const)
    expect(() => backend({ tables: { jobs: jobs as object } })).toThrow(words);
});

/** A table that devices may write to, with the row `a`, and a way to send one write of that row. */
async function tableOf(name: string, columns: string, conflicts: 'refuse' | 'device-wins' = 'device-wins') {
  await testbed.sql(`
    CREATE TABLE ${name} (id text PRIMARY KEY, ${columns});
    GRANT ALL ON ${name} TO app_user;
    INSERT INTO ${name} (id) VALUES ('a')`);
  const to = backend({ tables: { [name]: { conflicts } } });
  return (data: Write['data'], op = 'PATCH', id = 'a') =>
    send(uploadOf('a', { op, table: name, id, data }), 'tech-1', to);
}

test("a trigger's exception refuses in its own words whatever its code, unless that asks for a retry", async () => {
  const write = await tableOf('guarded', 'code text');
  await testbed.sql(`
    CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN RAISE EXCEPTION 'the job is closed' USING ERRCODE = NEW.code; END $$;
    CREATE TRIGGER guard BEFORE UPDATE ON guarded FOR EACH ROW EXECUTE FUNCTION guard()`);
  for (const code of ['P0001', 'PT403', '23514', '55000'])
    expect(await write({ code })).toBe('the job is closed');
  await expect(write({ code: '40001' })).rejects.toThrow('the job is closed');
});

test('a table that cannot show conflicts takes no edit, and the error says what it lacks', async () => {
  const write = await tableOf('unstamped', 'note text', 'refuse');
  const upload = () => write({ note: 'device' });
  await expect(upload()).rejects.toThrow('CREATE TRIGGER stamp');
  await testbed.sql('ALTER TABLE unstamped ADD stamps jsonb');
  await expect(upload()).rejects.toThrow('CREATE TRIGGER stamp');
  await testbed.sql(
    'CREATE TRIGGER s BEFORE INSERT OR UPDATE ON unstamped FOR EACH ROW EXECUTE FUNCTION stamp()',
  );
  expect([await upload(), await backend().refused()]).toEqual([null, []]);
});

test('deleting a row that has gone refuses nothing', async () => {
  const [gone, edited] = [await synced(), await synced()];
  await testbed.sql('DELETE FROM inspections WHERE id = $1', gone.id);
  expect(await send(uploadOf('a', gone.remove, edited.patch({ title: 'second' })))).toBeNull();
  expect(await stored(edited.id)).toEqual([{ title: 'second', done: false }]);
  // The search for the row must not leave later writes with the backend's own rights.
  expect(await send(uploadOf('a', gone.remove, edited.remove), 'tech-2')).toContain(
    'may no longer change it',
  );
  expect(await stored(edited.id)).toHaveLength(1);
});

test('arrays and composites are taken in the form in which they are synced', async () => {
  await testbed.sql('CREATE TYPE part AS (count int8, name text); CREATE DOMAIN labels AS text[]');
  const write = await tableOf('nested', 'tags labels, grid int8[], part part, doc jsonb');
  const data = {
    tags: '["a,b",null]',
    grid: '[[9007199254740993]]',
    part: '{"count":1,"name":"x"}',
    doc: '[1]',
  };
  expect([await write(data), await write(data, 'PUT', 'b')]).toEqual([null, null]);
  const row = { tags: '{"a,b",NULL}', grid: '{{9007199254740993}}', part: '(1,x)', doc: '[1]' };
  const read = () =>
    testbed.sql('SELECT tags::text, grid::text, part::text, doc::text FROM nested ORDER BY id');
  expect(await read()).toEqual([row, row]);
  expect(await write({ tags: '{c}', grid: null })).toBeNull();
  expect(await read()).toEqual([{ ...row, tags: '{c}', grid: null }, row]);
  expect(await write({ grid: '[1,' })).toBe('one of its values is not allowed');
});
