# One row for each of a user's crews, in the app's table `crew_totals`. The jobs themselves are not synced.
# A crew with no job has no row, so the app reads a missing row as 0.
config: {edition: 3}
streams:
  totals:
    auto_subscribe: true
    query: |
      SELECT crew AS id, count(*) AS jobs, count(CASE WHEN done THEN 1 END) AS done, sum(minutes) AS minutes
      FROM jobs AS crew_totals
      WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())
      GROUP BY crew
