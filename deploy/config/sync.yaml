config:
  edition: 3

streams:
  my_todos:
    auto_subscribe: true
    query: SELECT * FROM todos WHERE owner_id = auth.user_id()
