// Applies one upload's writes, and settles their conflicts by each table's rule.

import { presentName, underPresentNames } from './names.js';
import { asciiJson } from './postgres.js';
import { OUT_OF_DATE, Refusal } from './refusal.js';
import { MissingRow, Row } from './row.js';
import { VERDICTS } from './shape.js';
import { Author, doubtfulColumns, fillingColumns, unseenColumns } from './stamps.js';
import { describe, enforcesIds, hasStamps, stampFault } from './table.js';
import { Values } from './values.js';

/** @import { PoolClient } from 'pg' */
/** @import * as api from './backend-api.js' */
/** @import { LaterWrite } from './kept.js' */
/** @import { Cells } from './row.js' */
/** @import { Table } from './table.js' */

/**
 * @typedef {object} Retry The office's second try of a refused upload.
 * @property {api.ConflictRule} [conflicts] Takes the place of each table's own rule.
 * @property {string[][]} corrected For each write, the columns whose value is the office's.
 * @property {number} sentCount How many writes the device had sent.
 * @property {LaterWrite[]} later What the device has had stored since.
 */

/** What a refusal says for each kind of conflict. */
const REASONS = {
  unseen: (/** @type {string} */ columns) => `someone else has changed ${columns} since`,
  doubtful: (/** @type {string} */ columns) =>
    `someone else may have changed ${columns} since, under another name`,
  effect: (/** @type {string} */ columns) =>
    `an earlier change on this device has made the server set ${columns} since`,
  later: (/** @type {string} */ columns) => `the same device has changed ${columns} since`,
  deleted: () => 'the same device has deleted it since',
};

export class Writer {
  /** @type {Map<string, Table>} */
  #described = new Map();
  /** @type {Map<string, LaterWrite[]>} By id. */
  #later = new Map();
  /** Whether a row that was to be deleted was not there. */
  hasSkippedDeletion = false;

  /**
   * @param {PoolClient} postgres
   * @param {Record<string, api.TableOptions>} tables
   * @param {string} user
   * @param {api.Upload} upload
   * @param {Retry} [retry]
   */
  constructor(postgres, tables, user, upload, retry) {
    this.postgres = postgres;
    this.tables = tables;
    this.user = user;
    this.upload = upload;
    this.retry = retry;
    this.author = new Author(user, upload, retry?.sentCount ?? upload.writes.length);
    this.values = new Values(postgres);
    for (const it of retry?.later ?? []) this.#later.set(it[1], [...(this.#later.get(it[1]) ?? []), it]);
  }

  async apply() {
    for (const [at, write] of this.upload.writes.entries()) {
      const table = await this.#describe(write.table);
      await this.#announce(table, at);
      await this.#apply(new Row(this.postgres, table, write.id), write);
    }
    await this.postgres.query('SET CONSTRAINTS ALL IMMEDIATE');
  }

