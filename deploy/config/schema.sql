CREATE TABLE todos (
    id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    owner_id text NOT NULL,
    title text NOT NULL,
    done boolean NOT NULL DEFAULT false
);
INSERT INTO todos (owner_id, title) VALUES ('ada', 'Inspect the north substation');
CREATE PUBLICATION powersync FOR ALL TABLES;
