config:
  edition: 3
streams:
  region:
    auto_subscribe: true
    query: SELECT * FROM notices WHERE region_id = auth.parameter('region')
  crew:
    auto_subscribe: true
    query: SELECT * FROM crew_notes WHERE crew_id = auth.parameter('crew')
  work_order:
    auto_subscribe: true
    queries:
      - SELECT * FROM work_orders WHERE work_order_id IN auth.parameter('work_orders')
      - SELECT * FROM inspections WHERE work_order_id IN auth.parameter('work_orders')
