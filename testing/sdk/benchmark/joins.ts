// What rows cost that are granted through a parent or one by one, joined at ingest and not. See docs/performance.md.

import { once } from 'node:events';
import { readdirSync, readFileSync } from 'node:fs';
import { request, type IncomingMessage } from 'node:http';
import { createInterface } from 'node:readline';
import { afterAll, expect, onTestFinished, test } from 'vitest';
import { CLIENTS } from '../support/clients.ts';
import { Testbed } from '../support/testbed.ts';

const PARENTS = Number(process.env.PARENTS ?? 100_000);
const CREWS = 'SELECT crew FROM members WHERE who = auth.user_id()';
const CONDITIONS = {
  copied: `crew IN (${CREWS})`,
  parent: `list_id IN (SELECT id FROM orders WHERE open AND crew IN (${CREWS}))`,
  shared: 'id IN (SELECT todo FROM shares WHERE who = auth.user_id())',
  childOfShare: 'list_id IN (SELECT list FROM list_shares WHERE who = auth.user_id())',
  timedShare: 'id IN (SELECT todo FROM shares WHERE who = auth.user_id() AND until > now())',
  timedParent: `list_id IN (SELECT id FROM orders WHERE until > now() AND crew IN (${CREWS}))`,
  hourlyParent: `list_id IN (SELECT id FROM orders WHERE hour > now() AND crew IN (${CREWS}))`,
  chain: `list_id IN (SELECT ref FROM visits WHERE ord IN (SELECT ref FROM orders WHERE crew IN (${CREWS})))`,
  array: 'list_id IN (SELECT id FROM orders WHERE auth.user_id() = ANY(watchers))',
};
/** What the forms after `shared` read. */
const MORE = `
  ALTER TABLE orders ADD ref uuid, ADD until timestamptz, ADD hour timestamptz, ADD watchers text[];
  UPDATE orders SET ref = id, until = now() + interval '1 hour' + random() * interval '90 days',
    hour = date_trunc('hour', now() + interval '2 hours' + random() * interval '2 days'), watchers = ARRAY['boss', crew::text];
  ALTER TABLE shares ADD until timestamptz DEFAULT now() + interval '1 hour' + random() * interval '90 days';
  CREATE TABLE list_shares AS SELECT 'boss' AS who, id AS list FROM orders;
  CREATE TABLE visits AS SELECT id, id AS ref, id AS ord FROM orders;
  ALTER TABLE list_shares ADD PRIMARY KEY (who, list); ALTER TABLE visits ADD PRIMARY KEY (id);`;
const FORMS = [
  ['copied', false],
  ['parent', true],
  ['shared', true],
] as const;
type Form = keyof typeof CONDITIONS;
const MORE_FORMS = (Object.keys(CONDITIONS) as Form[]).slice(FORMS.length);
type Position = { name: string; after: string };

const lines: string[] = [];
afterAll(() => {
  console.log(lines.join('\n'));
});

/** The boss may read every row. */
async function start(form: Form, isJoined: boolean, parents: number, rows: number) {
  const testbed = new Testbed();
  onTestFinished(() => testbed.stop());
  await testbed.createSource(`
    CREATE TABLE members (who text, crew int, PRIMARY KEY (who, crew));
    CREATE TABLE orders (id uuid PRIMARY KEY, crew int, open bool);
    CREATE TABLE todos (id uuid PRIMARY KEY, list_id uuid, crew int, title text);
    CREATE TABLE shares (who text, todo uuid, PRIMARY KEY (who, todo));
    INSERT INTO members SELECT 'boss', generate_series(0, 9);
    INSERT INTO orders SELECT md5(n::text)::uuid, n % 10, true FROM generate_series(0, ${parents - 1}) n;
    INSERT INTO todos SELECT gen_random_uuid(), md5((n % ${parents})::text)::uuid, n % 10,
      md5(random()::text) || repeat(' checked and signed', 9) FROM generate_series(1, ${rows}) n;
    INSERT INTO shares SELECT 'boss', id FROM todos;
    ${MORE_FORMS.includes(form) ? MORE : ''}
    CREATE PUBLICATION powersync FOR ALL TABLES; ANALYZE`);
  const query = `SELECT * FROM todos WHERE ${CONDITIONS[form]}`;
  const stream = { auto_subscribe: true, join_at_ingest: isJoined, query };
  await testbed.startCluster(JSON.stringify({ config: { edition: 3 }, streams: { stream } }));
  return testbed;
}

