# A shop's five staff get its rows of 30 tables, each by a bucket definition of its own. A commit changes three tables, and most columns are null.
grows: shops
size: 200
setup: |
  CREATE TABLE staff (login text PRIMARY KEY, shop int);
  INSERT INTO staff SELECT 'u' || g, g % {n} FROM generate_series(0, 5 * {n} - 1) g;
  CREATE TABLE records (id uuid, number int, shop int, code text, cents int, quantity int, note text, ref1 uuid, ref2 uuid, ref3 uuid);
  DO $$ BEGIN FOR t IN 1..30 LOOP EXECUTE format($sql$
    CREATE TABLE t%1$s (PRIMARY KEY (id), UNIQUE (number)) INHERITS (records);
    INSERT INTO t%1$s SELECT md5('%1$s ' || g)::uuid, g, g %% {n}, 'SKU-' || g * 7919 %% 100000, g * 31 %% 9999, nullif(g %% 3, 0),
      CASE WHEN g %% 7 = 0 THEN 'Deliver to the back door' END, CASE WHEN g %% 11 < 4 THEN md5(g::text)::uuid END
    FROM generate_series(0, {n} * (1 + %1$s %% 20) - 1) g $sql$, t); END LOOP; END $$
sync_config:
  bucket_definitions:
    t1:
      parameters: &shop SELECT shop FROM staff WHERE login = request.user_id()
      data: ["SELECT * FROM t1 WHERE shop = bucket.shop"]
    t2: {parameters: *shop, data: ["SELECT * FROM t2 WHERE shop = bucket.shop"]}
    t3: {parameters: *shop, data: ["SELECT * FROM t3 WHERE shop = bucket.shop"]}
    t4: {parameters: *shop, data: ["SELECT * FROM t4 WHERE shop = bucket.shop"]}
    t5: {parameters: *shop, data: ["SELECT * FROM t5 WHERE shop = bucket.shop"]}
    t6: {parameters: *shop, data: ["SELECT * FROM t6 WHERE shop = bucket.shop"]}
    t7: {parameters: *shop, data: ["SELECT * FROM t7 WHERE shop = bucket.shop"]}
    t8: {parameters: *shop, data: ["SELECT * FROM t8 WHERE shop = bucket.shop"]}
    t9: {parameters: *shop, data: ["SELECT * FROM t9 WHERE shop = bucket.shop"]}
    t10: {parameters: *shop, data: ["SELECT * FROM t10 WHERE shop = bucket.shop"]}
    t11: {parameters: *shop, data: ["SELECT * FROM t11 WHERE shop = bucket.shop"]}
    t12: {parameters: *shop, data: ["SELECT * FROM t12 WHERE shop = bucket.shop"]}
    t13: {parameters: *shop, data: ["SELECT * FROM t13 WHERE shop = bucket.shop"]}
    t14: {parameters: *shop, data: ["SELECT * FROM t14 WHERE shop = bucket.shop"]}
    t15: {parameters: *shop, data: ["SELECT * FROM t15 WHERE shop = bucket.shop"]}
    t16: {parameters: *shop, data: ["SELECT * FROM t16 WHERE shop = bucket.shop"]}
    t17: {parameters: *shop, data: ["SELECT * FROM t17 WHERE shop = bucket.shop"]}
    t18: {parameters: *shop, data: ["SELECT * FROM t18 WHERE shop = bucket.shop"]}
    t19: {parameters: *shop, data: ["SELECT * FROM t19 WHERE shop = bucket.shop"]}
    t20: {parameters: *shop, data: ["SELECT * FROM t20 WHERE shop = bucket.shop"]}
    t21: {parameters: *shop, data: ["SELECT * FROM t21 WHERE shop = bucket.shop"]}
    t22: {parameters: *shop, data: ["SELECT * FROM t22 WHERE shop = bucket.shop"]}
    t23: {parameters: *shop, data: ["SELECT * FROM t23 WHERE shop = bucket.shop"]}
    t24: {parameters: *shop, data: ["SELECT * FROM t24 WHERE shop = bucket.shop"]}
    t25: {parameters: *shop, data: ["SELECT * FROM t25 WHERE shop = bucket.shop"]}
    t26: {parameters: *shop, data: ["SELECT * FROM t26 WHERE shop = bucket.shop"]}
    t27: {parameters: *shop, data: ["SELECT * FROM t27 WHERE shop = bucket.shop"]}
    t28: {parameters: *shop, data: ["SELECT * FROM t28 WHERE shop = bucket.shop"]}
    t29: {parameters: *shop, data: ["SELECT * FROM t29 WHERE shop = bucket.shop"]}
    t30: {parameters: *shop, data: ["SELECT * FROM t30 WHERE shop = bucket.shop"]}
tablets: |
  SELECT json_build_object('sub', login) FROM staff
write: |
  DO $$ BEGIN EXECUTE format($sql$
    INSERT INTO t%1$s (id, number, shop, code, cents) SELECT md5('{i}.' || g)::uuid, -{i} * 4 - g, %4$s, 'SKU-' || g, {i} FROM generate_series(0, 3) g;
    UPDATE t%2$s SET quantity = {i}, ref2 = md5('{i}')::uuid WHERE number = %4$s;
    UPDATE t%3$s SET cents = cents + 1, note = NULL WHERE number = %4$s $sql$,
    1 + {i} % 7, 8 + {i} % 11, 19 + {i} % 12, abs(hashtext('{i}')) % {n}); END $$
writes: 1000
writes_per_second: 250
expected: |
  SELECT r.tableoid::regclass, id, to_json(r) FROM records r JOIN staff USING (shop) WHERE login = $1
