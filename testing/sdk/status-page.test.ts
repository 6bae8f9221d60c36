// The status page in a real browser, on a real cluster.

import { expect, onTestFinished, test } from 'vitest';
import type { Sample } from '../../crates/bucketsync/src/admin/page/types.js';
import { launchChromium } from './support/chromium.ts';
import { NODE_OVER_HTTP } from './support/clients.ts';
import { BUCKET_DEFINITIONS } from './support/source.ts';
import { useCluster } from './support/world.ts';

const { testbed, source, newDevice } = useCluster(BUCKET_DEFINITIONS);

async function open(fragment: string, address = testbed.nodes[0]) {
  const browser = await launchChromium();
  onTestFinished(() => browser.close());
  const page = await browser.newPage();
  const origin = `http://${address}`;
  const surprises: string[] = [];
  page.on('pageerror', (error) => surprises.push(error.message));
  page.on('request', (request) => request.url().startsWith(origin) || surprises.push(request.url()));
  await page.goto(`${origin}/status${fragment}`);
  const text = (selector: string) => expect.poll(() => page.locator(selector).innerText());
  return { page, text, surprises };
}

test('nothing is shown until the right token is given', async () => {
  const { page, text } = await open('#token=guess');
  await text('#sign-in').toContain('the admin token is missing or wrong');
  expect(await page.locator('main').isVisible()).toBe(false);

  const enter = async (token: string) => {
    await page.getByLabel('Admin token').fill(token);
    await page.getByRole('button', { name: 'Open' }).click();
  };
  await enter(`“${await testbed.adminToken()}”`);
  await text('#sign-in').toContain('The token holds "“"');
  await enter(await testbed.adminToken());
  await text('#health').toBe('Healthy');

  await page.getByRole('button', { name: 'Sign out' }).click();
  await page.reload();
  await text('#health').toBe('Signed out');
  expect(await page.locator('main').isVisible()).toBe(false);
});

test('behind a proxy, a read-only token is refused an explanation and stays signed in', async () => {
  const { page, text, surprises } = await open(
    '#token=a-read-only-token',
    await testbed.nginx(testbed.nodes[1]),
  );
  await text('#health').toBe('Healthy');
  await page.getByLabel('User', { exact: true }).fill('ada');
  await page.getByRole('button', { name: 'Explain' }).click();
  await text('#explanation').toContain('this token is read-only');
  await page.waitForResponse(/admin\/status/);
  expect(await page.locator('main').isVisible()).toBe(true);
  expect(surprises).toEqual([]);
});

test('the form sends subscriptions and parameters, and words its errors', async () => {
  const { page, text } = await open(`#token=${await testbed.adminToken()}`);
  await page.getByLabel('User', { exact: true }).fill('ada');
  for (const [label, value, answer] of [
    ['Parameters', '[1]', 'Parameters must be a JSON object'],
    ['Parameters', '{"a": 1}', 'that you gave'],
    ['Subscriptions', 'nope={"id": 1}', 'no stream `nope`'],
  ]) {
    await page.getByLabel(label).fill(value);
    expect(await page.innerText('#explanation')).toBe('');
    await page.getByRole('button', { name: 'Explain' }).click();
    await text('#explanation').toContain(answer);
  }
});

test('the form sends large numbers and spaces just as they were typed', async () => {
  const { page, text } = await open(`#token=${await testbed.adminToken()}`);
  const large = '{"id": 9007199254740993}';
  const fields = {
    User: 'ada ',
    Table: 'todos',
    'Primary key': ' a\n',
    'Other claims': large,
    Parameters: large,
  };
  for (const [label, value] of Object.entries(fields)) {
    await page.getByLabel(label, { exact: label === 'User' }).fill(value);
  }
  await page.getByLabel('Subscriptions').fill(`nope=${large}`);
  const sent = page.waitForRequest(/admin\/explain/);
  await page.getByRole('button', { name: 'Explain' }).click();
  const body = (await sent).postData() ?? '';
  expect(body.split(large)).toHaveLength(4);
  expect(JSON.parse(body)).toMatchObject({ user: 'ada ', key: [' a'] });
  await text('#explanation').toContain('Refused');
});

