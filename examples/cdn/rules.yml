# A CDN's usual alerts. The windows and waits are short so that testing/prometheus/cdn.py can run them. Use minutes in production.
groups:
  - name: cdn
    rules:
      - alert: ExporterDown
        expr: up == 0
        for: 10s
        annotations: { summary: "{{ $labels.job }} on {{ $labels.instance }} cannot be read" }
      - alert: CacheServerDown
        expr: haproxy_server_status{state="DOWN"} == 1
        annotations: { summary: "{{ $labels.server }} of {{ $labels.proxy }} is down on {{ $labels.instance }}" }
      - alert: NoCacheLeft
        expr: haproxy_backend_active_servers{proxy="cache"} == 0
        annotations: { summary: "{{ $labels.instance }} has no cache to send requests to" }
      - alert: ManyErrors
        expr: |
          sum by (site) (rate(haproxy_frontend_http_responses_total{proxy="edge", code="5xx"}[10s]))
            / sum by (site) (rate(haproxy_frontend_http_responses_total{proxy="edge"}[10s])) > 0.1
        annotations: { summary: "Over a tenth of the requests in {{ $labels.site }} fail" }
      - alert: VarnishDown
        expr: varnish_up == 0
        annotations: { summary: "The counters of Varnish on {{ $labels.instance }} cannot be read" }
      - alert: OriginSick
        expr: varnish_backend_up == 0
        annotations: { summary: "{{ $labels.instance }} finds {{ $labels.backend }} sick" }
      - alert: SessionsNearTheLimit
        expr: haproxy_frontend_current_sessions / haproxy_frontend_limit_sessions > 0.9
        annotations: { summary: "{{ $labels.proxy }} on {{ $labels.instance }} is nearly full" }
      - alert: CacheDropsSessions
        expr: increase(varnish_main_sessions{type="dropped"}[10s]) > 0
        annotations: { summary: "Varnish on {{ $labels.instance }} has too few threads" }
