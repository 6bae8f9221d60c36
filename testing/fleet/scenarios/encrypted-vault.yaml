# Each user has two devices and 40 items of ciphertext, from 200 bytes to 12 kB. Nothing compresses but the base64, and an edit replaces it all.
grows: users
size: 500
setup: |
  CREATE FUNCTION ciphertext(seed text) RETURNS text LANGUAGE sql AS $$
    SELECT translate(encode(string_agg(sha512((seed || g)::bytea), ''), 'base64'), E'\n', '')
    FROM generate_series(1, 2 + (1 << abs(hashtext(seed)) % 8)) g $$;
  CREATE TABLE items (id uuid PRIMARY KEY, number int UNIQUE, owner text, sealed text);
  INSERT INTO items SELECT md5(g::text)::uuid, g, 'u' || g % {n}, ciphertext(g || ' ') FROM generate_series(0, 40 * {n} - 1) g
sync_config:
  config: {edition: 3}
  streams:
    vault: {auto_subscribe: true, query: "SELECT * FROM items WHERE owner = auth.user_id()"}
tablets: |
  SELECT json_build_object('sub', 'u' || g / 2) FROM generate_series(0, 2 * {n} - 1) g
write: |
  UPDATE items SET sealed = ciphertext('{i} ' || number)
  WHERE number = ANY (ARRAY(SELECT abs(hashtext('{i} ' || g)) % (40 * {n}) FROM generate_series(1, 10) g))
writes: 600
writes_per_second: 150
expected: |
  SELECT 'items', id, to_json(i) FROM items i WHERE owner = $1
