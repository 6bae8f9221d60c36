// Turns a value from the form in which it is synced into Postgres's own text. That text passes unchanged.

import { BAD_VALUE, OUT_OF_DATE, Refusal } from './refusal.js';
import { encodingFault } from './table.js';

/** @import { PoolClient, QueryResult } from 'pg' */
/** @import { Table } from './table.js' */

/**
 * @typedef {object} Type With domains resolved.
 * @property {'array' | 'composite' | 'range' | 'multirange' | 'scalar'} kind
 * @property {string} name
 * @property {string} delimiter What parts its values in an array.
 * @property {[string, Type][]} parts A composite's fields, or the one type that an array or a range is made of.
 *
 * @typedef {(text: string) => string} Bytes Puts bytes into Postgres's form.
 */

const TYPE = `
  SELECT typdelim AS delimiter, format_type(pg_type.oid, NULL) AS name,
    CASE WHEN typtype = 'd' THEN 'domain' WHEN typtype = 'c' THEN 'composite' WHEN typtype = 'r' THEN 'range'
      WHEN typtype = 'm' THEN 'multirange' WHEN typinput = 'array_in'::regproc THEN 'array' ELSE 'scalar' END AS kind,
    (SELECT coalesce(json_agg(json_build_array(name, part::bigint) ORDER BY place), '[]') FROM (
      SELECT attname::text, atttypid, attnum FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped
      UNION ALL SELECT '', typbasetype, 0 WHERE typtype = 'd'
      UNION ALL SELECT '', typelem, 0 WHERE typinput = 'array_in'::regproc
      UNION ALL SELECT '', rngsubtype, 0 FROM pg_range WHERE rngtypid = pg_type.oid
      UNION ALL SELECT '', rngtypid, 0 FROM pg_range WHERE rngmultitypid = pg_type.oid
    ) AS _ (name, part, place)) AS parts
  FROM pg_type WHERE oid = $1`;

/** The commonest types, whose synced form is Postgres's own, need no look at the catalog. */
const PLAIN = [
  'text',
  'character varying',
  'uuid',
  'boolean',
  'smallint',
  'integer',
  'bigint',
  'numeric',
  'jsonb',
];

export class Values {
  /** @type {Map<number, Type>} */
  #types = new Map();

  /** @param {PoolClient} postgres */
  constructor(postgres) {
    this.postgres = postgres;
  }

