// The backend's side of bucketsync-uploads, on the tables and faults for which an upload could go astray.

import { createHash } from 'node:crypto';
import { Uploads, withClaims, type Options, type TableOptions, type Write } from 'bucketsync-uploads/backend';
import pg from 'pg';
import { afterAll, beforeAll, expect, onTestFinished, test } from 'vitest';
import { uploadsSchema } from '../support/example-schema.ts';
import { Testbed } from '../support/testbed.ts';

const testbed = new Testbed();
beforeAll(() => testbed.createSource('CREATE ROLE app_user'));
afterAll(() => testbed.stop());

const by = 'office';
const stamped = (table: string) => `ALTER TABLE ${table} ADD IF NOT EXISTS stamps jsonb;
  CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON ${table} FOR EACH ROW EXECUTE FUNCTION stamp()`;
const JOBS = `CREATE TABLE jobs (id text PRIMARY KEY, note text, n int CHECK (n < 100)); ${stamped('jobs')};
  INSERT INTO jobs VALUES ('a', 'old', 1), ('b', 'old', 1)`;
const trigger = (name: string, when: string, body: string) => `
  CREATE FUNCTION ${name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ${body}; END $$;
  CREATE TRIGGER ${name} ${when} ON jobs FOR EACH ROW EXECUTE FUNCTION ${name}()`;

let databases = 0;

/** A database of its own with the table `jobs`, and a device that has just synced it. */
async function field(schema: string, jobs: TableOptions = {}, encoding = 'UTF8') {
  const url = Object.assign(new URL(testbed.postgresUrl), { pathname: `/field${++databases}` });
  await testbed.sql(`CREATE DATABASE field${databases} TEMPLATE template0 ENCODING '${encoding}' LOCALE 'C'`);
  const pool = new pg.Pool({ connectionString: url.href, max: 2, options: '-c client_encoding=UTF8' });
  onTestFinished(() => pool.on('error', () => {}).end());
  const sql = async (text: string) => (await pool.query<Record<string, unknown>>(text)).rows;
  await sql(`${await uploadsSchema()}; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app_user; ${schema}`);
  const backend = (options: Partial<Options> = {}) =>
    new Uploads({ pool, actAs: withClaims('app_user'), tables: { jobs }, ...options });
  const synced = jobs.conflicts === 'device-wins' ? [] : await sql('SELECT id, stamps FROM jobs');
  const write = (op: string, id: string, data?: Write['data']) =>
    ({ op, table: 'jobs', id, data, seen: synced.find((row) => row.id === id)?.stamps }) as Write;
  let sequence = 0;
  const send = async (...writes: Write[]) =>
    (await backend().store('ann', { device: 'd', sequence: (sequence += 10), writes })).refusal;
  const column = async (name: string) =>
    (await sql(`SELECT ${name} AS v FROM jobs ORDER BY id, 1`)).map(({ v }) => v);
  const patch = (data: Write['data'], id = 'a') => write('PATCH', id, data);
  return { url, sql, backend, write, patch, send, column };
}

test('ids that are counted within a crew change no row, even if only one has that id', async () => {
  const { sql, backend, write, patch, send, column } = await field(
    `CREATE TABLE jobs (crew text, id int, note text, PRIMARY KEY (crew, id));
     INSERT INTO jobs VALUES ('north', 1, 'old'), ('south', 1, 'old'), ('south', 2, 'old')`,
    { conflicts: 'device-wins' },
  );
  for (const it of [write('DELETE', '1'), patch({ note: 'new' }, '1'), patch({ note: 'new' }, '2')])
    expect(await send(it)).toBe('its id does not tell it apart from other entries');
  await expect(backend().check()).rejects.toThrow('uniqueIds');
  const vouched = backend({ tables: { jobs: { conflicts: 'device-wins', uniqueIds: true } } });
  for (const { id } of await vouched.refused()) await vouched.applyAgain(id, { by });
  expect([await column('note'), await sql('SELECT FROM refused_uploads WHERE outcome IS NULL')]).toEqual([
    ['old', 'old', 'new'],
    [{}, {}],
  ]);
});

