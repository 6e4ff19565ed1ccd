# For `promtool test rules`: the alerts whose faults take too long to stage. All is well for two hours, and then not.
rule_files: [../../deploy/prometheus/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'farsolve_quorum{job="farsolve"}', values: 1+0x120 stale}
      - {series: farsolve_awaiting_recovery, values: 0+0x120 1+0x70}
      - {series: 'farsolve_voters{site="a", state="live"}', values: 2+0x120 1+0x70}
      - {series: 'farsolve_voters{site="a", state="down"}', values: 0+0x120 1+0x70}
      - {series: 'farsolve_workers{site="a", state="straggling"}', values: 0+0x100 1+0x3 0+0x16 1+0x70}
      - {series: 'farsolve_blocks_unreadable{instance="a"}', values: 0+0x120 1+0x70}
      - {series: 'farsolve_blocks_unreadable{instance="b"}', values: 1+0x190}
      - {series: farsolve_blocks_in_repair, values: 0+0x90 5+0x100}
      - {series: 'farsolve_disk_size_bytes{job="farsolve-workers", site="a"}', values: 100+0x190}
      - {series: 'farsolve_disk_free_bytes{job="farsolve-workers", site="a"}', values: 5+0x190}
      - {series: 'farsolve_evictable_bytes{job="farsolve-workers", site="a"}', values: 50+0x120 0+0x70}
      - {series: 'farsolve_events_total{job="farsolve-workers", event="store.index_damaged"}', values: _x130 1+0x60}
      - {series: 'farsolve_events_total{job="farsolve-workers", event="disk.sync_failed"}', values: 1+0x190}
      - {series: farsolve_certificate_expiry_timestamp_seconds, values: 2600000+0x190}
      - {series: farsolve_longest_stall_seconds, values: 0+0x120 0+60x70}
      - {series: farsolve_recent_stalls, values: 0+0x120 1+0x70}
      - {series: 'farsolve_jobs{state="paused"}', values: 0+0x120 1+0x70}
      - {series: farsolve_longest_turnaround_seconds, values: 3000+0x120 8000+0x70}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 119m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 180m
        exp_samples:
          - {labels: '{alertname="FarsolveUnreachable"}', value: 1}
          - {labels: '{alertname="FarsolveAwaitsRecovery"}', value: 1}
          - {labels: '{alertname="FarsolveVoterDown"}', value: 1}
          - {labels: '{alertname="FarsolveNoVoterToSpare"}', value: 1}
          - {labels: '{alertname="FarsolveStragglers"}', value: 1}
          - {labels: '{alertname="FarsolveBlocksUnreadable"}', value: 1}
          - {labels: '{alertname="FarsolveRepairIsLate"}', value: 1}
          - {labels: '{alertname="FarsolveDiskFilling"}', value: 1}
          - {labels: '{alertname="FarsolveHardwareErrors"}', value: 1}
          - {labels: '{alertname="FarsolveCertificateExpires"}', value: 1}
          - {labels: '{alertname="FarsolveJobStalled"}', value: 1}
          - {labels: '{alertname="FarsolveJobRestarted"}', value: 1}
          - {labels: '{alertname="FarsolveJobPaused"}', value: 1}
          - {labels: '{alertname="FarsolveQueueIsLate"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'farsolve_quorum{job="farsolve"}', values: 1+0x190}
      - {series: 'farsolve_voters{site="a", state="live"}', values: 6+0x120 5+0x70}
      - {series: 'farsolve_voters{site="a", state="down"}', values: 2+0x120 3+0x70}
      - {series: 'farsolve_workers{site="a", state="down"}', values: 2+0x120 3+0x70}
      - {series: farsolve_spare_workers, values: 1+0x120 0+0x70}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing", severity="page"}
        eval_time: 119m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 180m
        exp_samples:
          - {labels: '{alertname="FarsolveNoVoterToSpare"}', value: 1}
          - {labels: '{alertname="FarsolveNoWorkerToSpare"}', value: 1}
  - interval: 1m  # no job is taken, though nobody is down
    input_series:
      - {series: 'farsolve_quorum{job="farsolve"}', values: 1+0x20}
      - {series: 'farsolve_workers{site="a", state="down"}', values: 0+0x20}
      - {series: farsolve_spare_workers, values: 0+0x10 -1+0x10}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing", severity="page"}
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="FarsolveNoWorkerToSpare"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'farsolve_build_info{node="worker1", release="0.5.0"}', values: 1+0x1600}
      - {series: 'farsolve_build_info{node="worker2", release="0.5.0"}', values: 1+0x60 stale}
      - {series: 'farsolve_build_info{node="worker2", release="0.6.0"}', values: _x61 1+0x1540}
    promql_expr_test:
      - expr: count(ALERTS{alertname="FarsolveReleasesDiffer", alertstate="firing"})
        eval_time: 1470m
        exp_samples: []
      - expr: count(ALERTS{alertname="FarsolveReleasesDiffer", alertstate="firing"})
        eval_time: 1530m
        exp_samples: [{labels: '{}', value: 1}]
