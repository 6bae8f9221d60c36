// Whether a database is one of several shards. Its tables cannot show that, but the record that bucketsync keeps in it does.

import { trial } from './postgres.js';

/** @import { PoolClient, QueryResult } from 'pg' */

/** The record is a large object in this range, which anyone may read. An earlier revision may follow its first line. */
const IS_SHARD = `SELECT EXISTS (
  SELECT FROM pg_largeobject_metadata WHERE oid >= 3036676096 AND CASE
    WHEN EXISTS (SELECT FROM aclexplode(lomacl) WHERE grantee = 0 AND privilege_type = 'SELECT')
    THEN split_part(encode(lo_get(oid), 'escape'), chr(10), 1) ~ '^[a-z0-9_]*bucketsync .*[,{]"is_shard":true' END) AS "isShard"`;

export const NEEDS_IS_HOME =
  'This database is a shard, so a row that it lacks may live on another. Give Uploads the option `isHome`';

/**
 * False if this role may not read the record, as where `lo_get` is revoked. One database must need no further grant.
 * @param {PoolClient} postgres
 */
export async function isShard(postgres) {
  /** @type {QueryResult<{ isShard: boolean }> | undefined} */
  const result = await trial(postgres, () => postgres.query(IS_SHARD));
  return result?.rows[0].isShard ?? false;
}
