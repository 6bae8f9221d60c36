// What docs/uploads.md promises, for one table, as if one upload came after another. It knows no stamps or receipts:
// it sees who changed each cell, and what each device had seen.

import type { Verdict } from 'bucketsync-uploads/backend';

/** A change is told from every other by its identity. */
export type Change = object;
export type Values = Record<string, unknown>;
type Cells = Record<string, { value: unknown; by: Change }>;
export type Rows = Map<string, Cells>;

export interface Write {
  op: 'PUT' | 'PATCH' | 'DELETE';
  id: string;
  data: Values;
  /** Copies of a device share the writes that were queued when it was copied, and so their answers. */
  answer?: Upload;
}

export interface Upload {
  writes: Write[];
  /** Copies of a device have one client. */
  client: object;
  synced: Rows;
  earlier: Set<Change>;
  isRefused: boolean;
  later: Write[];
}

export interface Shape {
  rule: Verdict;
  /** A trigger notes the time of each update. */
  touches: boolean;
  softDeletes: boolean;
}

export const copyOf = (rows: Rows): Rows => new Map([...rows].map(([id, cells]) => [id, { ...cells }]));

export class Model {
  rows: Rows = new Map();
  kept: Upload[] = [];
  private readonly shape: Shape;

  constructor(shape: Shape) {
    this.shape = shape;
  }

  insert(id: string, data: Values, by: Change) {
    this.rows.set(id, Object.fromEntries(Object.entries(data).map(([name, value]) => [name, { value, by }])));
  }

  update(id: string, data: Values, by: Change) {
    const cells = this.rows.get(id)!;
    for (const [name, value] of Object.entries(data))
      if (cells[name]?.value !== value) cells[name] = { value, by };
    if (this.shape.touches) cells.touched = { value: {}, by };
  }

  delete(id: string, by: Change) {
    if (this.shape.softDeletes) this.update(id, { deleted_at: {} }, by);
    else this.rows.delete(id);
  }

  receive(upload: Upload) {
    for (const write of upload.writes) write.answer = upload;
    upload.isRefused = !this.attempt(upload, this.kept);
    if (upload.isRefused) this.kept.push(upload);
  }

  /** Returns whether it was stored. */
  applyAgain(at: number) {
    const isStored = this.attempt(this.kept[at], this.kept.slice(0, at));
    if (isStored) this.kept.splice(at, 1);
    return isStored;
  }

  private attempt(upload: Upload, older: Upload[]) {
    const before = copyOf(this.rows);
    const isStored = upload.writes.every((write) => this.write(write, upload));
    if (!isStored) this.rows = before;
    else for (const it of older) if (it.client === upload.client) it.later.push(...upload.writes);
    return isStored;
  }

  private write(write: Write, upload: Upload) {
    const { op, id, data } = write;
    const { rule } = this.shape;
    const later = upload.later.filter((it) => it.id === id);
    const cells = this.rows.get(id);
    if (op === 'PUT') {
      if (later.some((it) => it.op === 'DELETE') || data.grade === 'bad') return false;
      this.insert(id, data, write);
      return true;
    }
    if (!cells) return op === 'DELETE';

    const changes = (name: string) => op === 'DELETE' || (name in data && data[name] !== cells[name].value);
    if (later.some((it) => Object.keys(it.data).some(changes))) return false;
    const knows = (name: string, by: Change) =>
      upload.writes.includes(by as Write) ||
      upload.earlier.has(by) ||
      by === upload.synced.get(id)?.[name]?.by;
    const conflicts = Object.keys(cells).filter(
      (name) => rule !== 'device-wins' && changes(name) && !knows(name, cells[name].by),
    );
    if (conflicts.length > 0 && rule === 'refuse') return false;
    if (op === 'DELETE' && conflicts.length === 0) this.delete(id, write);
    const rest = Object.fromEntries(Object.entries(data).filter(([name]) => !conflicts.includes(name)));
    if (rest.grade === 'bad') return false;
    if (Object.keys(rest).length > 0) this.update(id, rest, write);
    return true;
  }
}
