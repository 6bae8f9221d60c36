// Every combination of SDK, runtime and transport that the tests run.

import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtemp, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { basename, join, resolve } from 'node:path';
import * as current from '@powersync/node';
import * as older from '@powersync/node-0.18';
import type { Page } from 'playwright-core';
import { inject, onTestFinished } from 'vitest';
import { App, type Backend, type ConnectOptions } from './app.ts';
import { nodeSdk } from './node-sdk.ts';
import { connect, type Call } from './rpc.ts';
import { built, type Certificates } from './testbed.ts';
import { behindTls } from './tls-front.ts';

export interface Client {
  name: string;
  transport: ConnectOptions['transport'];
  hasCheckpointRequests: boolean;
  /** Whether the app hears of priorities, and of every step of progress. */
  hasFullStatus: boolean;
  /** Whether it reconnects when its token is about to expire, and so follows a referral. */
  renewsEarly: boolean;
  /** Whether it has `disconnectAndClear({soft: true})`, and is therefore sent the guard. */
  hasSoftClear: boolean;
  behindNginx?: true;
  /** Starts the app on an empty database, until the end of the test. */
  launch(backend: Backend, tools: Tools): Promise<App>;
}

interface Tools {
  browser(): Promise<{ newPage(): Promise<Page> }>;
  certificates(): Promise<Certificates>;
}

/** A path in a folder that lasts until the end of the test. */
async function newDatabaseFile() {
  const folder = await mkdtemp(join(tmpdir(), 'bucketsync-sdk-'));
  onTestFinished(() => rm(folder, { recursive: true }));
  // Databases with the same file name share a sync lock within a process.
  return join(folder, basename(folder));
}

/** Stands in for an app that runs elsewhere. */
function remoteApp(call: Call) {
  const methods = Object.getOwnPropertyNames(App.prototype).map((method) => [
    method,
    call.bind(null, method),
  ]);
  return Object.fromEntries(methods) as App;
}

function inNode(sdk: typeof current): Client['launch'] {
  return async (backend) => {
    const app = new App(nodeSdk(sdk, await newDatabaseFile()), backend);
    onTestFinished(() => app.close());
    return app;
  };
}

function inProcess([program, ...args]: string[], backend: Backend, env: NodeJS.ProcessEnv = {}) {
  const child = spawn(program, args, { stdio: ['pipe', 'pipe', 'inherit'], env: { ...process.env, ...env } });
  const exited = once(child, 'exit');
  onTestFinished(async () => {
    child.kill();
    await exited;
  });
  return remoteApp(connect(child.stdout, child.stdin, () => backend));
}

function overHttpsIn(node: string): Client['launch'] {
  const folder = resolve(import.meta.dirname, '../node26');
  return async (backend, tools) => {
    const [file, certificates] = [await newDatabaseFile(), await tools.certificates()];
    await writeFile(`${file}.pem`, certificates.authority);
    const command = [join(folder, 'node_modules', node, 'bin/node'), join(folder, 'main.ts'), file];
    return inProcess(command, await behindTls(backend, certificates), { NODE_EXTRA_CA_CERTS: `${file}.pem` });
  };
}

const inRust: Client['launch'] = async (backend) =>
  inProcess(
    [built('bucketsync-sdk-app', `sdk/${process.env.RUST_SDK_PROFILE ?? 'debug'}`), await newDatabaseFile()],
    backend,
  );

const inChromium =
  (vfs: string): Client['launch'] =>
  async (backend, tools) => {
    const page = await (await tools.browser()).newPage();
    onTestFinished(() => page.close());
    await page.exposeFunction('credentials', backend.credentials.bind(backend));
    await page.exposeFunction('upload', backend.upload.bind(backend));
    await page.goto(`${inject('pageUrl')}#${vfs}`);
    await page.waitForFunction('window.app');
    return remoteApp((method, ...args) => page.evaluate(`app.${method}(...${JSON.stringify(args)})`));
  };

const js = { hasCheckpointRequests: true, hasFullStatus: true, renewsEarly: true, hasSoftClear: true };
const node = { ...js, launch: inNode(current) };
// The two versions agree on all that `App` uses, but their classes are distinct types.
const olderNode = {
  ...js,
  launch: inNode(older as unknown as typeof current),
  hasCheckpointRequests: false,
  hasSoftClear: false,
};
const web = { ...js, launch: inChromium('IDBBatchAtomicVFS') };
const rust = {
  launch: inRust,
  hasCheckpointRequests: false,
  hasFullStatus: false,
  renewsEarly: false,
  hasSoftClear: false,
};

export const NODE_OVER_HTTP: Client = { ...node, name: 'node 1.1.1 over HTTP', transport: 'http' };

/** Its storage matters only to snapshots. */
export const WEB_ON_OPFS: Client = {
  ...js,
  name: 'web 2.4.2 on OPFS',
  transport: 'http',
  launch: inChromium('OPFSCoopSyncVFS'),
};

export const CLIENTS: Client[] = [
  NODE_OVER_HTTP,
  { ...node, name: 'node 1.1.1 over WebSocket', transport: 'web-socket' },
  // Its `fetch` stops after a first zstd frame.
  { ...js, name: 'node 1.1.1 in Node.js 26.8', transport: 'http', launch: overHttpsIn('node-26.8') },
  { ...js, name: 'node 1.1.1 in Node.js 26.15', transport: 'http', launch: overHttpsIn('node-26.15') },
  { ...olderNode, name: 'node 0.18.8 over HTTP', transport: 'http' },
  { ...olderNode, name: 'node 0.18.8 over WebSocket', transport: 'web-socket' },
  { ...web, name: 'web 2.4.2 over HTTP', transport: 'http' },
  { ...web, name: 'web 2.4.2 over WebSocket', transport: 'web-socket' },
  { ...web, name: 'web 2.4.2 behind nginx', transport: 'http', behindNginx: true },
  { ...rust, name: 'Rust 0.0.6', transport: 'http' },
];
