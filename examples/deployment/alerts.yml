# Prometheus alerting rules. docs/operations.md has the action for each alert.
groups:
  - name: guildhall
    rules:
      - alert: ProcessDown
        # A role without targets has no series, which would also silence every alert on its metrics.
        expr: >-
          up{job="guildhall"} == 0
          or absent(up{job="guildhall", role="ledger"})
          or absent(up{job="guildhall", role="orchestrator"})
          or absent(up{job="guildhall", role="worker"})
          or absent(up{job="guildhall", role="api"})
        for: 1m
      - alert: NoCommits
        # The counter has no series while all orchestrators are down.
        expr: >-
          (sum(rate(guildhall_committed_steps_total[2m])) or vector(0)) == 0
          unless max(guildhall_ledger_converged) == 1
        for: 3m
      - alert: MemberStopped
        # A change of epoch resets both gauges for a moment.
        expr: max(max_over_time(guildhall_stopped_members[2m])) > 0
        for: 10m
      - alert: TaskStopped
        expr: max(max_over_time(guildhall_stopped_tasks[2m])) > 0
        for: 10m
      - alert: RepeatedFailover
        expr: sum(increase(guildhall_epochs_total[10m])) > 10
      - alert: ReplicaBehind
        expr: scalar(max(guildhall_ledger_model_version)) - guildhall_ledger_model_version > 1000
        for: 5m
      - alert: RepairPending
        expr: guildhall_ledger_pending_repairs > 0
        for: 1h
      - alert: StorageAlmostFull
        expr: guildhall_ledger_seconds_until_full < 86400
        for: 10m
      - alert: ApiUnavailable
        expr: >-
          sum by (process) (rate(guildhall_api_request_seconds_count{status="503"}[2m])) > 0
          or absent(up{job="guildhall", role="api"} == 1)
        for: 3m
      - alert: CertificateExpiring
        expr: guildhall_certificate_expiry_timestamp_seconds - time() < 60 * 86400
      - alert: NodeCertificateExpiring
        expr: >-
          min(guildhall_node_certificate_expiry_timestamp_seconds
          or guildhall_worker_agent_certificate_expiry_timestamp_seconds) - time() < 60 * 86400
