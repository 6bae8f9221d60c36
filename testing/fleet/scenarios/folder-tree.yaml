# Users reach documents through folders. Each commit adds a document.
grows: folders
size: 900
setup: |
  CREATE TABLE folders (id int PRIMARY KEY, org text);
  CREATE TABLE documents (id int PRIMARY KEY, folder int);
  CREATE TABLE comments (id int PRIMARY KEY, document int);
  INSERT INTO folders SELECT g, 'acme' FROM generate_series(1, {n}) g;
  INSERT INTO documents SELECT g, g FROM generate_series(1, {n}) g;
  INSERT INTO comments SELECT g, g FROM generate_series(1, {n} + 300) g
sync_config:
  config: {edition: 3}
  streams:
    comments:
      auto_subscribe: true
      query: SELECT * FROM comments WHERE document IN (SELECT id FROM documents WHERE folder IN (SELECT id FROM folders WHERE org = auth.parameter('org')))
tablets: |
  SELECT json_build_object('sub', 'u' || g, 'org', 'acme') FROM generate_series(1, 6) g
write: |
  INSERT INTO documents VALUES ({n} + {i}, 1 + {i} % {n})
writes: 200
writes_per_second: 40
expected: |
  SELECT 'comments', c.id, to_json(c) FROM comments c JOIN documents d ON d.id = document
