CREATE TABLE inspections (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  technician text NOT NULL,
  title text NOT NULL,
  done boolean NOT NULL DEFAULT false
);

INSERT INTO inspections (technician, title) VALUES
  ('tech-1', 'Pole 4417: cracked crossarm'),
  ('tech-1', 'Substation 12: transformer oil level'),
  ('tech-2', 'Meter 88203: broken seal');

CREATE PUBLICATION powersync FOR TABLE inspections;