test("a long bucket name leaves room for the bucket's figures", async () => {
  const { page, text } = await open(`#token=${await testbed.adminToken()}`);
  const list = crypto.randomUUID().repeat(3);
  await source.addTodos(list, 20);
  await text('#biggest').toContain(list);
  for (const width of [1280, 375]) {
    await page.setViewportSize({ width, height: 800 });
    const hidden = await page.locator('#biggest').evaluate((it) => it.scrollWidth - it.clientWidth);
    expect(hidden).toBe(0);
  }
  await testbed.sql('DELETE FROM todos WHERE list_id = $1', list);
});

test('on a phone, no table is cut off, however long the bucket names', async () => {
  const { page, text } = await open(`#token=${await testbed.adminToken()}`);
  await page.setViewportSize({ width: 390, height: 800 });
  const lists = Array.from({ length: 8 }, () => crypto.randomUUID().repeat(3));
  for (const list of lists) await source.addTodos(list, 20);
  await source.grant('cy', lists[7]);
  await expect.poll(() => page.locator('#biggest tr').count()).toBe(9);
  await text('#biggest').toContain(lists[7]);
  expect(await page.locator('#biggest').evaluate((it) => it.scrollHeight - it.clientHeight)).toBe(0);

  const [todo] = await testbed.sql<{ id: string }>('SELECT id FROM todos WHERE list_id = $1', lists[7]);
  await page.getByLabel('Table').fill('todos');
  await page.getByLabel('Primary key').fill(todo.id);
  await page.getByLabel('User', { exact: true }).fill('cy');
  await page.getByRole('button', { name: 'Explain' }).click();
  await text('#explanation').toMatch(/The row's buckets[^]*The user's buckets/);
  const edges = await page
    .locator('#nodes td, #explanation td')
    .evaluateAll((cells) => cells.map((cell) => cell.getBoundingClientRect().right));
  expect(Math.min(...edges)).toBeGreaterThan(0);
  expect(Math.max(...edges)).toBeLessThan(390);

  const hiddenOfTwelveNodes = await page.locator('#nodes').evaluate((nodes) => {
    const row = nodes.querySelector('tr:last-child')!;
    row.after(...Array.from({ length: 9 }, () => row.cloneNode(true)));
    return nodes.scrollHeight - nodes.clientHeight;
  });
  expect(hiddenOfTwelveNodes).toBe(0);
  const hiddenOfLongTable = await page
    .locator('#explanation .scroll')
    .first()
    .evaluate((box) => {
      const row = box.querySelector('tr:last-child')!;
      row.after(...Array.from({ length: 30 }, () => row.cloneNode(true)));
      return box.scrollHeight - box.clientHeight;
    });
  expect(hiddenOfLongTable).toBe(0);
  await page.setViewportSize({ width: 1280, height: 800 });
  const hiddenByLongName = await page.locator('#nodes').evaluate((nodes) => {
    nodes.querySelector('code')!.textContent =
      'field-sync-bucketsync-replica-17.field-sync-bucketsync-nodes.production.svc:7000';
    return nodes.scrollWidth - nodes.clientWidth;
  });
  expect(hiddenByLongName).toBe(0);
  const hiddenInExplanation = await page
    .locator('#explanation .scroll')
    .evaluateAll((all) => all.map((it) => it.scrollWidth - it.clientWidth));
  expect(Math.max(...hiddenInExplanation)).toBe(0);
  await page.setViewportSize({ width: 1024, height: 800 });
  const hidden = await page
    .locator('#nodes, #explanation .scroll')
    .evaluateAll((all) => all.map((it) => it.scrollWidth - it.clientWidth));
  expect(Math.max(...hidden)).toBe(0);
  await testbed.sql('DELETE FROM todos WHERE list_id = ANY ($1)', lists);
});

test('a refresh keeps the selected text, also when its row changes place', async () => {
  const { page, text } = await open(`#token=${await testbed.adminToken()}`);
  const lists = ['overtaken', 'overtaking'];
  await source.addTodos(lists[0], 60);
  await source.addTodos(lists[1], 30);
  const selection = () => page.evaluate(() => getSelection()?.toString());
  await page.locator('#biggest code', { hasText: lists[1] }).selectText();
  await source.addTodos(lists[1], 100);
  await text('#biggest').toMatch(/overtaking[^]*overtaken/);
  expect(await selection()).toContain(lists[1]);

  const name = page.locator('#nodes code').first();
  await name.selectText();
  const selected = await name.innerText();
  for (let i = 0; i < 2; i++) await page.waitForResponse(/admin\/status/);
  expect(await selection()).toBe(selected);
  await testbed.sql('DELETE FROM todos WHERE list_id = ANY ($1)', lists);
});

