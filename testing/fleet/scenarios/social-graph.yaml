# Each user follows 40 authors at random, so no two read the same buckets. Commits post, like, delete, and swap one followed author for another.
grows: users
size: 1000
setup: |
  CREATE TABLE follows (id int PRIMARY KEY, login text, author int);
  CREATE TABLE posts (id bigserial PRIMARY KEY, author int, body text, likes int);
  INSERT INTO follows SELECT g, 'u' || g % {n}, abs(hashtext(g::text)) % (10 * {n}) FROM generate_series(0, 40 * {n} - 1) g;
  INSERT INTO posts (author, body, likes) SELECT g % (10 * {n}), repeat(md5(g::text) || ' 🙂 ', 1 + g % 6), 0 FROM generate_series(1, 50 * {n}) g
sync_config:
  config: {edition: 3}
  streams:
    feed:
      auto_subscribe: true
      query: SELECT * FROM posts WHERE author IN (SELECT author FROM follows WHERE login = auth.user_id())
tablets: |
  SELECT json_build_object('sub', 'u' || g) FROM generate_series(0, {n} - 1) g
write: |
  INSERT INTO posts (author, body, likes) VALUES (abs(hashtext('p{i}')) % (10 * {n}), md5('{i}'), 0);
  UPDATE posts SET likes = likes + 1 WHERE id = ANY (ARRAY(SELECT abs(hashtext('{i} ' || g)) % (50 * {n}) FROM generate_series(1, 6) g));
  DELETE FROM posts WHERE id = abs(hashtext('d{i}')) % (50 * {n});
  UPDATE follows SET author = abs(hashtext('a{i}')) % (10 * {n}) WHERE id = abs(hashtext('f{i}')) % (40 * {n})
writes: 1000
writes_per_second: 250
expected: |
  SELECT 'posts', id, to_json(p) FROM posts p WHERE author IN (SELECT author FROM follows WHERE login = $1)
