rows:
  members: [{user_id: ada, channel: ops}, {user_id: ada, channel: quiet}]
  posts:
    - {id: 1, channel: ops, at: 2027-01-04T08:00:00Z, deleted: false}
    - {id: 2, channel: ops, at: 2027-01-05T08:00:00Z, deleted: false}
    - {id: 3, channel: ops, at: 2027-01-06T08:00:00Z, deleted: false}
    - {id: 4, channel: ops, at: 2027-01-07T08:00:00Z, deleted: true}
    - {id: 5, channel: quiet, at: 2026-03-01T08:00:00Z, deleted: false}
    - {id: 6, channel: board, at: 2027-01-07T08:00:00Z, deleted: false}
tests:
  - name: Each channel has its own last two, and a deleted post takes no place
    user: ada
    sees_only: {posts: [2, 3, 5]}
  - name: A new post pushes out the oldest
    user: ada
    rows: {posts: [{id: 7, channel: ops, at: 2027-01-08T08:00:00Z, deleted: false}]}
    sees_only: {posts: [3, 5, 7]}
