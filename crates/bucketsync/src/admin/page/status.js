// The status page: asks its node for the cluster's state once a second, and draws it.

import { bar, bytes, chart, code, count, duration, element, known, table } from './view.js';

/** @import { Connection, Explanation, Member, Sample, Status } from "./types.js" */
/** @import { Child, Format } from "./view.js" */

/** @param {string} id */
const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** An op id as ERA.OFFSET, which is how the command line shows it. @type {Format} */
const opId = (id) => `${Math.floor(id / 2 ** 29)}.${id % 2 ** 29}`;

/** @param {string} name */
const words = (name) => name.replaceAll('_', ' ');

/** @type {[title: string, format: Format, series: Record<string, keyof Sample>][]} */
const CHARTS = [
  ['Ingest', count, { 'changes/s': 'changes', 'ops/s': 'ops' }],
  ['Commit latency', duration, { 'to checkpoint': 'commit_ms', 'stalest node': 'staleness_ms' }],
  ['Tablets', count, { connected: 'tablets', 'connects/s': 'connects' }],
  ['Catch-up', duration, { p50: 'catch_up_p50_ms', p99: 'catch_up_p99_ms' }],
  ['Storage on a node', bytes, { stored: 'stored_bytes', live: 'live_bytes' }],
  ['Compaction', bytes, { 'freed a second': 'reclaimed_bytes' }],
  ['Sent to tablets', bytes, { 'a second': 'sent_bytes' }],
  ['WAL held on the source', bytes, { 'for our slot': 'retained_wal_bytes' }],
];
const charts = CHARTS.map(([title, format, series]) => ({
  ...chart(title, format, Object.keys(series)),
  keys: Object.values(series),
}));

class SignedOut extends Error {}

/** @type {(route: string, body?: object) => Promise<unknown>} */
async function ask(route, body) {
  const token = sessionStorage.getItem('token');
  if (!token) throw new SignedOut('Enter one of the api.tokens in service.yaml.');
  const response = await fetch(`admin/${route}`, {
    headers: { Authorization: `Bearer ${token}`, 'Content-Type': 'application/json' },
    signal: AbortSignal.timeout(15_000),
    ...(body && { method: 'POST', body: JSON.stringify(body) }),
  });
  /** @type {unknown} */
  const answer = await response.json().catch(() => ({}));
  if (response.ok) return answer;
  const message = /** @type {{ error?: string }} */ (answer).error ?? `the node answered ${response.status}`;
  throw [401, 403].includes(response.status) ? new SignedOut(`Refused: ${message}.`) : new Error(message);
}

/** @type {(text: string, tone: string) => void} */
function showHealth(text, tone) {
  part('health').textContent = text;
  part('health').className = `pill ${tone}`;
}

/** @type {(member: Member) => Child[]} */
function nodeRow({ name, voter, lag, report }) {
  const state = element('span', `pill ${report?.ready ? 'good' : 'bad'}`);
  state.textContent = report ? (report.ready ? 'ready' : 'not ready') : 'down';
  const figures = report?.figures;
  const role = report?.cluster.role ?? (voter ? 'voter' : 'replica');
  return [
    code(name),
    role === 'leader' ? element('b', 'first', role) : words(role),
    state,
    known(count, lag),
    known((seconds) => duration(seconds * 1000), figures?.staleness_seconds),
    known(count, figures?.tablets),
    known(count, figures?.tablet_resets),
    known(bytes, figures?.store_bytes),
    known(bytes, figures?.index_bytes),
    known(bytes, figures?.log_bytes),
    figures?.compaction_paused ? 'paused' : known(bytes, figures?.compaction_reclaimed_bytes),
    known(bytes, figures?.process_resident_memory_bytes),
    known((seconds) => duration(seconds * 1000), figures?.uptime_seconds),
  ];
}

