# docs/runbook.md has an entry for each alert. Several workers report the cluster's figures, and only while they have
# a quorum, so the rules take the least alarming report: no one worker's view can raise an alert.
groups:
  - name: farsolve
    rules:
      - alert: FarsolveUnreachable
        expr: absent(farsolve_quorum{job="farsolve"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Prometheus can scrape none of the workers that report on the cluster.
          runbook: docs/runbook.md#farsolveunreachable

      - alert: FarsolveNoQuorum
        expr: max(farsolve_quorum) == 0 unless max(farsolve_awaiting_recovery) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No worker has a quorum, so jobs are paused and new ones refused.
          runbook: docs/runbook.md#farsolvenoquorum

      - alert: FarsolveAwaitsRecovery
        expr: max(farsolve_awaiting_recovery) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The voters have started anew, and nothing runs until most workers are back with their disks.
          runbook: docs/runbook.md#farsolveawaitsrecovery

      # The cluster has already waited out short silences before it lists a node as down.
      - alert: FarsolveSiteDown
        expr: max by (site) (farsolve_voters{state="live"}) == 0
        labels: {severity: page}
        annotations:
          summary: No voter of site {{ $labels.site }} answers. With four sites, losing one more pauses all jobs.
          runbook: docs/runbook.md#farsolvesitedown

      - alert: FarsolveNoVoterToSpare
        expr: >-
          sum(min by (site) (farsolve_voters{state="down"})) > 0
            and sum(max by (site) (farsolve_voters{state="live"})) - sum(min by (site) (farsolve_voters{state="down"})) <= 2
        for: 5m
        labels: {severity: page}
        annotations:
          summary: With {{ $value }} voters down, losing one more pauses all jobs.
          runbook: docs/runbook.md#farsolvenovotertospare

      - alert: FarsolveNoWorkerToSpare
        expr: >-
          max(farsolve_spare_workers) < 0 or
          max(farsolve_spare_workers) == 0 and sum(min by (site) (farsolve_workers{state="down"})) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Too few workers or sites are live to store a job, now or after one more crash.
          runbook: docs/runbook.md#farsolvenoworkertospare

      - alert: FarsolveVoterDown
        expr: >-
          min by (site) (farsolve_voters{state="down"}) > 0 and max by (site) (farsolve_voters{state="live"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A voter of site {{ $labels.site }} is down.
          runbook: docs/runbook.md#farsolvevoterdown

      - alert: FarsolveWorkersDown
        expr: min by (site) (farsolve_workers{state="down"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Site {{ $labels.site }} has {{ $value }} workers down.
          runbook: docs/runbook.md#farsolveworkersdown

      - alert: FarsolveStragglers
        expr: min by (site) (avg_over_time(farsolve_workers{state="straggling"}[15m])) > 0.5
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Workers of site {{ $labels.site }} keep computing slowly, or pausing.
          runbook: docs/runbook.md#farsolvestragglers

      - alert: FarsolveBlocksUnreadable
        expr: min(farsolve_blocks_unreadable) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Too few pieces answer for {{ $value }} blocks of inputs, results or records.
          runbook: docs/runbook.md#farsolveblocksunreadable

      - alert: FarsolveRepairIsLate
        expr: min(farsolve_blocks_in_repair) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Blocks have lacked a copy or parity for an hour, and {{ $value }} still do.
          runbook: docs/runbook.md#farsolverepairislate

      - alert: FarsolveDiskFilling
        expr: >-
          count by (site) (
            (farsolve_disk_free_bytes{job="farsolve-workers"} + farsolve_evictable_bytes) / farsolve_disk_size_bytes < 0.1)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: In site {{ $labels.site }}, {{ $value }} disks are 90% full of data that cannot be evicted.
          runbook: docs/runbook.md#farsolvediskfilling

      # An event has no series until it first happens, and increase() would miss that time.
      - alert: FarsolveHardwareErrors
        expr: >-
          farsolve_events_total{job="farsolve-workers", event=~".*damaged.*|disk.sync_failed"}
            > (farsolve_events_total offset 1h or 0 * farsolve_events_total)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has met {{ $labels.event }} within the hour."
          runbook: docs/runbook.md#farsolvehardwareerrors

      - alert: FarsolveCertificateExpires
        expr: min(farsolve_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: A node's certificate expires in {{ $value | humanizeDuration }}, and the others will then refuse it.
          runbook: docs/runbook.md#farsolvecertificateexpires

      - alert: FarsolveReleasesDiffer
        expr: count(count by (release) (farsolve_build_info)) > 1
        for: 24h
        labels: {severity: ticket}
        annotations:
          summary: The nodes have run {{ $value }} different releases for a day.
          runbook: docs/runbook.md#farsolvereleasesdiffer

      - alert: FarsolveJobStalled
        expr: min(farsolve_longest_stall_seconds) > 15 * 60
        for: 5m  # a job that an outage has paused needs some to resume
        labels: {severity: page}
        annotations:
          summary: A running job has been at one step for {{ $value | humanizeDuration }}.
          runbook: docs/runbook.md#farsolvejobstalled

      - alert: FarsolveJobRestarted
        expr: min(farsolve_recent_stalls) > 0
        labels: {severity: ticket}
        annotations:
          summary: A job made no progress for stall_timeout_s, and was restarted from its checkpoint.
          runbook: docs/runbook.md#farsolvejobrestarted

      - alert: FarsolveJobPaused
        expr: min(farsolve_jobs{state="paused"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} jobs are paused: their input is missing, or they keep failing."
          runbook: docs/runbook.md#farsolvejobpaused

      - alert: FarsolveQueueIsLate
        expr: min(farsolve_longest_turnaround_seconds) > 2 * 3600
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A job is expected to take {{ $value | humanizeDuration }} from its first byte to its answer.
          runbook: docs/runbook.md#farsolvequeueislate
