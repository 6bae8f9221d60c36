rows:
  members: [{user_id: ada, crew: north}, {user_id: ada, crew: idle}]
  jobs:
    - {id: 1, crew: north, done: true, minutes: 40}
    - {id: 2, crew: north, done: false, minutes: 15}
    - {id: 3, crew: south, done: true, minutes: 90}
tests:
  - name: A user gets the totals of her own crews, and no job
    user: ada
    sees_only: {crew_totals: [{id: north, jobs: 2, done: 1, minutes: 55}]}
