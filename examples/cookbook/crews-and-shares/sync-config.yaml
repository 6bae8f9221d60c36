# A user gets the jobs of her crews, any job that is shared with her, and the notes of all those jobs.
config: {edition: 3}
with:
  my_crews: SELECT crew FROM members WHERE user_id = auth.user_id()
  shared_with_me: SELECT job_id FROM shares WHERE user_id = auth.user_id()
streams:
  work:
    auto_subscribe: true
    queries:
      - SELECT * FROM jobs WHERE crew IN my_crews OR id IN shared_with_me
      - SELECT * FROM notes WHERE job_id IN (SELECT id FROM jobs WHERE crew IN my_crews)
      - SELECT * FROM notes WHERE job_id IN shared_with_me
