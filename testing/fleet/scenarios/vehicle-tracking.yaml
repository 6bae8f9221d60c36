# Ten dispatchers watch the 50 vans of a depot. Each report overwrites a van's tiny row, adds a point to its trail, and drops an old point.
grows: depots
size: 50
setup: |
  CREATE TABLE vans (id int PRIMARY KEY, depot int, lat float8, lon float8, speed int);
  CREATE TABLE trail (id bigserial PRIMARY KEY, depot int, van int, lat float8, lon float8);
  INSERT INTO vans SELECT g, g % {n}, 48.5 + g / 1e5, 9.5 + g / 1e5, 0 FROM generate_series(0, 50 * {n} - 1) g;
  INSERT INTO trail (depot, van, lat, lon) SELECT depot, id, lat, lon FROM generate_series(1, 8), vans
sync_config:
  config: {edition: 3}
  streams:
    map:
      auto_subscribe: true
      queries:
        - SELECT * FROM vans WHERE depot = auth.parameter('depot')
        - SELECT * FROM trail WHERE depot = auth.parameter('depot')
tablets: |
  SELECT json_build_object('sub', g::text, 'depot', g % {n}) FROM generate_series(0, 10 * {n} - 1) g
write: |
  WITH moved AS (
    UPDATE vans SET lat = round((lat + 0.00013)::numeric, 5), lon = round((lon + 0.00007)::numeric, 5), speed = (id + {i}) % 90
    WHERE id = ANY (ARRAY(SELECT abs(hashtext('{i} ' || g)) % (50 * {n}) FROM generate_series(1, 40) g)) RETURNING *
  ) INSERT INTO trail (depot, van, lat, lon) SELECT depot, id, lat, lon FROM moved;
  DELETE FROM trail WHERE id > ({i} - 1) * 39 AND id <= {i} * 39
writes: 400
writes_per_second: 100
expected: |
  SELECT 'vans', id, to_json(v) FROM vans v WHERE depot = $1::text::int % {n}
  UNION ALL SELECT 'trail', id, to_json(t) FROM trail t WHERE depot = $1::text::int % {n}
