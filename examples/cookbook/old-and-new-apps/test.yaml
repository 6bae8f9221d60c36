rows:
  jobs: [{id: 1, owner: ada, summary: Pole 4417}]
tests:
  - name: The value comes under both names
    user: ada
    sees_only: {jobs: [{id: 1, summary: Pole 4417, title: Pole 4417}]}
