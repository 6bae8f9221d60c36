-- What bucketsync-uploads keeps in Postgres. Give the role that devices write as no right on these tables.

-- Each upload that has been answered, so that a repeat gets the same answer.
CREATE TABLE IF NOT EXISTS uploads (
  key text PRIMARY KEY,
  refusal text,
  received_at timestamptz NOT NULL DEFAULT now()
);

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

-- Notes which upload and transaction last changed each column, whoever writes.
CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  stamp text := concat(current_setting('app.device', true), '/', pg_current_xact_id());
BEGIN
  NEW.stamps := coalesce(OLD.stamps, '{}') || (
    SELECT coalesce(jsonb_object_agg(key, stamp), '{}')
    FROM jsonb_each(to_jsonb(NEW) - 'id' - 'stamps')
    WHERE value IS DISTINCT FROM to_jsonb(OLD) -> key
  );
  RETURN NEW;
END $$;
