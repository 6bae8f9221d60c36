// The app's own backend: it issues sync tokens, takes uploads, and hands out photos.

import type { IncomingMessage } from 'node:http';
import { base64url, SignJWT } from 'jose';
import pg from 'pg';
import type { Plugin } from 'vite';
import { actAs, storeUpload, transaction, type Upload } from './uploads.ts';

const MAX_REQUEST_MB = 16;

/** Put your login here. Until then, everyone is the same technician. */
const userOf: (request: IncomingMessage) => string = () => 'tech-1';

function setting(name: string) {
  const value = process.env[name];
  if (!value) throw new Error(`${name} is not set: see README.md`);
  return value;
}

async function credentials(key: Uint8Array, user: string) {
  const token = await new SignJWT({ sub: user, aud: 'example' })
    .setProtectedHeader({ alg: 'HS256', kid: 'example' })
    .setIssuedAt()
    .setExpirationTime('1h')
    .sign(key);
  return { endpoint: process.env.BUCKETSYNC_URL ?? 'http://127.0.0.1:8080', token };
}

function photo(pool: pg.Pool, user: string, id: unknown) {
  return transaction(pool, async (postgres) => {
    await actAs(postgres, user);
    return (
      (await postgres.query<object>('SELECT data_url FROM photo_files WHERE id = $1', [id])).rows[0] ?? {}
    );
  });
}

/** A body that can never be read is refused, since a device would otherwise send it for ever. */
async function readBody(request: IncomingMessage): Promise<{ body: unknown } | { refusal: string }> {
  const chunks = [];
  let room = MAX_REQUEST_MB * 2 ** 20;
  for await (const chunk of request as AsyncIterable<Buffer>)
    if ((room -= chunk.length) >= 0) chunks.push(chunk);
  if (room < 0) return { refusal: `it is larger than ${MAX_REQUEST_MB} MB` };
  try {
    return { body: JSON.parse(Buffer.concat(chunks).toString()) };
  } catch {
    return { refusal: 'it is not JSON' };
  }
}

export const backend: Plugin = {
  name: 'backend',
  configurePreviewServer({ middlewares, httpServer }) {
    const key = base64url.decode(setting('PS_TOKEN_KEY'));
    const postgres = new pg.Pool({ connectionString: setting('PS_DATABASE_URL') }).on('error', console.error);
    httpServer.on('close', () => void postgres.end());

    const route = (path: string, answer: (user: string, body: unknown) => Promise<object>) =>
      middlewares.use(path, (request, response, fail) => {
        readBody(request)
          .then((read) => ('body' in read ? answer(userOf(request), read.body) : read))
          .then(
            (reply) => response.setHeader('Content-Type', 'application/json').end(JSON.stringify(reply)),
            fail,
          );
      });
    route('/api/credentials', (user) => credentials(key, user));
    route('/api/write', (user, body) => storeUpload(postgres, user, body as Upload));
    route('/api/photo', (user, id) => photo(postgres, user, id));
  },
};
