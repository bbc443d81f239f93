# promtool test rules deploy/prometheus/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster
    interval: 1m
    input_series:
      - { series: 'up{job="rotamax"}', values: 1x90 }
      - { series: 'rotamax_needs_recovery', values: 0x90 }
      - { series: 'rotamax_leader_reachable', values: 1x90 }
      - { series: 'rotamax_objects_unavailable', values: 0x90 }
      - { series: 'rotamax_copies_to_repair', values: 0x90 }
      - { series: 'rotamax_record_replicas', values: 3x90 }
      - { series: 'rotamax_node_up{node="n1"}', values: 1x90 }
      - { series: 'rotamax_node_stored_bytes{node="n1"}', values: 50x90 }
      - { series: 'rotamax_node_disk_budget_bytes{node="n1"}', values: 100x90 }
      - { series: 'rotamax_node_damaged_copies_total{node="n1"}', values: 2x90 }
      - { series: 'rotamax_job_stalled{job_id="7"}', values: 0x90 }
      - { series: 'rotamax_job_failed_at_seconds{job_id="5"}', values: 60x90 }
      - { series: 'rotamax_job_archive_failed{job_id="6"}', values: 0x65 1x5 }
      - { series: 'rotamax_node_info{node="n1",version="1"}', values: 1x90 }
      - { series: 'rotamax_node_info{node="n2",version="1"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: []

  - name: a cluster with a leader and every other problem
    interval: 1m
    input_series:
      - { series: 'up{job="rotamax"}', values: 1x90 }
      - { series: 'rotamax_needs_recovery', values: 0x90 }
      - { series: 'rotamax_leader_reachable', values: 1x90 }
      - { series: 'rotamax_objects_unavailable', values: 1x90 }
      - { series: 'rotamax_copies_to_repair', values: 4x90 }
      - { series: 'rotamax_record_replicas', values: 1x90 }
      - { series: 'rotamax_node_up{node="n1"}', values: 0x90 }
      - { series: 'rotamax_node_stored_bytes{node="n1"}', values: 95x90 }
      - { series: 'rotamax_node_disk_budget_bytes{node="n1"}', values: 100x90 }
      - { series: 'rotamax_node_damaged_copies_total{node="n1"}', values: 2+1x90 }
      - { series: 'rotamax_job_stalled{job_id="7"}', values: 1x90 }
      - { series: 'rotamax_job_failed_at_seconds{job_id="5"}', values: 0x60 3600x30 }
      - { series: 'rotamax_job_archive_failed{job_id="6"}', values: 1x90 }
      - { series: 'rotamax_node_info{node="n1",version="1"}', values: 1x90 }
      - { series: 'rotamax_node_info{node="n2",version="2"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="RotamaxObjectsUnavailable"}', value: 1 }
          - { labels: '{alertname="RotamaxRepairIsStuck"}', value: 1 }
          - { labels: '{alertname="RotamaxRecordsLackReplicas"}', value: 1 }
          - { labels: '{alertname="RotamaxNodeDown"}', value: 1 }
          - { labels: '{alertname="RotamaxDiskNearlyFull"}', value: 1 }
          - { labels: '{alertname="RotamaxDiskDamage"}', value: 1 }
          - { labels: '{alertname="RotamaxJobStalled"}', value: 1 }
          - { labels: '{alertname="RotamaxJobFailed"}', value: 1 }
          - { labels: '{alertname="RotamaxArchiveFailing"}', value: 1 }
          - { labels: '{alertname="RotamaxMixedVersions"}', value: 1 }

  - name: one node is cut off from the leader
    interval: 1m
    input_series:
      - { series: 'up{job="rotamax"}', values: 1x90 }
      - { series: 'rotamax_leader_reachable{instance="n1"}', values: 0x90 }
      - { series: 'rotamax_leader_reachable{instance="n2"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples: []

  - name: no leader
    interval: 1m
    input_series:
      - { series: 'up{job="rotamax"}', values: 1x90 }
      - { series: 'rotamax_leader_reachable', values: 0x90 }
      - { series: 'rotamax_needs_recovery', values: 0x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="RotamaxNoLeader"}', value: 1 }

  - name: etcd has gone back
    interval: 1m
    input_series:
      - { series: 'up{job="rotamax"}', values: 1x90 }
      - { series: 'rotamax_leader_reachable', values: 0x90 }
      - { series: 'rotamax_needs_recovery', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="RotamaxNeedsRecovery"}', value: 1 }

  - name: no node answers
    interval: 1m
    input_series:
      - { series: 'up{job="rotamax"}', values: 0x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - { labels: '{alertname="RotamaxNotScraped"}', value: 1 }
