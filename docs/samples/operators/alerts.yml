# Prometheus rules for nodes scraped under the job name `lanternfold`. The sections named are in docs/upgrading.md and docs/machines.md.
# The limits are those of `lanternfold doctor`, which says what to do.
groups:
  - name: lanternfold
    rules:
      - alert: NodeDown
        expr: up{job="lanternfold"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is down. If for good, see 'Replace a machine'." }
      - alert: FewSpareFailures
        expr: min(lanternfold_spare_failures) <= 2 and max(lanternfold_servers_out) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The library can lose only {{ $value }} more servers. Restart nothing." }
      - alert: NodeBlocked
        expr: lanternfold_blocked == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} needs its operator. Its /ready page says why." }
      - alert: NodeNotCatchingUp
        expr: lanternfold_ready == 0 or lanternfold_lag_snapshots > 100
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is not keeping up. Check its disk and its network." }
      - alert: NodeUnreached
        # Servers and relays ask one another for their status all the time.
        expr: >
          lanternfold_scan_card_bytes unless on (instance)
            rate(lanternfold_request_seconds_count{request="GetStatus"}[5m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The server {{ $labels.instance }} runs, but nobody calls it. Check its firewall and its address." }
      - alert: ServerSlow
        # Only if more relays say so than say otherwise.
        expr: avg by (share) (lanternfold_server_slow) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The server of share {{ $labels.share }} is far later than most. `lanternfold doctor` says what to check." }
      - alert: ClockWrong
        expr: abs(lanternfold_clock_offset_seconds) > 30
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The clock of {{ $labels.instance }} is {{ $value }} s from most servers'." }
      - alert: DiskNearlyFull
        expr: lanternfold_disk_free_bytes < lanternfold_disk_size_bytes / 10 and lanternfold_disk_free_bytes < 10 * 2^30
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has only {{ $value | humanize1024 }}B of disk left." }
      - alert: CertificateEndsSoon
        expr: lanternfold_certificate_seconds_left > 0 < 14 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The certificate of {{ $labels.instance }} ends in {{ $value | humanizeDuration }}." }
      - alert: CertificateExpired
        expr: lanternfold_certificate_seconds_left <= 0
        labels: { severity: page }
        annotations: { summary: "Pages cannot use {{ $labels.instance }}. Renew its certificate." }
      - alert: ProviderUnreachable
        expr: lanternfold_provider_unreachable == 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot get the sign-in provider's keys. Its log says why." }
      - alert: BuildDiffers
        expr: lanternfold_build_differs == 1
        for: 1d
        labels: { severity: ticket }
        annotations: { summary: "Most servers run another build than {{ $labels.instance }}. See 'Upgrade'." }
      - alert: CongestionControlRefused
        expr: lanternfold_congestion_control_refused == 1
        labels: { severity: ticket }
        annotations: { summary: "Distant readers wait longer for {{ $labels.instance }}. `lanternfold doctor` says what to set." }
      - alert: SealingKeyTooOld
        expr: lanternfold_sealing_key_age_seconds > 7300
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} holds a key that it should have erased. Restart it." }
      - alert: TextIndexBehind
        expr: lanternfold_text_index_lag_seconds > 3600
        labels: { severity: ticket }
        annotations: { summary: "A write has waited {{ $value | humanizeDuration }} to be indexed. Is `lanternfold index --follow` running?" }
      - alert: BackupOld
        expr: time() - quantile(0.5, lanternfold_last_backup_timestamp_seconds > 0) > 2 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The last backup is {{ $value | humanizeDuration }} old. Tell the tenant." }
      - alert: WorkersOut
        expr: lanternfold_workers_serving < lanternfold_workers
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Some workers of {{ $labels.instance }} do not serve. `lanternfold worker list` shows which." }
      - alert: ArchiveNearlyFull
        expr: lanternfold_archive_percent >= 80 < 100
        labels: { severity: ticket }
        annotations: { summary: "Earlier versions take {{ $value }}% of their room. The tenant should raise restore_gigabytes." }
      - alert: ArchiveFull
        expr: lanternfold_archive_percent >= 100
        labels: { severity: page }
        annotations: { summary: "Nothing can be deleted or replaced. `lanternfold doctor` says what the tenant must do." }
      - alert: ServerLies
        expr: lanternfold_lying_servers > 0
        labels: { severity: page }
        annotations: { summary: "A relay has left out a server that answers wrongly. `lanternfold status` names it." }
      - alert: CardFailing
        expr: increase(lanternfold_scan_card_faults_total[30m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "The processor of {{ $labels.instance }} had to scan for its graphics card. Its log says why." }
      - alert: HistoryForked
        expr: lanternfold_refusals_total{reason="fork"} > 0
        labels: { severity: page }
        annotations: { summary: "Two snapshots have one number. Stop the librarians, and check that they share one register." }
      - alert: RetrievalsSlow
        expr: >
          histogram_quantile(0.99,
            sum by (instance, le) (rate(lanternfold_request_seconds_bucket{request=~"Ask|Retrieve"}[5m]))) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "One in a hundred waits over half a second at {{ $labels.instance }}." }
      - alert: Overloaded
        expr: sum by (instance) (rate(lanternfold_refusals_total{reason="busy"}[5m])) > 0.1
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} turns work away. See the capacity guide." }
      - alert: RosterNotSpreading
        expr: lanternfold_roster_version < scalar(max(lanternfold_roster_version))
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has an old roster, and may let in people who were revoked." }
