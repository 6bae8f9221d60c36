rows:
  parts:
    - {id: 1, org: acme, name: Fuse 10 A}
    - {id: 2, org: acme, name: fuse holder}
    - {id: 3, org: acme, name: Cable tie}
    - {id: 4, org: rival, name: Fuse 16 A}
tests:
  - name: A prefix finds names in any case
    user: ada
    claims: {org: acme}
    subscriptions: [{stream: parts, parameters: {prefix: fus}}]
    sees_only: {parts: [1, 2]}
  - name: An id of another organisation finds nothing
    user: ada
    claims: {org: acme}
    subscriptions: [{stream: found, parameters: {ids: [3, 4]}}]
    sees_only: {parts: [3]}
