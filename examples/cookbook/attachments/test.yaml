rows:
  members: [{user_id: ada, crew: north}]
  jobs: [{id: 1, crew: north}, {id: 2, crew: south}]
  photos:
    - {id: 10, job_id: 1, caption: Cracked insulator, sha256: 9f86d0, object_key: photos/10.jpg, uploaded: true}
    - {id: 11, job_id: 1, caption: On its way, sha256: 60303a, object_key: photos/11.jpg, uploaded: false}
    - {id: 20, job_id: 2, caption: Weir gate, sha256: fd61a0, object_key: photos/20.jpg, uploaded: true}
tests:
  - name: A device hears only of photos that it can fetch, and not where they are stored
    user: ada
    sees_only: {photos: [10]}
    never_sees_columns: {photos: [object_key]}
