sources: {directory: [directory], s1: [default], s2: [default]}
rows:
  directory/members: [{user_id: ada, org_id: 1}, {user_id: ada, org_id: 2}]
  s1/tasks: [{id: a, org_id: 1}, {id: b, org_id: 3}]
  s2/tasks: [{id: c, org_id: 2}]
tests:
  - name: A user gets her organisations' tasks from every shard
    user: ada
    sees_only: {tasks: [a, c]}
