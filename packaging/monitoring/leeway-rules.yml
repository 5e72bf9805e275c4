# Prometheus rules for Leeway itself. Scrape every coordinator's /metrics with job_name: leeway.
# All coordinators report on the whole cluster, so most rules take one value from among them.
groups:
  - name: leeway
    rules:
      - alert: LeewayNoCoordinatorReady
        expr: absent(leeway_healthy == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator can serve clients. Run `leeway status`.

      - alert: LeewayCoordinatorNotScraped
        expr: up{job="leeway"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape coordinator {{ $labels.instance }}.

      - alert: LeewayCoordinatorNotReady
        expr: leeway_healthy == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Coordinator {{ $labels.instance }} is unhealthy, or has been left drained.

      - alert: LeewayCatalogMemberDown
        expr: max by (job, name) (leeway_process_up{role="catalog"}) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Catalog member {{ $labels.name }} is down. Restart no other member until it is back.

      - alert: LeewayProcessDown
        expr: max by (job, role, name) (leeway_process_up{role!="catalog"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.role }} {{ $labels.name }} is down.

      # What only some coordinators see, such as a broken link between two of them.
      - alert: LeewayCoordinatorSeesProblems
        expr: leeway_cluster_problems > 0 unless on (job) max by (job, role, name) (leeway_process_up) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Coordinator {{ $labels.instance }} finds problems. Run `leeway status` against it.

      - alert: LeewayKeyExpiresSoon
        expr: min by (job, role, zone, key) (leeway_key_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A {{ $labels.role }}'s {{ $labels.key }} expires in under 30 days. Run `leeway keys rotate`.

      - alert: LeewayAlertmanagerUnreachable
        expr: leeway_alertmanager_up == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Coordinator {{ $labels.instance }} cannot send alerts to {{ $labels.alertmanager }}.

      - alert: LeewayQueriesNotUsable
        expr: min by (job) (sum without (status) (leeway_queries) - leeway_usable_queries) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} queries have no answer to act on."

      - alert: LeewayManySourcesSilent
        expr: min by (job) (leeway_silent_sources / leeway_sources) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 2% of the sources are silent. Run `leeway source list --silent`.

      - alert: LeewayRetirementsHeldBack
        expr: max by (job) (leeway_held_back_retirements) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Too many sources are silent to be retired automatically.

      - alert: LeewayValuesOutOfRange
        expr: max by (job) (leeway_out_of_range_values) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A metric's declared range is too narrow to be assumed of silent servers.

      - alert: LeewayHeadroomLow
        expr: min by (job) (avg_over_time(leeway_headroom_ratio[5m])) < 0.3
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A coordinator has under 30% of headroom, so a failover may shed queries.

      - alert: LeewayQueriesShed
        expr: max by (job) (sum without (rank) (leeway_shed_queries)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The coordinators are overloaded, and shed {{ $value }} queries."

      - alert: LeewayBudgetNearlyUsed
        expr: max by (job, budget) (leeway_budget_used{budget!="memory_bytes"} / leeway_budget_limit) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Queries use over 80% of the budget {{ $labels.budget }}."

      - alert: LeewayQueryMemoryNearlyFull
        expr: max by (job) (leeway_query_memory_used_bytes / leeway_query_memory_capacity_bytes) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Queries use over 80% of the memory that is set aside for them.

      - alert: LeewayQueriesSuspended
        expr: max by (job) (leeway_suspended_queries) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} queries are not answered, for lack of memory or time."