test.each([
  [trigger('trg_hold', 'BEFORE UPDATE', 'RETURN NEW'), 'ALTER TRIGGER stamp ON jobs RENAME TO "~stamp"'],
  ['CREATE TABLE repairs () INHERITS (jobs)', stamped('repairs').replace('\n ', '')],
])('a change that would get no stamp stops edits, and the error has the cure (%#)', async (fault, cure) => {
  const { sql, backend, patch, send, column } = await field(`${JOBS}; ${fault}`);
  await expect(send(patch({ note: 'new' }))).rejects.toThrow(cure);
  await expect(backend().check()).rejects.toThrow(cure);
  await sql(cure);
  await backend().check();
  expect([await send(patch({ note: 'new' })), await column('note')]).toEqual([null, ['new', 'old']]);
});

test('bytes are stored as bytes, or else the upload is kept', async () => {
  const { backend, write, send, column } = await field('CREATE TABLE jobs (id text PRIMARY KEY, ink bytea)', {
    conflicts: 'device-wins',
  });
  await expect(backend().check()).rejects.toThrow('encodings');
  for (const ink of ['AP8=', 'not base64!']) expect(await send(write('PUT', ink, { ink }))).not.toBeNull();
  const told = backend({ tables: { jobs: { conflicts: 'device-wins', encodings: { ink: 'base64' } } } });
  for (const { id } of await told.refused()) await told.applyAgain(id, { by });
  expect(await column('ink::text')).toEqual(['\\x00ff']);
});

test("a trigger's own work counts as the write, and a write that it drops is kept", async () => {
  const { write, patch, send, column } = await field(`${JOBS}; CREATE TABLE audit (id text);
    ${trigger('hide', 'BEFORE DELETE', "UPDATE jobs SET n = -1 WHERE id = OLD.id AND id = 'a'; INSERT INTO audit VALUES (OLD.id); RETURN NULL")};
    ${trigger('deny', 'BEFORE INSERT OR UPDATE', "IF NEW.note = 'no' THEN RETURN NULL; END IF; RETURN NEW")}`);
  for (const it of [write('DELETE', 'b'), patch({ note: 'no' }), write('PUT', 'c', { note: 'no' })])
    expect(await send(it)).toContain('you may not make this change');
  expect([await send(write('DELETE', 'a')), await column('n')]).toEqual([null, [-1, 1]]);
});

test('a user who may delete and not update can delete, beside a generated column too', async () => {
  const { sql, write, send, column } = await field(`${JOBS}; REVOKE UPDATE ON jobs FROM app_user;
    ALTER TABLE jobs ADD twice int GENERATED ALWAYS AS (n * 2) STORED`);
  await sql('UPDATE jobs SET n = n');
  expect([await send(write('DELETE', 'a')), await column('id')]).toEqual([null, ['b']]);
});

test('a write that Postgres will never take is kept, whatever its error and the encoding', async () => {
  const { backend, patch, send } = await field(
    `${JOBS}; ${trigger('sort', 'BEFORE UPDATE', 'CASE NEW.n WHEN 1 THEN RETURN NEW; END CASE')}`,
    {},
    'WIN1252',
  );
  const writes = [patch({ n: 2 }), patch({ note: '👍' }), { ...patch({}), table: '👍' }];
  for (const write of writes) expect(await send(write)).not.toBeNull();
  expect((await backend().refused()).flatMap(({ upload }) => upload.writes)).toEqual(writes);
});

test("a locked row does not hold the pool from other users' uploads", async () => {
  const { url, patch, send, column } = await field(JOBS);
  const office = new pg.Client(url.href);
  await office.connect();
  await office.query("BEGIN; SELECT FROM jobs WHERE id = 'a' FOR UPDATE");
  const waiting = Promise.allSettled([1, 2, 3].map((n) => send(patch({ n }))));
  try {
    let answer: unknown;
    void send(patch({ note: 'new' }, 'b')).then((refusal) => (answer = refusal));
    await expect.poll(() => answer).toBeNull();
  } finally {
    await office.end();
    await waiting;
  }
  expect(await column('note')).toEqual(['old', 'new']);
});