test('an empty key can be asked about, and signing out clears the question', async () => {
  const { page, text } = await open(`#token=${await testbed.adminToken()}`);
  await page.getByLabel('Table').fill('todos');
  await page.getByRole('button', { name: 'Explain' }).click();
  await text('#explanation').toMatch(/no row with that key|is not a key of/);
  await page.getByRole('button', { name: 'Sign out' }).click();
  expect(await page.locator('[name=table]').inputValue()).toBe('');
});

test('on a phone, health, the leader and the nodes come first, and charts have a scale', async () => {
  const { page, text } = await open(`#token=${await testbed.adminToken()}`);
  await page.setViewportSize({ width: 375, height: 667 });
  await text('#leader').toMatch(/^Leader \S/);
  await text('#nodes tr:nth-child(2)').toContain('leader');
  for (const selector of ['#health', '#leader', '#nodes tr:nth-child(2)']) {
    expect((await page.locator(selector).boundingBox())?.y).toBeLessThan(600);
  }
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(375);
  await text('figure:has-text("Behind the source") .scale').toMatch(/^[\d.]+ m?s\n[\d.]+ m?s\n0$/);
  await text('#facts').toMatch(/Checkpoint\s+\d+\.\d{9}\b/);
});

test("the support desk finds a user's devices, and their text stays text, also on a phone", async () => {
  const [{ user }, markup] = [await source.user(0), '<img src=x onerror=alert(1)>'];
  const [here, away] = [await newDevice(NODE_OVER_HTTP, user), await newDevice(NODE_OVER_HTTP, user, 1)];
  await here.connect({ appMetadata: { version: markup, model: 'W'.repeat(200) } });
  await away.connect({ appMetadata: { version: '4.1' } });
  await Promise.all([here.expectSynced(), away.expectSynced()]);
  await away.app.disconnect();

  const { page, surprises } = await open('#token=the-support-token', testbed.nodes[2]);
  const list = async () => {
    await page.getByRole('button', { name: 'List' }).click();
    await page.locator('#device-list :is(table, .bad)').waitFor();
    return page.innerText('#device-list');
  };
  await page.getByLabel('Of user').fill(user);
  await expect.poll(list).toMatch(/(?=[^]*\baway\b)(?=[^]*\bconnected\b)/);
  expect(await page.innerText('#device-list')).toContain(`version=${markup}`);
  expect(await page.innerText('#device-list')).toMatch(/^As of .*\d:\d\d/);
  expect(await page.locator('img').count()).toBe(0);
  for (const width of [1280, 375]) {
    await page.setViewportSize({ width, height: 800 });
    const edges = await page
      .locator('#device-list td')
      .evaluateAll((cells) => cells.map((cell) => cell.getBoundingClientRect().right));
    expect(Math.max(...edges)).toBeLessThan(width);
  }

  await page.clock.setFixedTime(Date.now() + 400 * 24 * 3600_000);
  expect(await list()).toMatch(/\d s ago|min ago/);

  await page.getByLabel('Hours away').fill('0');
  expect(await page.innerText('#device-list')).toBe('');
  expect(await list()).toContain('version=4.1');
  expect(await page.locator('#device-list tr').count()).toBe(2);
  await testbed.admin(0, 'devices', 'revoke', '--user', user);
  expect(await list()).toContain('revoked, not told yet');
  await page.getByRole('button', { name: 'Sign out' }).click();
  expect(await page.innerHTML('#device-list')).toBe('');
  expect(surprises).toEqual([]);
});

