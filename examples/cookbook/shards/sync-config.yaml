# The source with the tag `directory` says who belongs to which organisation. Tasks are in any of the shards.
config: {edition: 3}
streams:
  tasks:
    auto_subscribe: true
    query: |
      SELECT * FROM tasks
      WHERE org_id IN (SELECT org_id FROM "directory.public".members WHERE user_id = auth.user_id())
