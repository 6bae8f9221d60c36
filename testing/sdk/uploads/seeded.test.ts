// Draws a table, and then what devices and an office do to it, and compares Postgres with a serial model at every step.
// The devices are the Node SDK, and sync from a real cluster. `SEEDS=7,8` runs other seeds.

import { once } from 'node:events';
import { cp, mkdtemp, rm } from 'node:fs/promises';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { column, PowerSyncDatabase, Schema, Table } from '@powersync/node';
import { Uploads, withClaims } from 'bucketsync-uploads/backend';
import { uploadTo } from 'bucketsync-uploads/device';
import { afterAll, beforeAll, test } from 'vitest';
import { uploadsSchema } from '../support/example-schema.ts';
import { Testbed } from '../support/testbed.ts';
import { copyOf, Model, type Change, type Rows, type Shape, type Values, type Write } from './model.ts';
import { COLUMNS, DEFINITIONS, ENCODINGS, SAMPLES_TABLE, SELECTED, TYPES } from './samples.ts';

const SEEDS = process.env.SEEDS?.split(',').map(Number) ?? [1, 2, 3, 4, 5, 6, 7, 8, 9];
const STEPS = 120;
const SAMPLE_IDS = ['0', '1', '2'];

/** Lehmer's generator. */
function chooser(seed: number) {
  let state = seed * 7919 + 1;
  return <T>(choices: readonly T[]) => {
    for (let turn = 0; turn < 3; turn++) state = (state * 48271) % 2147483647;
    return choices[state % choices.length];
  };
}

/** Any nine seeds in a row have every rule with every layout. */
function plan(seed: number) {
  const pick = chooser(seed);
  const rule = (['refuse', 'server-wins', 'device-wins'] as const)[seed % 3];
  const layout = ['plain', 'partitioned', 'inherited'][Math.floor(seed / 3) % 3];
  const shape: Shape = { rule, touches: pick([true, false]), softDeletes: pick([true, false]) };
  const table = `jobs${seed}`;
  const home = layout === 'inherited' ? `${table}_child` : table;
  const trigger = (name: string, when: string, call: string) =>
    [...new Set([table, home])]
      .map((it) => `CREATE TRIGGER ${name} BEFORE ${when} ON ${it} FOR EACH ROW EXECUTE FUNCTION ${call}`)
      .join(';');
  const columns = `id text, region text NOT NULL, grade text CHECK (grade <> 'bad'), touched timestamptz,
    deleted_at timestamptz, stamps jsonb, ${DEFINITIONS}`;
  const statements = [
    layout === 'partitioned'
      ? `CREATE TABLE ${table} (${columns}, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
         CREATE TABLE ${table}_north PARTITION OF ${table} FOR VALUES IN ('north');
         CREATE TABLE ${table}_rest PARTITION OF ${table} DEFAULT`
      : `CREATE TABLE ${table} (${columns}, PRIMARY KEY (id))`,
    layout === 'inherited' && `CREATE TABLE ${home} (PRIMARY KEY (id)) INHERITS (${table})`,
    trigger('stamp', 'INSERT OR UPDATE', 'stamp()'),
    shape.touches && trigger('note_time', 'UPDATE', 'touch()'),
    // A row that moves to another partition is deleted from the first, so such a table can have no soft deletes.
    (shape.softDeletes &&= layout !== 'partitioned') && trigger('hide', 'DELETE', 'hide()'),
    pick([true, false]) && trigger('z_skip', 'UPDATE', 'suppress_redundant_updates_trigger()'),
  ];
  return { seed, pick, shape, table, home, sql: statements.filter(Boolean).join(';') };
}

const plans = SEEDS.map(plan);
const testbed = new Testbed();

