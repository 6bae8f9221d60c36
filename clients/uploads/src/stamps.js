// Finds conflicts without clocks.
//
// A trigger stamps each column with the upload that last changed it, and each write carries the stamps that its device
// had seen. A stamp is `run.place/transaction`, with the write's place in its device's queue. A change that came by no
// upload has only the last part. After the place, `.office` marks a value that the office corrected, `.effect` one
// that a trigger wrote to a row, and `.emptied` such a NULL. Those two end in a space and the stamp that they replaced.

import { presentName } from './names.js';
import { trial } from './postgres.js';
import { digest } from './receipts.js';

/** @import * as api from './backend-api.js' */
/** @import { Cells, Row } from './row.js' */

/** Which stamps are those of an upload, and of what its device had sent before it. */
export class Author {
  /**
   * @param {string} user
   * @param {api.Upload} upload
   * @param {number} count How many writes the device has sent.
   */
  constructor(user, { device, sequence, history }, count) {
    /** @param {string} run All uploads of a device of 0.5.0 have the run ''. */
    const nameOf = (run) => digest(run === '' ? [user, device] : [user, device, run]).slice(0, 12);
    const earlier = Object.entries(history?.earlier ?? { '': sequence });
    this.earlier = new Map(earlier.map(([run, last]) => [nameOf(run), last]));
    this.run = nameOf(history?.run ?? '');
    this.first = sequence;
    // A device of 0.5.0 gets one answer for all of an upload, so its writes need no places of their own.
    this.last = history ? sequence + Math.max(count - 1, 0) : sequence;
  }

  /** @param {number} at A write's index in the upload. */
  nameOf(at) {
    return `${this.run}.${Math.min(this.first + at, this.last)}`;
  }

  /**
   * A device knows the values that it wrote. It does not know what they set off in other rows, but deleting such a row,
   * or filling such a NULL, undoes nobody else's work if the device knew the value before.
   * @param {string} stamp
   * @param {string} seen The column's stamp when the device last synced.
   * @param {boolean} isDeletion
   * @returns {boolean}
   */
  knows(stamp, seen, isDeletion) {
    const { kind, replaced, isThis, isOwn } = this.#read(stamp);
    if (kind === 'office') return isThis;
    if (!isOwn || (kind === 'effect' && !isDeletion)) return false;
    if (kind === undefined) return true;
    return (
      replaced !== undefined && (seen.split(' ').includes(replaced) || this.knows(replaced, seen, isDeletion))
    );
  }

  /**
   * Whether one of the device's writes made a trigger set the value, over none that is known to be somebody else's.
   * After the effects of two runs, a stamp no longer says what the first replaced.
   * @param {string} stamp
   * @param {string} seen
   * @returns {boolean}
   */
  hasSetOff(stamp, seen) {
    const { kind, replaced, isOwn } = this.#read(stamp);
    if (!isOwn || (kind !== 'effect' && kind !== 'emptied')) return false;
    return replaced === undefined || this.knows(stamp, seen, true) || this.hasSetOff(replaced, seen);
  }

  /** @param {string} stamp */
  #read(stamp) {
    const [own, replaced] = stamp.split(' ');
    const [run, place, kind] = own.split('/')[0].split('.');
    const isThis = run === this.run && Number(place) >= this.first && Number(place) <= this.last;
    return { kind, replaced, isThis, isOwn: isThis || Number(place) <= (this.earlier.get(run) ?? -1) };
  }
}

/**
 * The columns that have changed without the write's device having seen it, by their present names. `effects` are those that
 * it has set off itself, and `others` are the rest.
 * @param {Row} row
 * @param {api.Stamps} stamps
 * @param {api.Write} write
 * @param {Author} author
 */
export function unseenColumns({ table }, stamps, write, author) {
  const seen = new Map(Object.entries(write.seen ?? {}));
  const unseen = Object.entries(stamps)
    .filter(([name, stamp]) => stamp !== seen.get(name))
    .filter(
      ([name, stamp]) => !author.knows(String(stamp), String(seen.get(name) ?? ''), write.op === 'DELETE'),
    );
  const namesOf = (/** @type {boolean} */ isEffect) => {
    const names = unseen
      .filter(([name, stamp]) => author.hasSetOff(String(stamp), String(seen.get(name) ?? '')) === isEffect)
      .map(([name]) => presentName(name, table.options))
      .filter((name) => name !== undefined)
      // A trigger sees no generated value, so each update stamps it. It changes only with the columns that it is made of.
      .filter((name) => !table.columns.get(name)?.isGenerated);
    return [...new Set(names)];
  };
  return { others: namesOf(false), effects: namesOf(true) };
}

/**
 * The written columns that an unseen stamp may belong to, although it has another name. A column may have had that name
 * for a while, and a view may show it under a new one.
 * @param {Row} row
 * @param {string[]} unseen
 * @param {string[]} written
 */
export function doubtfulColumns({ table }, unseen, written) {
  if (unseen.every((name) => table.columns.has(name))) return [];
  if (table.kind !== 'v') return written;
  return written.filter((name) => !table.parts.some(({ columns }) => columns.includes(name)));
}

/**
 * The written columns from which a trigger fills another column, over a value that somebody has put there directly.
 * For example, `minutes` fills `seconds`.
 *
 * Each written column is set, set back, and set again. A filled column follows it to and fro, unlike a time of last
 * change or a counter. If the filled column also returns to its first value, it held nothing of its own. Nor did one
 * that every update rewrites, whatever it was set to, such as a hash of the row and the time.
 * @param {Row} row
 * @param {Cells} cells
 * @param {string[]} unseen
 */
export async function fillingColumns(row, cells, unseen) {
  const others = unseen.filter((name) => !cells.has(name) && row.table.columns.has(name));
  if (!row.table.canSkip || others.length === 0 || cells.size === 0) return [];
  /** @param {Cells} values */
  const after = async (values) => {
    await row.update(values);
    return row.read(others);
  };
  const found = await trial(row.postgres, async () => {
    const first = await row.read([...others, ...cells.keys()]);
    /** @param {string} name */
    const isRewritten = async (name) => {
      const now = await trial(row.postgres, () => after(new Map([[name, first.get(name)]])));
      return now !== undefined && now.get(name) !== first.get(name);
    };
    /** @type {Set<string>} */
    const restless = new Set();
    for (const name of others) if (await isRewritten(name)) restless.add(name);
    const set = await after(cells);
    /** @type {string[]} */
    const changed = [];
    for (const name of others.filter((it) => set.get(it) !== first.get(it)))
      if (!(restless.has(name) && (await isRewritten(name)))) changed.push(name);
    const filling = [];
    for (const [column, value] of changed.length > 0 ? cells : []) {
      const fills = await trial(row.postgres, async () => {
        const back = await after(new Map([[column, first.get(column)]]));
        const again = await after(new Map([[column, value]]));
        return changed.some(
          (it) =>
            again.get(it) === set.get(it) && back.get(it) !== set.get(it) && back.get(it) !== first.get(it),
        );
      });
      if (fills) filling.push(column);
    }
    return filling;
  });
  return found ?? [];
}
