// Applies one upload's writes, and finds conflicts without clocks.
//
// A trigger stamps each column with the upload that last changed it, and each write carries the stamps that its device
// had seen. A stamp is `device.sequence/transaction`. A change that came by no upload has only the last part.

import { OUT_OF_DATE, Refusal } from './refusal.js';
import { VERDICTS } from './shape.js';
import { checkStamps, describe, slot } from './table.js';

/** @import { PoolClient } from 'pg' */
/** @import * as api from './backend-api.js' */
/** @import { Table } from './table.js' */

/**
 * Puts each value under its column's present name. Of two values for one column, that of the later name stays.
 * @template T
 * @param {Record<string, T> | undefined} values
 * @param {api.TableOptions} table
 */
function underPresentNames(values, { formerNames = {}, droppedColumns = [] }) {
  const named = new Map(Object.entries(values ?? {}));
  for (const [present, formers] of Object.entries(formerNames))
    for (const former of formers) {
      if (named.has(former) && !named.has(present)) named.set(present, /** @type {T} */ (named.get(former)));
      named.delete(former);
    }
  for (const name of droppedColumns) named.delete(name);
  return named;
}

class MissingRow extends Refusal {
  constructor() {
    super('it has been deleted, or you may no longer change it');
  }
}

/** One row, by its `id`. */
class Row {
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

  /** @param {Map<string, unknown>} values */
  async insert(values) {
    const columns = ['id', ...values.keys()].map((name) => this.postgres.escapeIdentifier(name));
    const slots = ['$1', ...[...values].map((column, at) => slot(this.table, column, at + 2))];
    const sql = `INSERT INTO ${this.table.name} (${columns.join()}) VALUES (${slots.join()})`;
    await this.postgres.query(sql, [this.id, ...values.values()]);
  }

  /** @param {Map<string, unknown>} values */
  async update(values) {
    if (values.size === 0) return;
    const set = [...values].map(
      (column, at) => `${this.postgres.escapeIdentifier(column[0])} = ${slot(this.table, column, at + 2)}`,
    );
    await this.#find(`UPDATE ${this.table.name} SET ${set.join()} WHERE id = $1`, ...values.values());
  }

  async delete() {
    await this.#find(`DELETE FROM ${this.table.name} WHERE id = $1`);
  }

  /** Whether the row is sure not to exist, rather than hidden from the user. This looks with the backend's own rights. */
  async isGone() {
    if (this.table.isView) return false;
    // With `row_security` off, a policy that could hide the row makes the query fail.
    await this.postgres.query('SAVEPOINT search; SET LOCAL ROLE NONE; SET LOCAL row_security = off');
    const isGone = await this.postgres.query(`SELECT FROM ${this.table.name} WHERE id = $1`, [this.id]).then(
      ({ rowCount }) => rowCount === 0,
      () => false,
    );
    await this.postgres.query('ROLLBACK TO search; RELEASE search');
    return isGone;
  }

  /** Also locks the row. */
  async stamps() {
    return (
      (await this.#find(`SELECT stamps FROM ${this.table.name} WHERE id = $1 FOR UPDATE`))[0].stamps ?? {}
    );
  }

  /**
   * @param {string} sql
   * @param {unknown[]} values
   */
  async #find(sql, ...values) {
    /** @type {import('pg').QueryResult<{ stamps: api.Stamps | null }>} */
    const { rowCount, rows } = await this.postgres.query(sql, [this.id, ...values]);
    if (!rowCount) throw new MissingRow();
    return rows;
  }
}

export class Writer {
  /** @type {Map<string, Table>} */
  #described = new Map();

  /**
   * @param {PoolClient} postgres
   * @param {Record<string, api.TableOptions>} tables
   * @param {{ user: string, device: string, sequence: number }} origin
   * @param {api.ConflictRule} [rule] Takes the place of each table's own.
   */
  constructor(postgres, tables, origin, rule) {
    this.postgres = postgres;
    this.tables = tables;
    this.origin = origin;
    this.rule = rule;
  }

