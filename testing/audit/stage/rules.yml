groups:
  - name: living
    rules:
      - alert: PageSilent
        expr: leeway_source_up{rack="living"} == 0
        for: 3s
      - alert: PageTarget
        expr: up{rack="living"} == 0
        for: 3s
      - record: deepest
        expr: max by (instance) (depth{rack="living"})
      - alert: PageDeep
        expr: deepest > 500
        for: 5s
      - record: rates
        expr: sum by (instance) (rate(work_total{rack="living"}[60s]))
      - record: heard
        expr: min by (instance) (leeway_source_up{rack="living"})
