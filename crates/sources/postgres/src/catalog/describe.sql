-- The catalog's own rows, as of one snapshot: one row for the publication, or none. describe.rs fills in the
-- placeholders. Nothing here opens a table of the application's, so no lock on one matters.
-- OIDs and transaction ids are cast because JSON would make strings of them.
-- Columns that not every version has are read through JSON. That is slow, so the default collation, 100, is read only once.
WITH collations AS NOT MATERIALIZED (
    SELECT c.oid,
           CASE WHEN NOT collisdeterministic THEN 'Nondeterministic'
                WHEN provider = 'i' OR provider = 'c' AND locale !~* '^(c|posix|c[.]utf-?8)$'
                  -- The bytes of any other encoding are not in the order of Unicode.
                  OR pg_encoding_to_char(d.encoding) NOT IN ('UTF8', 'LATIN1', 'SQL_ASCII') THEN 'Linguistic' END AS kind,
           provider = 'i' OR provider = 'b' AND coalesce(to_json(c) ->> 'colllocale', to_json(d) ->> 'datlocale') = 'PG_UNICODE_FAST'
               AS has_full_case,
           -- The built-in provider keeps its locale in a column of its own.
           CASE provider WHEN 'c' THEN ctype
                         WHEN 'b' THEN coalesce(to_json(c) ->> 'colllocale', to_json(d) ->> 'datlocale')
                         END IN ('C', 'POSIX') AS has_ascii_case
    FROM pg_collation c, pg_database d,
         LATERAL (SELECT CASE collprovider WHEN 'd' THEN coalesce(to_json(d) ->> 'datlocprovider', 'c')
                                           ELSE collprovider::text END AS provider,
                         CASE collprovider WHEN 'd' THEN datcollate::text ELSE collcollate::text END AS locale,
                         CASE collprovider WHEN 'd' THEN datctype::text ELSE collctype::text END AS ctype) effective
    WHERE datname = current_database())