test("the office's correction is somebody else's change to the device", async () => {
  const { backend, patch, send, column } = await field(JOBS);
  await send(patch({ n: 420 }));
  const [{ id }] = await backend().refused();
  const writes = [patch({ n: 42, note: 'unsafe' }), patch({ n: 43 })];
  expect(await backend().applyAgain(id, { by, writes })).toEqual({ refusal: null });
  expect(await send(patch({ note: 'fine' }))).toBe('someone else has changed note since');
  expect(await column('note')).toEqual(['unsafe', 'old']);
});

test('a second try does not undo a later write that changed nothing', async () => {
  const { sql, backend, write, patch, send, column } = await field(JOBS);
  for (const it of [write('PUT', 'c', { title: 'x' }), patch({ title: 'x', n: 2 })]) await send(it);
  // As 0.5.0 kept it.
  await sql('UPDATE refused_uploads SET row_keys = NULL WHERE id = 1');
  expect(await send(write('DELETE', 'c'), patch({ n: 1 }))).toBeNull();
  const deployed = backend({ tables: { jobs: { formerNames: { note: ['title'] } } } });
  const refusals = [];
  for (const { id } of await deployed.refused())
    refusals.push((await deployed.applyAgain(id, { by })).refusal);
  expect(refusals).toEqual(['the same device has deleted it since', 'the same device has changed n since']);
  expect(await column('n')).toEqual([1, 1]);
});

test.each([{}, { formerNames: { note: ['title'] } }])(
  'an undone rename hides no conflict (%#)',
  async (options) => {
    const { sql, patch, send, column } = await field(JOBS, options);
    await sql(
      "ALTER TABLE jobs RENAME note TO title; UPDATE jobs SET title = 'office'; ALTER TABLE jobs RENAME title TO note",
    );
    expect(await send(patch({ note: 'device' }))).toContain('changed note since');
    expect(await column('note')).toEqual(['office', 'office']);
  },
);

test('a view that renames a column hides no conflict', async () => {
  const { sql, patch, send } = await field(
    `${JOBS}; CREATE VIEW shown AS SELECT id, note AS title, n, stamps FROM jobs`,
    { table: 'shown' },
  );
  await sql("UPDATE jobs SET note = 'office'");
  expect(await send(patch({ title: 'device' }))).toContain('changed title since');
  expect(await send(patch({ n: 2 }))).toBeNull();
});

test('a column that a trigger fills conflicts only if somebody has set it directly', async () => {
  const { sql, patch, send, column } = await field(`${JOBS};
    ALTER TABLE jobs ADD seconds int DEFAULT 60, ADD summary text, ADD version int DEFAULT 0;
    ${trigger('fill', 'BEFORE UPDATE OF n', 'NEW.seconds := NEW.n * 60; RETURN NEW')};
    ${trigger('keep', 'BEFORE UPDATE', 'NEW.summary := NEW.note || NEW.n; NEW.version := OLD.version + 1; RETURN NEW')}`);
  await sql("UPDATE jobs SET seconds = 5400 WHERE id = 'a'; UPDATE jobs SET note = 'office' WHERE id = 'b'");
  expect(await send(patch({ n: 2 }))).toBe('someone else has changed n since');
  expect(await send(patch({ n: 2 }, 'b'))).toBeNull();
  expect([await column('seconds'), await column('version')]).toEqual([
    [5400, 120],
    [1, 2],
  ]);
});

test.each(['refuse', 'server-wins'] as const)(
  "what an upload's trigger writes to another row is not taken as seen (%s)",
  async (conflicts) => {
    const { write, patch, send } = await field(
      `${JOBS}; ${trigger('hold', 'AFTER UPDATE OF n', "UPDATE jobs SET note = 'on hold' WHERE id = 'b'; RETURN NULL")}`,
      { conflicts },
    );
    expect(await send(patch({ n: 2 }))).toBeNull();
    expect(await send(patch({ note: 'done' }, 'b'))).toBe(
      'an earlier change on this device has made the server set note since',
    );
    expect(await send(write('DELETE', 'b'))).toBeNull();
  },
);