  /**
   * @param {Table} table
   * @param {string} name
   * @param {unknown} value
   */
  async forPostgres(table, name, value) {
    const column = table.columns.get(name);
    if (!column || PLAIN.includes(column.baseType)) return value;
    if (typeof value !== 'string' && typeof value !== 'number') return value;
    const [type, text] = [await this.#type(column.typeId), String(value)];
    /** @type {Bytes} */
    const bytes = (text) => decodeBytes(table, name, text);
    return type.kind !== 'scalar' && isJsonOf(type, text)
      ? container(type, text, bytes)
      : scalar(type, text, bytes);
  }

  /**
   * @param {number} id
   * @returns {Promise<Type>}
   */
  async #type(id) {
    const known = this.#types.get(id);
    if (known) return known;
    /** @type {QueryResult<Pick<Type, 'name' | 'delimiter'> & { kind: Type['kind'] | 'domain', parts: [string, number][] }>} */
    const { rows } = await this.postgres.query(TYPE, [id]);
    const [{ kind, name, delimiter }] = rows;
    /** @type {Type['parts']} */
    const parts = [];
    for (const [field, part] of rows[0].parts) parts.push([field, await this.#type(part)]);
    const type = kind === 'domain' ? parts[0][1] : { kind, name, delimiter, parts };
    this.#types.set(id, type);
    return type;
  }
}

/**
 * @param {Table} table
 * @param {string} column
 * @param {string} text
 */
function decodeBytes(table, column, text) {
  // Neither base64 nor hex has a backslash.
  if (text === '' || text.startsWith('\\x')) return text;
  const encoding = new Map(Object.entries(table.options.encodings ?? {})).get(column);
  if (encoding === undefined) throw new Refusal(OUT_OF_DATE, encodingFault(table, column));
  if (encoding === 'postgres') return text;
  const letters = text.replace(/\s/g, '');
  if (encoding === 'hex') return `\\x${letters}`;
  // Node.js skips what it cannot decode.
  const bytes = Buffer.from(letters, 'base64');
  if (bytes.toString('base64') !== letters.padEnd(Math.ceil(letters.length / 4) * 4, '='))
    throw new Refusal(BAD_VALUE, `${column} is not base64`);
  return `\\x${bytes.toString('hex')}`;
}

/**
 * @param {Type} type
 * @param {string} text
 * @param {Bytes} bytes
 */
function scalar({ name }, text, bytes) {
  if (name === 'bytea') return bytes(text);
  if ((name === 'real' || name === 'double precision') && Math.abs(Number(text)) >= Number.MAX_VALUE)
    return String(Number(text) * Infinity);
  // Postgres has no year 0. The last day of 9999 stays, since it is also a date in its own right.
  if ((name === 'date' || name.startsWith('timestamp')) && /^0000-01-01([T ]00:00:00(\.0+)?Z?)?$/.test(text))
    return '-infinity';
  return text;
}

/**
 * `{}` is also Postgres's text for an empty array, and `[1,5]` for a range.
 * @param {Type} type
 * @param {string} text
 */
function isJsonOf({ kind }, text) {
  if (!text.trimStart().startsWith(kind === 'array' || kind === 'multirange' ? '[' : '{')) return false;
  try {
    JSON.parse(text);
    return true;
  } catch {
    return false;
  }
}

/**
 * The JSON of each member of an array, or of each key and each value of an object. `JSON.parse` would round numbers.
 * @param {string} json
 */
function members(json) {
  const found = [];
  let [depth, start, isInString] = [0, 0, false];
  for (let at = 0; at < json.length; at++) {
    const letter = json[at];
    if (isInString) {
      if (letter === '\\') at++;
      isInString = letter !== '"';
    } else if (letter === '"') isInString = true;
    else if ('[{'.includes(letter)) {
      if (++depth === 1) start = at + 1;
    } else if (']}'.includes(letter) ? --depth === 0 : depth === 1 && ',:'.includes(letter)) {
      found.push(json.slice(start, at).trim());
      start = at + 1;
    }
  }
  return found.filter(Boolean);
}

/** @param {string} text */
const quote = (text) => `"${text.replace(/["\\]/g, '\\$&')}"`;

/** @param {Type} type */
const isJson = ({ name }) => name === 'json' || name === 'jsonb';

/**
 * A member of a container, or null for NULL.
 * @param {Type} type
 * @param {string | undefined} json
 * @param {Bytes} bytes
 * @returns {string | null}
 */
function member(type, json, bytes) {
  if (json === undefined || json === 'null') return null;
  if (isJson(type)) return json;
  if (type.kind !== 'scalar' && isJsonOf(type, json)) return container(type, json, bytes);
  return scalar(type, json.startsWith('"') ? String(JSON.parse(json)) : json, bytes);
}

/** Postgres's limit. */
const MAX_DIMENSIONS = 6;

/**
 * @param {Type} type
 * @param {string} json
 * @param {Bytes} bytes
 * @returns {string}
 */
function container(type, json, bytes, dimension = 1) {
  const items = members(json);
  const inner = type.parts[0]?.[1];
  /** @type {(type: Type, json: string | undefined, ifNull: string) => string} */
  const quoted = (type, json, ifNull) => {
    const text = member(type, json, bytes);
    return text === null ? ifNull : quote(text);
  };
  if (type.kind === 'multirange') return `{${items.map((it) => member(inner, it, bytes) ?? 'NULL').join()}}`;
  if (type.kind === 'array') {
    if (dimension > MAX_DIMENSIONS) throw new Refusal(BAD_VALUE, 'an array has too many dimensions');
    const holdsLists = isJson(inner) || inner.kind === 'array' || inner.kind === 'multirange';
    const texts = items.map((it) =>
      it.startsWith('[') && !holdsLists
        ? container(type, it, bytes, dimension + 1)
        : quoted(inner, it, 'NULL'),
    );
    return `{${texts.join(inner.delimiter)}}`;
  }

  /** @type {Map<string, string>} */
  const fields = new Map();
  for (let at = 0; at < items.length; at += 2) fields.set(String(JSON.parse(items[at])), items[at + 1]);
  const names =
    type.kind === 'range'
      ? ['lower', 'upper', 'lower_exclusive', 'upper_exclusive']
      : type.parts.map(([name]) => name);
  const stray = [...fields.keys()].find((name) => !names.includes(name));
  if (stray !== undefined)
    throw new Refusal(OUT_OF_DATE, `${type.name} has no field ${JSON.stringify(stray)}`);
  if (type.kind === 'composite')
    return `(${type.parts.map(([name, part]) => quoted(part, fields.get(name), '')).join()})`;
  const [lower, upper] = ['lower', 'upper'].map((end) => ({
    bound: quoted(inner, fields.get(end), ''),
    isOpen: ['1', 'true'].includes(fields.get(`${end}_exclusive`) ?? ''),
  }));
  return `${lower.isOpen ? '(' : '['}${lower.bound},${upper.bound}${upper.isOpen ? ')' : ']'}`;
}
