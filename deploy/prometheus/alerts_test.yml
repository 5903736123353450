# Run with `promtool test rules alerts_test.yml`. Samples are one minute apart.
# Each fault starts in minute 21, and its alert must be silent before that.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="custody-replica", instance="a"}', values: 1x20 0x30}
    alert_rule_test:
      - {alertname: CustodyProcessDown, eval_time: 20m}
      - alertname: CustodyProcessDown
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, job: custody-replica, severity: critical}
            exp_annotations: {summary: "custody-replica on a does not answer.", runbook: a-server-stops}
  - interval: 1m
    input_series:
      - {series: 'custody_ready{job="custody-signer", instance="a"}', values: 1x20 0x30}
      - {series: 'custody_ready{job="custody-monitor", instance="b"}', values: 1x20 0x30}
      - {series: 'custody_monitor_passes_total{job="custody-monitor", instance="b"}', values: 0+6x51}
    alert_rule_test:
      - {alertname: CustodyProcessNotReady, eval_time: 20m}
      - alertname: CustodyProcessNotReady
        eval_time: 27m
        exp_alerts:
          - exp_labels: {instance: a, job: custody-signer, severity: warning}
            exp_annotations: {summary: "custody-signer on a is not ready.", runbook: reading-custody-status}
  - interval: 1m
    input_series:
      - {series: 'custody_block_height{instance="a"}', values: 0+60x20 1200x30}
    alert_rule_test:
      - {alertname: CustodyNoNewBlocks, eval_time: 20m}
      - alertname: CustodyNoNewBlocks
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a has applied no block for a minute.", runbook: no-quorum}
  - interval: 1m
    input_series:
      - {series: 'custody_healthy_parties{instance="a"}', values: 5x20 4x30}
    alert_rule_test:
      - {alertname: CustodyCannotSign, eval_time: 20m}
      - alertname: CustodyCannotSign
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a sees 4 healthy parties; signing needs 5.", runbook: no-quorum}
  - interval: 1m
    input_series:
      - {series: 'custody_party_problem{instance="a", party="party-2", cause="clock_skew"}', values: _x21 1x30}
    alert_rule_test:
      - {alertname: CustodyPartyUnhealthy, eval_time: 20m}
      - alertname: CustodyPartyUnhealthy
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, party: party-2, cause: clock_skew, severity: warning}
            exp_annotations: {summary: "party-2 has the problem clock_skew, seen by a.", runbook: reading-custody-status}
  - interval: 1m
    input_series:
      - {series: 'custody_connected_peers{instance="a"}', values: 5x20 4x30}
    alert_rule_test:
      - {alertname: CustodyNoSpareParty, eval_time: 20m}
      - alertname: CustodyNoSpareParty
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a reaches 4 peers; signing needs 4.", runbook: no-quorum}
  - interval: 1m
    input_series:
      - {series: 'custody_connected_peers{instance="a"}', values: 6x20 5x30}
    alert_rule_test:
      - {alertname: CustodyPeerDisconnected, eval_time: 20m}
      - alertname: CustodyPeerDisconnected
        eval_time: 32m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a does not reach one of its peers.", runbook: a-blamed-party}
  - interval: 1m
    input_series:
      - {series: 'custody_stale{instance="a"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: CustodyReplicaStale, eval_time: 20m}
      - alertname: CustodyReplicaStale
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a started from an old or empty disk and has not rejoined.", runbook: a-lost-disk}
  - interval: 1m
    input_series:
      - {series: 'custody_archive_failing{instance="a"}', values: 0x10 1x5 0x10 1x30}
    alert_rule_test:
      - {alertname: CustodyArchiveFailing, eval_time: 35m}
      - alertname: CustodyArchiveFailing
        eval_time: 50m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a cannot read, write or repair its archive.", runbook: a-failing-archive}
  - interval: 1m
    input_series:
      - {series: 'custody_storage_complete{instance="a"}', values: 1x20 0x30}
    alert_rule_test:
      - {alertname: CustodyStoreIncomplete, eval_time: 20m}
      - alertname: CustodyStoreIncomplete
        eval_time: 27m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a lacks old data or cannot rely on its archive, so planned work must wait.", runbook: an-incomplete-store}
  - interval: 1m
    input_series:
      - {series: 'custody_voting{instance="a"}', values: 0x50}
      - {series: 'custody_caught_up{instance="a"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: CustodyReplicaNotVoting, eval_time: 20m}
      - alertname: CustodyReplicaNotVoting
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "a has caught up but does not vote, so it counts as a failed party.", runbook: reading-custody-status}
  - interval: 1m
    input_series:
      - {series: 'custody_relay_signers{instance="a"}', values: 1x20 0x30}
    alert_rule_test:
      - {alertname: CustodyNoSigner, eval_time: 20m}
      - alertname: CustodyNoSigner
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "No signer is connected to a.", runbook: a-server-stops}
  - interval: 1m
    input_series:
      - {series: 'custody_coordinator_faults_total{instance="a", party="party-2", fault="invalid_share"}', values: _x21 1x30}
    alert_rule_test:
      - {alertname: CustodyInvalidShare, eval_time: 20m}
      - alertname: CustodyInvalidShare
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, party: party-2, fault: invalid_share, severity: critical}
            exp_annotations: {summary: "party-2 has the fault invalid_share, verified by a.", runbook: a-blamed-party}
  - interval: 1m
    input_series:
      - {series: 'custody_coordinator_party_standing{instance="a", party="party-2"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: CustodySlowSigner, eval_time: 20m}
      - alertname: CustodySlowSigner
        eval_time: 33m
        exp_alerts:
          - exp_labels: {instance: a, party: party-2, severity: warning}
            exp_annotations: {summary: "a has avoided party-2 for most of ten minutes.", runbook: a-blamed-party}
  - interval: 1m
    input_series:
      - {series: 'custody_open_ceremonies{instance="a"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: CustodyCeremonyStalled, eval_time: 20m}
      - alertname: CustodyCeremonyStalled
        eval_time: 37m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Key generation has been open for 15 minutes.", runbook: a-stalled-ceremony}
  # A refresh of many keys completes one ceremony after another for an hour, and then stalls.
  - interval: 1m
    input_series:
      - {series: 'custody_open_ceremonies{instance="a"}', values: 1x90}
      - {series: 'custody_completed_ceremonies_total{instance="a"}', values: 0+6x60 360x29}
    alert_rule_test:
      - {alertname: CustodyCeremonyStalled, eval_time: 20m}
      - {alertname: CustodyCeremonyStalled, eval_time: 60m}
      - alertname: CustodyCeremonyStalled
        eval_time: 81m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "Key generation has been open for 15 minutes.", runbook: a-stalled-ceremony}
  - interval: 1m
    input_series:
      - {series: 'custody_storage_sync_seconds_bucket{instance="a", le="0.05"}', values: 0+60x20 1200x30}
      - {series: 'custody_storage_sync_seconds_bucket{instance="a", le="1"}', values: 0+60x20 1200x30}
      - {series: 'custody_storage_sync_seconds_bucket{instance="a", le="+Inf"}', values: 0+60x51}
    alert_rule_test:
      - {alertname: CustodySlowDisk, eval_time: 20m}
      - alertname: CustodySlowDisk
        eval_time: 35m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The p99 fsync on a takes 1s.", runbook: high-latency}
  - interval: 1m
    input_series:
      - {series: 'custody_ready{instance="a"}', values: 1x20 0x30}
      - {series: 'custody_client_receipts_total{instance="a"}', values: 0x51}
    alert_rule_test:
      - {alertname: CustodyGatewayCannotSign, eval_time: 20m}
      - alertname: CustodyGatewayCannotSign
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The gateway on a cannot sign; its /readyz names the cause.", runbook: no-quorum}
  - interval: 1m
    input_series:
      - {series: 'custody_gateway_call_seconds_bucket{instance="a", le="1.28"}', values: 0+60x20 1200x30}
      - {series: 'custody_gateway_call_seconds_bucket{instance="a", le="2.56"}', values: 0+60x20 1200x30}
      - {series: 'custody_gateway_call_seconds_bucket{instance="a", le="+Inf"}', values: 0+60x51}
    alert_rule_test:
      - {alertname: CustodySlowSigning, eval_time: 20m}
      - alertname: CustodySlowSigning
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The p99 latency at a is 2.56s.", runbook: high-latency}
  - interval: 1m
    input_series:
      - {series: 'custody_client_errors_total{instance="a", code="unavailable"}', values: _x21 500x30}
    alert_rule_test:
      - {alertname: CustodyRequestsUnanswered, eval_time: 20m}
      - alertname: CustodyRequestsUnanswered
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, code: unavailable, severity: critical}
            exp_annotations: {summary: "a answers unavailable.", runbook: no-quorum}
  - interval: 1m
    input_series:
      - {series: 'custody_client_errors_total{instance="a", code="overloaded"}', values: 7x20 8x30}
      - {series: 'custody_gateway_shed_calls_total{instance="b", code="overloaded"}', values: 0x20 1x30}
      - {series: 'custody_gateway_call_seconds_count{instance="a", route="sign", code="overloaded"}', values: 7x20 8x30}
      - {series: 'custody_gateway_call_seconds_count{instance="c", route="sign", code="overloaded"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: CustodyRequestsUnanswered, eval_time: 20m}
      - alertname: CustodyRequestsUnanswered
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, code: overloaded, severity: critical}
            exp_annotations: {summary: "a answers overloaded.", runbook: no-quorum}
          - exp_labels: {instance: b, code: overloaded, severity: critical}
            exp_annotations: {summary: "b answers overloaded.", runbook: no-quorum}
          - exp_labels: {instance: c, code: overloaded, severity: critical}
            exp_annotations: {summary: "c answers overloaded.", runbook: no-quorum}
  - interval: 1m
    input_series:
      - {series: 'custody_monitor_alert{instance="a", kind="fork"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: CustodyLogMisbehaviour, eval_time: 20m}
      - alertname: CustodyLogMisbehaviour
        eval_time: 21m
        exp_alerts:
          - exp_labels: {instance: a, kind: fork, severity: critical}
            exp_annotations: {summary: "The monitor on a reports fork.", runbook: a-fork-or-an-unknown-payout}
  - interval: 1m
    input_series:
      - {series: 'custody_monitor_alert{instance="a", kind="frozen"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: CustodyLogNotVerified, eval_time: 20m}
      - alertname: CustodyLogNotVerified
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, kind: frozen, severity: warning}
            exp_annotations: {summary: "The monitor on a reports frozen.", runbook: no-quorum}
      - {alertname: CustodyMonitorAlertsAlternate, eval_time: 27m}
  - interval: 1m
    input_series:
      - {series: 'custody_monitor_alert{instance="a", kind="frozen"}', values: 0x20 1 1 0 0 1 1 0 0 1 1}
      - {series: 'custody_monitor_alert{instance="a", kind="unverified"}', values: 0x20 0 0 1 1 0 0 1 1 0 0}
    alert_rule_test:
      - {alertname: CustodyMonitorAlertsAlternate, eval_time: 20m}
      - {alertname: CustodyLogNotVerified, eval_time: 27m}
      - alertname: CustodyMonitorAlertsAlternate
        eval_time: 27m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The monitor on a keeps reporting alerts of changing kinds.", runbook: no-quorum}
  - interval: 1m
    input_series:
      - {series: 'custody_monitor_passes_total{instance="a"}', values: 0+60x20 1200x30}
    alert_rule_test:
      - {alertname: CustodyMonitorStalled, eval_time: 25m}
      - alertname: CustodyMonitorStalled
        eval_time: 36m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The monitor on a completes no pass, so it raises no alert.", runbook: a-stalled-monitor}
  - interval: 1m
    input_series:
      # The disk of a is full after 20 days, and that of b after 40.
      - {series: 'custody_storage_free_bytes{instance="a"}', values: 28800-1x1510}
      - {series: 'custody_storage_free_bytes{instance="b"}', values: 57600-1x1510}
    alert_rule_test:
      - {alertname: CustodyDiskFilling, eval_time: 24h}
      - alertname: CustodyDiskFilling
        eval_time: 25h1m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "At the last day's rate, the disk of a is full within 30 days.", runbook: a-filling-disk}
  - interval: 1m
    input_series:
      - {series: 'custody_storage_free_bytes{instance="a"}', values: 11x20 9x30}
      - {series: 'custody_storage_capacity_bytes{instance="a"}', values: 100x50}
    alert_rule_test:
      - {alertname: CustodyDiskAlmostFull, eval_time: 20m}
      - alertname: CustodyDiskAlmostFull
        eval_time: 26m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "Less than a tenth of the disk of a is free.", runbook: a-filling-disk}
  - interval: 1m
    input_series:
      - {series: 'custody_storage_repairs_total{instance="a"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: CustodyStoreDamaged, eval_time: 20m}
      - alertname: CustodyStoreDamaged
        eval_time: 21m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a has found damaged data on its disk.", runbook: damaged-data}
  - interval: 1m
    input_series:
      - {series: 'custody_storage_id_index_unfiltered_runs{instance="a"}', values: 40x5 16x4 17x70}
    alert_rule_test:
      - {alertname: CustodyIndexFiltersExceedMemory, eval_time: 65m}
      - alertname: CustodyIndexFiltersExceedMemory
        eval_time: 75m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The merges of the request ID index of a do not keep its filters within their memory, so a fresh ID can cost several disk reads.", runbook: high-latency}
  - interval: 1m
    input_series:
      - {series: 'custody_rules_version{instance="a"}', values: 4x20 5x30}
      - {series: 'custody_supported_rules_version{instance="a"}', values: 4x51}
    alert_rule_test:
      - {alertname: CustodySignerOutdated, eval_time: 20m}
      - alertname: CustodySignerOutdated
        eval_time: 24m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "A signer of a is too old for the active rules.", runbook: reading-custody-status}
  - interval: 1m
    input_series:
      - {series: 'custody_gateway_token_expiry_timestamp_seconds{instance="a", token="support"}', values: 606060x50}
      - {series: 'custody_gateway_approver_answers_total{instance="a", outcome="undecided"}', values: 0x20 9x30}
      - {series: 'custody_approver_reload_failed{instance="b"}', values: 0x20 1x30}
    alert_rule_test:
      - {alertname: CustodyTokenExpires, eval_time: 20m}
      - {alertname: CustodyApprovalsUndecided, eval_time: 20m}
      - {alertname: CustodyApproverReloadFailed, eval_time: 20m}
      - alertname: CustodyTokenExpires
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, token: support, severity: warning}
            exp_annotations: {summary: "The token support of a has less than a week left; replace or delete it.", runbook: tokens-and-approval-services}
      - alertname: CustodyApprovalsUndecided
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: a, outcome: undecided, severity: critical}
            exp_annotations: {summary: "An approval service of a, or its endpoint, does not answer.", runbook: tokens-and-approval-services}
      - alertname: CustodyApproverReloadFailed
        eval_time: 23m
        exp_alerts:
          - exp_labels: {instance: b, severity: critical}
            exp_annotations: {summary: "The approval service on b still uses its earlier allowlist; its log names the cause.", runbook: tokens-and-approval-services}