test('under server-wins, a value that is dropped breaks no constraint', async () => {
  const { sql, patch, send, column } = await field(JOBS, { conflicts: 'server-wins' });
  await sql('UPDATE jobs SET n = 2');
  expect(await send(patch({ n: 420, note: 'new' }))).toBeNull();
  expect(await column('note || n')).toEqual(['new2', 'old2']);
});

test('a row whose json has an escaped NUL can be stamped', async () => {
  const { sql, patch, send } = await field(`${JOBS}; ALTER TABLE jobs ADD raw json`);
  await sql(`UPDATE jobs SET raw = '"\\u0000"'`);
  expect(await send(patch({ n: 2 }))).toBeNull();
  expect(await send(patch({ raw: '1' }))).toContain('changed raw since');
});

test('a body that is no upload gets no answer, and one that is still text is parsed', async () => {
  const { backend, patch, column } = await field(JOBS);
  for (const body of [{}, null, '[object Object]'])
    await expect(backend().store('ann', body)).rejects.toThrow();
  const text = (id: string) => JSON.stringify({ device: 'd', sequence: 1, writes: [patch({ n: 2 }, id)] });
  for (const body of [text('a'), Buffer.from(text('b'))]) await backend().store('ann', body);
  expect(await column('n')).toEqual([2, 2]);
});

test("a deletion that reaches a tenant's old shard stays queued", async () => {
  const { sql, backend, write } = await field(JOBS);
  await sql('DELETE FROM jobs');
  const upload = { device: 'd', sequence: 1, writes: [write('DELETE', 'a')] };
  await expect(backend({ isHome: () => false }).store('ann', upload)).rejects.toThrow('not the home');
  expect(await sql('SELECT FROM uploads')).toEqual([]);
});

test('a shard whose backend lacks `isHome` confirms no deletion of a row that is not there', async () => {
  const { sql, backend, write, send } = await field(JOBS);
  const record = (fields: string) =>
    sql(`SELECT lo_put(3036676100, 0, 'powersync_bucketsync 0000000000000001{${fields}}\n')`);
  await sql(
    `SELECT lo_create(3036676100), lo_create(3036676200); GRANT SELECT ON LARGE OBJECT 3036676100 TO PUBLIC`,
  );
  await record('"slot":"TornDown","is_shard":true');
  await expect(backend().check()).rejects.toThrow('isHome');
  expect(await send(write('DELETE', 'a'))).toBeNull();
  const again = { device: 'other', sequence: 1, writes: [write('DELETE', 'b'), write('DELETE', 'a')] };
  await expect(backend().store('ann', again)).rejects.toThrow('isHome');
  expect(await sql('SELECT id FROM jobs')).toEqual([{ id: 'b' }]);
  expect(await backend({ isHome: () => true }).store('ann', again)).toMatchObject({ refusal: null });

  // The longer revision still follows this one.
  await record('"is_shard":false');
  expect(await send(write('DELETE', 'a'))).toBeNull();
});

test('one database needs no right to read large objects', async () => {
  const { sql, backend, write, send } = await field(JOBS);
  await sql('REVOKE EXECUTE ON FUNCTION lo_get(oid) FROM PUBLIC');
  await backend().check();
  expect(await send(write('DELETE', 'missing'))).toBeNull();
});

