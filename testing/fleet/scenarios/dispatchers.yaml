# Eight dispatchers follow every open order. Each commit opens one and closes another.
grows: orders
size: 900
setup: |
  CREATE TABLE orders (id int PRIMARY KEY, org text, open bool);
  CREATE TABLE notes (id int PRIMARY KEY, order_id int);
  INSERT INTO orders SELECT g, 'acme', true FROM generate_series(1, {n}) g;
  INSERT INTO notes SELECT g, g FROM generate_series(1, {n}) g
sync_config:
  config: {edition: 3}
  streams:
    notes:
      auto_subscribe: true
      query: SELECT * FROM notes WHERE order_id IN (SELECT id FROM orders WHERE open AND org = auth.parameter('org'))
tablets: |
  SELECT json_build_object('sub', 'u' || g, 'org', 'acme') FROM generate_series(1, 8) g
write: |
  INSERT INTO orders VALUES ({n} + {i}, 'acme', true);
  INSERT INTO notes VALUES ({n} + {i}, {n} + {i});
  UPDATE orders SET open = false WHERE id = {i}
writes: 200
writes_per_second: 40
expected: |
  SELECT 'notes', n.id, to_json(n) FROM notes n JOIN orders o ON o.id = order_id WHERE open
