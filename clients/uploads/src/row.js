// One row, by its `id`. Each write is seen to reach exactly that row, or else it is refused.

import { trial } from './postgres.js';
import { Refusal } from './refusal.js';
import { enforcesIds, hasStamps, idFault } from './table.js';

/** @import { PoolClient, QueryResult } from 'pg' */
/** @import * as api from './backend-api.js' */
/** @import { Table } from './table.js' */

/** @typedef {Map<string, unknown>} Cells Values by their columns, in Postgres's own form. */

const UUID = /^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i;
const SHARED_ID = 'its id does not tell it apart from other entries';

export class MissingRow extends Refusal {
  constructor() {
    super('it has been deleted, or you may no longer change it');
  }
}

const declined = () =>
  new Refusal(
    'you may not make this change, or no longer may',
    'A policy or a trigger left the row as it was',
  );

export class Row {
  /**
   * @param {PoolClient} postgres
   * @param {Table} table
   * @param {string} id
   */
  constructor(postgres, table, id) {
    this.postgres = postgres;
    this.table = table;
    this.id = id;
  }

  /** @param {Cells} cells */
  async insert(cells) {
    const { table } = this;
    // Where a wider key says that ids may repeat, that key decides.
    const mustLook = !enforcesIds(table) && !(table.keyWidth && this.#idFault());
    if (mustLook && table.canReadIds && (await this.#select('')).length > 0)
      throw new Refusal(
        'another entry already has one of its values',
        `${table.name} has a row with this id`,
      );
    const columns = ['id', ...cells.keys()].map((name) => this.postgres.escapeIdentifier(name));
    const sql = `INSERT INTO ${table.name} (${columns.join()}) VALUES (${columns.map((_, at) => `$${at + 1}`).join()})`;
    if (!(await this.#write(sql, [...cells.values()], false))) throw declined();
  }

  /** @param {Cells} cells */
  async update(cells) {
    if (cells.size === 0) return;
    const set = [...cells.keys()].map((name, at) => `${this.postgres.escapeIdentifier(name)} = $${at + 2}`);
    const sql = `UPDATE ${this.table.name} SET ${set.join()} WHERE id = $1`;
    if (await this.#write(sql, [...cells.values()], true)) return;
    // A trigger may skip an update that changes nothing. The lock shows that the user may update the row.
    await this.find({ lock: true });
    if ((await this.differing(cells)).length > 0) throw declined();
  }

  /**
   * Takes no lock first, since that needs the right to update. Returns false if the row has changed meanwhile.
   * @param {api.Stamps} stamps What `find` returned.
   */
  async delete(stamps) {
    const [test, values] = hasStamps(this.table) ? ["AND coalesce(stamps, '{}') = $2", [stamps]] : ['', []];
    if (await this.#write(`DELETE FROM ${this.table.name} WHERE id = $1 ${test}`, values, true)) return true;
    if (JSON.stringify(await this.find()) === JSON.stringify(stamps)) throw declined();
    return false;
  }

  /** Checks that the id names one row, and returns its stamps if the table has any. */
  async find({ lock = false } = {}) {
    const fault = this.#idFault();
    if (fault) throw new Refusal(SHARED_ID, fault);
    const stamps = hasStamps(this.table) ? 'stamps' : '';
    // A lock passes over the rows that the user may read and not update, so those are counted first.
    let rows = lock && enforcesIds(this.table) ? [] : await this.#select(stamps);
    if (lock && rows.length <= 1) rows = await this.#select(stamps, 'FOR NO KEY UPDATE');
    if (rows.length === 0) throw new MissingRow();
    if (rows.length > 1) throw new Refusal(SHARED_ID, `${this.table.name} has several rows with this id`);
    return /** @type {api.Stamps} */ (rows[0].stamps ?? {});
  }

  /**
   * These columns' values, as Postgres's text.
   * @param {string[]} columns
   * @returns {Promise<Cells>}
   */
  async read(columns) {
    const texts = columns.map((name) => `${this.postgres.escapeIdentifier(name)}::text`);
    const [row] = await this.#select(`ARRAY [${texts.join()}]::text[] AS texts`);
    return new Map(
      columns.map((name, at) => [name, /** @type {unknown[] | undefined} */ (row?.texts)?.[at]]),
    );
  }

  /**
   * The columns that do not have these values already. Only Postgres knows that 1 is `true`, so it is asked.
   * @param {Cells} cells
   */
  async differing(cells) {
    const found = [];
    for (const [name, value] of cells) {
      const [column, type] = [this.postgres.escapeIdentifier(name), this.table.columns.get(name)?.type];
      const test = `to_jsonb(${column}) IS NOT DISTINCT FROM to_jsonb($2::${type}) AS same`;
      const rows = type && (await trial(this.postgres, () => this.#select(test, '', [value])));
      if (!rows || !rows[0]?.same) found.push(name);
    }
    return found;
  }

  /** Whether the row is sure not to exist, rather than hidden from the user. This looks with the backend's own rights. */
  async isGone() {
    return this.table.kind !== 'v' && (await this.#selectUnhidden(''))?.length === 0;
  }

  /**
   * Returns nothing unless the backend's own role can read all of the table.
   * @param {string} list
   */
  #selectUnhidden(list) {
    return trial(this.postgres, async () => {
      // With `row_security` off, a policy that could hide the row makes the query fail.
      await this.postgres.query('SET LOCAL ROLE NONE; SET LOCAL row_security = off');
      return this.#select(list);
    });
  }

  /** Changes whenever an insert stores or changes a row with this id. Nothing if nobody may read the ids. */
  async #versions() {
    const list = this.table.kind === 'v' ? '' : 'tableoid, ctid::text';
    const rows = (await this.#selectUnhidden(list)) ?? (await trial(this.postgres, () => this.#select(list)));
    return rows ?? (this.table.canReadIds ? this.#select('') : undefined);
  }

  #idFault() {
    return UUID.test(this.id) ? undefined : idFault(this.table);
  }

  /**
   * Returns whether the write took effect. A trigger can do the work itself and have Postgres count no row, as for a
   * soft delete, or can drop the write in the same way. So such a write is made again, and its table is watched.
   * @param {string} sql
   * @param {unknown[]} values
   * @param {boolean} changesRow Whether the row exists already.
   */
  async #write(sql, values, changesRow) {
    const run = async () => {
      const { rowCount } = await this.postgres.query(sql, [this.id, ...values]);
      if (Number(rowCount) > 1)
        throw new Refusal(SHARED_ID, `${this.table.name} has several rows with this id`);
      return rowCount === 1;
    };
    if (!this.table.canSkip) return run();
    await this.postgres.query('SAVEPOINT write');
    const isCounted = await run();
    await this.postgres.query(isCounted ? 'RELEASE write' : 'ROLLBACK TO write; RELEASE write');
    if (isCounted) return true;

    const watch = async () => {
      /** @type {QueryResult<{ sum: string }>} */
      const { rows } = await this.postgres.query(
        'SELECT sum(n_tup_ins + n_tup_upd + n_tup_del)::text FROM pg_stat_xact_user_tables WHERE relid = ANY ($1::oid[])',
        [this.table.beneath],
      );
      const marks = [rows[0].sum];
      if (changesRow && this.table.kind !== 'v') marks.push(JSON.stringify(await this.#select('ctid::text')));
      // The counters also count an insert that was rolled back, and a change to another row.
      const versions = changesRow ? undefined : await this.#versions();
      if (versions) marks.push(JSON.stringify(versions));
      return marks;
    };
    const before = await watch();
    return (await run()) || (await watch()).every((mark, at) => mark !== before[at]);
  }

  /**
   * @param {string} list
   * @param {unknown[]} values
   */
  async #select(list, lock = '', values = []) {
    const sql = `SELECT ${list} FROM ${this.table.name} WHERE id = $1 LIMIT 2 ${lock}`;
    /** @type {QueryResult<Record<string, unknown>>} */
    const { rows } = await this.postgres.query(sql, [this.id, ...values]);
    return rows;
  }
}