test("0.5.0's tables upgrade in place, and its receipts and stamps still count", async () => {
  const { sql, backend, patch, column } = await field(JOBS);
  const digest = (value: unknown) => createHash('sha256').update(JSON.stringify(value)).digest('base64url');
  const first = { device: 'd', sequence: 1, writes: [patch({ n: 2 })] };
  await sql(`
    ALTER TABLE uploads DROP run; ALTER TABLE refused_uploads DROP row_keys, DROP later_writes;
    INSERT INTO uploads (key) VALUES ('${digest(['ann', first])}');
    SET LOCAL session_replication_role = replica;
    UPDATE jobs SET n = 7, stamps = stamps || '{"n": "${digest(['ann', 'd']).slice(0, 12)}.1/750"}' WHERE id = 'a'`);
  await expect(backend().check()).rejects.toThrow('schema.sql');
  await sql(await uploadsSchema());

  // The SDK has joined a second transaction to the first. An updated app is told to send that one by itself.
  const grown = { ...first, writes: [...first.writes, patch({ note: 'new' })] };
  const history = { marks: ['m', 'n'], run: 'r', earlier: { '': 0 } };
  expect(await backend().store('ann', { ...grown, history })).toMatchObject({
    refusal: null,
    run: '',
    count: 1,
  });
  expect(await backend().store('ann', grown)).toEqual({ refusal: null, isKept: true });
  expect(await column('note || n')).toEqual(['new7', 'old1']);
  const next = {
    device: 'd',
    sequence: 3,
    writes: [patch({ n: 8 })],
    history: { ...history, earlier: { '': 2 } },
  };
  expect([(await backend().store('ann', next)).refusal, await column('n')]).toEqual([null, [8, 1]]);
});

test("an insert that a trigger routes to a child is the device's own", async () => {
  const { write, patch, send, column } = await field(`${JOBS};
    CREATE TABLE repairs () INHERITS (jobs); ${stamped('repairs')};
    ${trigger('route', 'BEFORE INSERT', 'INSERT INTO repairs SELECT NEW.*; RETURN NULL')}`);
  expect([await send(write('PUT', 'c', { n: 2 })), await send(patch({ n: 3 }, 'c'))]).toEqual([null, null]);
  expect(await column('n')).toEqual([1, 1, 3]);
});

test("a backup that has only an upload's first write repeats nothing, and has not seen the rest", async () => {
  const { backend, patch, column } = await field(JOBS);
  const store = (sequence: number, writes: Write[], marks: string[], run: string, earlier = {}) =>
    backend().store('ann', { device: 'd', sequence, writes, history: { marks, run, earlier } });
  await store(1, [patch({ n: 2 }), patch({ n: 3, note: 'original' })], ['m1', 'm2'], 'original');
  expect(await store(1, [patch({ n: 2 })], ['m1'], 'copy')).toMatchObject({
    refusal: null,
    run: 'original',
    count: 1,
  });
  const { refusal } = await store(2, [patch({ note: 'copy' })], ['m3'], 'copy', { original: 1 });
  expect([refusal, await column('note || n')]).toEqual([
    'someone else has changed note since',
    ['original3', 'old1'],
  ]);
});

test.each([
  ['a', null],
  ['b', 'someone else has changed n since'],
])("a device's own effects hide no earlier change from its deletion (%s)", async (id, refusal) => {
  const { sql, write, patch, send } = await field(`${JOBS}; INSERT INTO jobs VALUES ('c');
    ${trigger('tally', 'AFTER UPDATE OF note', 'UPDATE jobs SET n = n + 1 WHERE id = NEW.note; RETURN NULL')}`);
  await sql("UPDATE jobs SET n = n + 1 WHERE id = 'b'");
  expect(await send(patch({ note: id }, 'c'), patch({ note: id }, 'c'))).toBeNull();
  expect(await send(write('DELETE', id))).toBe(refusal);
});

test("a column that the device's own deletion has emptied can be filled again", async () => {
  const { sql, write, patch, send, column } = await field(`${JOBS}; INSERT INTO jobs VALUES ('c');
    ALTER TABLE jobs ADD parent text REFERENCES jobs ON DELETE SET NULL; UPDATE jobs SET parent = 'c' WHERE id = 'a'`);
  await sql("UPDATE jobs SET parent = 'c' WHERE id = 'b'");
  expect(await send(write('DELETE', 'c'), patch({ parent: 'b' }))).toBeNull();
  expect(await send(patch({ parent: 'a' }, 'b'))).toBe('someone else has changed parent since');
  expect(await column('parent')).toEqual(['b', null]);
});

