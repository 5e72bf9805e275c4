# promtool test rules leeway-rules.test.yml
rule_files: [leeway-rules.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster with a few silent sources is quiet
    interval: 1m
    input_series:
      - {series: 'leeway_healthy{job="leeway", instance="c1"}', values: 1x20}
      - {series: 'up{job="leeway", instance="c1"}', values: 1x20}
      - {series: 'leeway_process_up{job="leeway", instance="c1", role="relay", name="ams/a"}', values: 1x20}
      - {series: 'leeway_cluster_problems{job="leeway", instance="c1"}', values: 0x20}
      - {series: 'leeway_alertmanager_up{job="leeway", instance="c1"}', values: 1x20}
      - {series: 'leeway_key_expiry_timestamp_seconds{job="leeway", instance="c1", key="zone_key"}', values: 2678400x20}
      - {series: 'leeway_queries{job="leeway", instance="c1", status="bounded"}', values: 9x20}
      - {series: 'leeway_queries{job="leeway", instance="c1", status="widened"}', values: 1x20}
      - {series: 'leeway_usable_queries{job="leeway", instance="c1"}', values: 10x20}
      - {series: 'leeway_sources{job="leeway", instance="c1"}', values: 1000x20}
      - {series: 'leeway_silent_sources{job="leeway", instance="c1"}', values: 10x20}
      - {series: 'leeway_query_memory_used_bytes{job="leeway", instance="c1"}', values: 70x20}
      - {series: 'leeway_headroom_ratio{job="leeway", instance="c1"}', values: 0.5x10 0 0.5x9}
      - {series: 'leeway_shed_queries{job="leeway", instance="c1", rank="unwatched"}', values: 0x20}
      - {series: 'leeway_query_memory_capacity_bytes{job="leeway", instance="c1"}', values: 100x20}
    promql_expr_test:
      - expr: count by (alertname, name) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: a lost member and a lost relay are one alert each, however many coordinators say so
    interval: 1m
    input_series:
      - {series: 'leeway_healthy{job="leeway", instance="c1"}', values: 1x20}
      - {series: 'leeway_process_up{job="leeway", instance="c1", role="catalog", name="m1"}', values: 0x20}
      - {series: 'leeway_process_up{job="leeway", instance="c1", role="relay", name="ams/a"}', values: 0x20}
      - {series: 'leeway_process_up{job="leeway", instance="c2", role="catalog", name="m1"}', values: 0x20}
      - {series: 'leeway_process_up{job="leeway", instance="c2", role="relay", name="ams/a"}', values: 0x20}
      - {series: 'leeway_cluster_problems{job="leeway", instance="c1"}', values: 2x20}
    promql_expr_test:
      - expr: count by (alertname, name) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LeewayCatalogMemberDown", name="m1"}', value: 1}
          - {labels: '{alertname="LeewayProcessDown", name="ams/a"}', value: 1}

  - name: a member that one coordinator cannot reach is not down
    interval: 1m
    input_series:
      - {series: 'leeway_healthy{job="leeway", instance="c1"}', values: 1x20}
      - {series: 'leeway_process_up{job="leeway", instance="c1", role="catalog", name="m1"}', values: 0x20}
      - {series: 'leeway_process_up{job="leeway", instance="c2", role="catalog", name="m1"}', values: 1x20}
      - {series: 'leeway_cluster_problems{job="leeway", instance="c1"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname, name) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LeewayCoordinatorSeesProblems"}', value: 1}

  - name: no coordinator is ready
    interval: 1m
    input_series:
      - {series: 'leeway_healthy{job="leeway", instance="c1"}', values: 0x20}
      - {series: 'up{job="leeway", instance="c2"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, name) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LeewayNoCoordinatorReady"}', value: 1}
          - {labels: '{alertname="LeewayCoordinatorNotReady"}', value: 1}
          - {labels: '{alertname="LeewayCoordinatorNotScraped"}', value: 1}

  - name: a key and an Alertmanager need attention
    interval: 1m
    input_series:
      - {series: 'leeway_healthy{job="leeway", instance="c1"}', values: 1x20}
      - {series: 'leeway_key_expiry_timestamp_seconds{job="leeway", instance="c1", key="zone_key"}', values: 2505600x20}
      - {series: 'leeway_alertmanager_up{job="leeway", instance="c1"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, name) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="LeewayKeyExpiresSoon"}', value: 1}
          - {labels: '{alertname="LeewayAlertmanagerUnreachable"}', value: 1}

  - name: sources and queries need attention
    interval: 1m
    input_series:
      - {series: 'leeway_healthy{job="leeway", instance="c1"}', values: 1x20}
      - {series: 'leeway_queries{job="leeway", instance="c1", status="bounded"}', values: 9x20}
      - {series: 'leeway_queries{job="leeway", instance="c1", status="widened"}', values: 1x20}
      - {series: 'leeway_usable_queries{job="leeway", instance="c1"}', values: 9x20}
      - {series: 'leeway_sources{job="leeway", instance="c1"}', values: 1000x20}
      - {series: 'leeway_silent_sources{job="leeway", instance="c1"}', values: 30x20}
      - {series: 'leeway_held_back_retirements{job="leeway", instance="c1"}', values: 1x20}
      - {series: 'leeway_out_of_range_values{job="leeway", instance="c1"}', values: 1x20}
      - {series: 'leeway_query_memory_used_bytes{job="leeway", instance="c1"}', values: 90x20}
      - {series: 'leeway_query_memory_capacity_bytes{job="leeway", instance="c1"}', values: 100x20}
      - {series: 'leeway_suspended_queries{job="leeway", instance="c1"}', values: 1x20}
      - {series: 'leeway_headroom_ratio{job="leeway", instance="c1"}', values: 0.1x20}
      - {series: 'leeway_shed_queries{job="leeway", instance="c1", rank="unwatched"}', values: 9x20}
      - {series: 'leeway_budget_used{job="leeway", instance="c1", budget="search_steps"}', values: 90x20}
      - {series: 'leeway_budget_limit{job="leeway", instance="c1", budget="search_steps"}', values: 100x20}
    promql_expr_test:
      - expr: count by (alertname, name) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="LeewayQueriesNotUsable"}', value: 1}
          - {labels: '{alertname="LeewayManySourcesSilent"}', value: 1}
          - {labels: '{alertname="LeewayRetirementsHeldBack"}', value: 1}
          - {labels: '{alertname="LeewayValuesOutOfRange"}', value: 1}
          - {labels: '{alertname="LeewayQueryMemoryNearlyFull"}', value: 1}
          - {labels: '{alertname="LeewayQueriesSuspended"}', value: 1}
          - {labels: '{alertname="LeewayHeadroomLow"}', value: 1}
          - {labels: '{alertname="LeewayQueriesShed"}', value: 1}
          - {labels: '{alertname="LeewayBudgetNearlyUsed"}', value: 1}