/** @param {Status} status */
function showStatus({ cluster, checkpoint, figures, history = [], problems, source, nodes, buckets }) {
  if (problems.length === 0) showHealth('Healthy', 'good');
  else showHealth(problems.length === 1 ? '1 problem' : `${problems.length} problems`, 'bad');
  const facts = {
    'This node': cluster.name,
    Source: words(source?.phase ?? 'unknown'),
    Checkpoint: opId(checkpoint),
    'Sync config': `version ${figures.config_version}`,
    Buckets: count(figures.buckets),
    'Live rows': count(figures.live_rows),
  };
  part('facts').replaceChildren(
    ...Object.entries(facts).map(([name, value]) =>
      element('div', '', element('dt', '', name), element('dd', '', value)),
    ),
  );
  part('problems').replaceChildren(
    ...problems.map((problem) => element('li', '', problem)),
    ...(source?.warnings ?? []).map((warning) => element('li', 'second', warning)),
  );

  const copy = source?.copy;
  part('work').hidden = !copy;
  if (copy) {
    const progress = `${count(copy.rows_copied)} of about ${count(copy.rows_estimated)} rows: ${copy.reason}`;
    const title = element('h2', '', `Reading ${copy.tables.join(', ')}`, element('small', '', progress));
    part('work').replaceChildren(title, bar(copy.rows_copied / Math.max(1, copy.rows_estimated)));
  }

  for (const { keys, update } of charts) update(keys.map((key) => history.map((sample) => sample[key])));
  const headings =
    'Node,Role,State,#Log lag,#Staleness,#Tablets,#Resets,#Store,#Row index,#Log,#Compacted away,#Memory,#Up';
  part('nodes').replaceChildren(
    table(headings.split(','), nodes.map(nodeRow), 'The cluster has not formed yet.'),
  );

  const { biggest, busiest } = buckets;
  const sizes = biggest.map(({ name, live_rows, live_bytes }) => [
    code(name),
    bar(live_bytes / (biggest[0]?.live_bytes ?? 1)),
    count(live_rows),
    bytes(live_bytes),
  ]);
  const rates = busiest.map(([name, rate]) => [
    code(name),
    bar(rate / (busiest[0]?.[1] ?? 1)),
    rate.toFixed(1),
  ]);
  part('biggest').replaceChildren(table(['Bucket', '', '#Rows', '#Size'], sizes, 'No bucket has a row.'));
  part('busiest').replaceChildren(
    table(['Bucket', '', '#Ops/s'], rates, 'No op seen in the last few seconds.'),
  );
}

/** @type {(connection: Connection) => Child[]} */
const connectionRow = (connection) => [
  new Date(connection.started_unix_ms).toLocaleTimeString(),
  code(connection.node),
  `${connection.client_id}\n${connection.user_agent}`,
  duration(connection.duration_ms),
  bytes(connection.bytes_sent),
  known(opId, connection.last_checkpoint),
  [words(connection.ended ?? 'still open'), connection.detail].filter(Boolean).join(': '),
];

/** @param {Explanation} explanation */
function showExplanation({ verdict, row, buckets, connections }) {
  const parts = verdict ? [element('p', `verdict ${verdict.granted ? 'good' : 'bad'}`, verdict.text)] : [];
  /** @type {(title: string, headings: string, rows: Child[][] | undefined) => void} */
  const section = (title, headings, rows) => {
    if (rows)
      parts.push(
        element('h3', '', title),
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
  const headings = 'Started,Node,Client,#Lasted,#Sent,#Checkpoint,Ended';
  section("The user's recent connections", headings, connections?.map(connectionRow));
  part('explanation').replaceChildren(...parts);
}

/** @type {(id: string, handle: (field: (name: string) => string) => Promise<void>) => void} */
function onSubmit(id, handle) {
  const form = /** @type {HTMLFormElement} */ (part(id));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    void handle((name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name)).value.trim());
  });
}

onSubmit('explain', async (field) => {
  try {
    const key = field('key');
    const request = {
      user: field('user') || null,
      claims: /** @type {unknown} */ (JSON.parse(field('claims') || '{}')),
      table: field('table') || null,
      key: key.startsWith('[') ? /** @type {unknown} */ (JSON.parse(key)) : [key],
    };
    showExplanation(/** @type {Explanation} */ (await ask('explain', request)));
  } catch (error) {
    part('explanation').replaceChildren(element('p', 'verdict bad', /** @type {Error} */ (error).message));
  }
});

onSubmit('sign-in', (field) => {
  sessionStorage.setItem('token', field('token'));
  return refresh();
});

async function refresh() {
  try {
    showStatus(/** @type {Status} */ (await ask('status?detail=true')));
    part('main').className = '';
    [part('main').hidden, part('sign-in').hidden] = [false, true];
  } catch (error) {
    part('main').className = 'stale';
    if (!(error instanceof SignedOut)) return showHealth('This node does not answer', 'bad');
    showHealth('Signed out', '');
    part('sign-in-message').textContent = error.message;
    [part('main').hidden, part('sign-in').hidden] = [true, false];
  }
}

// A fragment is never sent to a server. It is taken out of the address bar, so that it is not shared either.
function takeTokenFromAddress() {
  if (!location.hash.startsWith('#token=')) return;
  const token = new URLSearchParams(location.hash.slice(1).replaceAll('+', '%2B')).get('token');
  sessionStorage.setItem('token', token ?? '');
  history.replaceState(null, '', location.pathname);
}

takeTokenFromAddress();
addEventListener('hashchange', takeTokenFromAddress);
part('charts').append(...charts.map(({ node }) => node));
for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, 1000));
}