test('a column that only a trigger can set keeps no edits from merging', async () => {
  const { sql, patch, send, column } = await field(`${JOBS}; ALTER TABLE jobs ADD etag text;
    ${trigger('hash', 'BEFORE UPDATE', 'NEW.etag := md5(concat(NEW.note, NEW.n, now())); RETURN NEW')}`);
  await sql('UPDATE jobs SET n = 2');
  expect([await send(patch({ note: 'new' })), await column('note || n')]).toEqual([null, ['new2', 'old2']]);
});

test('a filled column that only the office can set directly still conflicts', async () => {
  const { sql, patch, send } = await field(`${JOBS}; ALTER TABLE jobs ADD seconds int DEFAULT 60;
    ${trigger('bar', 'BEFORE UPDATE', "IF current_user = 'app_user' THEN NEW.seconds := OLD.seconds; END IF; RETURN NEW")};
    ${trigger('fill', 'BEFORE UPDATE OF n', 'NEW.seconds := NEW.n * 60; RETURN NEW')}`);
  await sql('UPDATE jobs SET seconds = 5400');
  expect(await send(patch({ n: 2 }))).toBe('someone else has changed n since');
});

const PARTITIONED = `CREATE TABLE jobs (id text, note text, n int, PRIMARY KEY (id, n)) PARTITION BY LIST (n);
  CREATE TABLE first PARTITION OF jobs FOR VALUES IN (1); CREATE TABLE rest PARTITION OF jobs DEFAULT;
  ${stamped('jobs')}; INSERT INTO jobs VALUES ('a', 'old', 1), ('b', 'old', 1)`;
const reload = (between: string) =>
  `CREATE TEMPORARY TABLE staged ON COMMIT DROP AS TABLE jobs; ${between}; DELETE FROM jobs; INSERT INTO jobs TABLE staged`;

test.each([
  [JOBS, ''],
  [PARTITIONED, ''],
  [PARTITIONED, "UPDATE jobs SET n = 2 WHERE id = 'a';"],
])('a row that is copied, edited and inserted again hides no conflict (%#)', async (schema, before) => {
  const { sql, patch, send, column } = await field(schema);
  await sql(before + reload("UPDATE staged SET note = 'office'"));
  expect(await send(patch({ note: 'device' }))).toBe('someone else has changed note since');
  expect(await column('note')).toEqual(['office', 'office']);
});

test('a copy keeps its stamps under app.keep_stamps', async () => {
  const { sql, patch, send, column } = await field(JOBS);
  await sql(reload('SET LOCAL app.keep_stamps = on'));
  expect([await send(patch({ note: 'device' })), await column('note')]).toEqual([null, ['device', 'old']]);
});

test('a move between partitions stamps only what it changes, by an insert trigger too', async () => {
  const { sql, patch, send, column } = await field(`${PARTITIONED};
    ${trigger('greet', 'BEFORE INSERT', "IF NEW.id = 'b' THEN NEW.note := 'moved'; END IF; RETURN NEW")}`);
  await sql('UPDATE jobs SET n = 2');
  expect(await send(patch({ note: 'device' }))).toBeNull();
  expect(await send(patch({ note: 'device' }, 'b'))).toBe('someone else has changed note since');
  expect(await column('note')).toEqual(['device', 'moved']);
});

const CREWS = `CREATE TABLE crews (id text PRIMARY KEY); INSERT INTO crews VALUES ('south');
  CREATE TABLE jobs (crew text, id int, PRIMARY KEY (crew, id)); INSERT INTO jobs VALUES ('south', 1)`;

