replication:
  connections:
    - type: postgresql
      uri: !env PS_DATABASE_URL
      sslmode: disable # for a Postgres on this machine

sync_config:
  path: sync-config.yaml

client_auth:
  audience: [example]
  jwks:
    keys:
      - { kty: oct, alg: HS256, kid: example, k: !env PS_TOKEN_KEY }
