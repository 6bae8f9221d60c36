// The page reads and writes only the local database, so it behaves the same with no network.

import { db } from './database.ts';

interface Inspection {
  id: string;
  title: string;
  done: number;
}

const form = document.querySelector('form')!;
const list = document.querySelector('ul')!;
const template = document.querySelector('template')!;
const status = document.querySelector('#status')!;

function render({ id, title, done }: Inspection) {
  const item = document.importNode(template.content, true);
  const checkbox = item.querySelector('input')!;
  item.querySelector('span')!.textContent = title;
  checkbox.checked = done === 1;
  checkbox.onchange = () =>
    db.execute('UPDATE inspections SET done = ? WHERE id = ?', [Number(checkbox.checked), id]);
  item.querySelector('button')!.onclick = () => db.execute('DELETE FROM inspections WHERE id = ?', [id]);
  return item;
}

async function showStatus() {
  const { count } = await db.getUploadQueueStats();
  const { connected, downloading } = db.currentStatus;
  const state = !connected ? 'Offline' : downloading || count > 0 ? 'Syncing' : 'Up to date';
  status.textContent = count > 0 ? `${state}, ${count} to upload` : state;
  status.classList.toggle('connected', connected);
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const title = new FormData(form).get('title');
  form.reset();
  await db.execute('INSERT INTO inspections (id, title, done) VALUES (uuid(), ?, 0)', [title]);
};

db.query<Inspection>({ sql: 'SELECT * FROM inspections ORDER BY title' })
  .watch()
  .registerListener({ onData: (rows) => list.replaceChildren(...rows.map(render)) });
db.onChange({ onChange: showStatus }, { tables: ['ps_crud'] });
db.registerListener({ statusChanged: () => void showStatus() });

// Browsers offer service workers only on HTTPS and loopback.
if ('serviceWorker' in navigator) void navigator.serviceWorker.register('/service-worker.js');
