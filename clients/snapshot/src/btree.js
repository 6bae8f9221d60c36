// Writes SQLite b-trees from records that come in order, as in sections 1.6 and 2.1 of SQLite's file format.
//
// It is the device's twin of the server's `btree.rs`, and allocates nothing for a record.

export const PAGE_BYTES = 4096;
/** SQLite locks bytes of the page at 1 GiB, and stores nothing in it. */
const LOCK_PAGE = 2 ** 30 / PAGE_BYTES + 1;
/** How much of a record stays in its cell: at most, and at least if some of it overflows. */
const MAX_IN_TABLE = PAGE_BYTES - 35;
const MAX_IN_INDEX = Math.floor(((PAGE_BYTES - 12) * 64) / 255) - 23;
const MIN_LOCAL = Math.floor(((PAGE_BYTES - 12) * 32) / 255) - 23;
const OVERFLOW_BYTES = PAGE_BYTES - 4;
const BATCH_BYTES = 256 * PAGE_BYTES;
/** Room before a record's values, for its header and the varints that begin its cell. */
const VALUES_AT = 64;
/** By serial type, how many bytes an integer takes. */
const INTEGER_BYTES = [0, 1, 2, 3, 4, 6, 8];

/**
 * Copies a stretch of bytes. A loop is quicker than making a view of a short one.
 * @param {Uint8Array} from
 * @param {number} start
 * @param {number} end
 * @param {Uint8Array} to
 * @param {number} at
 */
export function copy(from, start, end, to, at) {
  if (end - start > 96) to.set(from.subarray(start, end), at);
  else while (start < end) to[at++] = from[start++];
}

/**
 * Writes the lowest bytes of an integer, with the highest first.
 * @param {Uint8Array} to
 * @param {number} at
 * @param {number} count
 * @param {number} number
 */
export function putInteger(to, at, count, number) {
  const low = number | 0;
  const high = count > 4 ? Math.floor(number / 2 ** 32) : 0;
  for (let nth = 0; nth < count; nth++) to[at + count - 1 - nth] = (nth < 4 ? low : high) >> (8 * (nth % 4));
}

/**
 * Writes one of SQLite's varints so that it ends at `end`, and returns its start.
 * @param {Uint8Array} to
 * @param {number} end
 * @param {number} number Under 2^32.
 */
function prependVarint(to, end, number) {
  to[--end] = number & 0x7f;
  while ((number >>>= 7) > 0) to[--end] = number | 0x80;
  return end;
}

/** The database's pages: a skeleton whose roots are replaced, and then batches of new ones. */
export class Pages {
  /** @type {{ offset: number, bytes: Uint8Array<ArrayBuffer> }[]} */
  full = [];
  /**
   * A batch that has been saved. Filling it again spares the kernel from clearing new memory.
   * @type {ArrayBuffer | undefined}
   */
  spare;
  #batch = new Uint8Array(BATCH_BYTES);
  #filled = 0;

  /** @param {Uint8Array<ArrayBuffer>} skeleton */
  constructor(skeleton) {
    this.skeleton = skeleton;
    this.count = skeleton.length / PAGE_BYTES;
  }

  /**
   * Adds a page, and returns its number.
   * @param {Uint8Array} page
   */
  write(page) {
    if (this.count + 1 === LOCK_PAGE) this.#append(new Uint8Array(PAGE_BYTES));
    this.#append(page);
    return this.count;
  }

  /**
   * Writes bytes to a chain of overflow pages, and returns the first of them.
   * @param {Uint8Array} bytes
   */
  writeOverflow(bytes) {
    const after = (/** @type {number} */ number) => number + (number + 1 === LOCK_PAGE ? 2 : 1);
    const [first, page] = [after(this.count), new Uint8Array(PAGE_BYTES)];
    for (let at = 0; at < bytes.length; at += OVERFLOW_BYTES) {
      page.fill(0).set(bytes.subarray(at, at + OVERFLOW_BYTES), 4);
      if (at + OVERFLOW_BYTES < bytes.length) putInteger(page, 0, 4, after(after(this.count)));
      this.write(page);
    }
    return first;
  }

  /** Completes the last batch, and the skeleton. Every tree must have been finished. */
  finish() {
    this.#endBatch();
    putInteger(this.skeleton, 28, 4, this.count);
  }

  /** @param {Uint8Array} page */
  #append(page) {
    if (this.#filled === BATCH_BYTES) this.#endBatch();
    this.#batch.set(page, this.#filled);
    this.#filled += PAGE_BYTES;
    this.count++;
  }