beforeAll(async () => {
  await testbed.createSource(`${await uploadsSchema()}; ${TYPES}; ${SAMPLES_TABLE};
    CREATE TABLE marks (id text PRIMARY KEY, n int);
    CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN NEW.touched := clock_timestamp(); RETURN NEW; END $$;
    CREATE FUNCTION hide() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      EXECUTE format('UPDATE %I SET deleted_at = clock_timestamp() WHERE id = $1', TG_TABLE_NAME) USING OLD.id;
      RETURN NULL; END $$;
    ${plans.map(({ sql }) => sql).join(';')};
    CREATE ROLE app_user; GRANT ALL ON ${plans.map(({ table, home }) => `${table}, ${home}`).join()} TO app_user;
    CREATE PUBLICATION powersync FOR ALL TABLES WITH (publish_via_partition_root)`);
  const queries = [
    `SELECT id, ${SELECTED} FROM samples`,
    'SELECT id, n FROM marks WHERE id = auth.user_id()',
    ...plans.map(
      ({ table }) =>
        `SELECT id, region, grade, stamps, ${SELECTED} FROM ${table} WHERE deleted_at IS NULL AND auth.user_id() = '${table}'`,
    ),
  ];
  const streams = queries.map((query, at) => [`s${at}`, { auto_subscribe: true, query }] as const);
  await testbed.startCluster(
    JSON.stringify({ config: { edition: 3 }, streams: Object.fromEntries(streams) }),
  );
});
afterAll(() => testbed.stop());

const NUMBERS: Record<string, typeof column.integer | undefined> = {
  ...{ done: column.integer, serial: column.integer },
  ...{ ratio: column.real, level: column.real },
};

interface Phone {
  db: PowerSyncDatabase;
  folder: string;
  client: object;
  synced: Rows;
  earlier: Set<Change>;
  shown: Map<string, Values>;
  queue: Write[];
}

