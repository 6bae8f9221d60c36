// Writes the snapshot beside the database's path, and gives it that name once it is whole.

import { randomUUID } from 'node:crypto';
import { link, open, readdir, rm } from 'node:fs/promises';
import * as http from 'node:http';
import * as https from 'node:https';
import { basename, dirname, join } from 'node:path';
import { pipeline } from 'node:stream';
import { createGunzip } from 'node:zlib';
import { download } from './download.js';

/** SQLite would apply a journal that was left behind to any file that takes its database's name. */
const SUFFIXES = ['', '-wal', '-journal'];
const UUID = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/;

/** @type {typeof import('./node-api.js').downloadSnapshot} */
export const downloadSnapshot = (options) =>
  download(options, post, () => begin(join(options.database.dbLocation ?? '', options.database.dbFilename)));

/**
 * Node's `fetch` inflates in pieces of 16 kB, which takes it several times as long.
 * @type {import('./transfer.js').Post}
 */
const post = (url, { headers, body, signal }) =>
  new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const options = { method: 'POST', headers: { ...headers, 'accept-encoding': 'gzip' } };
    const request = (url.startsWith('https:') ? https : http).request(url, options, (response) => {
      const isCompressed = response.headers['content-encoding'] === 'gzip';
      // An error in either stream reaches the reader of the last.
      const plain = isCompressed
        ? pipeline(response, createGunzip({ chunkSize: 1 << 20 }), () => {})
        : response;
      const id = response.headers['snapshot-id']?.toString();
      resolve({ status: response.statusCode ?? 0, id, body: plain[Symbol.asyncIterator]() });
    });
    // Given the signal itself, Node 20 and 22 raise its error on a socket that may have no listener any more.
    signal.addEventListener('abort', () => request.destroy());
    request.on('error', reject).end(body);
  });

/**
 * @param {string} path
 * @returns {Promise<import('./download.js').Draft | undefined>}
 */
async function begin(path) {
  const [folder, name] = [dirname(path), basename(path)];
  const [names, draftPrefix] = [await readdir(folder), `${name}.bucketsync-draft-`];
  const drafts = names.filter((it) => it.startsWith(draftPrefix) && UUID.test(it.slice(draftPrefix.length)));
  for (const left of drafts) await rm(join(folder, left), { force: true });
  if (name === ':memory:') throw new Error('a database in memory has no file to start from');
  if (SUFFIXES.some((suffix) => names.includes(name + suffix))) return undefined;

  const draft = join(folder, draftPrefix + randomUUID());
  const file = await open(draft, 'wx');
  return {
    async write(pages, offset) {
      for (let at = 0; at < pages.length;)
        at += (await file.write(pages, at, pages.length - at, offset + at)).bytesWritten;
    },
    async commit() {
      await file.sync();
      try {
        // Unlike a rename, this replaces nothing.
        await link(draft, path);
        return true;
      } catch (error) {
        if (/** @type {NodeJS.ErrnoException} */ (error).code === 'EEXIST') return false;
        throw error;
      }
    },
    async close() {
      await file.close();
      await rm(draft, { force: true });
    },
  };
}