SELECT p.oid::int8, p.puballtables AS has_all_tables, p.pubviaroot AS via_partition_root,
       $generated AS has_generated_columns, current_setting('lc_monetary') AS money_locale,
       (SELECT CASE coalesce(to_json(d) ->> 'datlocprovider', 'c') WHEN 'c' THEN datctype::text
                   WHEN 'b' THEN to_json(d) ->> 'datlocale' END IN ('C', 'POSIX')
        FROM pg_database d WHERE datname = current_database()) IS TRUE AS has_ascii_case,
       ARRAY[pg_snapshot_xmin(pg_current_snapshot())::xid::text::int8,
             pg_snapshot_xmax(pg_current_snapshot())::xid::text::int8] AS recent_transactions,
       -- currtid2 follows a row's chain of versions from any slot, and a page has at most 291.
       json_build_object('writer', p.xmin::text::int8, 'place', p.ctid::text, 'earlier_slots', ARRAY(
           SELECT slot FROM generate_series(1, 291) slot,
                LATERAL (SELECT format('(%s,%s)', (p.ctid::text::point)[0], slot)::tid AS place) it
           WHERE place <> p.ctid AND currtid2('pg_publication', place) = p.ctid ORDER BY slot)) AS options,
       array_remove(ARRAY[CASE WHEN NOT pubinsert THEN 'insert' END, CASE WHEN NOT pubupdate THEN 'update' END,
                          CASE WHEN NOT pubdelete THEN 'delete' END, CASE WHEN NOT pubtruncate THEN 'truncate' END],
                    NULL) AS omitted_actions,
       (SELECT coalesce(json_agg(it), '[]') FROM (
            SELECT c.oid::int8, n.nspname AS schema, n.oid::int8 AS schema_oid, c.relname AS name, c.relkind AS kind,
                   c.relpersistence = 'p' AS is_permanent, c.relispartition AS is_partition,
                   c.relfilenode::int8 AS filenode, c.relreplident AS replica_identity, c.relnatts AS last_column,
                   greatest(c.reltuples::int8, pg_stat_get_live_tuples(c.oid)) AS estimated_rows,
                   c.xmin::text::int8 AS writer, c.relhassubclass AS has_had_children,
                   c.relrowsecurity AS has_row_security,
                   -- Each column of a partition key, even within an expression, depends on its own table.
                   CASE c.relkind WHEN 'p' THEN ARRAY(
                       SELECT objsubid FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND objsubid > 0
                          AND refclassid = classid AND refobjid = objid AND deptype = 'i') END AS partitioned_by,
                   -- The row of a system column is written only at its birth, that of its row type at each new
                   -- name, and those of its own columns at each ATTACH and DETACH.
                   ARRAY[(SELECT xmin::text::int8 FROM pg_attribute WHERE attrelid = c.oid AND attnum = -1),
                         (SELECT xmin::text::int8 FROM pg_type WHERE oid = c.reltype),
                         (SELECT xmin::text::int8 FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0
                            AND NOT attisdropped ORDER BY attnum LIMIT 1)] AS marks,
                   r.oid::int8 AS entry, $entry, $schemas AS schema_entry
            FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
            LEFT JOIN pg_publication_rel r ON r.prrelid = c.oid AND r.prpubid = p.oid
            WHERE c.relkind IN ('r', 'p', 'f', 'v', 'm') AND c.relpersistence <> 't' AND c.oid >= 16384) it) AS relations,
       (SELECT json_object_agg(nspname, oid::int8) FROM pg_namespace) AS schemas,
       (SELECT coalesce(json_agg(it ORDER BY child, inhseqno), '[]') FROM (
            SELECT inhrelid::int8 AS child, inhparent::int8 AS parent, inhseqno, xmin::text AS version,
                   inhdetachpending AS is_detaching
            FROM pg_inherits) it) AS links,
       (SELECT coalesce(json_agg(it), '[]') FROM (
            SELECT kind, object::int8, writer::text::int8 FROM ($unsettled) edits
            WHERE publication IS NULL OR publication = p.oid) it) AS unsettled,
       -- Only for the relations whose columns are not as the caller knows them.
       (SELECT coalesce(json_agg(it), '[]') FROM (
            SELECT relation::int8, version, (SELECT json_agg(attribute ORDER BY number) FROM (
                SELECT attnum AS number, attname AS name, atttypid::int8 AS type_oid, atttypmod AS type_modifier,
                       format_type(atttypid, atttypmod) AS type_name, attgenerated AS generated,
                       attisdropped AS is_dropped, attnotnull AS not_null, atthasmissing AS has_missing,
                       attinhcount > 0 AS is_inherited, xmin::text::int8 AS writer,
                       CASE attcollation WHEN 100 THEN (SELECT kind FROM collations WHERE oid = 100)
                           ELSE (SELECT kind FROM collations WHERE oid = attcollation AND attcollation <> 0) END AS collation,
                       CASE attcollation WHEN 100 THEN (SELECT has_full_case FROM collations WHERE oid = 100)
                           ELSE (SELECT has_full_case FROM collations WHERE oid = attcollation AND attcollation <> 0)
                           END IS TRUE AS has_full_case,
                       -- The text in JSON, an enum or the like has the default collation.
                       CASE WHEN attcollation = 100 OR attcollation = 0 AND (atttypid IN (114, 199, 3802, 3807) OR atttypid >= 16384)
                           THEN (SELECT has_ascii_case FROM collations WHERE oid = 100)
                           ELSE (SELECT has_ascii_case FROM collations WHERE oid = attcollation AND attcollation <> 0)
                           END IS TRUE AS has_ascii_case
                FROM pg_attribute WHERE attrelid = relation AND attnum >= -1) attribute) AS rows
            FROM unnest($relations, $versions) wanted (relation, known),
                 LATERAL (SELECT bit_xor(hashtextextended(xmin::text || CASE WHEN atttypid < 16384 THEN ''
                                         ELSE format_type(atttypid, NULL) END, attnum)) AS version
                          FROM pg_attribute WHERE attrelid = relation AND attnum >= -1) present
            WHERE version <> known) it) AS attributes,
       (SELECT coalesce(json_agg(it), '[]') FROM (
            SELECT i.indrelid::int8 AS relation, (i.indkey::int2[])[0:i.indnkeyatts - 1] AS columns,
                   (SELECT oid::int8 FROM pg_constraint WHERE conrelid = i.indrelid AND contype = 'p') AS primary_key
            FROM pg_index i JOIN pg_class c ON c.oid = i.indrelid
            WHERE i.indrelid = ANY ($relations) AND i.indisvalid AND i.indimmediate
              AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END) it) AS keys
FROM pg_publication p WHERE pubname = $name
