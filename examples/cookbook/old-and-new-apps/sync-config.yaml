# The column `title` has been renamed to `summary`. Old apps read the first name and new apps the second, so both are synced.
config: {edition: 3}
streams:
  jobs:
    auto_subscribe: true
    query: SELECT id, summary, summary AS title FROM jobs WHERE owner = auth.user_id()
