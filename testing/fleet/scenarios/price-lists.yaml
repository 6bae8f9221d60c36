# Every till reads the price lists of 300 departments, a bucket each, and one bucket of its own. Each commit reprices an item of
# every department, and writes to a tenth of the tills.
grows: tills
size: 300
setup: |
  CREATE TABLE departments (id int PRIMARY KEY, chain text);
  CREATE TABLE prices (id int PRIMARY KEY, department int, label text, cents int);
  CREATE TABLE tills (id int PRIMARY KEY, login text, version int);
  INSERT INTO departments SELECT g, 'acme' FROM generate_series(0, 299) g;
  INSERT INTO prices SELECT g, g % 300, md5(g::text), 100 FROM generate_series(0, 899) g;
  INSERT INTO tills SELECT g, 't' || g, 0 FROM generate_series(1, {n}) g
sync_config:
  config: {edition: 3}
  streams:
    prices:
      auto_subscribe: true
      query: SELECT * FROM prices WHERE department IN (SELECT id FROM departments WHERE chain = auth.parameter('chain'))
    till: {auto_subscribe: true, query: "SELECT * FROM tills WHERE login = auth.user_id()"}
tablets: |
  SELECT json_build_object('sub', 't' || g, 'chain', 'acme') FROM generate_series(1, {n}) g
write: |
  UPDATE prices SET cents = cents + 1 WHERE id / 300 = {i} % 3;
  UPDATE tills SET version = version + 1 WHERE id % 10 = {i} % 10
writes: 8
writes_per_second: 1
expected: |
  SELECT 'prices', id, to_json(p) FROM prices p UNION ALL SELECT 'tills', id, to_json(t) FROM tills t WHERE login = $1
