rows:
  t_acme.members: [{user_id: ada, crew: north}]
  t_acme.jobs: [{id: 1, crew: north}, {id: 2, crew: south}]
  t_rival.members: [{user_id: ada, crew: south}]
  t_rival.jobs: [{id: 3, crew: north}, {id: 4, crew: south}]
tests:
  - name: Neither the jobs nor the members of another tenant count
    user: ada
    claims: {tenant: t_acme}
    sees_only: {jobs: [1]}
  - name: A token with no tenant gets nothing
    user: ada
    sees_only: {}
