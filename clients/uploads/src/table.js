// What an upload needs to know of a table, from Postgres's catalog, and whether the table is fit for uploads.

/** @import { PoolClient, QueryResult } from 'pg' */
/** @import * as api from './backend-api.js' */

/**
 * @typedef {object} Column
 * @property {string} name
 * @property {string} type For a cast.
 * @property {number} typeId
 * @property {string} baseType The name of its type, or of the type that its domain is made from.
 * @property {boolean} isGenerated
 * @property {boolean} isCounted Whether a sequence fills it.
 *
 * @typedef {object} Part A table that holds rows: this one, a partition, a child, or one with stamps beneath a view.
 * @property {string} name
 * @property {string[]} columns
 * @property {string | null} stamper The last trigger that stamps each update.
 * @property {string | null} later A trigger that can change the row after that one.
 *
 * @typedef {object} Catalog
 * @property {string} kind
 * @property {boolean} hasChildren Whether tables inherit from it, which its indexes do not cover.
 * @property {boolean} canSkip Whether a trigger or a rule may put something else in the place of a write.
 * @property {boolean} canReadIds
 * @property {number | null} keyWidth The fewest columns of a unique index that has `id`. A view of one table's `id` has that table's.
 * @property {string[]} beneath The oids of this table, and of all whose rows it shows.
 * @property {string} stampSchema Where `stamp()` is, as the start of its name.
 * @property {Column[]} columnList
 * @property {Part[]} parts
 *
 * @typedef {Catalog & { name: string, options: api.TableOptions, columns: Map<string, Column> }} Table
 * Its name is quoted for SQL.
 */

// Only a view's stored query says which table and column its `id` shows. If that text ever changes, the view has no key.
// It goes by the column's place, since a rename leaves the name there as it was.
const ORIGIN_OF_ID = `':resno ' || (SELECT attnum FROM pg_attribute WHERE attrelid = ev_class AND attname = 'id')
  || ' :resname [^ ]+ :ressortgroupref [0-9]+ :resorigtbl ([0-9]+) :resorigcol ([0-9]+)'`;
// An app may have a function of that name too.
const IS_STAMP = "(proname = 'stamp' AND prosrc LIKE '%app.device%')";

// In `tgtype`, 1 is FOR EACH ROW, 2 is BEFORE, 16 is UPDATE and 64 is INSTEAD OF. Triggers run in their names' order.
const DESCRIBE = `
  WITH RECURSIVE family (oid) AS (
    SELECT $1::regclass::oid
    UNION
    SELECT below FROM family, LATERAL (
      SELECT inhrelid FROM pg_inherits WHERE inhparent = family.oid
      UNION ALL
      SELECT refobjid FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
      WHERE ev_class = family.oid AND ev_type = '1' AND refclassid = 'pg_class'::regclass
        AND (SELECT attname FROM pg_attribute WHERE attrelid = refobjid AND attnum = refobjsubid) = 'stamps'
    ) AS _ (below)
  ), beneath (oid, is_child, shows_id) AS (
    SELECT $1::regclass::oid, false, true
    UNION
    SELECT below, inherits, shows_id AND has_id FROM beneath, LATERAL (
      SELECT inhrelid, true, true FROM pg_inherits WHERE inhparent = beneath.oid
      UNION ALL
      SELECT DISTINCT refobjid, false, (
        SELECT coalesce(bool_and(attname IS NOT DISTINCT FROM 'id'), false)
        FROM regexp_matches(ev_action::text, ${ORIGIN_OF_ID}, 'g') AS origin
        LEFT JOIN pg_attribute ON attrelid = origin[1]::oid AND attnum = origin[2]::int)
      FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
      WHERE ev_class = beneath.oid AND ev_type = '1' AND refclassid = 'pg_class'::regclass AND refobjid <> ev_class
    ) AS _ (below, inherits, has_id)
  ), keyed AS (
    SELECT min(oid) AS oid FROM beneath JOIN pg_class USING (oid) WHERE relkind <> 'v' AND NOT is_child
    HAVING count(*) = 1 AND bool_and(shows_id)
  ), triggers AS (
    SELECT tgrelid, tgname, tgtype, ${IS_STAMP} AND tgattr = '' AND tgqual IS NULL AS stamps,
      ${IS_STAMP} OR proname = 'suppress_redundant_updates_trigger' AS is_known
    FROM family JOIN pg_trigger ON tgrelid = family.oid JOIN pg_proc ON pg_proc.oid = tgfoid
    WHERE tgenabled IN ('O', 'A') AND tgtype & 1 = 1 AND tgtype & 66 <> 0
  )
  SELECT relkind AS kind,
    coalesce((SELECT nullif(pronamespace::regnamespace::text, 'public') || '.' FROM pg_proc
      WHERE oid = to_regprocedure('stamp()')), '') AS "stampSchema",
    ARRAY (SELECT oid::text FROM beneath) AS beneath,
    EXISTS (SELECT FROM beneath JOIN pg_class USING (oid) WHERE is_child AND NOT relispartition) AS "hasChildren",
    relhasrules OR EXISTS (SELECT FROM triggers WHERE NOT is_known) AS "canSkip",
    (SELECT has_column_privilege(attrelid, attnum, 'SELECT') FROM pg_attribute
      WHERE attrelid = root.oid AND attname = 'id') AS "canReadIds",
    (SELECT min(indnkeyatts) FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attname = 'id'
      WHERE indrelid = (TABLE keyed) AND indisunique AND indisvalid AND indpred IS NULL
        AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])) AS "keyWidth",
    (SELECT coalesce(json_agg(json_build_object(
        'name', attname, 'type', format_type(atttypid, atttypmod), 'typeId', atttypid::bigint,
        'baseType', format_type(coalesce(nullif(typbasetype, 0), atttypid), NULL), 'isGenerated', attgenerated <> '',
        'isCounted', attidentity <> '' OR EXISTS (SELECT FROM pg_attrdef
          WHERE adrelid = attrelid AND adnum = attnum AND pg_get_expr(adbin, adrelid) LIKE 'nextval(%'))), '[]')
      FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
      WHERE attrelid = root.oid AND attnum > 0) AS "columnList",
    (SELECT coalesce(json_agg(json_build_object(
        'name', oid::regclass::text, 'stamper', quote_ident(stamper),
        'columns', CASE WHEN root.relkind = 'v' THEN ARRAY (SELECT attname FROM pg_attribute WHERE attrelid = part.oid) ELSE '{}' END,
        'later', (SELECT quote_ident(max(tgname::text COLLATE "C")) FROM triggers
          WHERE tgrelid = part.oid AND tgtype & 18 = 18 AND NOT is_known AND tgname > stamper))
        ORDER BY part.oid), '[]')
      FROM family JOIN pg_class AS part USING (oid), LATERAL (
        SELECT max(tgname::text COLLATE "C") FROM triggers WHERE tgrelid = part.oid AND tgtype & 18 = 18 AND stamps
      ) AS _ (stamper)
      WHERE part.relkind <> 'v' AND (part.relkind <> 'p' OR part.oid = root.oid)) AS parts
  FROM pg_class AS root WHERE oid = $1::regclass`;

