// Chooses the storage that the SDK will open, and downloads into it.

import { download } from './download.js';
import { beginInIndexedDb } from './indexed-db.js';
import { beginInOpfs } from './opfs.js';
import { inTurn } from './turns.js';

/** @type {(noteBytes: () => void) => import('./transfer.js').Post} */
const post = (noteBytes) => async (url, request) => {
  const response = await fetch(url, { method: 'POST', ...request });
  // Safari cannot iterate over a stream.
  const reader = (response.body ?? new Blob().stream()).getReader();
  return {
    status: response.status,
    id: response.headers.get('snapshot-id') ?? undefined,
    body: {
      async next() {
        const next = await reader.read();
        if (response.ok && !next.done) noteBytes();
        return next;
      },
    },
  };
};

/** @type {typeof import('./web-api.js').downloadSnapshot} */
export const downloadSnapshot = async (options) => {
  try {
    const { dbFilename, vfs = 'IDBBatchAtomicVFS', encryptionKey } = options.database;
    const begin = { IDBBatchAtomicVFS: beginInIndexedDb, OPFSCoopSyncVFS: beginInOpfs }[vfs];
    if (!begin) throw new Error(`a snapshot cannot be stored in ${vfs}`);
    if (encryptionKey) throw new Error('a snapshot is not encrypted');
    // Both read the name as a URL.
    const path = new URL(dbFilename, 'file://').pathname;
    return await inTurn(`bucketsync-snapshot ${path}`, options, (signal, noteBytes) =>
      download({ ...options, signal }, post(noteBytes), () => begin(path, dbFilename)),
    );
  } catch (error) {
    return { status: 'failed', error };
  }
};