  /** @param {api.Write[]} writes */
  async apply(writes) {
    const { device, sequence } = this.origin;
    await this.postgres.query("SELECT set_config('app.device', $1, true)", [`${device}.${sequence}`]);
    for (const write of writes) await this.#apply(write);
    await this.postgres.query('SET CONSTRAINTS ALL IMMEDIATE');
  }

  /** @param {api.Write} write */
  async #apply(write) {
    if (!Object.hasOwn(this.tables, write.table))
      throw new Refusal(OUT_OF_DATE, `${JSON.stringify(write.table)} is not among the backend's tables`);
    const table = this.tables[write.table];
    const name = [...(table.schema ? [table.schema] : []), table.table ?? write.table];
    const described = this.#described.get(write.table) ?? (await describe(this.postgres, name));
    this.#described.set(write.table, described);
    const row = new Row(this.postgres, described, write.id);
    const values = underPresentNames(write.data, table);
    if (write.op === 'PUT') return row.insert(values);
    try {
      await this.#change(row, table, write, values);
    } catch (error) {
      // Somebody else, or a cascade, has made the same deletion.
      const isDone = write.op === 'DELETE' && error instanceof MissingRow && (await row.isGone());
      if (!isDone) throw error;
    }
  }

  /**
   * @param {Row} row
   * @param {api.TableOptions} table
   * @param {api.Write} write
   * @param {Map<string, unknown>} values
   */
  async #change(row, table, write, values) {
    const hasStamps = table.conflicts !== 'device-wins';
    if (hasStamps) checkStamps(row.table);
    const conflicts = hasStamps ? await this.#conflicts(row, table, write, values) : [];
    const rule = this.rule ?? table.conflicts ?? 'refuse';
    const lost = await this.#settle(conflicts, rule, { ...write, data: Object.fromEntries(values) });
    if (write.op === 'PATCH') await row.update(new Map([...values].filter(([name]) => !lost.includes(name))));
    else if (lost.length === 0) await row.delete();
  }

  /**
   * Returns the columns in which the server's value stays.
   * @param {string[]} conflicts
   * @param {api.ConflictRule} rule
   * @param {api.Write} write
   */
  async #settle(conflicts, rule, write) {
    const [refused, lost] = /** @type {string[][]} */ ([[], []]);
    for (const column of conflicts) {
      const verdict =
        typeof rule === 'function' ? await rule({ user: this.origin.user, write, column }) : rule;
      if (!VERDICTS.includes(verdict))
        throw new TypeError(`a rule for conflicts returned ${String(verdict)}`);
      if (verdict === 'refuse') refused.push(column);
      if (verdict === 'server-wins') lost.push(column);
    }
    if (refused.length > 0) throw new Refusal(`someone else has changed ${refused.join(' and ')} since`);
    return lost;
  }

  /**
   * The columns in which the write would undo a change that its device had not seen.
   * @param {Row} row
   * @param {api.TableOptions} table
   * @param {api.Write} write
   * @param {Map<string, unknown>} values
   */
  async #conflicts(row, table, write, values) {
    const [before, seen] = [await row.stamps(), write.seen].map((it) => underPresentNames(it, table));
    const unseen = [...before]
      .filter(([column, stamp]) => stamp !== seen.get(column) && !this.#isEarlierInQueue(stamp))
      .map(([column]) => column);
    if (write.op === 'DELETE') return unseen;
    const written = unseen.filter((column) => values.has(column));
    if (written.length === 0) return [];

    // Writing the value that is there already undoes nothing. Only Postgres knows that 1 is `true`, so it is asked.
    await this.postgres.query('SAVEPOINT trial');
    await row.update(values);
    const after = underPresentNames(await row.stamps(), table);
    await this.postgres.query('ROLLBACK TO trial; RELEASE trial');
    return written.filter((column) => after.get(column) !== before.get(column));
  }

  /**
   * The device has seen its own earlier writes. It had not seen its later ones, which an office's second try can meet.
   * @param {string} stamp
   */
  #isEarlierInQueue(stamp) {
    const [device, sequence] = stamp.split(/[./]/);
    return device === this.origin.device && Number(sequence) <= this.origin.sequence;
  }
}
