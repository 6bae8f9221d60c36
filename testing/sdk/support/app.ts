// The app under test. It runs in Node and in the browser alike, so its methods take and return only JSON.

import type * as common from '@powersync/common';
import type { NodeSnapshotOptions, SnapshotResult } from 'bucketsync-snapshot/node';

export type Row = Record<string, string | number | null>;
export type Tables = Record<'lists' | 'todos' | 'notices', Row[]>;

export interface Write {
  table: string;
  op: string;
  id: string;
  data: Row;
}

/** What an app's own backend does for it. */
export interface Backend {
  credentials(): Promise<common.PowerSyncCredentials>;
  upload(writes: Write[]): Promise<void>;
}

export interface ConnectOptions {
  retryDelayMs?: number;
  transport: 'http' | 'web-socket';
  checkpointMode?: 'requests';
  includeDefaultStreams?: boolean;
  appMetadata?: Record<string, string>;
}

/** One of the statuses that the SDK reported. */
export interface Status {
  connected: boolean;
  hasSynced: boolean;
  syncedPriorities: number[];
  progress: { done: number; total: number } | null;
}

export interface Sdk extends Pick<typeof common, 'Schema' | 'Table' | 'column'> {
  open(options: common.BasePowerSyncDatabaseOptions): common.CommonPowerSyncDatabase;
  downloadSnapshot(options: Omit<NodeSnapshotOptions, 'database'>): Promise<SnapshotResult>;
}

export class App {
  private readonly backend: Backend;
  private readonly sdk: Sdk;
  private readonly schema: common.Schema;
  private opened?: common.CommonPowerSyncDatabase;
  private readonly subscriptions = new Map<string, common.SyncStreamSubscription>();
  private readonly logged: string[] = [];
  private readonly statuses: Status[] = [];

  constructor(sdk: Sdk, backend: Backend) {
    [this.sdk, this.backend] = [sdk, backend];
    const { text, integer } = sdk.column;
    this.schema = new sdk.Schema({
      lists: new sdk.Table({ name: text }),
      todos: new sdk.Table({ list_id: text, title: text, done: integer }),
      notices: new sdk.Table({ body: text }),
    });
  }

  /** The database is opened when it is first used, so that a snapshot can come before. */
  private get db() {
    if (!this.opened) {
      this.opened = this.sdk.open({ schema: this.schema, logger: recordingLogger(this.logged) });
      this.opened.registerListener({ statusChanged: (status) => this.statuses.push(summarise(status)) });
    }
    return this.opened;
  }

  /** Returns the result's status, and any error. */
  async downloadSnapshot(options: Pick<NodeSnapshotOptions, 'subscriptions' | 'timeoutMs'> = {}) {
    const connector = { fetchCredentials: () => this.backend.credentials() };
    const result = await this.sdk.downloadSnapshot({ ...options, schema: this.schema, connector });
    return result.status === 'failed' ? `failed: ${String(result.error)}` : result.status;
  }

  /** Returns without waiting for a connection, which an offline device would never get. */
  async connect({ transport, ...options }: ConnectOptions) {
    await this.db.waitForReady();
    const connector: common.PowerSyncBackendConnector = {
      fetchCredentials: () => this.backend.credentials(),
      uploadData: async (db) => {
        const batch = await db.getCrudBatch();
        if (!batch) return;
        await this.backend.upload(
          batch.crud.map(({ table, op, id, opData }) => ({ table, op, id, data: opData ?? {} })),
        );
        await batch.complete();
      },
    };
    const connectionMethod = transport as common.SyncStreamConnectionMethod;
    void this.db.connect(connector, {
      retryDelayMs: 200,
      ...options,
      connectionMethod,
      crudUploadThrottleMs: 50,
    });
  }

  async disconnect() {
    await this.db.disconnect();
  }

  async clear(soft: boolean) {
    await this.db.disconnectAndClear({ soft });
  }

  async close() {
    await this.opened?.close();
  }

  async execute(sql: string, ...values: unknown[]) {
    await this.db.execute(sql, values);
  }

  query(sql: string, ...values: unknown[]) {
    return this.db.getAll<Row>(sql, values);
  }

  tables(): Promise<Tables> {
    return this.db.readTransaction(async (tx) => ({
      lists: await tx.getAll<Row>('SELECT * FROM lists ORDER BY id'),
      todos: await tx.getAll<Row>('SELECT * FROM todos ORDER BY id'),
      notices: await tx.getAll<Row>('SELECT * FROM notices ORDER BY id'),
    }));
  }

  async queuedWrites() {
    return (await this.db.getUploadQueueStats()).count;
  }

  /** Returns once the device has everything that the source had committed at the call. */
  async requestCheckpoint() {
    await this.db.waitForStatus((status) => status.connected);
    await (await this.db.requestCheckpoint()).waitForSync();
  }

  async subscribe(stream: string, parameters: Row, priority?: 0 | 1 | 2 | 3) {
    const subscription = await this.db.syncStream(stream, parameters).subscribe({ priority });
    this.subscriptions.set(JSON.stringify([stream, parameters]), subscription);
  }

  async unsubscribe(stream: string, parameters: Row) {
    this.subscriptions.get(JSON.stringify([stream, parameters]))?.unsubscribe();
    await this.db.syncStream(stream, parameters).unsubscribeAll();
  }

  /** What the SDK tells the app about each stream. */
  async streams() {
    await this.db.waitForReady();
    return (this.db.currentStatus.syncStreams ?? []).map(({ priority, subscription }) => {
      const { name, parameters, active, isDefault, hasSynced } = subscription;
      return { name, parameters, active, isDefault, hasSynced, priority };
    });
  }

  status() {
    return Promise.resolve(this.statuses.at(-1));
  }

  /** Everything that the SDK has logged and reported so far. */
  history() {
    return Promise.resolve({ logged: this.logged, statuses: this.statuses });
  }
}

function summarise(status: common.SyncStatus): Status {
  const progress = status.downloadProgress;
  return {
    connected: status.connected,
    hasSynced: status.hasSynced ?? false,
    syncedPriorities: (status.priorityStatusEntries ?? [])
      .filter((at) => at.hasSynced)
      .map((at) => at.priority),
    progress: progress && { done: progress.downloadedOperations, total: progress.totalOperations },
  };
}

/** Current SDKs call `log` with a record, and 0.18 calls a method named for the level. */
function recordingLogger(lines: string[]) {
  const record = (...parts: unknown[]) => {
    const line = parts.map(String).join(' ');
    // Every call into the SDK's core is traced, with all of its state.
    if (!line.startsWith('powersync_control')) lines.push(line);
  };
  const log = ({ message, error }: common.LogRecord) => {
    record(message, error ?? '');
  };
  return { log, trace: record, debug: record, info: record, warn: record, error: record };
}
