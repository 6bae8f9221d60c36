// The page reads and writes only the local database, so it behaves the same with no network.

import { openDatabase } from './database.ts';
import { addPhoto, cachePhotos, showPhotos } from './photos.ts';

interface Inspection {
  id: string;
  title: string;
  done: number;
}

interface Refused {
  subject: string;
  reason: string;
}

const SAVING = 'Saving, keep this page open';

const form = document.querySelector('form')!;
const input = form.querySelector('input')!;
const list = document.querySelector('#inspections')!;
const refused = document.querySelector<HTMLElement>('#refused')!;
const template = document.querySelector('template')!;
const status = document.querySelector('#status')!;
const problem = document.querySelector('#problem')!;

// This comes first, so that the page is kept even if the user leaves while the database opens. Browsers offer service
// workers only on HTTPS and loopback.
if ('serviceWorker' in navigator) void navigator.serviceWorker.register('/service-worker.js');

const opening = openDatabase();
opening.catch((error: Error) => (problem.textContent = `The database cannot be opened: ${error.message}`));

// The database may take a while to open. Until it has an entry, `localStorage` keeps it, through a reload too.
const UNSAVED = 'unsaved ';

async function save(key: string) {
  const db = await opening;
  const [id, title] = [key.slice(UNSAVED.length), localStorage.getItem(key)];
  if (title === null) return;
  try {
    // Another tab may have saved it already.
    await db.execute(
      `INSERT INTO inspections (id, title, done)
       SELECT ?, ?, 0 WHERE NOT EXISTS (SELECT 1 FROM inspections WHERE id = ?)`,
      [id, title, id],
    );
    localStorage.removeItem(key);
  } catch (error) {
    problem.textContent = `"${title}" is not saved yet. Reload to try again: ${(error as Error).message}`;
  }
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const key = UNSAVED + crypto.randomUUID();
  localStorage.setItem(key, input.value);
  form.reset();
  await save(key);
};
for (const key of Object.keys(localStorage)) if (key.startsWith(UNSAVED)) void save(key);
input.disabled = form.querySelector('button')!.disabled = false;

const db = await opening;

/** How many changes are on their way into the database. Until they are there, closing the page would lose them. */
let saving = 0;
/** Why the last change could not be saved. */
let unsaved = '';

async function saveChange(change: () => Promise<unknown>) {
  saving++;
  unsaved = '';
  status.textContent = SAVING;
  try {
    await change();
  } catch (error) {
    unsaved = `Your change was not saved: ${(error as Error).message}`;
  }
  saving--;
  await showStatus();
}

// The browser then asks before it leaves the page.
addEventListener('beforeunload', (event) => {
  if (saving > 0) event.preventDefault();
});

/** By inspection id. An item keeps its element from one change to the next, and so keeps the focus. */
const items = new Map<string, HTMLLIElement>();

function createItem(id: string) {
  const item = document.importNode(template.content, true).querySelector('li')!;
  const checkbox = item.querySelector('input')!;
  checkbox.onchange = () =>
    saveChange(() =>
      db.execute('UPDATE inspections SET done = ? WHERE id = ?', [Number(checkbox.checked), id]),
    );
  item.querySelector('button')!.onclick = async (event) => {
    // By the second click of a double click, the next item has moved under the pointer.
    if (event.detail > 1) return;
    // Postgres also deletes the photos that this device has not opened.
    await saveChange(() =>
      db.writeTransaction(async (transaction) => {
        await transaction.execute('DELETE FROM photos WHERE inspection_id = ?', [id]);
        await transaction.execute('DELETE FROM inspections WHERE id = ?', [id]);
      }),
    );
  };

  const [panel, picker] = [
    item.querySelector('details')!,
    item.querySelector<HTMLInputElement>('[type=file]')!,
  ];
  let shown: Promise<() => void> | undefined;
  panel.ontoggle = () => {
    void shown?.then((hide) => hide());
    shown = panel.open ? showPhotos(db, id, panel.querySelector('div')!) : undefined;
  };
  picker.onchange = () =>
    saveChange(async () => {
      for (const file of picker.files ?? []) await addPhoto(db, id, file);
      picker.value = '';
    });
  items.set(id, item);
  return item;
}

function render(rows: readonly Readonly<Inspection>[]) {
  const ids = new Set(rows.map(({ id }) => id));
  for (const [id, item] of items) {
    if (ids.has(id)) continue;
    item.remove();
    items.delete(id);
  }
  const focused = document.activeElement;
  rows.forEach(({ id, title, done }, index) => {
    const item = items.get(id) ?? createItem(id);
    item.querySelector('span')!.textContent = title;
    item.querySelector('input')!.checked = done === 1;
    if (list.children[index] !== item) list.insertBefore(item, list.children[index] ?? null);
  });
  // An element that is moved loses it.
  if (focused instanceof HTMLElement) focused.focus({ preventScroll: true });
}

async function showStatus() {
  const { count } = await db.getUploadQueueStats();
  const { connected, downloading, hasSynced, uploadError } = db.currentStatus;
  const failure = connected && count > 0 ? uploadError : undefined;
  const isBehind = downloading || !hasSynced || count > 0;
  const progress = failure ? 'Upload failing' : isBehind ? 'Syncing' : 'Up to date';
  const state = connected ? progress : 'Offline';
  status.textContent = saving > 0 ? SAVING : count > 0 ? `${state}, ${count} to upload` : state;
  status.classList.toggle('connected', connected && !failure);
  problem.textContent = failure
    ? `Your changes are kept, and will be sent again: ${failure.message}`
    : unsaved;
}

function showRefused(rows: readonly Readonly<Refused>[]) {
  const lines = rows.map(({ subject, reason }) =>
    Object.assign(document.createElement('li'), { textContent: `${subject}: ${reason}` }),
  );
  refused.querySelector('ul')!.replaceChildren(...lines);
  refused.hidden = rows.length === 0;
}

refused.querySelector('button')!.onclick = () => db.execute('DELETE FROM refused');

db.query<Refused>({ sql: 'SELECT * FROM refused' }).watch().registerListener({ onData: showRefused });
db.query<Inspection>({ sql: 'SELECT * FROM inspections ORDER BY title' })
  .watch()
  .registerListener({ onData: render });
db.onChange({ onChange: showStatus }, { tables: ['ps_crud'] });
db.registerListener({ statusChanged: () => void showStatus() });
cachePhotos(db);
await showStatus();
