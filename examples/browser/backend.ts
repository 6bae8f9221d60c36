// The app's own backend: it issues sync tokens, and stores the writes that devices upload.
// It has no login, and takes every caller to be the same technician.

import type { IncomingMessage } from 'node:http';
import { json } from 'node:stream/consumers';
import { base64url, SignJWT } from 'jose';
import pg from 'pg';
import type { Plugin } from 'vite';

const TECHNICIAN = 'tech-1';

export interface Write {
  op: string;
  id: string;
  data?: { title?: string; done?: number };
}

function setting(name: string) {
  const value = process.env[name];
  if (!value) throw new Error(`${name} is not set: see README.md`);
  return value;
}

async function credentials(key: Uint8Array) {
  const token = await new SignJWT({ sub: TECHNICIAN, aud: 'example' })
    .setProtectedHeader({ alg: 'HS256', kid: 'example' })
    .setIssuedAt()
    .setExpirationTime('1h')
    .sign(key);
  return { endpoint: process.env.BUCKETSYNC_URL ?? 'http://127.0.0.1:8080', token };
}

/** Safe to repeat, because a device uploads again if it misses the reply. */
async function store(postgres: pg.Pool, { op, id, data }: Write) {
  const mine = 'id = $1 AND technician = $2';
  const values = [id, TECHNICIAN, data?.title, data?.done];
  if (op === 'PUT') {
    await postgres.query('INSERT INTO inspections VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING', values);
  } else if (op === 'PATCH') {
    await postgres.query(
      `UPDATE inspections SET title = coalesce($3, title), done = coalesce($4, done) WHERE ${mine}`,
      values,
    );
  } else if (op === 'DELETE') {
    await postgres.query(`DELETE FROM inspections WHERE ${mine}`, [id, TECHNICIAN]);
  } else {
    throw new Error(`unknown op ${op}`);
  }
  return {};
}

export const backend: Plugin = {
  name: 'backend',
  configurePreviewServer({ middlewares, httpServer }) {
    const key = base64url.decode(setting('PS_TOKEN_KEY'));
    const postgres = new pg.Pool({ connectionString: setting('PS_DATABASE_URL') }).on('error', console.error);
    httpServer.on('close', () => void postgres.end());

    const route = (path: string, answer: (request: IncomingMessage) => Promise<object>) =>
      middlewares.use(path, (request, response, fail) => {
        answer(request).then((reply) => response.end(JSON.stringify(reply)), fail);
      });
    route('/api/credentials', () => credentials(key));
    route('/api/write', async (request) => store(postgres, (await json(request)) as Write));
  },
};