test.each([
  `${CREWS}; CREATE VIEW shown AS TABLE jobs`,
  `${CREWS}; CREATE VIEW inner_view AS TABLE jobs; CREATE VIEW shown AS TABLE inner_view`,
  `${CREWS}; CREATE VIEW shown AS SELECT * FROM jobs WHERE crew IN (SELECT id FROM crews)`,
  `${CREWS}; ALTER TABLE jobs DROP CONSTRAINT jobs_pkey; CREATE VIEW shown AS TABLE jobs`,
  `CREATE TABLE jobs (id serial PRIMARY KEY, crew text, n int); INSERT INTO jobs VALUES (7, 'south', 1);
   CREATE VIEW shown AS SELECT n AS id, crew FROM jobs`,
  `CREATE TABLE jobs (id serial PRIMARY KEY, crew text, n int); INSERT INTO jobs VALUES (7, 'south', 1);
   CREATE VIEW shown AS SELECT n AS id, id AS pk, crew FROM jobs`,
  `CREATE TABLE jobs (id serial PRIMARY KEY, crew text, n int); INSERT INTO jobs VALUES (7, 'south', 1);
   CREATE VIEW shown AS TABLE jobs; ALTER VIEW shown RENAME id TO pk; ALTER VIEW shown RENAME n TO id`,
])("a deletion through a view does not reach another crew's row (%#)", async (schema) => {
  const { backend, write, send, column } = await field(schema, { conflicts: 'device-wins', table: 'shown' });
  // The device deletes north's job 1, which has gone already.
  await send(write('DELETE', '1'));
  expect(await column('crew')).toEqual(['south']);
  await expect(backend().check()).rejects.toThrow('uniqueIds');
});

test.each(['jobs', 'shown'])('an insert into %s that is only logged is kept', async (table) => {
  const { write, send } = await field(
    `${JOBS}; CREATE TABLE audit (id text); CREATE VIEW shown AS TABLE jobs;
    ${trigger('audit', 'BEFORE INSERT', 'INSERT INTO audit VALUES (NEW.id); RETURN NEW')};
    ${trigger('deny', 'BEFORE INSERT', 'RETURN NULL')}`,
    { table },
  );
  expect(await send(write('PUT', 'c', { note: 'new' }))).toContain('you may not make this change');
});

test.each([false, true])(
  'an insert repeats no id that lacks a unique index (uniqueIds: %s)',
  async (uniqueIds) => {
    const { write, send, column } = await field(
      "CREATE TABLE jobs (id text, note text); CREATE INDEX ON jobs (id); INSERT INTO jobs VALUES ('a', 'old')",
      { conflicts: 'device-wins', uniqueIds },
    );
    expect(await send(write('PUT', 'a', { note: 'new' }))).toContain('another entry');
    expect([await send(write('PUT', 'b', { note: 'new' })), await column('id')]).toEqual([null, ['a', 'b']]);
  },
);

test.each(['57014', '25P04'])('a write that has timed out for ten minutes is kept (%s)', async (code) => {
  const timeout = `RAISE 'timeout' USING ERRCODE = '${code}'`;
  const { sql, backend, patch } = await field(`${JOBS}; ${trigger('slow', 'BEFORE UPDATE', timeout)}`);
  const upload = { device: 'd', sequence: 1, writes: [patch({ note: 'new' })] };
  for (let times = 0; times < 2; times++)
    await expect(backend().store('ann', upload)).rejects.toThrow('timeout');
  await sql("UPDATE uploads SET received_at = received_at - interval '11 minutes'");
  const answer = { refusal: 'the database takes too long to store it', isKept: true };
  for (let times = 0; times < 2; times++) expect(await backend().store('ann', upload)).toEqual(answer);
  expect((await backend().refused()).map((it) => it.upload)).toEqual([upload]);
});

test("default privileges open no user's kept uploads to others", async () => {
  const { sql } = await field(`${JOBS}; CREATE ROLE anon; GRANT ALL ON refused_uploads TO anon, app_user`);
  const readers = async () =>
    (
      await sql(`SELECT name FROM unnest('{anon,app_user}'::text[]) AS name
        WHERE has_table_privilege(name, 'refused_uploads', 'SELECT, DELETE')`)
    ).map(({ name }) => name);
  await sql(await uploadsSchema());
  expect(await readers(), "an upgrade keeps the grants that may be the backend's").toEqual(['app_user']);
  await sql(`DROP TABLE uploads, refused_uploads; ${await uploadsSchema()}`);
  expect(await readers()).toEqual([]);
});

