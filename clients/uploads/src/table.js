// What an upload needs to know of a table, from Postgres's catalog.

/** @import { PoolClient } from 'pg' */

/**
 * @typedef {object} Table
 * @property {string} name Quoted for SQL.
 * @property {boolean} isView A view can hide rows, and its stamps come from another table.
 * @property {boolean} isStamped Whether the trigger `stamp` runs for it.
 * @property {Map<string, string>} nested The type of each column that is an array or a composite.
 */

const DESCRIBE = `
  SELECT relkind = 'v' AS "isView",
    EXISTS (SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
      WHERE tgrelid = pg_class.oid AND proname = 'stamp' AND tgenabled IN ('O', 'A')) AS "isStamped",
    ARRAY (SELECT ARRAY [attname::text, format_type(atttypid, -1)]
      FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
      WHERE attrelid = pg_class.oid AND typcategory IN ('A', 'C')) AS nested
  FROM pg_class WHERE oid = $1::regclass`;

/**
 * @param {PoolClient} postgres
 * @param {string[]} path The table's schema, if one is named, and its name.
 * @returns {Promise<Table>}
 */
export async function describe(postgres, path) {
  const name = path.map((part) => postgres.escapeIdentifier(part)).join('.');
  /** @type {import('pg').QueryResult<{ isView: boolean, isStamped: boolean, nested: [string, string][] }>} */
  const { rows } = await postgres.query(DESCRIBE, [name]);
  return { ...rows[0], name, nested: new Map(rows[0].nested) };
}

/**
 * The SQL for a column's value. Devices have arrays and composites as JSON, and Postgres's own text also passes.
 * @param {Table} table
 * @param {[string, unknown]} column Its name and its value.
 * @param {number} parameter
 */
export function slot({ nested }, [name, value], parameter) {
  const type = nested.get(name);
  if (!type || typeof value !== 'string' || !isJsonContainer(value)) return `$${parameter}`;
  return `(SELECT v FROM json_to_record(json_build_object('v', $${parameter}::json)) AS _(v ${type}))`;
}

/** @param {string} text */
function isJsonContainer(text) {
  try {
    // `{}` is also Postgres's text for an empty array.
    return text !== '{}' && typeof JSON.parse(text) === 'object';
  } catch {
    return false;
  }
}

/**
 * Without the trigger no conflict would be found, and an edit would overwrite any other. The fault is the backend's,
 * so this refuses nothing, and the device tries again.
 * @param {Table} table
 */
export function checkStamps({ name, isView, isStamped }) {
  if (isStamped || isView) return;
  throw new Error(
    `${name} has no stamps, by which conflicts are found. Give it \`conflicts: 'device-wins'\`, or run: ` +
      `ALTER TABLE ${name} ADD IF NOT EXISTS stamps jsonb; ` +
      `CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON ${name} FOR EACH ROW EXECUTE FUNCTION stamp()`,
  );
}
