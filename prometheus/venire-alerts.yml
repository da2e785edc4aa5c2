# Alert rules for the gateways' /metrics. Scrape all the gateways of one network in one job whose
# name starts with "venire". See docs/monitoring.md.
groups:
  - name: venire
    rules:
      - alert: VenireNoAnswers
        expr: |
          max by (job) (venire_answers_available) == 0
          or max by (job) (up{job=~"venire.*"}) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No gateway can certify requests.

      - alert: VenireRoleBelowMinimum
        expr: max by (job, role) (venire_role_healthy_members - venire_role_required_members) < 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The role {{ $labels.role }} has a margin of {{ $value }} at every gateway."

      # The second condition exempts a role that has only one member.
      - alert: VenireNoMargin
        expr: |
          max by (job, role) (venire_role_healthy_members - (venire_role_required_members > 0)) == 0
          and min by (job, role) (venire_member_healthy) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "One more failure among the {{ $labels.role }} stops all answers."

      - alert: VenireMemberFaulty
        expr: count by (job, role, member) (venire_member_healthy == 0)
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} is at fault, as seen by {{ $value }} of the gateways."

      - alert: VenireFewNodes
        expr: |
          min by (job, role) (
            venire_role_margin_low
            and (venire_role_healthy_members >= venire_role_required_members)
          ) == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The role {{ $labels.role }} is within 10% or one member of its minimum."

      # A gateway that catches up counts past outcomes, so this takes the lowest rate among the
      # gateways that were ready throughout.
      - alert: VenireRequestsRefused
        expr: |
          min by (job) (
            rate(venire_refused_total[2m])
            / (rate(venire_refused_total[2m]) + rate(venire_certified_total[2m]))
            and min_over_time(venire_gateway_ready[2m]) == 1
          ) > 0.01
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the outcomes are refusals."

      - alert: VenireRequestsRejected
        expr: |
          rate(venire_gateway_rejections_total[2m]) / (
            rate(venire_gateway_rejections_total[2m])
            + ignoring (status) group_left rate(venire_gateway_requests_total[2m])
          ) > 0.05
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests get HTTP {{ $labels.status }}."

      - alert: VenireSlowAnswers
        expr: |
          histogram_quantile(0.99, sum by (job, le) (
            rate(venire_gateway_stage_duration_seconds_bucket{stage="total"}[2m])
          )) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The 99th percentile of latency is above 1 s.

      # A deployment's certificates all expire on the same day, which stops the network.
      - alert: VenireCertificateExpiring
        expr: min by (job, member) (venire_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The TLS certificate of {{ $labels.member }} expires in {{ $value | humanizeDuration }}."

      - alert: VenireCertificateExpiryImminent
        expr: min by (job, member) (venire_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "The TLS certificate of {{ $labels.member }} expires in {{ $value | humanizeDuration }}."

      # All replicas grow alike, so their disks fill at about the same time.
      - alert: VenireDiskFilling
        expr: min by (job, member) (venire_disk_full_in_seconds) < 14 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.member }} will be full in {{ $value | humanizeDuration }}."

      - alert: VenireDiskAlmostFull
        expr: min by (job, member) (venire_disk_full_in_seconds) < 3 * 86400
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.member }} will be full in {{ $value | humanizeDuration }}."

      # A signer normally keeps 12,288 rounds at most. This is 80 minutes of the peak.
      - alert: VenireRoundsNotArchived
        expr: venire_signed_round - (venire_first_round > 1) > 500000 unless venire_first_round <= venire_pruned_round + 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is still backfilling, or cannot drop rounds that a gateway lacks."

      - alert: VenireScrapeFailing
        expr: up{job=~"venire.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
