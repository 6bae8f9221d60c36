# A small row is synced for each photo, and the image is not. The app fetches that from your backend by the row's id,
# and deletes its copy when the row goes. The backend must check the user's access as this query does.
config: {edition: 3}
streams:
  photos:
    auto_subscribe: true
    query: |
      SELECT id, job_id, caption, sha256 FROM photos
      WHERE uploaded AND job_id IN (
        SELECT id FROM jobs WHERE crew IN (SELECT crew FROM members WHERE user_id = auth.user_id())
      )
