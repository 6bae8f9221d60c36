// Does what the demo's output suggests, as its reader would.

import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { chmod, mkdtemp, readdir, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import pg from 'pg';
import { expect, onTestFinished, test } from 'vitest';
import { built } from './support/testbed.ts';

async function startDemo() {
  const scratch = await mkdtemp(join(tmpdir(), 'bucketsync-demo-'));
  await chmod(scratch, 0o755); // Postgres may run as another user.
  const demo = spawn(built('bucketsync-demo'), ['--tablets', '30', '--rate', '200'], {
    env: { ...process.env, TMPDIR: scratch },
    stdio: ['ignore', 'pipe', 'inherit'],
  });
  const exited = once(demo, 'close');
  onTestFinished(async () => {
    demo.kill('SIGKILL');
    await rm(scratch, { recursive: true, force: true });
  });
  let output = '';
  demo.stdout.setEncoding('utf8').on('data', (text: string) => (output += text));

  /** Waits for the pattern to be printed, and returns its last group. */
  async function printed(pattern: RegExp) {
    await expect.poll(() => output).toMatch(pattern);
    return pattern.exec(output)?.at(-1) ?? '';
  }
  return { demo, exited, printed, leftovers: () => readdir(scratch) };
}

test('the demo serves its token, outlives its leader, and cleans up on Ctrl-C', async () => {
  const { demo, exited, printed, leftovers } = await startDemo();
  const headers = {
    Authorization: await printed(/'Authorization: (.*)'/),
    'Content-Type': 'application/json',
  };
  const stream = await fetch(await printed(/curl -N (\S+)/), { method: 'POST', headers, body: '{}' });
  let lines = '';
  for await (const text of stream.body!.pipeThrough(new TextDecoderStream())) {
    if ((lines += text).includes('checkpoint_complete')) break;
  }
  expect(lines).toContain('"op":"PUT"');
  expect((await fetch(await printed(/Status page +(\S+)/))).status).toBe(200);

  process.kill(Number(await printed(/kill -9 (\d+)\n/)), 'SIGKILL');
  await printed(/Restarting it[^]*Node \d +leader/);

  demo.kill('SIGINT');
  expect(await exited).toEqual([0, null]);
  await printed(/All 30 tablets hold exactly their rows/);
  expect(await leftovers()).toEqual([]);
});

test('nothing outlives a demo that is killed', async () => {
  const { demo, printed, leftovers } = await startDemo();
  const page = await printed(/Status page +(\S+)\n/);
  const postgres = await printed(/Postgres +(postgresql:\S+)\n/);
  const connect = async () => {
    const client = new pg.Client(postgres).on('error', () => {});
    await client.connect();
    await client.end();
  };
  const failureOf = (attempt: () => Promise<unknown>) => expect.poll(() => attempt().then(() => '', String));
  demo.kill('SIGKILL');
  await expect.poll(leftovers).toEqual([]);
  await failureOf(() => fetch(page)).toContain('fetch failed');
  await failureOf(connect).toContain('ECONNREFUSED');
});