test.each([
  'DROP TABLE uploads; CREATE TABLE uploads (id int, run text)',
  'CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$',
])("schema.sql leaves the app's own names alone, and its advice works (%#)", async (own) => {
  const { url, sql, backend, patch } = await field(`${JOBS}; ${own}`, { conflicts: 'device-wins' });
  await expect(sql(await uploadsSchema())).rejects.toThrow('of its own');
  if (own.includes('TABLE')) await expect(backend().check()).rejects.toThrow('schema.sql');
  const pool = new pg.Pool({ connectionString: url.href, options: '-c search_path=kept,public' });
  onTestFinished(() => pool.end());
  await pool.query(`CREATE SCHEMA kept; ${await uploadsSchema()}`);
  await backend({ pool }).check();
  const answer = await backend({ pool }).store('ann', {
    device: 'd',
    sequence: 1,
    writes: [patch({ n: 2 })],
  });
  expect([answer.refusal, await sql("SELECT n FROM jobs WHERE id = 'a'")]).toEqual([null, [{ n: 2 }]]);
});

test.each([
  "UPDATE jobs SET n = n + 1 WHERE id = 'a'; RETURN NULL",
  "INSERT INTO repairs VALUES ('b'); RETURN NULL; EXCEPTION WHEN unique_violation THEN RETURN NULL",
])('an insert whose trigger stores something else is kept (%#)', async (body) => {
  const { write, send } = await field(
    `${JOBS}; CREATE TABLE repairs (UNIQUE (id)) INHERITS (jobs); INSERT INTO repairs VALUES ('b');
    ${trigger('route', 'BEFORE INSERT', body)}`,
    { conflicts: 'device-wins' },
  );
  expect(await send(write('PUT', 'c', {}))).toContain('you may not make this change');
});

test("an app's own stamp() does not pass for the package's", async () => {
  const { backend } = await field(`${JOBS}; CREATE SCHEMA app;
    CREATE FUNCTION app.stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
    CREATE OR REPLACE TRIGGER stamp BEFORE INSERT OR UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION app.stamp()`);
  await expect(backend().check()).rejects.toThrow('has no stamps');
});

test.each(['PATCH', 'DELETE'])("server-wins keeps a %s that meets two runs' effects", async (op) => {
  const { backend, write, patch } = await field(
    `${JOBS}; ${trigger('tally', 'AFTER UPDATE OF note', "UPDATE jobs SET n = n + 1 WHERE id = 'b'; RETURN NULL")}`,
    { conflicts: 'server-wins' },
  );
  const writes = [patch({ note: 'one' }), patch({ note: 'two' }), write(op, 'b', { n: 50 })];
  const refusals = [];
  for (const [at, write] of writes.entries()) {
    const earlier = Object.fromEntries(writes.slice(0, at).map((_, run) => [`run${run}`, run]));
    const history = { run: `run${at}`, marks: [`mark${at}`], earlier };
    refusals.push(
      (await backend().store('ann', { device: 'd', sequence: at, writes: [write], history })).refusal,
    );
  }
  expect(refusals).toEqual([null, null, 'an earlier change on this device has made the server set n since']);
});

test.each([
  ['a', trigger('revive', 'BEFORE INSERT', 'UPDATE jobs SET note = NEW.note WHERE id = NEW.id; RETURN NULL')],
  [
    'c',
    `CREATE TABLE repairs () INHERITS (jobs); ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
    CREATE POLICY inserts ON jobs FOR INSERT WITH CHECK (true);
    ${trigger('route', 'BEFORE INSERT', 'INSERT INTO repairs VALUES (NEW.*); RETURN NULL')}`,
  ],
])(
  'an insert counts as stored if its trigger revives its row, or stores it unseen (%s)',
  async (id, setup) => {
    const { sql, write, send } = await field(`${JOBS}; ${setup}`, { conflicts: 'device-wins' });
    expect(await send(write('PUT', id, { note: 'new' }))).toBeNull();
    expect(await sql("SELECT id FROM jobs WHERE note = 'new'")).toEqual([{ id }]);
  },
);
