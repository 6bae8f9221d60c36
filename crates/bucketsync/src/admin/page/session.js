// The admin token of this tab, and the requests that carry it.

/** The node will not take this tab's token, or there is none. */
export class SignedOut extends Error {}

/** What can travel in a header unchanged. */
const SENDABLE = /^[\x20-\x7e]*$/;

export const currentToken = () => sessionStorage.getItem('token');

/** @param {string} token */
export const signIn = (token) => sessionStorage.setItem('token', token);

export const signOut = () => sessionStorage.removeItem('token');

/** A fragment is never sent to a server. It is taken out of the address bar, so that it is not shared either. */
export function takeTokenFromAddress() {
  if (!location.hash.startsWith('#token=')) return;
  signIn(new URLSearchParams(location.hash.slice(1).replaceAll('+', '%2B')).get('token') ?? '');
  history.replaceState(null, '', location.pathname);
}

/**
 * Every error has a message that can be shown as it is.
 * @param {string} route
 * @param {number} limitMs
 * @param {string} [body] JSON
 * @returns {Promise<unknown>}
 */
export async function ask(route, limitMs, body) {
  const token = currentToken();
  if (!token)
    throw new SignedOut(
      'Enter one of the api.tokens, api.support_tokens or api.read_only_tokens in service.yaml.',
    );
  if (!SENDABLE.test(token)) {
    const odd = [...token].find((character) => !SENDABLE.test(character));
    throw new SignedOut(
      `The token holds ${JSON.stringify(odd)}, which a browser cannot send. Copy it again.`,
    );
  }
  const response = await fetch(`admin/${route}`, {
    headers: { Authorization: `Bearer ${token}`, 'Content-Type': 'application/json' },
    signal: AbortSignal.timeout(limitMs),
    ...(body && { method: 'POST', body }),
  }).catch(() => {
    throw new Error('The node does not answer.');
  });
  /** @type {unknown} */
  const answer = await response.json().catch(() => null);
  if (response.ok && answer) return answer;
  const refusal = /** @type {{ error?: unknown } | null} */ (answer)?.error;
  if (typeof refusal !== 'string') {
    throw new Error(
      `No answer came from the node. A proxy may have given this one (HTTP ${response.status}).`,
    );
  }
  // A read-only token is forbidden only to POST, and stays good for the rest of the page.
  const isBadToken = response.status === 401 || (response.status === 403 && !body);
  throw new (isBadToken ? SignedOut : Error)(`Refused: ${refusal}.`);
}
