// Runs once before all tests: builds `page/`, and serves it on loopback.

import { rm } from 'node:fs/promises';
import { resolve } from 'node:path';
import { build, preview, type InlineConfig } from 'vite';
import type { TestProject } from 'vitest/node';

declare module 'vitest' {
  interface ProvidedContext {
    pageUrl: string;
  }
}

export default async function servePage(project: TestProject) {
  // Two stages of `scripts/test` run at once, and a build empties its folder.
  const outDir = resolve(import.meta.dirname, `../page/dist/${process.pid}`);
  const config: InlineConfig = {
    root: resolve(import.meta.dirname, '../page'),
    logLevel: 'error',
    build: { outDir },
    worker: { format: 'es' },
    preview: { host: '127.0.0.1', port: 0 },
  };
  await build(config);
  const server = await preview(config);
  project.provide('pageUrl', server.resolvedUrls?.local[0] ?? '');
  return async () => {
    await server.close();
    await rm(outDir, { recursive: true });
  };
}
