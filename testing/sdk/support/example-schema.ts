import { readFile } from 'node:fs/promises';

const read = (path: string) => readFile(new URL(`../../../${path}`, import.meta.url), 'utf8');

/** The SQL that the app guide has its reader run. */
export const exampleSchema = async () =>
  (await read('clients/uploads/schema.sql')) + (await read('examples/browser/setup/schema.sql'));
