// The app's Postgres schema, and what each user should hold according to Postgres alone.

import { randomUUID } from 'node:crypto';
import type { Row, Tables, Write } from './app.ts';
import type { Testbed } from './testbed.ts';

export const SCHEMA = `
  CREATE TABLE lists (id text PRIMARY KEY, name text NOT NULL);
  CREATE TABLE members (user_id text, list_id text, PRIMARY KEY (user_id, list_id));
  CREATE TABLE todos (
    id text PRIMARY KEY DEFAULT gen_random_uuid(),
    list_id text NOT NULL,
    title text NOT NULL,
    done boolean NOT NULL DEFAULT false
  );
  CREATE INDEX ON todos (list_id);
  CREATE TABLE notices (id text PRIMARY KEY DEFAULT gen_random_uuid(), body text NOT NULL);
  CREATE FUNCTION noise() RETURNS text LANGUAGE sql AS
    $$ SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 8) $$;
  CREATE PUBLICATION powersync FOR ALL TABLES;`;

/** The least that a title from `noise()` takes on the wire, however it is compressed. */
export const NOISE_BYTES = 128;

export const BUCKET_DEFINITIONS = `
bucket_definitions:
  by_list:
    parameters: SELECT list_id FROM members WHERE user_id = request.user_id()
    data:
      - SELECT * FROM lists WHERE id = bucket.list_id
      - SELECT * FROM todos WHERE list_id = bucket.list_id
`;

export const STREAMS = `
config:
  edition: 3
with:
  my_lists: SELECT list_id FROM members WHERE user_id = auth.user_id()
streams:
  lists:
    auto_subscribe: true
    priority: 1
    query: SELECT * FROM lists WHERE id IN my_lists
  todos:
    query: SELECT * FROM todos WHERE list_id = subscription.parameter('list') AND list_id IN my_lists
`;

export class Source {
  constructor(private readonly testbed: Testbed) {}

  /** A new user with a new list of this many todos. */
  async user(todos: number) {
    const user = randomUUID();
    return { user, list: await this.list(user, todos) };
  }

  async list(member: string, todos: number) {
    const list = randomUUID();
    await this.testbed.sql('INSERT INTO lists VALUES ($1, $2)', list, `Łódź "north" \\ 🔌\n${list}`);
    await this.addTodos(list, todos);
    await this.grant(member, list);
    return list;
  }

  grant = (user: string, list: string) => this.testbed.sql('INSERT INTO members VALUES ($1, $2)', user, list);

  revoke = (user: string, list: string) =>
    this.testbed.sql('DELETE FROM members WHERE user_id = $1 AND list_id = $2', user, list);

  addTodos = (list: string, count: number) =>
    this.testbed.sql(
      'INSERT INTO todos (list_id, title) SELECT $1, noise() FROM generate_series(1, $2)',
      list,
      count,
    );

  rewriteTodos = (list: string) =>
    this.testbed.sql('UPDATE todos SET title = noise() WHERE list_id = $1', list);

  /** Updates, deletes and inserts this many todos each. */
  async churn(list: string, count: number) {
    const some = 'id IN (SELECT id FROM todos WHERE list_id = $1 ORDER BY random() LIMIT $2)';
    await this.testbed.sql(`UPDATE todos SET title = noise(), done = NOT done WHERE ${some}`, list, count);
    await this.testbed.sql(`DELETE FROM todos WHERE ${some}`, list, count);
    await this.addTodos(list, count);
  }

  /** Stores a device's writes. Titles are trimmed, so that a test can tell a row that came back from the local one. */
  async apply(writes: Write[]) {
    for (const { table, op, id, data } of writes) {
      if (table !== 'todos') throw new Error(`unexpected write to ${table}`);
      if (op === 'PUT') {
        const insert = 'INSERT INTO todos VALUES ($1, $2, trim($3)) ON CONFLICT DO NOTHING';
        await this.testbed.sql(insert, id, data.list_id, data.title);
      } else if (op === 'PATCH') {
        await this.testbed.sql('UPDATE todos SET title = trim($2) WHERE id = $1', id, data.title);
      } else {
        await this.testbed.sql('DELETE FROM todos WHERE id = $1', id);
      }
    }
  }

  /** The user's lists and their todos, or only the todos of `todosOf`. */
  async expected(user: string, { todosOf, notices = false }: Scope = {}): Promise<Tables> {
    const rows = (query: string, ...values: unknown[]) =>
      this.testbed.sql<Row>(`${query} ORDER BY id`, ...values);
    const lists = await rows(
      'SELECT lists.* FROM lists JOIN members ON list_id = id WHERE user_id = $1',
      user,
    );
    const visible = lists.map((list) => String(list.id)).filter((id) => todosOf?.includes(id) ?? true);
    return {
      lists,
      todos: await rows('SELECT id, list_id, title, done::int FROM todos WHERE list_id = ANY($1)', visible),
      notices: notices ? await rows('SELECT * FROM notices') : [],
    };
  }
}

/** What a sync config gives a user, where that is not just their lists and todos. */
export interface Scope {
  todosOf?: string[];
  notices?: boolean;
}