test.concurrent.for(plans)('seed $seed', async ({ pick, shape, table, home }, { expect, onTestFinished }) => {
  const [user, model, story] = [table, new Model(shape), [] as string[]];
  const uploads = new Uploads({
    pool: testbed.postgres,
    actAs: withClaims('app_user'),
    tables: { [table]: { conflicts: shape.rule, encodings: ENCODINGS } },
  });
  await uploads.check();

  let losesReply = false;
  const server = createServer((request, response) => {
    uploads.receive(user, request).then(
      (outcome) => (losesReply ? response.destroy() : response.end(JSON.stringify(outcome))),
      (error) => response.writeHead(500).end(void story.push(String(error))),
    );
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  const root = await mkdtemp(join(tmpdir(), 'bucketsync-uploads-'));
  const phones: Phone[] = [];
  onTestFinished(async ({ task }) => {
    if (task.result?.state === 'fail') console.error(table, shape, story.join('\n'));
    server.close();
    await Promise.all(phones.map(({ db }) => db.close()));
    await rm(root, { recursive: true });
  });

  const told: number[] = [];
  const uploadData = uploadTo(`http://127.0.0.1:${(server.address() as AddressInfo).port}`, {
    timeoutMs: 120_000,
    onRefused: ({ entries, reason }) => (story.push(reason), told.push(entries.length)),
  });
  const typed = Object.fromEntries(COLUMNS.map((name) => [name, NUMBERS[name] ?? column.text]));
  const schema = new Schema({
    samples: new Table(typed),
    marks: new Table({ n: column.integer }),
    [table]: new Table(
      { ...typed, region: column.text, grade: column.text, stamps: column.text },
      { trackPrevious: { columns: ['stamps'] } },
    ),
  });
  async function open(dbLocation: string) {
    const db = new PowerSyncDatabase({
      schema,
      database: { dbFilename: 'app.db', dbLocation, readWorkerCount: 1 },
    });
    await db.init();
    return db;
  }

  // Edits keep to a few columns, so that they meet. Inserts write every type.
  const edited = ['region', 'grade', pick(COLUMNS), pick(COLUMNS)];
  const valuesOf = (name: string, mayBeBad: boolean) =>
    ({ region: ['north', 'south'], grade: ['a', 'b', 'c', ...(mayBeBad ? ['bad'] : [])] })[name] ??
    SAMPLE_IDS;
  const sqlOf = (name: string, value: unknown) =>
    COLUMNS.includes(name)
      ? `(SELECT "${name}" FROM samples WHERE id = '${String(value)}')`
      : `'${String(value)}'`;
  const assignments = (data: Values) =>
    Object.entries(data)
      .map(([name, value]) => `"${name}" = ${sqlOf(name, value)}`)
      .join();
  let ids = 0;
  function newRow(into: string, mayBeBad: boolean) {
    const id = `row${ids++}`;
    const data = Object.fromEntries(
      ['region', 'grade', ...COLUMNS].map((it) => [it, pick(valuesOf(it, mayBeBad))]),
    );
    const values = Object.entries(data).map(([name, value]) => sqlOf(name, value));
    return {
      id,
      data,
      sql: `INSERT INTO ${into} (id, "${Object.keys(data).join('","')}") VALUES ('${id}', ${values.join()})`,
    };
  }

  function drawWrite({ shown }: Phone): [Write, string] {
    const op =
      shown.size === 0 ? 'PUT' : pick(['PUT', 'DELETE', ...Array<'PATCH'>(6).fill('PATCH')] as const);
    if (op === 'PUT') {
      const { id, data, sql } = newRow(table, true);
      shown.set(id, data);
      return [{ op, id, data }, sql];
    }
    const id = pick([...shown.keys()].slice(0, 3));
    if (op === 'DELETE')
      return (shown.delete(id), [{ op, id, data: {} }, `DELETE FROM ${table} WHERE id = '${id}'`]);
    const other = (name: string) => pick(valuesOf(name, true).filter((it) => it !== shown.get(id)![name]));
    const data = Object.fromEntries([pick(edited), pick(edited)].map((name) => [name, other(name)]));
    shown.set(id, { ...shown.get(id), ...data });
    return [{ op, id, data }, `UPDATE ${table} SET ${assignments(data)} WHERE id = '${id}'`];
  }

  async function write(phone: Phone) {
    // After a failed statement, the SDK joins the next transaction to this one.
    const catchesError = pick([true, false, false]);
    await phone.db.writeTransaction(async (transaction) => {
      const taken = `INSERT INTO samples (id) VALUES ('1')`;
      if (catchesError) await expect(transaction.execute(taken)).rejects.toThrow('UNIQUE');
      for (let left = pick([1, 1, 2, 3]); left > 0; left--) {
        const [write, sql] = drawWrite(phone);
        story.push(`  ${write.op} ${write.id} ${JSON.stringify(write.data, edited)}`);
        phone.queue.push(write);
        await transaction.execute(sql);
      }
    });
  }

  async function upload(phone: Phone, isLost = false) {
    const { db, queue, client, synced } = phone;
    if (queue.length === 0) return;
    const writes = queue.slice(0, (await db.getNextCrudTransaction())!.crud.length);
    if (!queue[0].answer)
      model.receive({ writes, client, synced, earlier: new Set(phone.earlier), isRefused: false, later: [] });
    losesReply = isLost;
    if (isLost) return expect(uploadData(db)).rejects.toThrow('cannot be reached');
    await uploadData(db);
    const answer = queue[0].answer!;
    const answered = queue.splice(0, writes.filter((it) => it.answer === answer).length);
    expect(told.splice(0)).toEqual(answer.isRefused ? [answered.length] : []);
    for (const write of answered) phone.earlier.add(write);
    expect((await db.getUploadQueueStats()).count).toBe(queue.length);
  }

  let marks = 0;
  async function sync(phone: Phone) {
    while (phone.queue.length > 0) await upload(phone);
    await testbed.sql(
      'INSERT INTO marks VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = $2',
      user,
      ++marks,
    );
    await phone.db.connect(
      { fetchCredentials: () => Promise.resolve(credentials), uploadData },
      { retryDelayMs: 100 },
    );
    await expect.poll(() => phone.db.getAll('SELECT n FROM marks')).toEqual([{ n: marks }]);
    await phone.db.disconnect();
    const live = [...model.rows].filter(([, cells]) => !cells.deleted_at);
    const values = (cells: (typeof live)[0][1]) =>
      Object.entries(cells).map(([name, it]) => [name, it.value] as const);
    phone.shown = new Map(live.map(([id, cells]) => [id, Object.fromEntries(values(cells))]));
    [phone.synced, phone.earlier] = [copyOf(model.rows), new Set()];
  }

  /** Restores a backup of one phone in the place of another, or of itself. Its first owner may go on too. */
  async function restore(from: Phone) {
    const folder = await mkdtemp(join(root, 'phone-'));
    await from.db.close();
    await cp(from.folder, folder, { recursive: true });
    from.db = await open(from.folder);
    const copied = { earlier: new Set(from.earlier), shown: new Map(from.shown), queue: [...from.queue] };
    const [replaced] = phones.splice(pick([0, 1, 2]), 1, {
      ...from,
      ...copied,
      db: await open(folder),
      folder,
    });
    await replaced.db.close();
  }

  async function officeInserts() {
    const { id, data, sql } = newRow(home, false);
    model.insert(id, data, {});
    await testbed.sql(sql);
  }

  async function officeEdits() {
    const live = [...model.rows.keys()].filter((id) => !model.rows.get(id)!.deleted_at);
    if (live.length < 2) return officeInserts();
    const [id, name] = [pick(live.slice(0, 3)), pick([...edited, ...edited, 'the row'])];
    const data = { [name]: pick(valuesOf(name, false)) };
    story.push(`  ${id} ${JSON.stringify(data)}`);
    if (name === 'the row') model.delete(id, {});
    else model.update(id, data, {});
    await testbed.sql(
      `${name === 'the row' ? `DELETE FROM ${table}` : `UPDATE ${table} SET ${assignments(data)}`} WHERE id = '${id}'`,
    );
  }

  async function officeRetries() {
    if (model.kept.length === 0) return;
    const at = pick([...model.kept.keys()]);
    const { refusal } = await uploads.applyAgain((await uploads.refused({ user }))[at].id, { by: 'office' });
    expect(refusal === null, String(refusal)).toBe(model.applyAgain(at));
  }

  /** To the uploads, a tenant's move is a copy of its rows by inserts that keep their stamps. */
  const move = () =>
    testbed.sql(`
      CREATE TEMPORARY TABLE moving ON COMMIT DROP AS TABLE ${table};
      SET LOCAL session_replication_role = replica; DELETE FROM ${table}; SET LOCAL session_replication_role = origin;
      SET LOCAL app.keep_stamps = on; INSERT INTO ${home} TABLE moving`);

  async function compare() {
    const sampleOf = (name: string) =>
      `coalesce((SELECT id FROM samples WHERE "${name}"::text IS NOT DISTINCT FROM job."${name}"::text), job."${name}"::text) AS "${name}"`;
    const rows = await testbed.sql<Values>(
      `SELECT id, region, grade, deleted_at IS NOT NULL AS hidden, ${COLUMNS.map(sampleOf).join()} FROM ${table} AS job ORDER BY substr(id, 4)::int`,
    );
    const due = [...model.rows].map(([id, cells]) => ({
      id,
      hidden: 'deleted_at' in cells,
      ...Object.fromEntries(['region', 'grade', ...COLUMNS].map((name) => [name, cells[name].value])),
    }));
    expect(rows).toEqual(due.sort((a, b) => Number(a.id.slice(3)) - Number(b.id.slice(3))));
    const outline = (writes: { op: string; id: string }[]) => writes.map(({ op, id }) => `${op} ${id}`);
    expect((await uploads.refused({ user })).map(({ upload }) => outline(upload.writes))).toEqual(
      model.kept.map(({ writes }) => outline(writes)),
    );
  }

  const credentials = { endpoint: `http://${testbed.nodes[0]}`, token: await testbed.token(user) };
  for (let left = 3; left > 0; left--) {
    await officeInserts();
    const folder = await mkdtemp(join(root, 'phone-'));
    const empty = {
      synced: new Map(),
      earlier: new Set<Change>(),
      shown: new Map(),
      queue: [],
    };
    const phone: Phone = { ...empty, db: await open(folder), folder, client: {} };
    phones.push(phone);
    // Until its first upload, a phone's copies cannot tell equal writes apart.
    for (const step of [sync, write, upload]) await step(phone);
  }

  const loseReply = (phone: Phone) => upload(phone, true);
  const weights = [
    [write, 8],
    [upload, 6],
    [loseReply, 3],
    [officeEdits, 4],
    [sync, 2],
    [officeRetries, 2],
    [restore, 2],
    [move, 1],
  ] as const;
  const steps = weights.flatMap(([step, weight]) =>
    Array<(phone: Phone) => Promise<unknown>>(weight).fill(step),
  );
  for (let left = STEPS; left > 0; left--) {
    const [step, at] = [pick(steps), pick([0, 1, 2])];
    story.push(`${step.name} ${at}`);
    await step(phones[at]);
    await compare();
  }
  for (const phone of phones) await sync(phone);
  await compare();
});
