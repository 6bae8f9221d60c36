// The office's list of refused uploads. It reads from the backend, and has no local database.

import type { RefusedUpload } from 'bucketsync-uploads/backend';
import { post, type Outcome } from 'bucketsync-uploads/device';
import type { Refusals } from '../backend/routes.ts';

const template = document.querySelector('template')!;
const problem = document.querySelector('#problem')!;

const status = document.querySelector('#status')!;

function showFailure(error: Error) {
  problem.textContent = `That did not work: ${error.message}`;
  status.textContent = 'Reload to see the latest list';
}

async function decide(id: string, action: string) {
  const { refusal } = (await post('/api/office/decide', { id, action })) as Outcome;
  problem.textContent =
    refusal === null ? '' : `It was not ${action === 'discard' ? 'discarded' : 'applied'}: ${refusal}`;
  await load();
}

function describe(
  { id, user, upload, reason, detail, refusedAt }: RefusedUpload,
  titles: Refusals['titles'],
) {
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
  const writes = upload?.writes?.map((write) => ({ inspection: titles[write?.id], ...write }));
  article.querySelector('pre')!.textContent = JSON.stringify(writes ?? upload, shorten, 2);
  for (const button of article.querySelectorAll('button'))
    button.onclick = (event) => {
      // By the second click of a double click, the next upload has moved under the pointer.
      if (event.detail <= 1) decide(id, button.value).catch(showFailure);
    };
  return article;
}

async function load() {
  const { refused, titles } = (await post('/api/office/refused')) as Refusals;
  document.querySelector('main')!.replaceChildren(...refused.map((it) => describe(it, titles)));
  status.textContent = refused.length > 0 ? 'Oldest first' : 'None waiting';
}

load().catch(showFailure);
