rows:
  poles:
    - {id: 1, org: acme, lon: -0.12, lat: 51.53}
    - {id: 2, org: acme, lon: -0.02, lat: 51.53}
    - {id: 3, org: acme, lon: 0.02, lat: 51.53}
    - {id: 4, org: rival, lon: -0.12, lat: 51.53}
tests:
  - name: Two tiles give their poles, of the user's own organisation
    user: ada
    claims: {org: acme}
    subscriptions:
      - {stream: tile, parameters: {x: -2, y: 515}}
      - {stream: tile, parameters: {x: -1, y: 515}}
    sees_only: {poles: [1, 2]}
