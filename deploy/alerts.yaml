# Example Prometheus rules. Scrape every node as the job `bucketsync`, with a read-only token as the bearer token.
groups:
  - name: bucketsync
    rules:
      - alert: BucketsyncNodeDown
        expr: up{job="bucketsync"} == 0 or bucketsync_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} serves no tablets. `bucketsync status` says why."

      - alert: BucketsyncNoLeader
        expr: absent(bucketsync_leader == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node reads from Postgres, and WAL is piling up there.

      - alert: BucketsyncIngestStopped
        expr: bucketsync_source_stopped == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The leader cannot publish changes. `bucketsync status` says why.

      - alert: BucketsyncNoKeys
        expr: bucketsync_jwks_without_keys > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no key from a JWKS URL, and refuses its tokens. `bucketsync status` says why."

      - alert: BucketsyncStale
        expr: bucketsync_staleness_seconds > 30
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} serves data that may be {{ $value | humanizeDuration }} old."

      - alert: BucketsyncWalRetained
        expr: bucketsync_source_retained_wal_bytes > 10e9
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Postgres keeps {{ $value | humanize }}B of WAL for our slot. Look for a long transaction."

      - alert: BucketsyncSlotAtRisk
        expr: bucketsync_source_safe_wal_bytes < bucketsync_source_retained_wal_bytes / 3
        labels: { severity: critical }
        annotations:
          summary: The slot has used three quarters of max_slot_wal_keep_size. Losing it means reading every table again.

      - alert: BucketsyncArchiveBehind
        expr: bucketsync_archive_lag_seconds > 30 or (bucketsync_archive_uploaded_bytes_total unless bucketsync_archive_lag_seconds)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The archive is {{ $value | humanizeDuration }} behind, so losing the disks would cost tablets a download. `bucketsync status` says why."

      - alert: BucketsyncSourceIdentity
        expr: bucketsync_source_identity_problems > 0
        labels: { severity: critical }
        annotations:
          summary: The database may belong to another cluster, or have been replaced. `bucketsync status` says what to do.

      - alert: BucketsyncDefinitionsHeld
        expr: bucketsync_source_held_definitions > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Some tablets get no checkpoint. `bucketsync status` names the definitions and the fix.

      - alert: BucketsyncTablesMissing
        expr: bucketsync_source_missing_tables > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Queries read tables or columns that are missing, renamed or not published. `bucketsync status` names them.

      - alert: BucketsyncRowsLeftOut
        expr: bucketsync_source_left_out_rows > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} rows are missing from their buckets. `bucketsync status` names them."

      - alert: BucketsyncStoreCannotWrite
        expr: bucketsync_store_problems > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or writes to it fail. `bucketsync status` says which."

      - alert: BucketsyncRewriteFailedItsProof
        expr: bucketsync_compaction_failed_proofs_total > 0
        labels: { severity: critical }
        annotations:
          summary: "A rewrite on {{ $labels.instance }} was wrong and replaced nothing. Run `bucketsync verify`."

      - alert: BucketsyncResetStorm
        expr: sum(rate(bucketsync_tablet_resets_total[10m])) > sum(rate(bucketsync_streams_started_total[10m]))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The average connection has to download a bucket again. History is folded too soon for this fleet.

      - alert: BucketsyncDownloadsRestart
        expr: sum(increase(bucketsync_restarted_downloads_total[15m])) > 100
        labels: { severity: warning }
        annotations:
          summary: Unfinished downloads are being thrown away.

      - alert: BucketsyncSlowCatchUp
        expr: histogram_quantile(0.99, sum by (le) (rate(bucketsync_catch_up_seconds_bucket[10m]))) > 30
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One tablet in a hundred takes over {{ $value | humanizeDuration }} to catch up."

      # Every fleet has some expired tokens, and a revoked one is meant to be refused.
      - alert: BucketsyncRefusing
        expr: |
          sum without (instance, pod) (rate(bucketsync_requests_refused_total{reason!~"token_expired|token_revoked|revoked|not_found"}[5m]))
          > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} requests a second are refused as {{ $labels.reason }}, so some tablets do not sync."

      - alert: BucketsyncOverloaded
        expr: |
          label_replace(bucketsync_overloaded_cpu == 1, "resource", "cpu", "", "")
          or label_replace(bucketsync_overloaded_disk == 1, "resource", "disk", "", "")
          or label_replace(bucketsync_overloaded_link == 1, "resource", "link", "", "")
          or label_replace(bucketsync_overloaded_memory == 1, "resource", "memory", "", "")
          or label_replace(bucketsync_overloaded_connections == 1, "resource", "connections", "", "")
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is short of {{ $labels.resource }}, and tablets queue. Add read replicas."

      - alert: BucketsyncNearlyFull
        expr: bucketsync_tablets / bucketsync_tablets_limit > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is near its limit of connections. Add a read replica, or raise its open files."

      # The second half leaves out a cluster whose nodes are all in one zone.
      - alert: BucketsyncNoRoomForALostZone
        expr: |
          (
            sum(bucketsync_tablets) > sum(bucketsync_tablets_limit)
              - max(sum by (node_zone) (bucketsync_tablets_limit * on (instance) group_left (node_zone) bucketsync_zone))
            or sum(bucketsync_session_bytes) > sum(bucketsync_session_bytes_limit)
              - max(sum by (node_zone) (bucketsync_session_bytes_limit * on (instance) group_left (node_zone) bucketsync_zone))
          )
          and count(count by (node_zone) (bucketsync_zone)) > 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The nodes that a lost zone would leave could not hold every tablet. `bucketsync status` says what they lack.
