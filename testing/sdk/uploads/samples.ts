// Two values of each type that is synced, in Postgres's text. Devices copy them, and so write each in its synced form.

export const TYPES = `
  CREATE TYPE mood AS ENUM ('sad', 'so "so"');
  CREATE DOMAIN labels AS text[];
  CREATE TYPE part AS (count int8, name text, span int4range, tags text[], doc jsonb)`;

type Sample = [type: string, first: string, second: string];

export const SAMPLES: Record<string, Sample> = {
  note: ['text', 'Łódź "7" 🔌', ''],
  done: ['boolean', 't', 'f'],
  serial: ['int8', '9007199254740993', '-7'],
  price: ['numeric', '12345678901234567890.10', 'NaN'],
  ratio: ['float8', '0.1', 'Infinity'],
  level: ['real', '1.5', '-Infinity'],
  code: ['char(4)', 'ab', 'abcd'],
  ref: ['uuid', '00000000-0000-4000-8000-000000000001', '00000000-0000-4000-8000-000000000002'],
  day: ['date', '2024-02-29', '-infinity'],
  at: ['timestamptz', '2024-03-06 13:47:00.123456Z', '-infinity'],
  local: ['timestamp', '2024-03-06 15:47:00.12', '1999-01-01'],
  clock: ['time', '13:14:15.12', '00:00'],
  took: ['interval', '1 mon 2 days 03:00', '-1 year'],
  host: ['inet', '192.0.2.1', '2001:db8::/32'],
  feeling: ['mood', 'sad', 'so "so"'],
  doc: ['jsonb', '{"a": [1, null]}', '"text"'],
  raw: ['json', '{"b":  1}', '[]'],
  signature: ['bytea', '\\x89504e470d0a1a0a00ff', '\\x'],
  hash: ['bytea', '\\x00ff', '\\x5c78'],
  tags: ['text[]', '{"a,b",NULL,"NULL","\\\\ \\" ]"}', '{}'],
  grid: ['int8[]', '{{9007199254740993,1},{2,3}}', '{1}'],
  flags: ['boolean[]', '{t,f}', '{NULL}'],
  ratios: ['float8[]', '{Infinity,0.25}', '{-Infinity}'],
  docs: ['jsonb[]', '{"[1, 2]","[3, 4]"}', '{"\\"a\\"","{\\"b\\": 1}"}'],
  feelings: ['mood[]', '{sad,"so \\"so\\""}', '{}'],
  shelves: ['labels[]', '{"{a,b}","{c}"}', '{"{}"}'],
  piece: ['part', '(1,"a ""b""","[1,5)","{x,y}","{""k"": 1}")', '(,"",empty,,)'],
  pieces: ['part[]', '{"(1,x,\\"[1,5)\\",,)"}', '{}'],
  span: ['int4range', '[1,5)', '(,7)'],
  stay: ['tstzrange', '("2024-01-01 00:00Z","2024-02-01 00:00Z"]', 'empty'],
  spans: ['int4range[]', '{"[1,5)",empty}', '{}'],
  gaps: ['int4multirange', '{[1,3),[5,7)}', '{}'],
};

export const COLUMNS = Object.keys(SAMPLES);
export const DEFINITIONS = COLUMNS.map((name) => `${name} ${SAMPLES[name][0]}`).join();
export const ENCODINGS = { signature: 'base64', hash: 'hex' } as const;

/** What a sync config selects. */
export const SELECTED = COLUMNS.map((name) =>
  name in ENCODINGS ? `${ENCODINGS[name as keyof typeof ENCODINGS]}(${name}) AS ${name}` : `"${name}"`,
).join(', ');

/** The table `samples`, with the rows 1 and 2, and the row 0, which is all NULL. */
export const SAMPLES_TABLE = `
  CREATE TABLE samples (id text PRIMARY KEY, ${DEFINITIONS});
  INSERT INTO samples (id) VALUES ('0');
  INSERT INTO samples VALUES ${[1, 2].map((at) => `('${at}', ${COLUMNS.map((name) => `$$${SAMPLES[name][at]}$$`).join()})`).join()}`;
