// Tells a lasting failure from a passing one, and puts it in words for the user.

/** @import { DatabaseError } from 'pg' */

export class Refusal extends Error {
  /**
   * @param {string} reason For the user.
   * @param {string | null} detail For the office. It can quote rows that the user may not see.
   */
  constructor(reason, detail = null) {
    super(reason);
    this.detail = detail;
  }
}

export const OUT_OF_DATE = 'this version of the app no longer fits the database';
export const BAD_VALUE = 'one of its values is not allowed';
export const TOO_SLOW = 'the database takes too long to store it';
const NO_PARENT = 'what it belongs to does not exist';
const STILL_USED = 'something else still belongs to it';

/**
 * Words for Postgres's errors, by their code or else its class.
 * @type {Record<string, string | ((error: DatabaseError) => string) | undefined>}
 */
const WORDS = {
  21: BAD_VALUE,
  22: BAD_VALUE,
  22001: 'one of its texts is too long',
  22003: 'one of its numbers is too large',
  23: BAD_VALUE,
  23001: STILL_USED,
  23502: ({ column }) => `${column ?? 'a value'} must be filled in`,
  23503: ({ message }) =>
    message.startsWith('update or delete')
      ? STILL_USED
      : message.startsWith('insert or update')
        ? NO_PARENT
        : `${STILL_USED}, or ${NO_PARENT}`,
  23505: 'another entry already has one of its values',
  '23P01': 'it overlaps another entry',
  42: OUT_OF_DATE,
  42501: 'you may not make this change, or no longer may',
  44: BAD_VALUE,
  54: 'it is too large',
  P0: BAD_VALUE,
};

/**
 * The errors that are the server's and not the upload's: a lost connection, a read-only server, a rollback, a lack of
 * resources, a lock, a shutdown, or damage. Every other error refuses the upload, since a retry would only repeat it.
 */
const PASSING = /^(08|25006|25P0[34]|40|53|55006|55P03|57|58|72|F0|XX)/;

/**
 * The app's own trigger has chosen these words with `RAISE`, and may have given them any code.
 * @param {DatabaseError} error
 */
const raised = ({ code = '', routine, message }) =>
  code === 'P0001' || routine === 'exec_stmt_raise' ? message : undefined;

/**
 * @param {unknown} thrown
 * @param {Record<string, string>} reasons By the name of a constraint.
 * @returns {Refusal | undefined} Nothing if the same upload may succeed later.
 */
export function asRefusal(thrown, reasons) {
  if (thrown instanceof Refusal) return thrown;
  if (!(thrown instanceof Error && 'severity' in thrown)) return undefined;
  const error = /** @type {DatabaseError} */ (thrown);
  const { code = '', constraint = '' } = error;
  if (PASSING.test(code) || error.severity === 'FATAL') return undefined;
  const words = raised(error) ?? WORDS[code] ?? WORDS[code.slice(0, 2)] ?? 'the database cannot accept it';
  const general = typeof words === 'string' ? words : words(error);
  const detail = [error.message, error.detail].filter(Boolean).join('. ');
  return new Refusal(Object.hasOwn(reasons, constraint) ? reasons[constraint] : general, detail);
}
