// Keeps the app's own files, so that the page opens with no network. The data is in SQLite.

/** @typedef {Event & { waitUntil(work: Promise<unknown>): void }} InstallEvent */
/** @typedef {Event & { request: Request, respondWith(response: Promise<Response>): void }} FetchEvent */

const files = ['BUILT_FILES'];

self.addEventListener('install', (event) => {
  /** @type {InstallEvent} */ (event).waitUntil(caches.open('app').then((cache) => cache.addAll(files)));
});

self.addEventListener('fetch', (event) => {
  const fetchEvent = /** @type {FetchEvent} */ (event);
  const { request } = fetchEvent;
  if (request.method !== 'GET' || new URL(request.url).origin !== location.origin) return;
  const kept = async () => (await caches.match(request, { ignoreVary: true })) ?? Response.error();
  fetchEvent.respondWith(fetch(request).catch(kept));
});