test('a long list of devices comes in pages, and not to a read-only token', async () => {
  const { user } = await source.user(0);
  const headers = {
    Authorization: `Bearer ${await testbed.token(user)}`,
    'Content-Type': 'application/json',
  };
  for (let n = 100; n <= 200; n++) {
    const body = JSON.stringify({ client_id: `tablet-${n}`, raw_data: true });
    const response = await fetch(`http://${testbed.nodes[n % 3]}/sync/stream`, {
      method: 'POST',
      headers,
      body,
    });
    await response.body?.cancel();
  }
  const listed = () => testbed.admin(0, 'devices', 'list', '--user', user);
  await expect.poll(async () => (await listed()).match(/tablet-/g)?.length).toBe(101);

  const { page, text } = await open('#token=the-support-token');
  await page.getByLabel('Of user').fill(user);
  await page.getByRole('button', { name: 'List' }).click();
  await text('#device-list').toMatch(/tablet-100[^]*tablet-199/);
  await page.getByRole('button', { name: 'Next page' }).click();
  await text('#device-list').toContain('tablet-200');
  expect(await page.locator('#device-list :is(tr, button)').count()).toBe(2);

  const reader = await open('#token=a-read-only-token');
  await reader.page.getByRole('button', { name: 'List' }).click();
  await reader.text('#device-list').toContain('this token is read-only');
});

test('a hung node shows how old its figures are, and recovers', async () => {
  const { page, text } = await open(`#token=${await testbed.adminToken()}`);
  await text('#health').toBe('Healthy');
  // The page's own clock is moved, so the limit is exact however busy the machine is.
  await page.clock.install();
  await page.reload();
  await text('#health').toBe('Healthy');
  await testbed.pause(0);
  try {
    await page.waitForRequest(/admin\/status/);
    await page.clock.runFor(3000);
    expect(await page.innerText('#health')).toMatch(/^No answer: figures are \d+ s old$/);
    expect(await page.innerText('#charts')).not.toContain('now');
  } finally {
    await testbed.resume(0);
  }
  await text('#health').toBe('Healthy');
  await text('#charts').toContain('now');
});

test('it follows the cluster, explains a row, and shows data as text', async () => {
  const { page, text, surprises } = await open(`#token=${await testbed.adminToken()}`);
  await text('#health').toBe('Healthy');
  expect(page.url()).not.toContain('token');

  const list = '<img src=x onerror=alert(1)>';
  await source.grant('ada', list);
  await source.addTodos(list, 250);
  await text('#biggest').toMatch(/<img src=x onerror=alert\(1\)>"]\s+250\s/);
  // Rates are of the last second, and the ranking above may have taken five.
  const underWrites = (selector: string) =>
    expect.poll(() => source.rewriteTodos(list).then(() => page.innerText(selector)));
  await underWrites('figure:has-text("Ingest") b.first').toMatch(/^[1-9]/);
  await underWrites('#busiest').toContain(list);

  const [todo] = await testbed.sql<{ id: string }>('SELECT id FROM todos LIMIT 1');
  await page.getByLabel('Table').fill('todos');
  await page.getByLabel('Primary key').fill(todo.id);
  for (const [user, verdict] of [
    ['ada', 'The user gets the row through by_list'],
    ['bo', "The user has none of the row's buckets."],
  ]) {
    await page.getByLabel('User', { exact: true }).fill(user);
    await page.getByRole('button', { name: 'Explain' }).click();
    await text('#explanation').toContain(verdict);
  }
  expect(await page.locator('img').count()).toBe(0);

  // Only the leader counts changes, and its death must not take them out of the charts.
  const leader = await testbed.leader();
  const survivor = leader === 0 ? 1 : 0;
  const history = async () => {
    const headers = { Authorization: 'Bearer a-read-only-token' };
    const response = await fetch(`http://${testbed.nodes[survivor]}/admin/status?detail=true`, { headers });
    return ((await response.json()) as { history: Sample[] }).history;
  };
  await expect.poll(async () => (await history()).some(({ changes }) => changes)).toBe(true);
  const before = await history();
  const other = await open('#token=a-read-only-token', testbed.nodes[survivor]);
  await testbed.kill(leader);
  await other.text('#problems').toContain('does not answer');
  await other.text('#nodes').toContain('down');
  expect((await history()).slice(0, before.length)).toEqual(before);
  await testbed.kill(survivor);
  await other.text('#health').toMatch(/^No answer: figures are/);
  expect(surprises).toEqual([]);
});
