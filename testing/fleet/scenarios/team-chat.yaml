# People are in 25 channels of their company, of which a few are busy. Short messages are appended, some are edited, and old ones expire.
grows: users
size: 1000
setup: |
  CREATE FUNCTION words(seed text, count int) RETURNS text LANGUAGE sql AS $$
    SELECT string_agg(substr(md5((hashtext(seed || g) % 400)::text), 1, 2 + g % 6), ' ') FROM generate_series(1, count) g $$;
  CREATE TABLE members (login text, channel int, PRIMARY KEY (login, channel));
  CREATE TABLE messages (id bigserial PRIMARY KEY, channel int, author text, body text, reactions int);
  INSERT INTO members SELECT DISTINCT 'u' || u, u / 50 * 100 + (CASE WHEN k < 5 THEN k ELSE abs(hashtext(u || ' ' || k)) % 100 END)
    FROM generate_series(0, {n} - 1) u, generate_series(0, 24) k;
  INSERT INTO messages (channel, author, body, reactions)
    SELECT g % (2 * {n}), 'u' || g % {n}, words(g::text, 3 + g % 20), 0 FROM generate_series(1, 30 * {n}) g
sync_config:
  config: {edition: 3}
  streams:
    messages:
      auto_subscribe: true
      query: SELECT * FROM messages WHERE channel IN (SELECT channel FROM members WHERE login = auth.user_id())
tablets: |
  SELECT json_build_object('sub', 'u' || g) FROM generate_series(0, {n} - 1) g
write: |
  INSERT INTO messages (channel, author, body, reactions)
    SELECT abs(hashtext('c{i} ' || g)) % ({n} / 50) * 100 + (CASE WHEN g = 1 THEN {i} % 5 ELSE abs(hashtext('k{i} ' || g)) % 100 END),
      'u' || g, words('{i} ' || g, 3 + {i} % 20), 0 FROM generate_series(1, 3) g;
  UPDATE messages SET reactions = reactions + 1 WHERE id = (SELECT max(id) FROM messages) - {i} % 40;
  DELETE FROM messages WHERE id = {i}
writes: 1000
writes_per_second: 250
expected: |
  SELECT 'messages', id, to_json(m) FROM messages m JOIN members USING (channel) WHERE login = $1
