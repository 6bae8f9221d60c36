// The form that lists the fleet's devices.

import { ask } from './session.js';
import { duration, element, onSubmit, opId, part, table, words } from './view.js';

/** @import { Device, DeviceListing } from "./types.js" */
/** @import { Child } from "./view.js" */

const ANSWER_LIMIT_MS = 30_000;
const HEADINGS = ['User', 'Client', 'State', 'Last contact', 'Last checkpoint sent', 'SDK', 'App'];

/**
 * `now` is by a node's clock, since the browser's may be wrong.
 * @type {(unixMs: number, now: number) => string}
 */
const ago = (unixMs, now) => `${duration(Math.max(1000, now - unixMs))} ago`;

/** @param {Device} device */
function state({ is_revoked, is_connected, is_told_to_delete, ended }) {
  if (is_revoked) return `revoked, ${is_told_to_delete ? 'told to delete its rows' : 'not told yet'}`;
  if (is_connected) return 'connected';
  return ended && ended !== 'client_left' ? `away: ${words(ended)}` : 'away';
}

/** @type {(device: Device, now: number) => Child[]} */
const deviceRow = (device, now) => [
  device.user_id,
  device.client_id,
  state(device),
  device.is_connected ? 'now' : ago(device.last_contact_unix_ms, now),
  device.last_checkpoint
    ? `${opId(device.last_checkpoint.id)}\n${ago(device.last_checkpoint.unix_ms, now)}`
    : '–',
  device.sdk,
  Object.entries(device.app_metadata)
    .map(([key, value]) => `${key}=${value}`)
    .join('\n'),
];

/** Counts questions and edits, so that a list is shown only under the filter that it is for. */
let turn = 0;

export function clearDevices() {
  turn += 1;
  part('device-list').replaceChildren();
}

/** @param {{ user: string | null, away_seconds: number | null, from?: DeviceListing["next"] }} request */
async function list(request) {
  const ownTurn = ++turn;
  /** @param {Child[]} children */
  const show = (...children) => turn === ownTurn && part('device-list').replaceChildren(...children);
  show(element('p', 'verdict muted', 'Asking…'));
  try {
    const answer = await ask('devices', ANSWER_LIMIT_MS, JSON.stringify(request));
    const { devices, next, silent_nodes, unix_ms } = /** @type {DeviceListing} */ (answer);
    const more = element('button', 'quiet', 'Next page');
    more.addEventListener('click', () => void list({ ...request, from: next }));
    const rows = table(
      HEADINGS,
      devices.map((device) => deviceRow(device, unix_ms)),
      'No device is listed.',
    );
    const age = element('p', 'muted', `As of ${new Date(unix_ms).toLocaleString()}. Press List to renew it.`);
    const silences = silent_nodes.map((name) =>
      element('p', 'verdict', `${name} did not answer, so a device that is connected to it counts as away.`),
    );
    show(age, ...silences, element('div', 'scroll', rows), ...(next ? [more] : []));
  } catch (error) {
    show(element('p', 'verdict bad', /** @type {Error} */ (error).message));
  }
}

part('devices').addEventListener('input', clearDevices);
onSubmit('devices', (field) => {
  const hours = field('hours');
  void list({ user: field('owner') || null, away_seconds: hours ? Math.round(Number(hours) * 3600) : null });
});