/**
 * @param {PoolClient} postgres
 * @param {string} alias The name that devices have for the table.
 * @param {api.TableOptions} options
 * @returns {Promise<Table>}
 */
export async function describe(postgres, alias, options) {
  const path = [...(options.schema ? [options.schema] : []), options.table ?? alias];
  const name = path.map((part) => postgres.escapeIdentifier(part)).join('.');
  /** @type {QueryResult<Catalog>} */
  const { rows } = await postgres.query(DESCRIBE, [name]);
  return { ...rows[0], name, options, columns: new Map(rows[0].columnList.map((it) => [it.name, it])) };
}

/** @param {Table} table */
export const hasStamps = ({ options }) => options.conflicts !== 'device-wins';

/**
 * Whether Postgres itself keeps two rows from having one id.
 * @param {Table} table
 */
export const enforcesIds = ({ keyWidth, hasChildren }) => keyWidth === 1 && !hasChildren;

/**
 * Where ids are counted within a tenant or a parent, a device's id does not say which row it means. Finding only one
 * such row proves nothing, since the device's own may have gone.
 * @param {Table} table
 */
export function idFault({ name, kind, keyWidth, columns, options }) {
  const id = columns.get('id');
  if (!id) return `${name} has no column \`id\``;
  if (keyWidth === 1 || options.uniqueIds || id.baseType === 'uuid' || id.isCounted) return undefined;
  // Postgres makes a partitioned table's key include the partition's columns, so that key says nothing of its ids.
  if (kind === 'p' && !['smallint', 'integer', 'bigint', 'numeric'].includes(id.baseType)) return undefined;
  return (
    `${name} has ${keyWidth ? 'a key of several columns' : 'no key on `id`'}, so two rows may have one id. If they never do, give it ` +
    '`uniqueIds: true`. Otherwise give devices a column `id` that is unique in the table'
  );
}

/**
 * Why a change of the table could go without a stamp, so that an edit would overwrite it unseen.
 * @param {Table} table
 */
export function stampFault({ name, parts, stampSchema }) {
  if (parts.length === 0)
    return `${name} shows no table's \`stamps\`. Add them, or give it \`conflicts: 'device-wins'\``;
  for (const { name, stamper, later } of parts) {
    if (stamper === null)
      return (
        `${name} has no stamps, by which conflicts are found. Give it \`conflicts: 'device-wins'\`, or run: ` +
        `ALTER TABLE ${name} ADD IF NOT EXISTS stamps jsonb; ` +
        `CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON ${name} FOR EACH ROW EXECUTE FUNCTION ${stampSchema}stamp()`
      );
    if (later !== null)
      return (
        `On ${name}, the trigger ${later} runs after ${stamper}, so its changes get no stamps. Triggers run in the ` +
        `order of their names, so run: ALTER TRIGGER ${stamper} ON ${name} RENAME TO "~stamp"`
      );
  }
}

/**
 * @param {Table} table
 * @param {string} column
 */
export const encodingFault = ({ name }, column) =>
  `${name} has bytes in ${column}. Say how devices write them, with \`encodings: { ${column}: 'base64' }\`, 'hex' or 'postgres'`;

/** @param {Table} table */
export function faultsOf(table) {
  const bytes = table.columnList.filter(
    (it) =>
      it.baseType === 'bytea' && !it.isGenerated && !Object.hasOwn(table.options.encodings ?? {}, it.name),
  );
  return [
    idFault(table),
    hasStamps(table) ? stampFault(table) : undefined,
    ...bytes.map(({ name }) => encodingFault(table, name)),
  ].filter((fault) => fault !== undefined);
}
