# The last two posts of each of a user's channels. A real app might take 50.
config: {edition: 3}
streams:
  recent:
    auto_subscribe: true
    query: |
      SELECT * FROM posts
      WHERE NOT deleted AND channel IN (SELECT channel FROM members WHERE user_id = auth.user_id())
      QUALIFY row_number() OVER (PARTITION BY channel ORDER BY at DESC NULLS LAST) <= 2
