import { expect } from 'vitest';
import type { App, Backend, ConnectOptions, Write } from './app.ts';
import type { Client } from './clients.ts';
import type { Scope, Source } from './source.ts';
import type { Link } from './testbed.ts';

/** One user's device: the app, its network link, and its dealings with the app's backend. */
export class Device implements Backend {
  app!: App;
  /** Where the backend sends the app to sync. */
  endpoint: string;
  tokensFetched = 0;
  hasSession = true;
  acceptsUploads = true;
  discardsUploads = false;
  expectsChecksumFailures = false;

  constructor(
    readonly client: Client,
    readonly user: string,
    readonly link: Link,
    public token: string,
    private readonly source: Source,
  ) {
    this.endpoint = link.url;
  }

  credentials() {
    this.tokensFetched += 1;
    if (!this.hasSession) return Promise.reject(new Error('the session has been ended'));
    return Promise.resolve({ endpoint: this.endpoint, token: this.token });
  }

  async upload(writes: Write[]) {
    if (!this.acceptsUploads) throw new Error('the backend is out of reach');
    if (!this.discardsUploads) await this.source.apply(writes);
  }

  async connect(options: Partial<ConnectOptions> = {}) {
    await this.app.connect({ transport: this.client.transport, ...options });
  }

  addTodo = (id: string, list: string, title: string) =>
    this.app.execute('INSERT INTO todos (id, list_id, title, done) VALUES (?, ?, ?, 0)', id, list, title);

  /** Waits until no write is queued, and the device's tables are exactly what Postgres holds for its user. */
  async expectSynced(scope?: Scope) {
    await expect.poll(() => this.app.queuedWrites(), { message: this.client.name }).toBe(0);
    const expected = await this.source.expected(this.user, scope);
    await expect.poll(() => this.app.tables(), { message: this.client.name }).toEqual(expected);
  }

  /** The SDK recovers from a wrong checksum by downloading again, and says so only in its log. */
  async checksumFailures() {
    return (await this.app.history()).logged.filter((line) =>
      /checksums? (didn't|did not) match/i.test(line),
    );
  }
}
