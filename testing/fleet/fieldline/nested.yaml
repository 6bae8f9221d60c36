config:
  edition: 3
streams:
  region:
    auto_subscribe: true
    query: SELECT * FROM notices WHERE region_id IN (SELECT region_id FROM technicians WHERE id = auth.user_id())
  crew:
    auto_subscribe: true
    query: SELECT * FROM crew_notes WHERE crew_id IN (SELECT crew_id FROM technicians WHERE id = auth.user_id())
  work_order:
    auto_subscribe: true
    with:
      open: >
        SELECT work_order_id FROM work_orders
        WHERE work_order_id IN (SELECT work_order_id FROM assignments WHERE technician_id = auth.user_id())
    queries:
      - SELECT * FROM work_orders WHERE work_order_id IN open
      - SELECT * FROM inspections WHERE work_order_id IN open
