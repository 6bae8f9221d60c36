// All of the sync set-up. Nothing here is specific to bucketsync.

import { column, PowerSyncDatabase, Schema, Table, type PowerSyncCredentials } from '@powersync/web';
import type { Write } from '../backend.ts';

export const db = new PowerSyncDatabase({
  schema: new Schema({ inspections: new Table({ title: column.text, done: column.integer }) }),
  database: { dbFilename: 'inspections.db' },
});

async function post(path: string, body: object = {}): Promise<unknown> {
  const response = await fetch(path, { method: 'POST', body: JSON.stringify(body) });
  if (!response.ok) throw new Error(`${path} answered ${response.status}`);
  return response.json();
}

void db.connect({
  fetchCredentials: async () => (await post('/api/credentials')) as PowerSyncCredentials,
  async uploadData() {
    const transaction = await db.getNextCrudTransaction();
    for (const { op, id, opData } of transaction?.crud ?? []) {
      await post('/api/write', { op, id, data: opData } satisfies Write);
    }
    await transaction?.complete();
  },
});
