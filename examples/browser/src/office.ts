// The office's list of refused uploads. It reads from the backend, and has no local database.

import type { RefusedUpload } from 'bucketsync-uploads/backend';
import { post, type Outcome } from 'bucketsync-uploads/device';

const template = document.querySelector('template')!;
const problem = document.querySelector('#problem')!;

const showFailure = (error: Error) => (problem.textContent = `That did not work: ${error.message}`);

async function decide(id: string, action: string) {
  const { refusal } = (await post('/api/office/decide', { id, action })) as Outcome;
  problem.textContent = refusal === null ? '' : `It was not applied: ${refusal}`;
  await load();
}

function describe({ id, user, upload, reason, detail, refusedAt }: RefusedUpload) {
  const article = document.importNode(template.content, true).querySelector('article')!;
  article.querySelector('h2')!.textContent = `${user}, ${new Date(refusedAt).toLocaleString()}`;
  article.querySelector('p')!.textContent = `The user was told: ${reason}. ${detail ?? ''}`;
  // A photo's text would fill the page.
  const shorten = (key: string, value: unknown) =>
    key === 'seen'
      ? undefined
      : typeof value === 'string' && value.length > 200
        ? `${value.slice(0, 200)}…`
        : value;
  article.querySelector('pre')!.textContent = JSON.stringify(upload?.writes ?? upload, shorten, 2);
  for (const button of article.querySelectorAll('button'))
    button.onclick = (event) => {
      // By the second click of a double click, the next upload has moved under the pointer.
      if (event.detail <= 1) decide(id, button.value).catch(showFailure);
    };
  return article;
}

async function load() {
  const refused = (await post('/api/office/refused')) as RefusedUpload[];
  document.querySelector('main')!.replaceChildren(...refused.map(describe));
  document.querySelector('#status')!.textContent = refused.length > 0 ? 'Oldest first' : 'None waiting';
}

load().catch(showFailure);
