import { readFileSync } from 'node:fs';
import { resolve } from 'node:path';
import { defineConfig, type Plugin } from 'vite';
import { backend } from './backend/routes.ts';

/** Emits the service worker, with the list of built files that it must keep. */
const serviceWorker: Plugin = {
  name: 'service-worker',
  generateBundle(_options, bundle) {
    const files = JSON.stringify(['/', ...Object.keys(bundle)]);
    const script = readFileSync(new URL('src/service-worker.js', import.meta.url), 'utf8');
    this.emitFile({
      type: 'asset',
      fileName: 'service-worker.js',
      source: script.replace("['BUILT_FILES']", files),
    });
  },
};

export default defineConfig({
  plugins: [backend, serviceWorker],
  build: {
    rollupOptions: { input: ['index.html', 'office.html'].map((page) => resolve(import.meta.dirname, page)) },
  },
  worker: { format: 'es' },
  preview: { host: '127.0.0.1' },
});
