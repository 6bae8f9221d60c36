-- Run the schema.sql of bucketsync-uploads first.

CREATE TABLE members (
  user_id text,
  crew text,
  PRIMARY KEY (user_id, crew)
);

-- The backend sets the claims for each request, as PostgREST and Supabase do.
CREATE FUNCTION my_crews() RETURNS text[] STABLE LANGUAGE sql RETURN ARRAY(
  SELECT crew FROM members WHERE user_id = current_setting('request.jwt.claims')::jsonb ->> 'sub' ORDER BY crew
);

CREATE TABLE inspections (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  crew text NOT NULL DEFAULT (my_crews())[1],
  title text NOT NULL,
  done boolean NOT NULL DEFAULT false,
  photos integer NOT NULL DEFAULT 0, -- How many have been added.
  stamps jsonb
);

CREATE TABLE photos (
  id uuid PRIMARY KEY,
  inspection_id uuid NOT NULL REFERENCES inspections ON DELETE CASCADE
);

-- The images themselves are not synced. A device fetches those that it shows.
CREATE TABLE photo_files (
  id uuid PRIMARY KEY REFERENCES photos ON DELETE CASCADE,
  data_url text NOT NULL CONSTRAINT is_an_image CHECK (data_url ~ '^data:image/(jpeg|png|webp);base64,')
);

-- Stamps show which changes a device had seen.
CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON inspections FOR EACH ROW EXECUTE FUNCTION stamp();

-- A new photo changes its inspection. So deleting an inspection is a conflict if it has gained a photo unseen.
CREATE FUNCTION count_photo() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$
BEGIN
  UPDATE inspections SET photos = photos + 1 WHERE id = NEW.inspection_id;
  RETURN NULL;
END $$;
CREATE TRIGGER count_photo AFTER INSERT ON photos FOR EACH ROW EXECUTE FUNCTION count_photo();

-- What a user may do. The sync config says separately what they are sent.
CREATE ROLE app_user;
GRANT app_user TO CURRENT_USER;
GRANT SELECT ON members, inspections, photos, photo_files TO app_user;
GRANT INSERT (id, crew, title, done), UPDATE (title, done), DELETE ON inspections TO app_user;
GRANT INSERT, DELETE ON photos TO app_user;
GRANT INSERT ON photo_files TO app_user;

ALTER TABLE inspections ENABLE ROW LEVEL SECURITY;
ALTER TABLE photos ENABLE ROW LEVEL SECURITY;
ALTER TABLE photo_files ENABLE ROW LEVEL SECURITY;
CREATE POLICY by_crew ON inspections USING (crew = ANY (my_crews()));
CREATE POLICY by_inspection ON photos USING (inspection_id IN (SELECT id FROM inspections));
CREATE POLICY by_photo ON photo_files USING (id IN (SELECT id FROM photos));

INSERT INTO members VALUES
  ('tech-1', 'north'), ('tech-2', 'south'), ('office', 'north'), ('office', 'south');
INSERT INTO inspections (crew, title) VALUES
  ('north', 'Pole 4417: cracked crossarm'),
  ('north', 'Substation 12: transformer oil level'),
  ('south', 'Meter 88203: broken seal');

CREATE PUBLICATION powersync FOR TABLE members, inspections, photos;
