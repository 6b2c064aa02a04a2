# promtool test rules alerts.test.yml
#
# Each check lists every alert that fires at that moment, so none can fire unnoticed.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: a restart is no alarm, but staying down is
    interval: 1m
    input_series:
      - {series: 'up{job="crank", instance="a"}', values: 1 0 1 0x9}
      - {series: 'up{job="crank", instance="b"}', values: 1x12}
      - {series: 'up{job="other", instance="a"}', values: 0x9}
      - {series: 'crank_control_nodes_down{job="crank", instance="b"}', values: 0 1 0 1x9}
    promql_expr_test:
      - expr: &firing count by (alertname, instance, kernel) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankNodeDown", instance="a"}'}
          - {value: 1, labels: '{alertname="CrankNodeCutOff", instance="b"}'}

  - name: every node dies, or leaves the list of targets
    interval: 1m
    input_series:
      - {series: 'up{job="crank", instance="a"}', values: 1x4 0x60}
      - {series: 'up{job="crank", instance="b"}', values: 1x4 0x60}
      - {series: 'up{job="crank-pods", instance="a"}', values: 1x4 stale}
      - {series: 'up{job="crank-well", instance="a"}', values: 1x65}
    promql_expr_test:
      - expr: &paging count by (alertname, job) (ALERTS{alertstate="firing", severity="critical"})
        eval_time: 5m
        exp_samples: []
      - expr: *paging
        eval_time: 7m
        exp_samples: &both
          - {value: 1, labels: '{alertname="CrankClusterDown", job="crank"}'}
          - {value: 1, labels: '{alertname="CrankClusterDown", job="crank-pods"}'}
      - expr: *paging
        eval_time: 60m
        exp_samples: *both

  - name: a node of ours keeps restarting
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="crank", instance="a"}', values: 1 2 2 3 4}
      - {series: 'crank_node_info{job="crank", instance="a"}', values: 1x4}
      - {series: 'process_start_time_seconds{job="other", instance="a"}', values: 1+1x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankNodeRestarting", instance="a"}'}

  - name: an outage, a full disk, short memory and a halt
    interval: 1m
    input_series:
      - {series: 'crank_control_outage{job="crank", instance="a"}', values: 0 1x4}
      - {series: 'crank_node_disk_short{job="crank", instance="a"}', values: 0 1x4}
      - {series: 'crank_node_memory_short{job="crank", instance="a"}', values: 0 1x4}
      - {series: 'crank_replica_halted{job="crank", instance="a", kernel="0"}', values: 0 1x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 0m
        exp_samples: []
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankOutage", instance="a"}'}
          - {value: 1, labels: '{alertname="CrankDiskShort", instance="a"}'}
          - {value: 1, labels: '{alertname="CrankMemoryShort", instance="a"}'}
          - {value: 1, labels: '{alertname="CrankReplicaHalted", instance="a", kernel="0"}'}

  - name: a site is down, so another is needed
    interval: 1m
    input_series:
      - {series: 'crank_site_nodes_up{job="crank", instance="a", site="x"}', values: 3 0x4}
      - {series: 'crank_site_needed{job="crank", instance="a", site="y"}', values: 0 1x4}
    promql_expr_test:
      - expr: *firing
        eval_time: 0m
        exp_samples: []
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankSiteDown", instance="a"}'}
          - {value: 1, labels: '{alertname="CrankSiteNeeded", instance="a"}'}

  - name: a node that is cut off from the control plane's leader names a site only once that leader is gone
    interval: 1m
    input_series:
      - {series: 'crank_site_nodes_up{job="crank", instance="b", site="x"}', values: 0x6}
      - {series: 'crank_control_leads{job="crank", instance="b"}', values: 0x6}
      - {series: 'crank_control_leads{job="crank", instance="a"}', values: 1x3 stale}
    promql_expr_test:
      - expr: ALERTS{alertname="CrankSiteDown"}
        eval_time: 3m
        exp_samples: []
      - expr: count(ALERTS{alertname="CrankSiteDown", alertstate="firing", site="x"})
        eval_time: 6m
        exp_samples: [{value: 1}]

  - name: a drain is stuck only if nothing leaves
    interval: 1m
    input_series:
      - {series: 'crank_node_draining{job="crank", instance="a"}', values: 1x40}
      - {series: 'crank_node_replicas{job="crank", instance="a"}', values: 3x40}
      - {series: 'crank_node_draining{job="crank", instance="b"}', values: 1x40}
      - {series: 'crank_node_replicas{job="crank", instance="b"}', values: 50-1x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankDrainStuck", instance="a"}'}

  - name: a certificate passes half its life
    interval: 1m
    input_series:
      - {series: 'crank_certificate_lifetime_seconds{job="crank", instance="a"}', values: 6000x20}
      - {series: 'crank_certificate_expires_seconds{job="crank", instance="a"}', values: 3500-60x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 8m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankCertificateNotRenewed", instance="a"}'}

  - name: an upgraded cluster has yet to switch its rules
    interval: 1m
    input_series:
      - {series: 'crank_rules_outdated{job="crank", instance="a"}', values: 1x5 0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankRulesOutdated"}'}
      - expr: *firing
        eval_time: 9m
        exp_samples: []

  - name: a shut replica is not called one that catches up
    interval: 1m
    input_series:
      - {series: 'crank_replica_serving{job="crank", instance="a", kernel="0"}', values: 0x20}
      - {series: 'crank_replica_halted{job="crank", instance="a", kernel="0"}', values: 0x20}
      - {series: 'crank_replica_shut{job="crank", instance="a", kernel="0"}', values: 0x20}
      - {series: 'crank_replica_serving{job="crank", instance="a", kernel="1"}', values: 0x20}
      - {series: 'crank_replica_halted{job="crank", instance="a", kernel="1"}', values: 0x20}
      - {series: 'crank_replica_shut{job="crank", instance="a", kernel="1"}', values: 1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankKernelShut", kernel="1"}'}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankKernelShut", kernel="1"}'}
          - {value: 1, labels: '{alertname="CrankReplicaCatchingUp", instance="a", kernel="0"}'}

  - name: one leader is enough, and none is not
    interval: 1m
    input_series:
      - {series: 'crank_replica_leads{job="crank", instance="a", kernel="0"}', values: 1 1 0x5}
      - {series: 'crank_replica_leads{job="crank", instance="b", kernel="0"}', values: 0 0 1 1 0x3}
      - {series: 'crank_control_leads{job="crank", instance="a"}', values: 1x3 0x3}
      - {series: 'crank_control_leads{job="crank", instance="b"}', values: 0x7}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankKernelLeaderless", kernel="0"}'}
          - {value: 1, labels: '{alertname="CrankControlPlaneDown"}'}

  - name: every replica of a kernel goes
    interval: 1m
    input_series:
      - {series: 'crank_map_kernels{job="crank", instance="a"}', values: 1x9}
      - {series: 'crank_replica_leads{job="crank", instance="a", kernel="1"}', values: 1x9}
      - {series: 'crank_replica_leads{job="crank", instance="b", kernel="0"}', values: 1x3 stale}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankKernelUnseen"}'}

  - name: a stream is stuck for a moment, and later for good
    interval: 1m
    input_series:
      - {series: 'crank_replica_stuck_streams{job="crank", instance="a", kernel="0"}', values: 0 1 0 0 1x3}
      - {series: 'crank_replica_stuck_streams{job="crank", instance="b", kernel="0"}', values: 0x7}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankStreamStuck"}'}

  - name: a kernel does not get where it should be
    interval: 1m
    input_series:
      - {series: 'crank_replica_moving{job="crank", instance="a", kernel="0"}', values: 1x40}
      - {series: 'crank_replica_misfit{job="crank", instance="a", kernel="0"}', values: 1x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankKernelMoving", kernel="0"}'}
          - {value: 1, labels: '{alertname="CrankKernelMisfit", kernel="0"}'}

  - name: an archive that stands still, one that trails, and one with nothing to do
    interval: 1m
    input_series:
      - {series: 'crank_archive_lag_seconds{job="crank", instance="a", kernel="0"}', values: 0+60x20}
      - {series: 'crank_archive_lag_seconds{job="crank", instance="a", kernel="1"}', values: 1x20}
      - {series: 'crank_archive_lag_seconds{job="crank", instance="a", kernel="2"}', values: 0x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankArchiveStalled", kernel="0"}'}

  - name: the shared store fails once, and later for good
    interval: 1m
    input_series:
      - {series: 'crank_archive_failures_total{job="crank", instance="a"}', values: 0 1x9 2+10x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankArchiveFailing"}'}

  - name: the shared store loses a file
    interval: 1m
    input_series:
      - {series: 'crank_archive_damage_total{job="crank", instance="a"}', values: 0x5 1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples: []
      - expr: *firing
        eval_time: 60m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankArchiveDamaged"}'}

  - name: calls turn slow
    interval: 1m
    input_series:
      - {series: 'crank_request_duration_seconds_count{job="crank", instance="a", kind="call"}', values: 0+1000x30}
      - {series: 'crank_request_duration_seconds_bucket{job="crank", instance="a", kind="call", le="0.05"}', values: 0+995x9 9935+980x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankCallsSlow"}'}

  - name: a request stalls while no client waits for it
    interval: 1m
    input_series:
      - {series: 'crank_replica_stalled_tasks{job="crank", instance="a", kernel="0"}', values: 1x5 0x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankRequestStalled"}'}
      - expr: *firing
        eval_time: 9m
        exp_samples: []

  - name: requests are refused, and one stalls
    interval: 1m
    input_series:
      - {series: 'crank_requests_total{job="crank", instance="a", outcome="ok"}', values: 0+1000x30}
      - {series: 'crank_requests_total{job="crank", instance="a", outcome="refused"}', values: 0+5x9 65+20x20}
      - {series: 'crank_requests_total{job="crank", instance="a", outcome="stalled"}', values: 0x24 1x5}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {value: 1, labels: '{alertname="CrankRequestsTurnedAway"}'}
          - {value: 1, labels: '{alertname="CrankRequestStalled"}'}
