// The names that older apps have for columns.

/** @import * as api from './backend-api.js' */

/**
 * Returns nothing for a column that was dropped.
 * @param {string} name
 * @param {api.TableOptions} table
 */
export function presentName(name, { formerNames = {}, droppedColumns = [] }) {
  if (droppedColumns.includes(name)) return undefined;
  return Object.keys(formerNames).find((present) => formerNames[present].includes(name)) ?? name;
}

/**
 * Puts each value under its column's present name. Of two values for one column, that of the later name stays.
 * @param {Record<string, unknown> | undefined} values
 * @param {api.TableOptions} table
 */
export function underPresentNames(values, { formerNames = {}, droppedColumns = [] }) {
  const named = new Map(Object.entries(values ?? {}));
  for (const [present, formers] of Object.entries(formerNames))
    for (const former of formers) {
      if (named.has(former) && !named.has(present)) named.set(present, named.get(former));
      named.delete(former);
    }
  for (const name of droppedColumns) named.delete(name);
  return named;
}
