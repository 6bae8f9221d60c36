import type { Pool, PoolClient } from 'pg';
import type { Outcome, Upload, Write } from './api.js';

export type * from './api.js';

/** A device has changed a column, or deleted its row, without having seen somebody else's change of it. */
export interface Conflict {
  user: string;
  /** With each column under its present name. */
  write: Write;
  column: string;
}

export type Verdict = 'refuse' | 'device-wins' | 'server-wins';
export type ConflictRule = Verdict | ((conflict: Conflict) => Verdict | Promise<Verdict>);

export interface TableOptions {
  /** The table's name in Postgres, if devices have another name for it. */
  table?: string;
  schema?: string;
  /** The default is `refuse`. Every rule but `device-wins` needs the table to have stamps. */
  conflicts?: ConflictRule;
  /** For each column that was renamed, the names that older apps use, the latest first. */
  formerNames?: Record<string, string[]>;
  /** Columns that older apps still write, and whose values are left out. */
  droppedColumns?: string[];
  /** The form in which devices write each `bytea` column. `postgres` is `\x` and hexadecimal digits. */
  encodings?: Record<string, Encoding>;
  /** Says that no two rows ever have the same `id`, although the table's key has further columns. */
  uniqueIds?: boolean;
}

export type Encoding = 'base64' | 'hex' | 'postgres';

/** Gives the rest of the transaction the user's own rights. */
export type ActAs = (postgres: PoolClient, user: string) => Promise<unknown>;

export interface Options {
  pool: Pool;
  actAs: ActAs;
  /** The tables that devices may write to, by the names that devices use. */
  tables: Record<string, TableOptions>;
  /** What to tell a user whose write breaks a constraint, by the constraint's name. */
  reasons?: Record<string, string>;
  /** The largest upload. The default is 16 MiB. */
  maxBytes?: number;
  /** Required on a shard: whether the upload's tenant lives in `pool`'s database. It is asked last, just before the commit. */
  isHome?(user: string, upload: Upload): boolean | Promise<boolean>;
}

export interface RefusedUpload {
  id: string;
  user: string;
  upload: Upload;
  reason: string;
  /** Postgres's own message, if the refusal was Postgres's. */
  detail: string | null;
  refusedAt: Date;
}

export interface ApplyOptions {
  /** Who decided it, for the record. */
  by: string;
  /** Whose rights to write with. The default is the user who sent the upload. */
  as?: string;
  /** Takes the place of each table's rule. */
  conflicts?: ConflictRule;
  /** Corrected writes, to store in place of those that were refused. */
  writes?: Write[];
}

export class Uploads {
  constructor(options: Options);
  /** Throws if a table is not fit for uploads, and says what to change. Call it when the backend starts. */
  check(): Promise<void>;
  /** Reads a request's body, and stores it as `store` does. Send the result to the device as JSON. */
  receive(user: string, body: AsyncIterable<Uint8Array>): Promise<Outcome>;
  /** Stores all of the writes, or none. Any failure but a refusal is thrown, so that the device tries again. */
  store(user: string, upload: unknown): Promise<Outcome>;
  /** The refused uploads that nobody has dealt with, oldest first. `limit` defaults to 100. */
  refused(filter?: { user?: string; after?: string; limit?: number }): Promise<RefusedUpload[]>;
  /** Tries a refused upload again. If it is refused again, it stays in the list, with the new reason. */
  applyAgain(id: string, options: ApplyOptions): Promise<Pick<Outcome, 'refusal'>>;
  /** Takes a refused upload off the list, and returns whether it was there. Its row stays. */
  discard(id: string, options: { by: string }): Promise<boolean>;
  /** Runs the backend's own queries in one transaction, with the user's rights. */
  asUser<T>(user: string, work: (postgres: PoolClient) => Promise<T>): Promise<T>;
}

/** Sets the role, and `{"sub": user}` in `request.jwt.claims`, where PostgREST's and Supabase's policies look. */
export function withClaims(role: string): ActAs;
