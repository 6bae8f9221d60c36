// Checks what comes from outside: the backend's options, and each upload.

import { Refusal } from './refusal.js';

/** @import * as api from './backend-api.js' */

/** @type {unknown[]} */
export const VERDICTS = ['refuse', 'device-wins', 'server-wins'];
const TABLE_OPTIONS = ['table', 'schema', 'conflicts', 'formerNames', 'droppedColumns'];

/**
 * @param {unknown} value
 * @returns {value is Record<string, unknown>}
 */
const isObject = (value) => typeof value === 'object' && value !== null && !Array.isArray(value);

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
    const renamed = Object.entries(table.formerNames ?? {});
    const dropped = table.droppedColumns ?? [];
    if (!Array.isArray(dropped) || renamed.some(([, former]) => !Array.isArray(former)))
      throw new TypeError(`${name}: former names and dropped columns must be in lists`);
    const names = [...renamed.flat(2), ...dropped];
    const twice = names.find((it, index) => names.indexOf(it) !== index);
    if (twice) throw new TypeError(`${name}: \`${twice}\` would mean two different columns`);
  }
}

/** @param {unknown} write */
function isWrite(write) {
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

/**
 * @param {unknown} upload
 * @returns {asserts upload is api.Upload}
 */
export function checkUpload(upload) {
  const isUpload =
    isObject(upload) &&
    typeof upload.device === 'string' &&
    Number.isSafeInteger(upload.sequence) &&
    Array.isArray(upload.writes) &&
    upload.writes.every(isWrite);
  if (!isUpload) throw new Refusal('the server cannot read it');
}
