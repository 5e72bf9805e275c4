# These are rules of the usual kinds, which rules.py loads into both Leeway and Prometheus.
groups:
  - name: recorded
    rules:
      - record: instance:memory_used:ratio
        expr: 1 - node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes
      - record: instance:cpus:count
        expr: count without (cpu, mode) (node_cpu_seconds_total{mode="idle"})
      - record: site_code:requests:rate30s
        expr: sum by (site, code) (rate(requests_total[30s]))
        labels: {service: shop}

  - name: hosts
    interval: 1s
    rules:
      - alert: Watchdog
        expr: vector(1)
        labels: {severity: none}

      - alert: TargetDown
        expr: up == 0
        for: 10s
        labels: &critical {severity: critical}
        annotations:
          summary: "{{ $labels.job | title }} on {{ $labels.instance }} in {{ $labels.site }} is down"

      - alert: NoNodeExporter
        expr: absent(up{job="node"})
        for: 10s

      - alert: MemoryFull
        expr: instance:memory_used:ratio > 0.999
        for: 0m

      - alert: Overloaded
        expr: node_load1 / instance:cpus:count > 1000
        for: 15s

      - alert: StolenCpu
        expr: avg by (instance) (rate(node_cpu_seconds_total{mode="steal"}[5m])) * 100 > 500
        for: 0m

      - alert: RaidDegraded  # No server has this metric.
        expr: node_md_disks{state="failed"} > 0

      - alert: VolumeFull
        expr: 1 - volume_free_bytes / volume_size_bytes > 0.8
        for: 5s
        keep_firing_for: 15s
        labels: {severity: warning, team: "{{ $labels.site }}-storage"}
        annotations:
          summary: '{{ $labels.volume }} is {{ $value | printf "%.1f" }} full'

      - alert: VolumeFull
        expr: |
          (volume_free_bytes / volume_size_bytes < 0.15)
            * on (instance) group_left (nodename) node_uname_info
        labels: *critical

      - alert: VolumeFilling
        expr: predict_linear(volume_size_bytes[10m], 3600) < 0
        for: 10s

      - alert: VolumeNotBackedUp
        expr: volume_size_bytes unless volume_backed_up
        for: 5s
        annotations:
          summary: "{{ $labels.volume }}{{ if gt $value 1e6 }}, which is large,{{ end }} has no backup"

      - alert: SiteShortOfSpace
        expr: min without (instance, volume) (volume_free_bytes) < 2e8
        for: 5s

  - name: services
    rules:
      - alert: NginxDown
        expr: nginx_up == 0
        for: 5s
        labels: *critical

      - alert: ManyErrors
        expr: >
          sum by (cluster, service, site) (site_code:requests:rate30s{code=~"5.."})
          / sum by (cluster, service, site) (site_code:requests:rate30s) > 0.05
        for: 10s
        labels: *critical
        annotations:
          summary: "{{ $labels.service }} fails in {{ $labels.site | toUpper }}"

      - alert: SlowRequests
        expr: histogram_quantile(0.9, rate(request_seconds_bucket{site="lon"}[30s])) > 0.5
        for: 5s
