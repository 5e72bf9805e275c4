# Rules that read their own past, with windows short enough for a test. windows.py loads them into Leeway and Prometheus.
groups:
  - name: ratios
    interval: 2s
    rules:
      - record: site:requests:rate
        expr: sum by (site) (rate(requests_total[6s]))
      - record: site:errors:ratio
        expr: sum by (site) (rate(requests_total{code="500"}[6s])) / site:requests:rate

  # An alert waits until the trouble has lasted, outlasts it, and has a lower threshold once it has fired.
  - name: latched
    interval: 2s
    rules:
      - record: site:fired_lately
        expr: sum by (alertname, site) (sum_over_time(ALERTS{alertstate="firing", site=~".+"}[20s]))
      - record: site:firing
        expr: count by (alertname, site) (ALERTS{alertstate="firing"})
      - record: site:errors:limit
        expr: |
          0.05 + 0 * count by (site) (site:fired_lately{alertname="SiteErrors"})
          or 0.15 + 0 * site:requests:rate
      - record: site:busy
        expr: min_over_time(site:requests:rate[6s]) > 1 and count_over_time(site:requests:rate[6s]) > 1
      - record: site:busy_lately
        expr: count_over_time(site:busy[20s])
      - alert: SiteErrors
        expr: |
          (max_over_time(min_over_time(site:errors:ratio[6s])[10s:2s]) > site:errors:limit)
          and site:busy_lately
        labels: {severity: warning}
        annotations: {summary: "Requests are failing in {{ $labels.site }}"}

  # An error budget is the mean of a recorded ratio, and burns when a short and a long window both say so.
  - name: budget
    interval: 2s
    rules:
      - record: shop:errors:ratio_short
        expr: sum(rate(requests_total{code="500"}[6s])) / sum(rate(requests_total[6s]))
        labels: {service: shop, window: short}
      - record: shop:errors:ratio_period
        expr: |
          sum_over_time(shop:errors:ratio_short{service="shop"}[20s])
          / ignoring (window) count_over_time(shop:errors:ratio_short{service="shop"}[20s])
        labels: {window: period}
      - record: shop:budget:ratio
        expr: vector(1 - 0.97)
        labels: {service: shop}
      - record: shop:budget_left:ratio
        expr: 1 - shop:errors:ratio_period / on (service) group_left shop:budget:ratio
      - alert: BudgetSpent
        expr: shop:budget_left:ratio < 0
        annotations: {summary: "The {{ $labels.service }} has spent its budget"}
      - alert: BudgetBurning
        expr: shop:errors:ratio_short > 0.075 and ignoring (window) shop:errors:ratio_period > 0.075
        labels: {severity: page}
      - alert: TrafficFell
        expr: sum(rate(requests_total[6s])) < 0.5 * max_over_time(sum(rate(requests_total[6s]))[20s:4s])
