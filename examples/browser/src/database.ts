// All of the sync set-up. Only the snapshot is specific to bucketsync, and the app works without it.

import {
  column,
  PowerSyncDatabase,
  Schema,
  SyncStreamConnectionMethod,
  Table,
  type PowerSyncBackendConnector,
  type PowerSyncCredentials,
} from '@powersync/web';
import { downloadSnapshot } from 'bucketsync-snapshot/web';
import { post, uploadTo } from 'bucketsync-uploads/device';

const APP_VERSION = '1.0';
/** How long a first visit waits for a silent node's snapshot. */
const PATIENCE_MS = 10_000;

const schema = new Schema({
  // Each write carries the stamps that the row had, which tell the backend what this device had seen.
  inspections: new Table(
    { title: column.text, done: column.integer, stamps: column.text },
    { trackPrevious: { columns: ['title', 'stamps'] } },
  ),
  photos: new Table({ inspection_id: column.text }),
  photo_files: new Table({ data_url: column.text }, { insertOnly: true }),
  photo_cache: new Table({ data_url: column.text }, { localOnly: true }),
  // Each is one transaction's writes, as JSON.
  refused: new Table({ subject: column.text, writes: column.text, reason: column.text }, { localOnly: true }),
});
const database = { dbFilename: 'inspections.db' };

const connector: PowerSyncBackendConnector = {
  fetchCredentials: async () => (await post('/api/credentials')) as PowerSyncCredentials,

  // The SDK applies nothing from the server until its queue is empty. So a transaction that can never succeed leaves
  // the queue. The backend keeps it for the office, and this table for the user.
  uploadData: uploadTo('/api/write', {
    appVersion: APP_VERSION,
    onRefused({ upload, entries, reason, isKept }, db) {
      const subject = entries.map((it) => it.opData?.title ?? it.previousValues?.title).find(Boolean);
      return db.execute('INSERT OR REPLACE INTO refused (id, subject, writes, reason) VALUES (?, ?, ?, ?)', [
        String(upload.sequence),
        subject ?? 'A photo',
        JSON.stringify(upload.writes),
        isKept ? `${reason}. The office has your change.` : `${reason}.`,
      ]);
    },
  }),
};

export async function openDatabase() {
  // On the first visit, this fetches the finished database. Later it does nothing.
  const snapshot = await downloadSnapshot({ schema, database, connector, timeoutMs: PATIENCE_MS });
  console.info(`snapshot: ${snapshot.status}`);

  const db = new PowerSyncDatabase({ schema, database });
  await db.init();
  // Over a WebSocket, the SDK gives up on a node that is silent for 30 s. Over HTTP it stays "connected" for ever.
  // The default wait of 5 s before a retry is most of an outage. A random one keeps a lost node's devices from returning at once.
  void db.connect(connector, {
    connectionMethod: SyncStreamConnectionMethod.WEB_SOCKET,
    retryDelayMs: 1000 + Math.random() * 2000,
  });
  return db;
}
