// Checks what comes from outside: the backend's options, and each upload.

import { Refusal } from './refusal.js';

/** @import * as api from './backend-api.js' */

/** @type {unknown[]} */
export const VERDICTS = ['refuse', 'device-wins', 'server-wins'];
const TABLE_OPTIONS = [
  'table',
  'schema',
  'conflicts',
  'formerNames',
  'droppedColumns',
  'encodings',
  'uniqueIds',
];
const ENCODINGS = ['base64', 'hex', 'postgres'];

/**
 * @param {unknown} value
 * @returns {value is Record<string, unknown>}
 */
export const isObject = (value) => typeof value === 'object' && value !== null && !Array.isArray(value);

/** @param {unknown} rule */
export function checkRule(rule) {
  if (rule !== undefined && typeof rule !== 'function' && !VERDICTS.includes(rule))
    throw new TypeError(`\`conflicts\` must be a function, or one of ${VERDICTS.join(', ')}`);
}

/** @param {api.Options} options */
export function checkOptions({ actAs, tables }) {
  if (typeof actAs !== 'function')
    throw new TypeError("Uploads needs `actAs`, such as withClaims('app_user')");
  if (!isObject(tables)) throw new TypeError('Uploads needs `tables`, such as { inspections: {} }');
  for (const [name, table] of Object.entries(tables)) {
    const unknown = Object.keys(table).find((key) => !TABLE_OPTIONS.includes(key));
    if (unknown) throw new TypeError(`${name}: \`${unknown}\` is not one of ${TABLE_OPTIONS.join(', ')}`);
    checkRule(table.conflicts);
    if (Object.values(table.encodings ?? {}).some((encoding) => !ENCODINGS.includes(encoding)))
      throw new TypeError(`${name}: each of \`encodings\` must be one of ${ENCODINGS.join(', ')}`);
    const renamed = Object.entries(table.formerNames ?? {});
    const dropped = table.droppedColumns ?? [];
    if (!Array.isArray(dropped) || renamed.some(([, former]) => !Array.isArray(former)))
      throw new TypeError(`${name}: former names and dropped columns must be in lists`);
    const names = [...renamed.flat(2), ...dropped];
    const twice = names.find((it, index) => names.indexOf(it) !== index);
    if (twice) throw new TypeError(`${name}: \`${twice}\` would mean two different columns`);
  }
}

/**
 * @param {unknown} write
 * @returns {write is api.Write}
 */
export function isWrite(write) {
  if (!isObject(write)) return false;
  const [data, seen] = [write.data ?? {}, write.seen ?? {}];
  return (
    ['PUT', 'PATCH', 'DELETE'].some((op) => op === write.op) &&
    typeof write.table === 'string' &&
    typeof write.id === 'string' &&
    isObject(seen) &&
    isObject(data) &&
    // Postgres's protocol ends a statement at a NUL.
    Object.keys(data).every((name) => !name.includes('\0'))
  );
}

/** @param {unknown} history */
const isHistory = (history) =>
  isObject(history) &&
  Array.isArray(history.marks) &&
  typeof history.run === 'string' &&
  /^\w{1,64}$/.test(history.run) &&
  isObject(history.earlier);

/**
 * Whether this has all that names an upload. Its writes may still be unreadable.
 * @param {unknown} upload
 * @returns {upload is api.Upload}
 */
export const isUpload = (upload) =>
  isObject(upload) &&
  typeof upload.device === 'string' &&
  Number.isSafeInteger(upload.sequence) &&
  Array.isArray(upload.writes) &&
  (upload.history === undefined || isHistory(upload.history));

/**
 * A body that is no upload has lost its writes on the way, as to a framework that did not parse it. That is the
 * backend's fault, so this refuses nothing, and the device keeps its writes.
 * @param {unknown} body
 */
export function parseUpload(body) {
  /** @type {unknown} */
  const upload =
    typeof body === 'string' || body instanceof Uint8Array ? JSON.parse(Buffer.from(body).toString()) : body;
  if (!isUpload(upload)) throw new TypeError("this is not an upload: pass the request's body, as JSON");
  return upload;
}

/** @param {unknown} upload */
export function checkWrites(upload) {
  if (!isUpload(upload) || !upload.writes.every(isWrite)) throw new Refusal('the server cannot read it');
}
