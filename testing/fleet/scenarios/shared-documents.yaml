# A team of eight shares ten documents of about 40 kB. Half of the commits add a few words to one, and the others change only its title.
grows: teams
size: 40
setup: |
  CREATE FUNCTION prose(seed text, count int) RETURNS text LANGUAGE sql AS $$
    SELECT string_agg(substr(md5((hashtext(seed || g) % 900)::text), 1, 2 + g % 7) || CASE WHEN g % 40 = 0 THEN E'."\n' ELSE '' END, ' ')
    FROM generate_series(1, count) g $$;
  CREATE TABLE documents (id int PRIMARY KEY, team int, title text, body text);
  INSERT INTO documents SELECT g, g % {n}, prose('t' || g, 4), prose(g || ' ', 2000 + g % 10 * 1000) FROM generate_series(0, 10 * {n} - 1) g
sync_config:
  config: {edition: 3}
  streams:
    documents: {auto_subscribe: true, query: "SELECT * FROM documents WHERE team = auth.parameter('team')"}
tablets: |
  SELECT json_build_object('sub', g::text, 'team', g % {n}) FROM generate_series(0, 8 * {n} - 1) g
write: |
  UPDATE documents SET body = body || prose('{i} ', 5) WHERE {i} % 2 = 0 AND id = abs(hashtext('{i}')) % (10 * {n});
  UPDATE documents SET title = prose('{i} ', 4) WHERE {i} % 2 = 1 AND id = abs(hashtext('{i}')) % (10 * {n})
writes: 400
writes_per_second: 100
expected: |
  SELECT 'documents', id, to_json(d) FROM documents d WHERE team = $1::text::int % {n}
