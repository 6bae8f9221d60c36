replication:
  connections:
    - type: postgresql
      hostname: !env PS_SOURCE_HOST
      database: postgres
      username: postgres
      password: !env PS_SOURCE_PASSWORD
      sslmode: disable # Only because Compose's network is private.

sync_config:
  path: sync.yaml

client_auth:
  audience: [bucketsync]
  jwks:
    keys:
      - { kty: oct, alg: HS256, kid: main, k: !env PS_JWT_KEY }

api:
  tokens:
    - !env PS_ADMIN_TOKEN
