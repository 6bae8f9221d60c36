bucket_definitions:
  my_inspections:
    parameters: SELECT request.user_id() AS technician
    data:
      - SELECT id, title, done FROM inspections WHERE technician = bucket.technician
