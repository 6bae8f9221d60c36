# Each tenant has a schema, such as `t_acme`, and the token's claim `tenant` names it. A new tenant needs no deploy.
# Crews of two tenants may have one name, so the subquery is tied to the same schema.
config: {edition: 3}
streams:
  jobs:
    auto_subscribe: true
    query: |
      SELECT * FROM "t_%".jobs
      WHERE jobs.schema() = auth.parameter('tenant') AND crew IN (
        SELECT m.crew FROM "t_%".members m WHERE m.user_id = auth.user_id() AND m.schema() = auth.parameter('tenant')
      )