/** Of all three nodes. */
function cpuSeconds(testbed: Testbed) {
  const tasks = readdirSync(`/proc/${testbed.pid}/task`);
  const children = tasks.flatMap((task) =>
    readFileSync(`/proc/${testbed.pid}/task/${task}/children`, 'utf8').split(' '),
  );
  const stats = children.filter(Boolean).map((pid) => readFileSync(`/proc/${pid}/stat`, 'utf8').split(' '));
  const nodes = stats.filter((fields) => fields[1].includes('bucketsync'));
  expect(nodes).toHaveLength(3);
  return nodes.reduce((sum, fields) => sum + Number(fields[13]) + Number(fields[14]), 0) / 100;
}

/** Reads up to a complete checkpoint, with no compression. */
async function sync(node: string, token: string, buckets: Position[]) {
  const options = { method: 'POST', headers: { authorization: `Token ${token}` }, agent: false };
  const sent = request(`http://${node}/sync/stream`, options).end(
    JSON.stringify({ buckets, raw_data: true }),
  );
  const [reply] = (await once(sent, 'response')) as [IncomingMessage];
  const [{ socket }, positions] = [reply, new Map<string, string>()];
  let puts = 0;
  for await (const line of createInterface(reply)) {
    if (line.includes('"checkpoint_complete"')) break;
    const { data } = JSON.parse(line) as {
      data?: { bucket: string; next_after: string; data: { op: string }[] };
    };
    if (data) positions.set(data.bucket, data.next_after);
    puts += data?.data.filter(({ op }) => op === 'PUT').length ?? 0;
  }
  reply.on('error', () => undefined).destroy();
  return { puts, bytes: socket.bytesRead, buckets: [...positions].map(([name, after]) => ({ name, after })) };
}

test.for([...FORMS, ...MORE_FORMS.map((form) => [form, true] as const), ['parent', false] as const])(
  'the first sync of 6,000 rows: %s, %s',
  async ([form, isJoined]) => {
    const testbed = await start(form, isJoined, 6000, 6000);
    const [client, token] = [CLIENTS[0], await testbed.token('boss')];
    const credentials = () => Promise.resolve({ endpoint: `http://${testbed.nodes[0]}`, token });
    const times = [];
    for (let run = 0; run < (form === 'parent' && !isJoined ? 1 : 5); run++) {
      const surroundings = { browser: () => Promise.reject(new Error()), certificates: testbed.certificates };
      const app = await client.launch({ credentials, upload: async () => {} }, surroundings);
      await app.query('SELECT 1');
      const began = performance.now();
      await app.connect({ transport: client.transport });
      await expect.poll(async () => (await app.status())?.hasSynced, { interval: 2 }).toBe(true);
      times.push(Math.round(performance.now() - began));
      const rows = 'SELECT id, title FROM todos ORDER BY id';
      expect(await app.query(rows)).toEqual(await testbed.sql(rows));
      await app.close();
    }
    lines.push(
      `${client.name}, ${form}, joined ${isJoined}: ${times.toSorted((a, b) => a - b).join(' ')} ms`,
    );
  },
);

test.for(FORMS)('a user with many parents: %s', async ([form, isJoined]) => {
  const rows = 1.5 * PARENTS;
  const testbed = await start(form, isJoined, PARENTS, rows);
  const [[node], token, figures] = [
    testbed.nodes,
    await testbed.token('boss'),
    [`copy ${cpuSeconds(testbed)} s`],
  ];
  const spend = async (work: () => Promise<unknown>) => {
    const before = cpuSeconds(testbed);
    await work();
    return cpuSeconds(testbed) - before;
  };
  const { puts, buckets } = await sync(node, token, []);
  expect(puts).toBe(rows);
  const reconnects = await spend(async () => {
    for (let nth = 0; nth < 1000; nth++) expect((await sync(node, token, buckets)).puts).toBe(0);
  });
  figures.push(`reconnect ${reconnects.toFixed(2)} ms and ${(await sync(node, token, buckets)).bytes} bytes`);
  const changes = {
    edit: 'UPDATE todos SET title = reverse(title)',
    move: {
      copied: 'UPDATE todos SET crew = 10',
      parent: 'UPDATE orders SET crew = 10',
      shared: "UPDATE shares SET who = 'another'",
    }[form],
  };
  for (const [name, change] of Object.entries(changes)) {
    const cpu = await spend(async () => {
      await testbed.sql(change);
      // It is answered once every earlier commit is published.
      const headers = { authorization: `Token ${token}` };
      expect((await fetch(`http://${node}/write-checkpoint2.json?client_id=1`, { headers })).ok).toBe(true);
    });
    figures.push(`${name} ${cpu.toFixed(2)} s`);
  }
  expect((await sync(node, token, [])).puts).toBe(0);
  lines.push(`${form}, the nodes' CPU: ${figures.join(', ')}`);
});
