import { readFile } from 'node:fs/promises';

const read = (path: string) => readFile(new URL(`../../../${path}`, import.meta.url), 'utf8');

export const uploadsSchema = () => read('clients/uploads/schema.sql');

/** The SQL that the app guide has its reader run. */
export const exampleSchema = async () =>
  (await uploadsSchema()) + (await read('examples/browser/setup/schema.sql'));
