config:
  edition: 3
streams:
  region:
    accept_potentially_dangerous_queries: true
    query: SELECT * FROM notices WHERE region_id = subscription.parameter('id')
  crew:
    accept_potentially_dangerous_queries: true
    query: SELECT * FROM crew_notes WHERE crew_id = subscription.parameter('id')
  work_order:
    accept_potentially_dangerous_queries: true
    queries:
      - SELECT * FROM work_orders WHERE work_order_id = subscription.parameter('id')
      - SELECT * FROM inspections WHERE work_order_id = subscription.parameter('id')
