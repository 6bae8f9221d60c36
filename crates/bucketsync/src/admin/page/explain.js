// The form that asks why a row is on a tablet, or not.

import { ask } from './session.js';
import { bytes, code, count, duration, element, known, onSubmit, opId, part, table, words } from './view.js';

/** @import { Connection, Explanation } from "./types.js" */
/** @import { Child } from "./view.js" */

const ANSWER_LIMIT_MS = 30_000;

/** @type {(connection: Connection) => Child[]} */
const connectionRow = (connection) => [
  new Date(connection.started_unix_ms).toLocaleTimeString(),
  code(connection.node),
  `${connection.client_id}\n${connection.user_agent}`,
  duration(connection.duration_ms),
  bytes(connection.bytes_sent),
  known(opId, connection.last_checkpoint),
  [...new Set(connection.request?.subscriptions.map(([stream]) => stream))].join('\n'),
  [words(connection.ended ?? 'still open'), connection.detail].filter(Boolean).join(': '),
];

/** @param {Explanation} explanation */
function showExplanation({ verdict, notes, row, buckets, connections }) {
  const tone = verdict?.is_unknown ? '' : verdict?.granted && !verdict.are_devices_revoked ? 'good' : 'bad';
  const parts = verdict ? [element('p', `verdict ${tone}`, verdict.text)] : [];
  parts.push(element('ul', 'notes', ...notes.map((note) => element('li', '', note))));
  /** @type {(title: string, headings: string, rows: Child[][] | undefined) => void} */
  const section = (title, headings, rows) => {
    if (rows)
      parts.push(
        element('h3', '', rows.length > 1 ? `${title} (${count(rows.length)})` : title),
        element('div', 'scroll', table(headings.split(','), rows, 'None.')),
      );
  };
  const held = row?.buckets.map((held) => [
    code(held.bucket),
    held.object_type,
    held.object_id,
    opId(held.op),
  ]);
  section("The row's buckets", 'Bucket,Type,Id,#Last change', held);
  const granted = buckets?.map(({ bucket, live_rows, live_bytes, stream, line, query, through }) => [
    code(bucket),
    count(live_rows),
    bytes(live_bytes),
    Object.assign(element('abbr', '', `${stream}, line ${line}`), { title: query }),
    code(through.join('\n')),
  ]);
  section("The user's buckets", 'Bucket,#Rows,#Size,Granted by,Through lookups', granted);
  const headings = 'Started,Node,Client,#Lasted,#Sent,#Checkpoint,Subscribed to,Ended';
  section("The user's recent connections", headings, connections?.map(connectionRow));
  part('explanation').replaceChildren(...parts);
}

/** @type {(text: string) => unknown} */
function parse(text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/**
 * Checks the text and returns it as it is, since JavaScript would round a number above 2^53.
 * @type {(label: string, text: string) => string}
 */
function jsonObject(label, text) {
  if (!text.trim()) return '{}';
  const value = parse(text);
  if (typeof value === 'object' && value && !Array.isArray(value)) return text;
  throw new Error(`${label} must be a JSON object, such as {"name": "value"}.`);
}

/** @param {string} text one stream a line, as for `explain --subscribe` */
function subscriptions(text) {
  const lines = text.split('\n').filter((line) => line.trim());
  const pairs = lines.map((line) => {
    const [stream = '', ...rest] = line.split('=');
    const parameters = jsonObject(`The parameters of ${stream.trim()}`, rest.join('='));
    return `[${JSON.stringify(stream.trim())},${parameters}]`;
  });
  return `[${pairs.join(',')}]`;
}

/**
 * The request as JSON. A user and a key keep their spaces, which may be part of them.
 * @param {(name: string) => string} field
 */
function question(field) {
  const [user, tableName] = [field('user'), field('table').trim()];
  const key = field('key').replace(/\n$/, '');
  if (!user && !tableName) throw new Error('Give a user, or a table and a key, or both.');
  if (key && !tableName) throw new Error('Give a table with the key.');
  const members = {
    user: JSON.stringify(user || null),
    claims: jsonObject('Other claims', field('claims')),
    parameters: jsonObject('Parameters', field('parameters')),
    subscriptions: subscriptions(field('subscriptions')),
    table: JSON.stringify(tableName || null),
    key: JSON.stringify(tableName ? key.split('\n') : []),
  };
  const pairs = Object.entries(members).map(([name, json]) => `"${name}":${json}`);
  return `{${pairs.join(',')}}`;
}

/** Counts questions and edits, so that an answer is shown only under the question that it is for. */
let turn = 0;

export function clearExplanation() {
  turn += 1;
  part('explanation').replaceChildren();
}

part('explain').addEventListener('input', clearExplanation);
onSubmit('explain', (field) => void explain(field));

/** @param {(name: string) => string} field */
async function explain(field) {
  const ownTurn = ++turn;
  part('explanation').replaceChildren(element('p', 'verdict muted', 'Asking…'));
  try {
    const answer = /** @type {Explanation} */ (await ask('explain', ANSWER_LIMIT_MS, question(field)));
    if (turn === ownTurn) showExplanation(answer);
  } catch (error) {
    const message = element('p', 'verdict bad', /** @type {Error} */ (error).message);
    if (turn === ownTurn) part('explanation').replaceChildren(message);
  }
}
