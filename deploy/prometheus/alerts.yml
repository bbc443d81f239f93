# Alert rules for a rotamax cluster. Name this file under `rule_files` in prometheus.yml.
#
# Every node reports on the whole cluster, so each rule merges the nodes that are scraped.
# The rules expect the scrape job to be called `rotamax`, and to cover one cluster.
groups:
  - name: rotamax
    rules:
      - alert: RotamaxNeedsRecovery
        expr: max(rotamax_needs_recovery) == 1
        labels: { severity: critical }
        annotations:
          summary: etcd has lost records. Start every node and run `rotamax cluster recover`.

      - alert: RotamaxNoLeader
        expr: max(rotamax_leader_reachable) == 0 unless max(rotamax_needs_recovery) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No node hears a leader. Check that two etcd members are running.

      - alert: RotamaxNotScraped
        expr: absent(up{job="rotamax"} == 1)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No node answers Prometheus, so the other alerts cannot fire.

      - alert: RotamaxObjectsUnavailable
        expr: max(rotamax_objects_unavailable) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Every copy of some data or weights is down or lost. Start the nodes that are down.

      - alert: RotamaxRepairIsStuck
        expr: max(rotamax_copies_to_repair) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Some objects lack a second copy. Add a machine or free some disk.

      - alert: RotamaxRecordsLackReplicas
        expr: max(rotamax_record_replicas) < 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Fewer than two machines have the latest records, so a recovery of etcd could lose some.

      - alert: RotamaxNodeDown
        expr: max by (node) (rotamax_node_up) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is down."

      - alert: RotamaxDiskNearlyFull
        expr: max by (node) (rotamax_node_stored_bytes / rotamax_node_disk_budget_bytes) > 0.9
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has used over 90% of its --disk."

      - alert: RotamaxDiskDamage
        expr: max by (node) (increase(rotamax_node_damaged_copies_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has found a damaged or unreadable copy. Its disk may be failing."

      - alert: RotamaxJobStalled
        expr: max by (job_id) (rotamax_job_stalled) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Job {{ $labels.job_id }} cannot go on. `rotamax status` says why."

      - alert: RotamaxJobFailed
        expr: time() - max by (job_id) (rotamax_job_failed_at_seconds) < 3600
        labels: { severity: warning }
        annotations:
          summary: "Job {{ $labels.job_id }} has failed in the last hour. `rotamax status` says why."

      - alert: RotamaxArchiveFailing
        expr: max by (job_id) (rotamax_job_archive_failed) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The model of job {{ $labels.job_id }} cannot be archived. `rotamax status` says why."

      - alert: RotamaxMixedVersions
        expr: count(count by (version) (rotamax_node_info)) > 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The nodes run different releases. Finish the upgrade.
