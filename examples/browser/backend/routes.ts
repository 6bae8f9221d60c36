// The app's own backend: it issues sync tokens, takes uploads, hands out photos, and serves the office's page.

import type { IncomingMessage } from 'node:http';
import { json } from 'node:stream/consumers';
import { Uploads, withClaims, type Options } from 'bucketsync-uploads/backend';
import { base64url, SignJWT } from 'jose';
import pg from 'pg';
import type { Plugin } from 'vite';

/** What devices may write to. Postgres's grants and policies decide the rest. */
export const RULES: Omit<Options, 'pool'> = {
  actAs: withClaims('app_user'),
  tables: {
    inspections: { conflicts: 'refuse' },
    // Photos are never edited, so they need no stamps.
    photos: { conflicts: 'device-wins' },
    photo_files: { conflicts: 'device-wins' },
  },
  reasons: { is_an_image: 'a photo must be a JPEG, PNG or WebP image' },
};

const UUIDS = /[\da-f]{8}(?:-[\da-f]{4}){3}-[\da-f]{12}/g;

/** Put your login here. Until then, everyone is the same technician. */
const userOf: (request: IncomingMessage) => string = () => 'tech-1';
/** Put the office's login here, and throw for anybody else. The office reads every user's refused writes. */
const officerOf: (request: IncomingMessage) => string = () => 'office';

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

async function photo(uploads: Uploads, user: string, id: unknown) {
  const query = 'SELECT data_url FROM photo_files WHERE id = $1';
  return (await uploads.asUser(user, (postgres) => postgres.query<object>(query, [id]))).rows[0] ?? {};
}

/** The refused uploads, and the title of each inspection that they write to, by its id. */
async function refusals(uploads: Uploads, officer: string) {
  const refused = await uploads.refused();
  // What is kept may be unreadable, so the ids are picked from its text.
  const ids = JSON.stringify(refused.map(({ upload }) => upload)).match(UUIDS) ?? [];
  const query = 'SELECT id, title FROM inspections WHERE id = ANY ($1)';
  const { rows } = await uploads.asUser(officer, (postgres) =>
    postgres.query<{ id: string; title: string }>(query, [ids]),
  );
  return { refused, titles: Object.fromEntries(rows.map(({ id, title }) => [id, title])) };
}

export type Refusals = Awaited<ReturnType<typeof refusals>>;

export interface Decision {
  id: string;
  action: 'retry' | 'overrule' | 'discard';
}

/** A retry has the technician's own rights. To overrule is to write with the office's, over any newer change. */
async function decide(uploads: Uploads, by: string, { id, action }: Decision) {
  if (action === 'discard')
    return { refusal: (await uploads.discard(id, { by })) ? null : 'somebody has dealt with it already' };
  return uploads.applyAgain(id, action === 'overrule' ? { by, as: by, conflicts: 'device-wins' } : { by });
}

export const backend: Plugin = {
  name: 'backend',
  async configurePreviewServer({ middlewares, httpServer }) {
    const key = base64url.decode(setting('PS_TOKEN_KEY'));
    const pool = new pg.Pool({ connectionString: setting('PS_DATABASE_URL') }).on('error', console.error);
    httpServer.on('close', () => void pool.end());
    const uploads = new Uploads({ pool, ...RULES });
    await uploads.check();

    const route = (
      path: string,
      loginOf: typeof userOf,
      answer: (user: string, request: IncomingMessage) => Promise<object>,
    ) =>
      middlewares.use(path, (request, response, fail) => {
        answer(loginOf(request), request).then(
          (reply) => response.setHeader('Content-Type', 'application/json').end(JSON.stringify(reply)),
          fail,
        );
      });
    route('/api/credentials', userOf, (user) => credentials(key, user));
    route('/api/write', userOf, (user, request) => uploads.receive(user, request));
    route('/api/photo', userOf, async (user, request) => photo(uploads, user, await json(request)));
    route('/api/office/refused', officerOf, (officer) => refusals(uploads, officer));
    route('/api/office/decide', officerOf, async (officer, request) =>
      decide(uploads, officer, (await json(request)) as Decision),
    );
  },
};
