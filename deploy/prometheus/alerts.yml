# Alert rules for one party, a gateway or a monitor. They expect scrape jobs
# whose names start with "custody", and a scrape interval of at most a minute.
# Each runbook annotation is a section of docs/runbook.md. alerts_test.yml tests them.
groups:
  - name: custody-process
    rules:
      - alert: CustodyProcessDown
        expr: up{job=~"custody.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} does not answer."
          runbook: a-server-stops
      - alert: CustodyProcessNotReady
        # A monitor is not ready while it has an alert, which has its own rule.
        expr: custody_ready == 0 unless on (job, instance) custody_monitor_passes_total
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} is not ready."
          runbook: reading-custody-status

  - name: custody-replica
    rules:
      - alert: CustodyNoNewBlocks
        # An idle cluster still finalizes a block every second.
        expr: custody_block_height == custody_block_height offset 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has applied no block for a minute."
          runbook: no-quorum
      - alert: CustodyCannotSign
        expr: custody_healthy_parties < 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees {{ $value }} healthy parties; signing needs 5."
          runbook: no-quorum
      - alert: CustodyPartyUnhealthy
        expr: custody_party_problem{cause!="unreachable"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.party }} has the problem {{ $labels.cause }}, seen by {{ $labels.instance }}."
          runbook: reading-custody-status
      - alert: CustodySignerOutdated
        expr: custody_supported_rules_version < custody_rules_version
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A signer of {{ $labels.instance }} is too old for the active rules."
          runbook: reading-custody-status
      - alert: CustodyNoSpareParty
        expr: custody_connected_peers <= 4
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} peers; signing needs 4."
          runbook: no-quorum
      - alert: CustodyPeerDisconnected
        expr: custody_connected_peers == 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not reach one of its peers."
          runbook: a-blamed-party
      - alert: CustodyReplicaStale
        expr: custody_stale == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} started from an old or empty disk and has not rejoined."
          runbook: a-lost-disk
      - alert: CustodyReplicaNotVoting
        expr: custody_voting == 0 and custody_caught_up == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has caught up but does not vote, so it counts as a failed party."
          runbook: reading-custody-status
      - alert: CustodyNoSigner
        expr: custody_relay_signers == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No signer is connected to {{ $labels.instance }}."
          runbook: a-server-stops
      - alert: CustodyInvalidShare
        # increase() would miss the first fault, which creates the series at 1.
        expr: >-
          custody_coordinator_faults_total{fault=~"invalid_share|invalid_commitment"} > 0
          unless custody_coordinator_faults_total == custody_coordinator_faults_total offset 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.party }} has the fault {{ $labels.fault }}, verified by {{ $labels.instance }}."
          runbook: a-blamed-party
      - alert: CustodySlowSigner
        expr: avg_over_time(custody_coordinator_party_standing[10m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has avoided {{ $labels.party }} for most of ten minutes."
          runbook: a-blamed-party
      - alert: CustodyCeremonyStalled
        # A refresh of many keys runs hundreds of ceremonies in series.
        expr: custody_open_ceremonies > 0 unless increase(custody_completed_ceremonies_total[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Key generation has been open for 15 minutes."
          runbook: a-stalled-ceremony
      - alert: CustodySlowDisk
        expr: histogram_quantile(0.99, rate(custody_storage_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 fsync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
          runbook: high-latency
      - alert: CustodyDiskFilling
        expr: predict_linear(custody_storage_free_bytes[1d], 30 * 86400) < 0 and custody_storage_free_bytes offset 1d
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "At the last day's rate, the disk of {{ $labels.instance }} is full within 30 days."
          runbook: a-filling-disk
      - alert: CustodyDiskAlmostFull
        expr: custody_storage_free_bytes < 0.1 * custody_storage_capacity_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Less than a tenth of the disk of {{ $labels.instance }} is free."
          runbook: a-filling-disk
      - alert: CustodyIndexFiltersExceedMemory
        expr: custody_storage_id_index_unfiltered_runs > 16
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The merges of the request ID index of {{ $labels.instance }} do not keep its filters within their memory, so a fresh ID can cost several disk reads."
          runbook: high-latency
      - alert: CustodyStoreIncomplete
        expr: custody_storage_complete == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks old data or cannot rely on its archive, so planned work must wait."
          runbook: an-incomplete-store
      - alert: CustodyArchiveFailing
        expr: custody_archive_failing == 1 or custody_archive_damaged_objects > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot read, write or repair its archive."
          runbook: a-failing-archive
      - alert: CustodyArchiveBehind
        expr: custody_archive_pending_segments > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.instance }} has been behind for a day."
          runbook: a-failing-archive
      - alert: CustodyStoreDamaged
        expr: custody_storage_damaged_ranges > 0 or increase(custody_storage_repairs_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged data on its disk."
          runbook: damaged-data

  - name: custody-gateway
    rules:
      - alert: CustodyGatewayCannotSign
        expr: custody_ready == 0 and on (job, instance) custody_client_receipts_total
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The gateway on {{ $labels.instance }} cannot sign; its /readyz names the cause."
          runbook: no-quorum
      - alert: CustodySlowSigning
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(custody_gateway_call_seconds_bucket[4m]))) > 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The p99 latency at {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          runbook: high-latency
      - alert: CustodyRequestsUnanswered
        # increase() misses a first burst of errors, which creates the series.
        expr: >-
          increase(custody_client_errors_total{code=~"unavailable|overloaded"}[4m]) > 0
          or (custody_client_errors_total{code=~"unavailable|overloaded"} > 0 unless custody_client_errors_total offset 4m)
          or increase(custody_gateway_shed_calls_total{code="overloaded"}[4m]) > 0
          or sum without (route) (increase(custody_gateway_call_seconds_count{code="overloaded"}[4m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} answers {{ $labels.code }}."
          runbook: no-quorum
      - alert: CustodyTokenExpires
        expr: custody_gateway_token_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The token {{ $labels.token }} of {{ $labels.instance }} has less than a week left; replace or delete it."
          runbook: tokens-and-approval-services
      - alert: CustodyApprovalsUndecided
        expr: increase(custody_gateway_approver_answers_total{outcome="undecided"}[4m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "An approval service of {{ $labels.instance }}, or its endpoint, does not answer."
          runbook: tokens-and-approval-services
      - alert: CustodyApproverReloadFailed
        expr: custody_approver_reload_failed == 1
        labels: {severity: critical}
        annotations:
          summary: "The approval service on {{ $labels.instance }} still uses its earlier allowlist; its log names the cause."
          runbook: tokens-and-approval-services

  - name: custody-monitor
    rules:
      - alert: CustodyLogMisbehaviour
        expr: custody_monitor_alert{kind=~"fork|unknown_payout"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The monitor on {{ $labels.instance }} reports {{ $labels.kind }}."
          runbook: a-fork-or-an-unknown-payout
      - alert: CustodyMonitorStalled
        expr: changes(custody_monitor_passes_total[10m]) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The monitor on {{ $labels.instance }} completes no pass, so it raises no alert."
          runbook: a-stalled-monitor
      - alert: CustodyLogNotVerified
        expr: custody_monitor_alert{kind!~"fork|unknown_payout"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The monitor on {{ $labels.instance }} reports {{ $labels.kind }}."
          runbook: no-quorum
      - alert: CustodyMonitorAlertsAlternate
        # CustodyLogNotVerified times each kind separately, and covers one that lasts for 3m.
        expr: >-
          max without (kind) (custody_monitor_alert{kind!~"fork|unknown_payout"}) == 1
          unless ignoring (kind) min_over_time(custody_monitor_alert[3m]) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The monitor on {{ $labels.instance }} keeps reporting alerts of changing kinds."
          runbook: no-quorum
