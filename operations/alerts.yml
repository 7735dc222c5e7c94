# Prometheus alert rules. They expect the replicas of one cluster to be scraped as the job "interlock",
# and its gateways as "interlock-gateway".
groups:
  - name: interlock
    rules:
      - alert: InterlockNoQuorum
        expr: absent(interlock_replica_ready == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No replica is ready, so no command is decided.
      - alert: InterlockReplicaNotReady
        expr: up{job="interlock"} == 0 or interlock_replica_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or catching up. Restart no other replica."
      - alert: InterlockVerificationMismatch
        expr: interlock_verification_mismatches_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} checked a logged decision again and got another result."
      - alert: InterlockInternalErrors
        expr: >-
          increase(interlock_sequencer_errors_total[10m]) > 0
          or increase(interlock_http_internal_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} had an unexpected exception. See its log."
      - alert: InterlockSlowDecisions
        expr: sum(increase(interlock_http_slow_decisions_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A decision took more than 250 ms.
      - alert: InterlockSheddingLoad
        expr: increase(interlock_shed_requests_total[5m]) > 0 or increase(interlock_http_overload_responses_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answered requests with status 429."
      - alert: InterlockStationsNotFresh
        expr: interlock_stations - interlock_stations_fresh > 0 and interlock_replica_leader == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The readings of {{ $value }} stations are unknown."
      - alert: InterlockStationsFlapping
        expr: changes(interlock_station_losses_total[15m]) >= 5 and interlock_replica_leader == 1
        labels: {severity: warning}
        annotations:
          summary: Stations turn unknown repeatedly, which voids permits. See "interlock stations".
      - alert: InterlockGatewayDown
        expr: >-
          up{job="interlock-gateway"} == 0
          or (max_over_time(interlock_gateway_leader_connected[1d]) unless interlock_gateway_leader_connected == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or has no leader. Its stations depend on their other gateway."
      - alert: InterlockCommandInDoubt
        expr: max(interlock_permits_in_doubt) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A dispatched command has no result, and blocks related commands.
      - alert: InterlockReplicationLag
        expr: interlock_replication_lag_seconds > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The state of {{ $labels.instance }} is {{ $value }} s old."
      - alert: InterlockFrequentElections
        expr: max(increase(interlock_leader_changes_total[30m])) > 3
        labels: {severity: warning}
        annotations:
          summary: The leader changes often. Check the network, the disks and leaderTimeoutMs.
      - alert: InterlockDiskAlmostFull
        expr: disk_free_bytes{job="interlock"} / disk_total_bytes{job="interlock"} < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 10% free disk space. A full disk stops the replica."
      - alert: InterlockCertificateExpiring
        expr: interlock_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} or of one of its peers expires within 30 days. Its log names it."
