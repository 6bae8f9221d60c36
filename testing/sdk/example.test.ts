// Runs examples/browser as its README does, with the example's own config files.

import { spawn } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { once } from 'node:events';
import { mkdtemp, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { Uploads } from 'bucketsync-uploads/backend';
import { build, preview } from 'vite';
import { expect, onTestFinished, test, vi } from 'vitest';
import { RULES } from '../../examples/browser/backend/routes.ts';
import { launchChromium } from './support/chromium.ts';
import { exampleSchema } from './support/example-schema.ts';
import { BUCKETSYNC, Testbed } from './support/testbed.ts';

const root = resolve(import.meta.dirname, '../../examples/browser');

async function startNode(address: string) {
  const dataDir = await mkdtemp(join(tmpdir(), 'bucketsync-example-'));
  const args = ['serve', '--config', 'setup/service.yaml', '--data-dir', dataDir, '--listen', address];
  const node = spawn(BUCKETSYNC, args, { cwd: root, stdio: 'inherit' });
  const exited = once(node, 'exit');
  onTestFinished(async () => {
    node.kill('SIGKILL');
    await exited;
    await rm(dataDir, { recursive: true });
  });
  return node;
}

async function startExample() {
  const testbed = new Testbed();
  onTestFinished(() => testbed.stop());
  await testbed.createSource(await exampleSchema());
  const [nodeAddress, siteAddress] = [await testbed.freeAddress(), await testbed.freeAddress()];
  const [syncLink, siteLink] = [await testbed.link(nodeAddress), await testbed.link(siteAddress)];

  vi.stubEnv('PS_DATABASE_URL', testbed.postgresUrl);
  vi.stubEnv('PS_TOKEN_KEY', randomBytes(32).toString('base64url'));
  vi.stubEnv('BUCKETSYNC_URL', syncLink.url);
  const node = await startNode(nodeAddress);
  await build({ root, logLevel: 'error' });
  const site = await preview({ root, preview: { port: Number(siteAddress.split(':')[1]) } });
  onTestFinished(() => site.close());

  const browser = await launchChromium();
  onTestFinished(() => browser.close());
  const page = await browser.newPage();
  const titles = () => page.locator('li span').allTextContents();
  const status = () => page.getByRole('status').textContent();

  const logged: string[] = [];
  page.on('console', (message) => logged.push(message.text()));

  await expect.poll(async () => (await fetch(`${syncLink.url}/probes/readiness`)).ok).toBe(true);
  return { testbed, browser, node, syncLink, siteLink, page, titles, status, logged };
}

test('the example opens offline, takes edits, catches up, and shows a failing upload', async () => {
  const { testbed, syncLink, siteLink, page, titles, status, logged } = await startExample();
  await page.goto(siteLink.url);
  await expect.poll(titles).toEqual(['Pole 4417: cracked crossarm', 'Substation 12: transformer oil level']);
  await page.evaluate(async () => void (await navigator.serviceWorker.ready));

  await Promise.all([syncLink.goOffline(), siteLink.goOffline()]);
  await page.reload();
  await page.getByLabel('Pole 4417').check();
  await page.getByLabel('New inspection').fill('Valve <b>7</b>');
  await page.getByRole('button', { name: 'Add' }).click();
  await expect.poll(status).toBe('Offline, 2 to upload');
  expect(logged.filter((line) => line.startsWith('snapshot'))).toEqual([
    'snapshot: saved',
    'snapshot: exists',
  ]);
  await testbed.sql("UPDATE inspections SET title = 'Substation 12: cleared' WHERE title LIKE 'Substation%'");

  await Promise.all([syncLink.goOnline(), siteLink.goOnline()]);
  const expected = [
    { title: 'Pole 4417: cracked crossarm', done: true },
    { title: 'Substation 12: cleared', done: false },
    { title: 'Valve <b>7</b>', done: false },
  ];
  await expect.poll(titles).toEqual(expected.map(({ title }) => title));
  await expect.poll(status).toBe('Up to date');
  expect(await page.getByLabel('Pole 4417').isChecked()).toBe(true);
  expect(await testbed.sql("SELECT title, done FROM inspections WHERE crew = 'north' ORDER BY 1")).toEqual(
    expected,
  );

  await testbed.sql(`
    CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE disk_full; END $$;
    CREATE TRIGGER failing BEFORE UPDATE ON inspections EXECUTE FUNCTION fail()`);
  const checkbox = page.getByLabel('Substation 12');
  await checkbox.press('Space');
  await expect.poll(status).toBe('Upload failing, 1 to upload');
  expect(await page.getByRole('alert').textContent()).toBe(
    'Your changes are kept, and will be sent again: the server has a problem at the moment',
  );
  await testbed.sql('DROP TRIGGER failing ON inspections');
  await expect.poll(status).toBe('Up to date');
  expect(await checkbox.isChecked()).toBe(true);
  expect(await checkbox.evaluate((element) => element === document.activeElement)).toBe(true);

  // A double click whose second half lands after the list has closed up.
  await page.getByRole('button', { name: 'Delete' }).first().click();
  await expect.poll(titles).toHaveLength(2);
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await page.getByLabel('New inspection').fill('Weir 2');
  await page.getByRole('button', { name: 'Add' }).click();
  await expect.poll(titles).toEqual(['Substation 12: cleared', 'Valve <b>7</b>', 'Weir 2']);
});

test('an entry that is typed while the example opens is kept, and it then opens offline', async () => {
  const { testbed, node, syncLink, siteLink, page, titles, status } = await startExample();
  // The first visit now waits for its snapshot.
  node.kill('SIGSTOP');
  await page.goto(siteLink.url);
  await page.getByLabel('New inspection').fill('Early bird');
  await page.getByRole('button', { name: 'Add' }).dblclick();
  node.kill('SIGCONT');
  await expect.poll(titles).toHaveLength(3);
  await expect.poll(status).toBe('Up to date');
  expect(await testbed.sql("SELECT FROM inspections WHERE title = 'Early bird'")).toHaveLength(1);
  expect(page.url()).toBe(`${siteLink.url}/`);

  await page.evaluate(async () => void (await navigator.serviceWorker.ready));
  await Promise.all([syncLink.goOffline(), siteLink.goOffline()]);
  await page.goto(`${siteLink.url}/?from=bookmark`);
  await expect.poll(titles).toContain('Early bird');
});

test('entries that are typed while the example opens stay apart, and outlast a reload', async () => {
  const { testbed, node, siteLink, page, status } = await startExample();
  node.kill('SIGSTOP');
  await page.goto(siteLink.url);
  for (const titles of [['early one', 'early two'], ['early three']]) {
    await page.reload();
    await expect.poll(() => page.getByRole('button', { name: 'Add' }).isEnabled()).toBe(true);
    for (const title of titles) await page.getByLabel('New inspection').pressSequentially(`${title}\n`);
  }
  node.kill('SIGCONT');
  await expect.poll(status).toBe('Up to date');
  await expect
    .poll(() => testbed.sql("SELECT title FROM inspections WHERE title LIKE 'early%' ORDER BY 1"))
    .toEqual(['early one', 'early three', 'early two'].map((title) => ({ title })));
});

test('the example takes no entry before its script has loaded', async () => {
  const { testbed, siteLink, page, status } = await startExample();
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  await page.route('**/*.js', (route) => released.then(() => route.continue()));
  await page.goto(siteLink.url, { waitUntil: 'commit' });
  const field = page.getByLabel('New inspection');
  await field.pressSequentially('early one\n');
  release();
  await expect.poll(status).toBe('Up to date');
  await field.pressSequentially('early two\n');
  await expect
    .poll(() => testbed.sql("SELECT title FROM inspections WHERE title LIKE 'early%'"))
    .toEqual([{ title: 'early two' }]);
});

test('a write that Postgres refuses blocks nothing, and a node that hangs is noticed', async () => {
  const { testbed, node, siteLink, page, titles, status } = await startExample();
  await testbed.sql("ALTER TABLE inspections ADD CONSTRAINT polite CHECK (title <> 'Darn')");
  await page.goto(siteLink.url);
  await expect.poll(status).toBe('Up to date');
  for (const title of ['Darn', 'Valve 8']) {
    await page.getByLabel('New inspection').fill(title);
    await page.getByRole('button', { name: 'Add' }).click();
  }
  await testbed.sql("DELETE FROM inspections WHERE title LIKE 'Substation%'");
  await expect.poll(titles).toEqual(['Pole 4417: cracked crossarm', 'Valve 8']);
  await page.reload();
  await expect
    .poll(() => page.locator('#refused li').allTextContents())
    .toEqual(['Darn: one of its values is not allowed. The office has your change.']);
  await page.getByRole('button', { name: 'Dismiss' }).click();
  await expect.poll(() => page.locator('#refused').isVisible()).toBe(false);

  await expect.poll(status).toBe('Up to date');
  node.kill('SIGSTOP');
  await expect.poll(status).toBe('Offline');
  node.kill('SIGCONT');
  await expect.poll(status).toBe('Up to date');
});

test('an offline edit merges with a newer one, and a deletion of what has changed is refused', async () => {
  const { testbed, syncLink, siteLink, page, titles, status } = await startExample();
  await page.goto(siteLink.url);
  await expect.poll(status).toBe('Up to date');
  await Promise.all([syncLink.goOffline(), siteLink.goOffline()]);
  await page.getByLabel('Pole 4417').check();
  await page.getByRole('button', { name: 'Delete' }).last().click();
  await expect.poll(status).toBe('Offline, 2 to upload');
  await testbed.sql("UPDATE inspections SET title = left(title, 4) || ': urgent' WHERE crew = 'north'");

  await Promise.all([syncLink.goOnline(), siteLink.goOnline()]);
  await expect.poll(titles).toEqual(['Pole: urgent', 'Subs: urgent']);
  expect(await testbed.sql('SELECT title FROM inspections WHERE done')).toEqual([{ title: 'Pole: urgent' }]);
  await expect
    .poll(() => page.locator('#refused li').allTextContents())
    .toEqual([
      'Substation 12: transformer oil level: someone else has changed title since. The office has your change.',
    ]);
});

test('a photo that is added offline reaches another device, and leaves both with the grant', async () => {
  const { testbed, browser, syncLink, siteLink, page, status } = await startExample();
  await page.goto(siteLink.url);
  await expect.poll(status).toBe('Up to date');
  await Promise.all([syncLink.goOffline(), siteLink.goOffline()]);
  await page.getByText('Photos').first().click();
  const buffer = await page.screenshot();
  await page
    .getByLabel('Add a photo')
    .first()
    .setInputFiles({ name: 'pole.png', mimeType: 'image/png', buffer });
  await expect.poll(() => page.getByRole('img').count()).toBe(1);

  await Promise.all([syncLink.goOnline(), siteLink.goOnline()]);
  const other = await browser.newPage();
  await other.goto(siteLink.url);
  await other.getByText('Photos').first().click();
  await expect.poll(() => other.getByRole('img').count()).toBe(1);
  expect(await other.getByRole('img').getAttribute('src')).toBe(
    `data:image/png;base64,${buffer.toString('base64')}`,
  );

  await testbed.sql("DELETE FROM members WHERE user_id = 'tech-1'");
  for (const device of [page, other]) await expect.poll(() => device.getByRole('listitem').count()).toBe(0);
});

test('an upload that hangs, and a deletion that a foreign key refuses, are told in plain words', async () => {
  const { testbed, siteLink, page, status } = await startExample();
  await testbed.sql(`
    CREATE TABLE repairs AS SELECT id FROM inspections;
    ALTER TABLE repairs ADD FOREIGN KEY (id) REFERENCES inspections`);
  await page.goto(siteLink.url);
  await expect.poll(status).toBe('Up to date');
  let hangs = true;
  await page.context().route('**/api/write', (route) => (hangs ? undefined : route.continue()));
  await page.getByRole('button', { name: 'Delete' }).first().click();
  await expect.poll(() => page.getByRole('alert').textContent()).toContain('did not answer in time');
  hangs = false;
  await expect
    .poll(() => page.locator('#refused li').allTextContents())
    .toEqual([expect.stringContaining('something else still belongs to it')]);
});

test('work on a job that was reassigned while its technician was offline reaches the office', async () => {
  const { testbed, browser, syncLink, siteLink, page, titles, status } = await startExample();
  await page.goto(siteLink.url);
  await expect.poll(status).toBe('Up to date');
  await Promise.all([syncLink.goOffline(), siteLink.goOffline()]);
  await page.getByLabel('Pole 4417').check();
  await expect.poll(status).toBe('Offline, 1 to upload');
  await testbed.sql("UPDATE inspections SET crew = 'south' WHERE title LIKE 'Pole%'");

  await Promise.all([syncLink.goOnline(), siteLink.goOnline()]);
  await expect.poll(titles).toEqual(['Substation 12: transformer oil level']);
  await expect
    .poll(() => page.locator('#refused li').allTextContents())
    .toEqual([
      'Pole 4417: cracked crossarm: it has been deleted, or you may no longer change it. The office has your change.',
    ]);

  const office = await browser.newPage();
  await office.goto(`${siteLink.url}/office.html`);
  expect(await office.getByRole('article').textContent()).toMatch(/tech-1.*"done": 1/s);
  expect(await office.getByRole('article').textContent()).toContain('Pole 4417');
  const colleague = await browser.newPage();
  await colleague.goto(office.url());
  await colleague.getByRole('article').waitFor();
  await office.getByRole('button', { name: 'Try again' }).click();
  await expect.poll(() => office.getByRole('alert').textContent()).toContain('It was not applied');
  expect(await testbed.sql('SELECT FROM inspections WHERE done')).toEqual([]);
  await office.getByRole('button', { name: 'Apply as the office' }).click();
  await expect.poll(() => office.getByRole('status').textContent()).toBe('None waiting');
  expect(await testbed.sql('SELECT title, crew FROM inspections WHERE done')).toEqual([
    { title: 'Pole 4417: cracked crossarm', crew: 'south' },
  ]);
  await colleague.getByRole('button', { name: 'Discard' }).click();
  await expect.poll(() => colleague.getByRole('alert').textContent()).toContain('It was not discarded');
  await colleague.route('**/api/office/refused', (route) => route.abort());
  await colleague.reload();
  await expect.poll(() => colleague.getByRole('status').textContent()).toContain('Reload');
});

test('an app from before a column was renamed goes on writing to it', async () => {
  const { testbed, syncLink, siteLink, page, status } = await startExample();
  await page.goto(siteLink.url);
  await expect.poll(status).toBe('Up to date');
  await Promise.all([syncLink.goOffline(), siteLink.goOffline()]);
  await page.getByLabel('Pole 4417').check();
  await expect.poll(status).toBe('Offline, 1 to upload');
  await testbed.sql('ALTER TABLE inspections RENAME done TO finished');
  // The backend is deployed with the former name.
  const uploads = new Uploads({
    ...RULES,
    pool: testbed.postgres,
    tables: { inspections: { formerNames: { finished: ['done'] } } },
  });
  await page.context().route('**/api/write', async (route) => {
    await route.fulfill({ json: await uploads.store('tech-1', route.request().postDataJSON()) });
  });

  await Promise.all([syncLink.goOnline(), siteLink.goOnline()]);
  await expect.poll(status).toBe('Up to date');
  expect(await testbed.sql('SELECT title FROM inspections WHERE finished')).toEqual([
    { title: 'Pole 4417: cracked crossarm' },
  ]);
  await page.reload();
  await expect.poll(() => page.getByLabel('Pole 4417').isChecked()).toBe(true);
  expect(await page.locator('#refused').isVisible()).toBe(false);
});

test('while a photo is being saved, the example says so, and asks before a reload', async () => {
  const { testbed, siteLink, page, status } = await startExample();
  await page.goto(siteLink.url);
  await expect.poll(status).toBe('Up to date');
  // Reading the photo lasts until the test lets it go on.
  await page.evaluate(`{
    const read = FileReader.prototype.readAsDataURL;
    FileReader.prototype.readAsDataURL = function (file) { window.goOn = () => read.call(this, file); };
  }`);
  await page.getByText('Photos').first().click();
  const photo = { name: 'pole.png', mimeType: 'image/png', buffer: await page.screenshot() };
  await page.getByLabel('Add a photo').first().setInputFiles(photo);
  expect(await status()).toBe('Saving, keep this page open');
  const asked = page.waitForEvent('dialog');
  await page.evaluate('void setTimeout(() => location.reload())');
  await (await asked).dismiss();
  await page.evaluate('goOn()');
  await expect.poll(status).toBe('Up to date');
  await expect.poll(() => testbed.sql('SELECT FROM photo_files')).toHaveLength(1);
});

test('an inspection is deleted with its unopened photos, unless one is new to the device', async () => {
  const { testbed, syncLink, siteLink, page, titles, status } = await startExample();
  const addPhoto = (title: string) =>
    testbed.sql(
      'INSERT INTO photos SELECT gen_random_uuid(), id FROM inspections WHERE title LIKE $1',
      title,
    );
  await addPhoto('Pole%');
  await testbed.sql("UPDATE inspections SET title = 'Pole' WHERE title LIKE 'Pole%'");
  await page.goto(siteLink.url);
  await expect.poll(titles).toContain('Pole');
  await Promise.all([syncLink.goOffline(), siteLink.goOffline()]);
  for (const left of [1, 0]) {
    await page.getByRole('button', { name: 'Delete' }).first().click();
    await expect.poll(titles).toHaveLength(left);
  }
  await addPhoto('Substation%');
  await Promise.all([syncLink.goOnline(), siteLink.goOnline()]);
  await expect.poll(titles).toEqual(['Substation 12: transformer oil level']);
  await expect.poll(status).toBe('Up to date');
  expect(await page.locator('#refused li').textContent()).toContain('someone else has changed photos since');
  expect(await testbed.sql('SELECT FROM photos')).toHaveLength(1);
});
