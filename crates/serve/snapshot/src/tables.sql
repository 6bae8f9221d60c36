-- The tables that the SDKs' sync core has at version 9 of its storage.
-- Every later core migrates them when it opens the file, and none of those migrations reads the rows.

CREATE TABLE ps_migration (id INTEGER PRIMARY KEY, down_migrations TEXT);
INSERT INTO ps_migration (id) VALUES (9);

-- What has been downloaded.
CREATE TABLE ps_buckets (
  id INTEGER PRIMARY KEY,
  name TEXT NOT NULL,
  last_applied_op INTEGER NOT NULL DEFAULT 0,
  last_op INTEGER NOT NULL DEFAULT 0,
  target_op INTEGER NOT NULL DEFAULT 0,
  add_checksum INTEGER NOT NULL DEFAULT 0,
  op_checksum INTEGER NOT NULL DEFAULT 0,
  pending_delete INTEGER NOT NULL DEFAULT 0,
  count_at_last INTEGER NOT NULL DEFAULT 0,
  count_since_last INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE UNIQUE INDEX ps_buckets_name ON ps_buckets (name);
CREATE TABLE ps_oplog (
  bucket INTEGER NOT NULL,
  op_id INTEGER NOT NULL,
  row_type TEXT,
  row_id TEXT,
  key TEXT,
  data TEXT,
  hash INTEGER NOT NULL
) STRICT;
CREATE INDEX ps_oplog_row ON ps_oplog (row_type, row_id);
CREATE INDEX ps_oplog_opid ON ps_oplog (bucket, op_id);
CREATE INDEX ps_oplog_key ON ps_oplog (bucket, key);

-- What has been published, and the rows that the next checkpoint must publish.
CREATE TABLE ps_untyped (type TEXT NOT NULL, id TEXT NOT NULL, data TEXT, PRIMARY KEY (type, id));
CREATE TABLE ps_sync_state (priority INTEGER NOT NULL PRIMARY KEY, last_synced_at TEXT NOT NULL) STRICT;
CREATE TABLE ps_updated_rows (row_type TEXT, row_id TEXT, PRIMARY KEY (row_type, row_id)) STRICT, WITHOUT ROWID;

-- The upload queue.
CREATE TABLE ps_crud (id INTEGER PRIMARY KEY AUTOINCREMENT, data TEXT, tx_id INTEGER);
CREATE TABLE ps_tx (id INTEGER PRIMARY KEY NOT NULL, current_tx INTEGER, next_tx INTEGER);
INSERT INTO ps_tx (id, next_tx) VALUES (1, 1);

CREATE TABLE ps_kv (key TEXT PRIMARY KEY NOT NULL, value BLOB);
-- Without this, the JavaScript SDKs rewrite every key in ps_oplog when they first connect.
INSERT INTO ps_kv VALUES ('powersync_js_migrated_subkeys', '1');
-- A soft clear would delete that note and keep ps_oplog, whose keys the rewrite would then set to NULL.
CREATE TRIGGER keep_migrated_subkeys BEFORE DELETE ON ps_kv WHEN old.key = 'powersync_js_migrated_subkeys'
BEGIN SELECT RAISE(IGNORE); END;
