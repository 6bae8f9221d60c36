-- What bucketsync-uploads keeps in Postgres. Run this file again after each upgrade of the package.
-- It is one statement, so that an error changes nothing.
DO $schema$
DECLARE
  receipts regclass := to_regclass(format('%I.uploads', current_schema));
  holder text;
BEGIN

IF receipts IS NOT NULL AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = receipts AND attname = 'refusal')
  OR EXISTS (SELECT FROM pg_proc
    WHERE oid = to_regprocedure(format('%I.stamp()', current_schema)) AND prosrc NOT LIKE '%app.device%') THEN
  RAISE 'the schema % has a table uploads or a function stamp() of its own', current_schema
    USING HINT = 'Run this file with a new schema first in search_path, and put that schema first for the backend too.';
END IF;

-- Each write that has been answered, so that a repeat gets the same answer.
CREATE TABLE IF NOT EXISTS uploads (
  key text PRIMARY KEY,
  refusal text,
  received_at timestamptz NOT NULL DEFAULT now()
);
-- The device's run under which the upload's changes are stamped.
ALTER TABLE uploads ADD IF NOT EXISTS run text;

-- Each upload that was refused, whole. The type `json` takes any text, while `jsonb` refuses some characters.
CREATE TABLE IF NOT EXISTS refused_uploads (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  user_id text NOT NULL,
  upload json NOT NULL,
  -- What the user was told, and what Postgres said.
  reason text NOT NULL,
  detail text,
  refused_at timestamptz NOT NULL DEFAULT now(),
  -- All three are NULL until somebody deals with the upload.
  outcome text CHECK (outcome IN ('applied', 'discarded')),
  settled_by text,
  settled_at timestamptz
);
CREATE INDEX IF NOT EXISTS refused_uploads_open ON refused_uploads (id) WHERE outcome IS NULL;
CREATE INDEX IF NOT EXISTS refused_uploads_open_by_user ON refused_uploads (user_id) WHERE outcome IS NULL;
-- Digests of the rows that the upload writes, and what its device has had stored in those rows since.
ALTER TABLE refused_uploads ADD IF NOT EXISTS row_keys text[], ADD IF NOT EXISTS later_writes json;

-- The tables hold every user's writes. New ones lose what default privileges gave them, and old ones lose the rights of
-- everybody, and of Supabase's roles for clients.
FOR holder IN
  SELECT DISTINCT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END FROM pg_class, aclexplode(relacl)
  WHERE oid IN ('uploads'::regclass, 'refused_uploads'::regclass) AND grantee <> relowner
    AND (receipts IS NULL OR grantee = 0 OR grantee::regrole::text IN ('anon', 'authenticated'))
LOOP
  EXECUTE format('REVOKE ALL ON uploads, refused_uploads FROM %s', holder);
END LOOP;

-- Notes which upload and transaction last changed each column, whoever writes. src/stamps.js reads the stamps.
CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  upload text := nullif(current_setting('app.device', true), '');
  write jsonb := nullif(current_setting('app.write', true), '');
  -- The time tells apart the transactions of two servers that have the same number.
  suffix text := concat('/', pg_current_xact_id(), '-', to_hex(extract(epoch FROM now())::bigint));
  -- The setting that holds this transaction's last updated row of a partitioned table. NULL for other tables.
  last_update text := 'app.last_update_' || pg_partition_root(TG_RELID)::oid;
  old_stamps jsonb := OLD.stamps;
  old_row jsonb;
  new_row jsonb;
  is_effect boolean;
BEGIN
  -- Whoever copies the row vouches that its values are unchanged.
  IF TG_OP = 'INSERT' AND NEW.stamps::text LIKE '{"%'
    AND nullif(current_setting('app.keep_stamps', true), '')::boolean THEN
    RETURN NEW;
  END IF;
  BEGIN
    old_row := to_jsonb(OLD);
    new_row := to_jsonb(NEW);
  EXCEPTION WHEN data_exception THEN
    -- A `json` column can hold escapes that `jsonb` refuses, so they are compared as letters.
    old_row := replace(to_json(OLD)::text, E'\\u', E'\\/u');
    new_row := replace(to_json(NEW)::text, E'\\u', E'\\/u');
  END;
  -- A move between partitions is an update and then an insert, so the insert is compared with the updated row.
  IF TG_OP = 'INSERT' AND last_update IS NOT NULL AND NEW.stamps IS NOT NULL THEN
    old_row := nullif(current_setting(last_update, true), '');
    IF old_row -> 'id' = new_row -> 'id' AND old_row -> 'stamps' = new_row -> 'stamps' THEN
      old_stamps := NEW.stamps;
    ELSE
      old_row := NULL;
    END IF;
  END IF;
  -- Another trigger is writing, and is not just passing the device's write on to a view's table or to a child.
  is_effect := pg_trigger_depth() > 1 AND write -> 'isView' = 'false'
    AND NOT (TG_OP = 'INSERT' AND new_row ->> 'id' = write ->> 'id');
  NEW.stamps := coalesce(old_stamps, '{}') || (
    SELECT coalesce(jsonb_object_agg(key, concat(upload || CASE
      WHEN is_effect AND value = 'null' THEN '.emptied'
      WHEN is_effect THEN '.effect'
      WHEN write -> 'corrected' ? key THEN '.office'
      ELSE '' END, suffix,
      -- No conflict is looked for before an effect, so its stamp names what the run's effects have replaced.
      CASE WHEN is_effect THEN ' ' || split_part(replaced, ' ',
        CASE WHEN starts_with(replaced, split_part(upload, '.', 1) || '.') AND replaced LIKE '% %' THEN 2 ELSE 1 END)
      END)), '{}')
    FROM jsonb_each(new_row - 'id' - 'stamps'), coalesce(old_stamps ->> key, '') AS replaced
    WHERE value IS DISTINCT FROM old_row -> key
  );
  IF TG_OP = 'UPDATE' AND last_update IS NOT NULL THEN
    PERFORM set_config(last_update, (new_row || jsonb_build_object('stamps', NEW.stamps))::text, true);
  END IF;
  RETURN NEW;
END $$;

END $schema$;
