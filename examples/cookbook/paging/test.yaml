rows:
  grants: [{user_id: ada, site: weir}]
  visits:
    - {id: 1, site: weir, made_at: 2026-11-30T23:59:59Z}
    - {id: 2, site: weir, made_at: 2026-12-01T00:00:00Z}
    - {id: 3, site: weir, made_at: 2027-01-08T09:00:00Z}
    - {id: 4, site: dam, made_at: 2026-12-10T09:00:00Z}
tests:
  - name: Each subscription adds one month
    user: ada
    subscriptions:
      - {stream: history, parameters: {site: weir, month: 2027-01}}
      - {stream: history, parameters: {site: weir, month: 2026-12}}
    sees_only: {visits: [2, 3]}
  - name: Asking for a site does not grant it
    user: ada
    subscriptions: [{stream: history, parameters: {site: dam, month: 2026-12}}]
    sees_only: {}