  #endBatch() {
    const offset = this.count * PAGE_BYTES - this.#filled;
    this.full.push({ offset, bytes: this.#batch.subarray(0, this.#filled) });
    this.#batch = new Uint8Array(this.spare ?? new ArrayBuffer(BATCH_BYTES));
    [this.spare, this.#filled] = [undefined, 0];
  }
}

/** A record that is put together a value at a time. Appending it to a tree empties it. */
export class Record {
  bytes = new Uint8Array(2 * PAGE_BYTES);
  end = VALUES_AT;
  #types = new Uint32Array(8);
  #count = 0;

  /** @param {number} number */
  integer(number) {
    if (number === 0 || number === 1) return this.#typed(8 + number);
    const size = number < 0 ? -1 - number : number;
    const narrow = size < 2 ** 7 ? 1 : size < 2 ** 15 ? 2 : size < 2 ** 23 ? 3 : 4;
    const type = size < 2 ** 31 ? narrow : size < 2 ** 47 ? 5 : 6;
    putInteger(this.bytes, this.end, INTEGER_BYTES[type], number);
    this.end += INTEGER_BYTES[type];
    return this.#typed(type);
  }

  /** @param {Uint8Array} from */
  text(from, start = 0, end = from.length) {
    // The margin is for the integers that may follow.
    if (this.end + end - start + VALUES_AT > this.bytes.length) {
      const larger = new Uint8Array(2 * (this.end + end - start));
      larger.set(this.bytes.subarray(0, this.end));
      this.bytes = larger;
    }
    copy(from, start, end, this.bytes, this.end);
    this.end += end - start;
    return this.#typed(2 * (end - start) + 13);
  }

  /** Puts the header before the values, and returns where it starts. */
  seal() {
    let start = VALUES_AT;
    while (this.#count > 0) start = prependVarint(this.bytes, start, this.#types[--this.#count]);
    this.end = VALUES_AT;
    return prependVarint(this.bytes, start, VALUES_AT - start + 1);
  }

  /** @param {number} type */
  #typed(type) {
    this.#types[this.#count++] = type;
    return this;
  }
}

export class Tree {
  #lastRowid = 0;
  /** The page that is being filled at each level, from the leaves up. */
  #levels = [new Page(true)];

  /**
   * @param {Pages} pages
   * @param {number} root
   * @param {'table' | 'index'} kind A table's records are keyed by rowid, and an index's are their own keys.
   */
  constructor(pages, root, kind) {
    this.pages = pages;
    this.root = root;
    this.isTable = kind === 'table';
  }

  /**
   * Adds a record after all the others. Returns its rowid, if this is a table.
   * @param {Record} record
   */
  append(record) {
    const { bytes } = record;
    let { end } = record;
    const start = record.seal();
    const length = end - start;
    const most = this.isTable ? MAX_IN_TABLE : MAX_IN_INDEX;
    if (length > most) {
      const fillingPages = MIN_LOCAL + ((length - MIN_LOCAL) % OVERFLOW_BYTES);
      const cut = start + (fillingPages <= most ? fillingPages : MIN_LOCAL);
      putInteger(bytes, cut, 4, this.pages.writeOverflow(bytes.subarray(cut, end)));
      end = cut + 4;
    }
    const afterLength = this.isTable ? prependVarint(bytes, start, this.#lastRowid + 1) : start;
    this.#add(0, bytes, prependVarint(bytes, afterLength, length), end);
    return ++this.#lastRowid;
  }

  finish() {
    let child = 0;
    for (const [level, page] of this.#levels.entries()) {
      const bytes = page.finish(this.isTable, child);
      if (level < this.#levels.length - 1) child = this.pages.write(bytes);
      else this.pages.skeleton.set(bytes, (this.root - 1) * PAGE_BYTES);
    }
  }

  /**
   * @param {number} level
   * @param {Uint8Array} bytes
   * @param {number} start
   * @param {number} end
   */
  #add(level, bytes, start, end) {
    const page = (this.#levels[level] ??= new Page(false));
    if (!page.hasRoom(end - start)) {
      // The parent's cell is this page's number and a key. Taking that from the cells so far leaves no page empty.
      const cell = page.isLeaf ? this.#keyOfLeaf(page) : page.pop(0);
      const lastChild = cell.subarray(0, 4).reduce((number, byte) => 256 * number + byte);
      putInteger(cell, 0, 4, this.pages.write(page.finish(this.isTable, lastChild)));
      page.clear();
      this.#add(level + 1, cell, 0, cell.length);
    }
    page.push(bytes, start, end);
  }

  /**
   * With four bytes before it.
   * @param {Page} leaf
   */
  #keyOfLeaf(leaf) {
    if (!this.isTable) return leaf.pop(4);
    const cell = new Uint8Array(9);
    return cell.subarray(prependVarint(cell, cell.length, this.#lastRowid) - 4);
  }
}

class Page {
  #bytes = new Uint8Array(PAGE_BYTES);
  #cells = 0;
  /** Cells grow down from the page's end. The newest starts here. */
  #start = PAGE_BYTES;

  /** @param {boolean} isLeaf */
  constructor(isLeaf) {
    this.isLeaf = isLeaf;
  }

  /** @param {number} length */
  hasRoom(length) {
    return this.#pointerAt(this.#cells + 1) + length <= this.#start;
  }

  /**
   * @param {Uint8Array} from
   * @param {number} start
   * @param {number} end
   */
  push(from, start, end) {
    this.#start -= end - start;
    copy(from, start, end, this.#bytes, this.#start);
    putInteger(this.#bytes, this.#pointerAt(this.#cells++), 2, this.#start);
  }

  /**
   * Removes the newest cell, and returns it after this many spare bytes.
   * @param {number} spare
   */
  pop(spare) {
    const at = this.#pointerAt(--this.#cells - 1);
    const end = 256 * this.#bytes[at] + this.#bytes[at + 1];
    const cell = this.#bytes.slice(this.#start - spare, end);
    this.#start = end;
    return cell;
  }

  /**
   * @param {boolean} isTable
   * @param {number} lastChild
   */
  finish(isTable, lastChild) {
    this.#bytes[0] = (isTable ? 5 : 2) + (this.isLeaf ? 8 : 0);
    putInteger(this.#bytes, 3, 2, this.#cells);
    putInteger(this.#bytes, 5, 2, this.#start);
    if (!this.isLeaf) putInteger(this.#bytes, 8, 4, lastChild);
    return this.#bytes.fill(0, this.#pointerAt(this.#cells), this.#start);
  }

  clear() {
    this.#cells = 0;
    this.#start = PAGE_BYTES;
  }

  /** @param {number} cell */
  #pointerAt(cell) {
    return (this.isLeaf ? 8 : 12) + 2 * cell;
  }
}
