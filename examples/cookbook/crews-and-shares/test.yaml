rows:
  members: [{user_id: ada, crew: north}, {user_id: ben, crew: south}]
  shares: [{job_id: 2, user_id: ada}]
  jobs: [{id: 1, crew: north}, {id: 2, crew: south}, {id: 3, crew: south}]
  notes: [{id: 10, job_id: 1}, {id: 20, job_id: 2}, {id: 30, job_id: 3}]
tests:
  - name: A share adds one job of another crew, with its notes
    user: ada
    sees_only: {jobs: [1, 2], notes: [10, 20]}
  - name: Sharing a job takes nothing from its crew
    user: ben
    sees_only: {jobs: [2, 3], notes: [20, 30]}
  - name: A stranger gets nothing
    user: eve
    sees_only: {}
