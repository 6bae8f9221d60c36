config: { edition: 3 }

with:
  my_crews: SELECT crew FROM members WHERE user_id = auth.user_id()

streams:
  inspections:
    auto_subscribe: true
    priority: 1
    query: SELECT id, title, done, stamps FROM inspections WHERE crew IN my_crews

  photos:
    query: |
      SELECT id, inspection_id FROM photos
      WHERE inspection_id = subscription.parameter('inspection')
        AND inspection_id IN (SELECT id FROM inspections WHERE crew IN my_crews)
