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
import type { Outcome, Upload, Write } from '../backend/uploads.ts';

/** Without a limit, a request to a server that hangs would never end, and none would follow it. */
const PATIENCE_MS = 10_000;
const SLOWEST_BYTES_PER_MS = 10;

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

export async function post(path: string, content: unknown = {}): Promise<unknown> {
  const [body, abort] = [JSON.stringify(content), new AbortController()];
  const giveUp = () => abort.abort(new Error('the server did not answer in time'));
  const timer = setTimeout(giveUp, PATIENCE_MS + body.length / SLOWEST_BYTES_PER_MS);
  const response = await fetch(path, { method: 'POST', body, signal: abort.signal }).finally(() =>
    clearTimeout(timer),
  );
  if (!response.ok) throw new Error(`${path} answered ${response.status}`);
  return response.json();
}

const connector: PowerSyncBackendConnector = {
  fetchCredentials: async () => (await post('/api/credentials')) as PowerSyncCredentials,

  // If this throws, the SDK calls it again, and applies nothing from the server until the queue is empty. So a
  // transaction that can never succeed must leave the queue. It is kept for the user to see.
  async uploadData(db) {
    const transaction = await db.getNextCrudTransaction();
    if (!transaction) return;
    const writes = transaction.crud.map(({ op, table, id, opData, previousValues }): Write => {
      const stamps = previousValues?.stamps as string | null | undefined;
      return { op, table, id, data: opData, seen: JSON.parse(stamps ?? '{}') as Write['seen'] };
    });
    const upload: Upload = { device: await db.getClientId(), sequence: transaction.crud[0].clientId, writes };
    const { refusal } = (await post('/api/write', upload)) as Outcome;
    if (refusal) {
      const titles = transaction.crud.map(
        (it) => (it.opData?.title ?? it.previousValues?.title) as string | undefined,
      );
      const row = [
        String(upload.sequence),
        titles.find(Boolean) ?? 'A photo',
        JSON.stringify(writes),
        refusal,
      ];
      await db.execute(
        'INSERT OR REPLACE INTO refused (id, subject, writes, reason) VALUES (?, ?, ?, ?)',
        row,
      );
    }
    await transaction.complete();
  },
};

export async function openDatabase() {
  // On the first visit, this fetches the finished database. Later it does nothing.
  const snapshot = await downloadSnapshot({ schema, database, connector, timeoutMs: PATIENCE_MS });
  console.info(`snapshot: ${snapshot.status}`);

  const db = new PowerSyncDatabase({ schema, database });
  await db.init();
  // Over a WebSocket, the SDK gives up on a node that is silent for 30 s. Over HTTP it stays "connected" for ever.
  void db.connect(connector, { connectionMethod: SyncStreamConnectionMethod.WEB_SOCKET });
  return db;
}
