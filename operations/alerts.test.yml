# Run with: promtool test rules alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy cluster, with one outage of many stations and a short gateway restart
    interval: 1m
    input_series:
      - &ready {series: 'interlock_replica_ready{job="interlock", instance="r1"}', values: 1+0x30}
      - &leader {series: 'interlock_replica_leader{job="interlock", instance="r1"}', values: 1+0x30}
      - {series: 'interlock_station_losses_total{job="interlock", instance="r1"}', values: 0 0 80+0x28}
      - {series: 'interlock_http_internal_errors_total{job="interlock", instance="r1"}', values: 0+0x30}
      - {series: 'interlock_gateway_leader_connected{instance="g1"}', values: 1+0x9 stale 1+0x19}
    promql_expr_test:
      - {expr: &firing 'count by (alertname, instance) (ALERTS{alertstate="firing"})', eval_time: 10m30s, exp_samples: []}
  - name: gateways that died, never started or lost the leader
    interval: 1m
    input_series:
      - *ready
      - {series: 'interlock_gateway_leader_connected{job="any", instance="g1"}', values: 1 1 stale}
      - {series: 'up{job="interlock-gateway", instance="g2"}', values: 0+0x30}
      - {series: 'interlock_gateway_leader_connected{job="any", instance="g3"}', values: 1 0+0x29}
      - {series: 'interlock_gateway_leader_connected{job="any", instance="g4"}', values: 1+0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="InterlockGatewayDown", instance="g1"}', value: 1}
          - {labels: '{alertname="InterlockGatewayDown", instance="g2"}', value: 1}
          - {labels: '{alertname="InterlockGatewayDown", instance="g3"}', value: 1}
  - name: a station that flaps between scrapes
    interval: 1m
    input_series:
      - *ready
      - *leader
      - {series: 'interlock_stations{job="interlock", instance="r1"}', values: 420+0x30}
      - {series: 'interlock_stations_fresh{job="interlock", instance="r1"}', values: 420+0x30}
      - {series: 'interlock_station_losses_total{job="interlock", instance="r1"}', values: 0+1x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 6m, exp_samples: [{labels: '{alertname="InterlockStationsFlapping", instance="r1"}', value: 1}]}
  - name: the first status 500
    interval: 1m
    input_series:
      - *ready
      - {series: 'interlock_http_internal_errors_total{job="interlock", instance="r1"}', values: 0 0 1+0x28}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m, exp_samples: [{labels: '{alertname="InterlockInternalErrors", instance="r1"}', value: 1}]}
  - name: the first slow decision and the first status 429
    interval: 1m
    input_series:
      - *ready
      - {series: 'interlock_http_slow_decisions_total{job="interlock", instance="r1"}', values: 0 0 1+0x28}
      - {series: 'interlock_http_overload_responses_total{job="interlock", instance="r1"}', values: 0 0 1+0x28}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="InterlockSlowDecisions"}', value: 1}
          - {labels: '{alertname="InterlockSheddingLoad", instance="r1"}', value: 1}
  - name: no quorum
    interval: 1m
    input_series:
      - {series: 'interlock_replica_ready{job="interlock", instance="r1"}', values: 1 0+0x29}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="InterlockNoQuorum"}', value: 1}
          - {labels: '{alertname="InterlockReplicaNotReady", instance="r1"}', value: 1}
  - name: a certificate that expires in 30 days and 10 minutes
    interval: 1m
    input_series:
      - *ready
      - {series: 'interlock_certificate_expiry_timestamp_seconds{job="interlock-gateway", instance="g1"}', values: 2592600+0x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 9m, exp_samples: []}
      - {expr: *firing, eval_time: 11m, exp_samples: [{labels: '{alertname="InterlockCertificateExpiring", instance="g1"}', value: 1}]}
