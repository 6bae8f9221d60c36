// A real Postgres and three real nodes, run by the testkit's `bucketsync-testbed`.

import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { resolve } from 'node:path';
import { createInterface } from 'node:readline';
import pg from 'pg';

/** Where `cargo build` puts a program. */
export const built = (program: string, folder = 'debug') =>
  resolve(import.meta.dirname, '../../..', process.env.CARGO_TARGET_DIR ?? 'target', folder, program);

export const BUCKETSYNC = process.env.BUCKETSYNC_BIN ?? built('bucketsync');

/** All are PEM. */
export type Certificates = Record<'authority' | 'certificate' | 'key', string>;

export class Testbed {
  /** Each node's `host:port`. */
  nodes: string[] = [];
  postgresUrl = '';
  postgres!: pg.Pool;

  private readonly process = spawn(built('bucketsync-testbed'), [BUCKETSYNC], {
    stdio: ['pipe', 'pipe', 'inherit'],
  });
  readonly pid = this.process.pid;
  private readonly replies = createInterface(this.process.stdout)[Symbol.asyncIterator]();

  async createSource(schema: string) {
    this.postgresUrl = await this.ask<string>('createSource', { schema });
    this.postgres = new pg.Pool({ connectionString: this.postgresUrl });
    // The pool's sockets can outlast its end, and the server's exit is then reported on them.
    this.postgres.on('error', () => undefined);
  }

  async startCluster(syncConfig: string) {
    this.nodes = await this.ask<string[]>('startCluster', { syncConfig });
  }

  async stop() {
    if (this.postgresUrl) await this.postgres.end();
    this.process.stdin.end();
    await once(this.process, 'exit');
  }

  async sql<Row extends pg.QueryResultRow>(text: string, ...values: unknown[]) {
    return (await this.postgres.query<Row>(text, values)).rows;
  }

  stopSource = () => this.ask('stopSource');
  restartSource = () => this.ask('restartSource');
  /** Runs SQL on a MySQL, which the first call starts. A cluster then syncs from that. */
  mysql = (sql: string) => this.ask<string>('mysql', { sql });
  /** The same for a command and a MongoDB. */
  mongodb = (command: object) => this.ask<object>('mongodb', { command });
  token = (user: string, seconds = 3600, lead = 0) => this.ask<string>('token', { user, seconds, lead });
  deploy = (node: number, syncConfig: string) => this.ask('deploy', { node, syncConfig });
  /** Runs a command, and returns what it printed. */
  admin = (node: number, ...args: string[]) => this.ask<string>('admin', { node, args });
  compact = (node: number, ...flags: string[]) => this.admin(node, 'compact', ...flags);
  certificates = () => this.ask<Certificates>('certificates');
  adminToken = () => this.ask<string>('adminToken');
  leader = () => this.ask<number>('leader');
  pause = (node: number) => this.ask('pause', { node });
  resume = (node: number) => this.ask('resume', { node });
  kill = (node: number) => this.ask('kill', { node });
  restart = (node: number) => this.ask('restart', { node });
  /** Kills every node, and starts them together. */
  restartAll = () => this.ask('restartAll');
  dataDirs = () => this.ask<string[]>('dataDirs');
  /** Drains the node, and starts it again. */
  restartGently = (node: number) => this.ask('restartGently', { node });
  /** An nginx in front of all nodes. */
  balance = () => this.ask<string>('balance');
  freeAddress = () => this.ask<string>('freeAddress');
  logs = () => this.ask<string>('logs');
  nginx = (upstream: string) => this.ask<string>('nginx', { upstream });

  /** A network path of its own for one device. */
  async link(target: string) {
    const { id: proxy, url } = await this.ask<{ id: number; url: string }>('proxy', { target });
    return {
      url,
      retarget: (target: string) => this.ask('retarget', { proxy, target }),
      goOffline: () => this.ask('refuse', { proxy, refusing: true }),
      goOnline: () => this.ask('refuse', { proxy, refusing: false }),
      /** Slows the link, and cuts or stalls each connection after so many bytes. */
      degrade: (limits: { bytesPerSecond?: number; cutAfter?: number; stallAfter?: number }) =>
        this.ask('degrade', { proxy, ...limits }),
      downloaded: () => this.ask<number>('downloaded', { proxy }),
    };
  }

  /** A loopback address whose packets are delayed, dropped and paced. It needs a network namespace of its own. */
  async mobileLink(quality: Record<'bitsPerSecond' | 'roundTripMs' | 'loss', number>) {
    const { id: link, address } = await this.ask<{ id: number; address: string }>('mobileLink', { quality });
    return { address, downloaded: () => this.ask<number>('downloadedOver', { link }) };
  }

  private async ask<Reply = null>(verb: string, fields: object = {}) {
    this.process.stdin.write(JSON.stringify({ do: verb, ...fields }) + '\n');
    const line = await this.replies.next();
    if (line.done) throw new Error('the testbed has exited');
    const reply = JSON.parse(line.value) as { ok: Reply } | { error: string };
    if ('error' in reply) throw new Error(reply.error);
    return reply.ok;
  }
}

export type Link = Awaited<ReturnType<Testbed['link']>>;
export type MobileLink = Awaited<ReturnType<Testbed['mobileLink']>>;