  /** @param {string} name */
  async #describe(name) {
    if (!Object.hasOwn(this.tables, name))
      throw new Refusal(OUT_OF_DATE, `${JSON.stringify(name)} is not among the backend's tables`);
    const table = this.#described.get(name) ?? (await describe(this.postgres, name, this.tables[name]));
    this.#described.set(name, table);
    return table;
  }

  /**
   * Tells `stamp()` whose write comes next.
   * @param {Table} table
   * @param {number} at
   */
  async #announce({ kind, options }, at) {
    const corrected = (this.retry?.corrected[at] ?? []).map((it) => presentName(it, options));
    await this.postgres.query(
      "SELECT set_config('app.device', $1, true), set_config('app.write', $2, true)",
      [this.author.nameOf(at), asciiJson({ id: this.upload.writes[at].id, isView: kind === 'v', corrected })],
    );
  }

  /**
   * @param {Row} row
   * @param {api.Write} sent
   */
  async #apply(row, sent) {
    const { table } = row;
    const data = underPresentNames(sent.data, table.options);
    // A row that an app has copied has another row's stamps.
    if (table.parts.some(({ stamper }) => stamper !== null)) data.delete('stamps');
    const write = { ...sent, data: Object.fromEntries(data) };
    /** @type {Cells} */
    const cells = new Map();
    for (const [name, value] of data) cells.set(name, await this.values.forPostgres(table, name, value));
    if (write.op === 'PUT') return this.#insert(row, write, cells);

    // The fault is the backend's, so this refuses nothing, and the device tries again.
    const fault = hasStamps(table) && stampFault(table);
    if (fault) throw new Error(fault);
    if (write.op === 'PATCH') return this.#update(row, write, cells);
    try {
      await this.#delete(row, write);
    } catch (error) {
      // Somebody else, or a cascade, has made the same deletion.
      if (!(error instanceof MissingRow && (await row.isGone()))) throw error;
      this.hasSkippedDeletion = true;
    }
  }

  /**
   * @param {Row} row
   * @param {api.Write} write
   * @param {Cells} cells
   */
  async #insert(row, write, cells) {
    const deleted = this.#laterColumns(row).includes(null) ? ['id'] : [];
    if ((await this.#settle(row, write, 'deleted', deleted)).length === 0) await row.insert(cells);
  }

  /**
   * @param {Row} row
   * @param {api.Write} write
   * @param {Cells} cells Those that lose a conflict are taken out.
   */
  async #update(row, write, cells) {
    const isStamped = hasStamps(row.table);
    const stamps = isStamped || !enforcesIds(row.table) ? await row.find({ lock: isStamped }) : {};
    const { others, effects } = unseenColumns(row, stamps, write, this.author);
    /** @type {Set<string>} */
    const judged = new Set();
    /** @type {(kind: keyof REASONS, columns: string[]) => Promise<void>} */
    const judge = async (kind, columns) => {
      const fresh = columns.filter((name) => !judged.has(name));
      for (const name of fresh) judged.add(name);
      for (const lost of await this.#settle(row, write, kind, fresh)) cells.delete(lost);
    };
    // Writing the value that is there already undoes nothing.
    /** @param {(string | null)[]} columns */
    const changing = (columns) =>
      row.differing(new Map([...cells].filter(([name]) => columns.includes(name))));

    await judge('later', await changing(this.#laterColumns(row)));
    await judge('unseen', await changing(others));
    await judge('unseen', await fillingColumns(row, cells, others));
    await judge('effect', await changing(effects));
    await judge('effect', await fillingColumns(row, cells, effects));
    await judge('doubtful', await changing(doubtfulColumns(row, [...others, ...effects], [...cells.keys()])));
    await row.update(cells);
  }

  /**
   * @param {Row} row
   * @param {api.Write} write
   */
  async #delete(row, write) {
    const later = this.#laterColumns(row).filter((name) => name !== null);
    for (let isDone = false; !isDone;) {
      const stamps = await row.find();
      const { others, effects } = unseenColumns(row, stamps, write, this.author);
      const isNew = (/** @type {string} */ name) => !later.includes(name);
      const lost = [
        ...(await this.#settle(row, write, 'later', later)),
        ...(await this.#settle(row, write, 'unseen', others.filter(isNew))),
      ];
      if (lost.length === 0) await this.#settle(row, write, 'effect', effects.filter(isNew));
      isDone = lost.length > 0 || (await row.delete(stamps));
    }
  }

  /**
   * The row's columns that the device has written since this upload was refused, with null for a deletion.
   * @param {Row} row
   */
  #laterColumns({ table, id }) {
    /** @type {(alias: string, options?: api.TableOptions) => string} */
    const place = (alias, options) => JSON.stringify([options?.schema, options?.table ?? alias]);
    const [own] = [...this.#described].flatMap(([alias, it]) =>
      it === table ? [place(alias, it.options)] : [],
    );
    const columns = (this.#later.get(id) ?? [])
      .filter(([alias]) => place(alias, this.tables[alias]) === own)
      .map(([, , column]) => (column === null ? null : presentName(column, table.options)));
    return [...new Set(columns)].filter((name) => name !== undefined);
  }

  /**
   * Returns the columns in which the server's value stays.
   * @param {Row} row
   * @param {api.Write} write
   * @param {keyof REASONS} kind
   * @param {string[]} conflicts
   */
  async #settle({ table }, write, kind, conflicts) {
    const [refused, lost] = /** @type {string[][]} */ ([[], []]);
    // A table's rule is for two writers. Only the office can put a device's older write over its newer one.
    const isOwn = kind === 'later' || kind === 'deleted';
    const rule = this.retry?.conflicts ?? (isOwn ? undefined : table.options.conflicts) ?? 'refuse';
    for (const column of conflicts) {
      const verdict = typeof rule === 'function' ? await rule({ user: this.user, write, column }) : rule;
      if (!VERDICTS.includes(verdict))
        throw new TypeError(`a rule for conflicts returned ${String(verdict)}`);
      // An edit is dropped only for what somebody else is known to have written.
      const mayDrop = verdict === 'server-wins' && kind !== 'doubtful' && kind !== 'effect';
      if (verdict !== 'device-wins') (mayDrop ? lost : refused).push(column);
    }
    if (refused.length > 0) throw new Refusal(REASONS[kind](refused.join(' and ')));
    return lost;
  }
}
