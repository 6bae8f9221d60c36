import type { Upload } from './api.js';

export type * from './api.js';

/** What is used of the SDK's `CrudEntry`. */
export interface Entry {
  clientId: number;
  op: string;
  table: string;
  id: string;
  opData?: Record<string, unknown>;
  previousValues?: Record<string, unknown>;
}

/** What is used of the SDK's database. */
export interface Database {
  getClientId(): Promise<string>;
  getAll<Row>(sql: string, parameters: unknown[]): Promise<Row[]>;
  execute(sql: string, parameters?: unknown[]): Promise<unknown>;
  getCrudBatch(limit: number): Promise<{ complete(): Promise<void> } | null>;
  getNextCrudTransaction(): Promise<{ crud: Entry[]; complete(): Promise<void> } | null>;
}

export interface Refused {
  upload: Upload;
  entries: Entry[];
  reason: string;
  /** False if the backend has no copy of the upload. */
  isKept: boolean;
}

export interface PostOptions {
  /** Called for each request, so that it can return a fresh login. */
  headers?(): Record<string, string> | Promise<Record<string, string>>;
  /** How long to wait for an answer, beside a second for each 10 kB that is sent. The default is 10,000. */
  timeoutMs?: number;
}

export interface UploadOptions<Db> extends PostOptions {
  /** Kept with a refused upload, for the office. */
  appVersion?: string;
  /** Tells the user. The transaction leaves the queue only once this returns, so a crash can repeat the call. */
  onRefused(refused: Refused, db: Db): unknown;
}

/** Returns a connector's `uploadData`. Its errors are in words for the user, and the SDK then tries again. */
export function uploadTo<Db extends Database>(
  url: string,
  options: UploadOptions<Db>,
): (db: Db) => Promise<void>;

/** Sends JSON and returns the JSON of the answer. It has the time limit and the errors of an upload. */
export function post(url: string, content?: unknown, options?: PostOptions): Promise<unknown>;
