// An inspection's photos. Their rows sync only once the user has opened them, and each image is fetched once.

import type { PowerSyncDatabase } from '@powersync/web';
import { post } from 'bucketsync-uploads/device';

/** After the panel closes, the rows go on syncing for this long, so they are there offline. */
const KEEP_SECONDS = 7 * 24 * 3600;
const RETRY_MS = 5000;

/** Shows the photos in `gallery`, until the returned function is called. */
export async function showPhotos(db: PowerSyncDatabase, inspection: string, gallery: Element) {
  const subscription = await db.syncStream('photos', { inspection }).subscribe({ ttl: KEEP_SECONDS });
  const sql = 'SELECT data_url FROM photos JOIN photo_cache USING (id) WHERE inspection_id = ? ORDER BY id';
  const query = db.query<{ data_url: string }>({ sql, parameters: [inspection] }).watch();
  const image = (src: string) => Object.assign(new Image(), { src, alt: 'A photo of the inspection' });
  query.registerListener({
    onData: (rows) => gallery.replaceChildren(...rows.map((row) => image(row.data_url))),
  });
  return () => {
    subscription.unsubscribe();
    void query.close();
  };
}

/** The row and its image are uploaded in one transaction, so no device ever gets a photo that it cannot fetch. */
export async function addPhoto(db: PowerSyncDatabase, inspection: string, file: File) {
  const reader = new FileReader();
  await new Promise((onload, reject) => {
    const onerror = () => reject(new Error('the photo cannot be read'));
    Object.assign(reader, { onload, onerror }).readAsDataURL(file);
  });
  const id = crypto.randomUUID();
  await db.writeTransaction(async (transaction) => {
    await transaction.execute('INSERT INTO photos (id, inspection_id) VALUES (?, ?)', [id, inspection]);
    for (const table of ['photo_files', 'photo_cache'])
      await transaction.execute(`INSERT INTO ${table} (id, data_url) VALUES (?, ?)`, [id, reader.result]);
  });
}

/** Keeps an image for each photo that the device has, and for no other. */
export function cachePhotos(db: PowerSyncDatabase) {
  let retry: number | undefined;
  async function update() {
    clearTimeout(retry);
    await db.execute('DELETE FROM photo_cache WHERE id NOT IN (SELECT id FROM photos)');
    try {
      for (const { id } of await db.getAll<{ id: string }>(
        'SELECT id FROM photos EXCEPT SELECT id FROM photo_cache',
      )) {
        const { data_url } = (await post('/api/photo', id)) as { data_url?: string };
        if (data_url)
          await db.execute('INSERT OR REPLACE INTO photo_cache (id, data_url) VALUES (?, ?)', [id, data_url]);
      }
    } catch {
      retry = window.setTimeout(() => void update(), RETRY_MS);
    }
  }
  db.onChange({ onChange: update }, { tables: ['photos'], triggerImmediate: true });
}
