groups:
  - name: pinch
    rules:
      - alert: PinchNoMetadataQuorum
        expr: (sum(pinch_metadata_serving) or vector(0)) < 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: New runs and publishes fail. Run `pinch cluster status`.
      - alert: PinchMetadataReplicaDown
        expr: up{job="pinch", role="metadata"} == 0 or pinch_metadata_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is not serving. The loss of another replica stops new runs."
      - alert: PinchStorageNodesDown
        expr: count(up{job="pinch", role="storage"} == 0) > 0 or max(pinch_storage_nodes{state="dead"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} storage nodes do not answer. Run `pinch cluster status`."
      - alert: PinchSlowStorageNode
        expr: min by (storage_node) (pinch_slow_probe_seconds)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.storage_node }} takes {{ $value | humanizeDuration }} for 1 MiB. Check its disk, link and CPU."
      - alert: PinchUnderReplicated
        expr: min(pinch_under_replicated_groups) > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} placement groups may have chunks with one copy."
      - alert: PinchLostChunks
        expr: max(pinch_lost_chunks) > 0 or max(pinch_unreadable_versions) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Published data is unreadable. `pinch cluster status` names the versions and files.
      - alert: PinchSingleCopyChunks
        expr: max(pinch_single_copy_chunks) > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chunks have one copy. `pinch cluster status` names the versions and files."
      - alert: PinchAuditOverdue
        expr: time() - (max(pinch_audit_timestamp_seconds) or vector(0)) > 3600
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: No audit has finished for an hour, so lost chunks would go unnoticed.
      - alert: PinchScrubOverdue
        expr: time() - pinch_scrub_start_timestamp_seconds > 14 * 86400
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has not scrubbed its disk in 14 days. Raise scrub_bytes_per_second."
      - alert: PinchCorruptChunks
        expr: pinch_quarantined_chunks > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has {{ $value }} corrupt chunks that repair has not replaced."
      - alert: PinchDiskFailed
        expr: max_over_time(pinch_disk_failed[10m]) == 1
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} has failed. `pinch cluster status` names the cause."
      - alert: PinchDiskFull
        expr: pinch_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} is full. Free space, run `pinch gc`, or add nodes."
      - alert: PinchDiskNearlyFull
        expr: pinch_disk_free_bytes / pinch_disk_size_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has {{ $value | humanizePercentage }} of its disk free."
