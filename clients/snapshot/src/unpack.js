// Makes the database from either form of a snapshot: the file itself, or its rows packed.

import { PAGE_BYTES, Pages } from './btree.js';
import { Input } from './input.js';
import { compareRows, RowCursor } from './rows.js';
import { AppTables, Oplog } from './tables.js';

/** @import { Part } from './rows.js' */
/** @import { Roots } from './tables.js' */

/**
 * Saves whole pages, and keeps no reference to them. `fraction` is about how much of all the work is then done.
 * @typedef {(pages: Uint8Array<ArrayBuffer>, offset: number, fraction: number) => Promise<void>} Save
 * @typedef {{ skeletonBytes: number, roots: Roots, opUnit: number, parts: Part[] }} Manifest
 */

export const PACKED_VERSION = 1;
const MAGIC_BYTES = 16;
const BATCH_BYTES = 256 * PAGE_BYTES;
/** The share of the work that is reading rows. The rest is to write the indexes by bucket. */
const ROWS_FRACTION = 0.9;

/**
 * Saves the snapshot as a database, and returns the database's size.
 * @param {Input} input
 * @param {Save} save
 */
export async function unpack(input, save) {
  const magic = new TextDecoder().decode(await input.peek(MAGIC_BYTES));
  if (magic === 'bucketsync rows\0') return unpackRows(input, save);
  if (magic === 'SQLite format 3\0') return copyFile(input, save);
  throw new Error('the reply is not a SQLite database');
}

/** @type {(bytes: Uint8Array, at: number) => number} */
const uint32 = (bytes, at) => new DataView(bytes.buffer, bytes.byteOffset).getUint32(at);

/**
 * @param {Input} input
 * @param {Save} save
 */
async function copyFile(input, save) {
  // As in section 1.3 of SQLite's file format.
  const size = PAGE_BYTES * uint32(await input.peek(PAGE_BYTES), 28);
  if (size === 0) throw new Error('the reply is not a SQLite database');
  for (let offset = 0; offset < size; offset += BATCH_BYTES) {
    const pages = await input.take(Math.min(BATCH_BYTES, size - offset));
    await save(pages, offset, (offset + pages.length) / size);
  }
  return size;
}

/**
 * @param {Input} input
 * @param {Save} save
 */
async function unpackRows(input, save) {
  const manifestBytes = uint32(await input.take(MAGIC_BYTES + 4), MAGIC_BYTES);
  /** @type {unknown} */
  const manifest = JSON.parse(new TextDecoder().decode(await input.take(manifestBytes)));
  const { skeletonBytes, roots, opUnit, parts } = /** @type {Manifest} */ (manifest);
  const pages = new Pages((await input.take(skeletonBytes)).slice());
  const totals = { rows: 0, keyBytes: 0, buckets: 0, opUnit };
  const cursors = [];
  for (const part of parts) {
    // Their rows are merged, so all but the last part wait in memory. Those are small.
    const own = part === parts.at(-1) ? input : inMemory(await input.take(part.bytes));
    const cursor = new RowCursor(own, part, totals.buckets + 1);
    await advance(cursor);
    cursors.push(cursor);
    for (const [, rows] of part.tables) totals.rows += rows;
    totals.keyBytes += part.keyBytes;
    totals.buckets += part.buckets;
  }

  const [oplog, tables] = [new Oplog(pages, roots, totals), new AppTables(pages, roots)];
  const saveFull = async (/** @type {number} */ fraction) => {
    for (const { bytes, offset } of pages.full.splice(0)) {
      await save(bytes, offset, fraction);
      pages.spare = bytes.buffer;
    }
  };
  for (let row = first(cursors); row; row = first(cursors)) {
    oplog.add(row);
    tables.add(row);
    if (pages.full.length > 0) await saveFull((ROWS_FRACTION * oplog.lastRowid) / totals.rows);
    if (row.advance() > 0) await advance(row);
  }
  tables.finish();
  for (const steps = oplog.finish(); !steps.next().done;) await saveFull(ROWS_FRACTION);
  pages.finish();
  await saveFull(ROWS_FRACTION);
  await save(pages.skeleton, 0, 1);
  return pages.count * PAGE_BYTES;
}

/** @param {Uint8Array<ArrayBuffer>} bytes */
function inMemory(bytes) {
  const input = new Input(() => Promise.reject(new Error('a part of the snapshot lacks rows')));
  input.bytes = bytes;
  return input;
}

/** @param {RowCursor} cursor */
async function advance(cursor) {
  for (let needed = cursor.advance(); needed > 0; needed = cursor.advance()) await cursor.input.need(needed);
}

/**
 * The cursor whose row comes first, unless all are done.
 * @param {RowCursor[]} cursors
 */
function first(cursors) {
  let best;
  for (const cursor of cursors)
    if (!cursor.isDone && !(best && compareRows(best, cursor) <= 0)) best = cursor;
  return best;
}
