# docs/operations/monitoring.md says what to do about each alert. Each cluster is one job, whose name begins with `crank`.
# The 50 ms of CrankCallsSlow is only an example: any bucket's bound will do.
groups:
  - name: crank-nodes
    rules:
      # The other critical alerts read what a live node reports. Looking back a day also catches
      # nodes that have left the list of targets, as pods do.
      - alert: CrankClusterDown
        expr: group by (job) (last_over_time(up{job=~"crank.*"}[1d])) unless on (job) up == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.job }} answers"
          action: "Start its nodes, with their disks. If they run, check the token, the targets and the network of Prometheus."

      - alert: CrankNodeDown
        expr: up{job=~"crank.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          action: "Start it again, with its old disk or an empty one, or let it be healed around. If it never joined or was removed, its log says why."

      - alert: CrankNodeCutOff
        expr: crank_control_nodes_down > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The control plane cannot reach {{ $value }} of the nodes"
          action: "`crank status` names them. If Prometheus still reaches them, look at the network between the nodes."

      - alert: CrankNodeRestarting
        expr: changes(process_start_time_seconds[15m]) > 2 and on (job, instance) crank_node_info
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"
          action: "A node stops by itself when a sync fails or a thread panics. The last line of its log says which."

      - alert: CrankOutage
        expr: crank_control_outage == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "So many nodes are down that none is healed around"
          action: "Mend the zone or the switch. If they will not return, `crank nodes remove` them."

      # The word of the control plane's leader counts. While there is none, its other replicas speak.
      - alert: CrankSiteDown
        expr: crank_site_nodes_up == 0 unless on (job, instance) (crank_control_leads == 0 and on (job) crank_control_leads == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node of site {{ $labels.site }} answers"
          action: "Unless it is back within minutes, do as `crank sites list` says."

      - alert: CrankSiteNeeded
        expr: crank_site_needed == 1 unless on (job, instance) (crank_control_leads == 0 and on (job) crank_control_leads == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The cluster could not lose site {{ $labels.site }} now"
          action: "`crank sites list` says why. Bring back the nodes and links of the other sites, or give them room or the same settings."

      - alert: CrankDiskShort
        expr: crank_node_disk_short == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is short of room, and refuses input"
          action: "Free some, or drain it."

      - alert: CrankMemoryShort
        expr: crank_node_memory_short > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is short of memory, and its kernels refuse to grow"
          action: "Give it more memory, or add nodes to take some of its replicas."

      - alert: CrankDrainStuck
        expr: crank_node_replicas > 0 and changes(crank_node_replicas[15m]) == 0 and crank_node_draining == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is draining, and still has {{ $value }} replicas"
          action: "Add a node that is up and does not hold those kernels already."

      - alert: CrankCertificateNotRenewed
        expr: crank_certificate_expires_seconds < crank_certificate_lifetime_seconds / 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} is past half its life"
          action: "Start a seed, with `authority.key` beside its join secret. If `ca.pem` itself expires, make a new authority."

  - name: crank-kernels
    rules:
      - alert: CrankReplicaHalted
        expr: crank_replica_halted == 1
        labels: {severity: critical}
        annotations:
          summary: "Kernel {{ $labels.kernel }} has halted on {{ $labels.instance }}"
          action: "Keep its evidence, then do as `crank status` says: `crank repair`, unless the kernel was reopened without it."

      - alert: CrankReplicaCatchingUp
        expr: crank_replica_serving + crank_replica_halted + crank_replica_shut == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Kernel {{ $labels.kernel }} is still catching up on {{ $labels.instance }}"
          action: "`crank status` says for whom it waits."

      - alert: CrankKernelShut
        expr: max by (job, kernel) (crank_replica_shut) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Kernel {{ $labels.kernel }} is shut: confirmed requests may exist only on lost disks"
          action: "Bring one back if you can. Otherwise `crank recover --plan` says what may be lost."

      - alert: CrankKernelLeaderless
        expr: max by (job, kernel) (crank_replica_leads) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Kernel {{ $labels.kernel }} has no leader, and refuses input"
          action: "Bring its nodes back. Only a majority can change its members."

      - alert: CrankKernelUnseen
        expr: max by (job) (crank_map_kernels) + 1 - count by (job) (count by (job, kernel) (crank_replica_leads)) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No replica at all answers for {{ $value }} of the kernels"
          action: "`crank status` names them and their nodes. Bring those back."

      # Calls that wait for such a kernel are answered 202, and count as neither slow nor turned away.
      - alert: CrankStreamStuck
        expr: max by (job) (crank_replica_stuck_streams) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A kernel takes no messages from another, so calls that need both do not end"
          action: "`crank status` names both, and says why."

      - alert: CrankKernelMoving
        expr: max by (job, kernel) (crank_replica_moving) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Kernel {{ $labels.kernel }} has been moving for long"
          action: "Read the newcomer's reason in `crank status`. Draining it sends the replica elsewhere."

      - alert: CrankKernelMisfit
        expr: max by (job, kernel) (crank_replica_misfit) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Kernel {{ $labels.kernel }} waits to have its replicas"
          action: "Add a node that is up and does not hold that kernel already."

      - alert: CrankControlPlaneDown
        expr: max by (job) (crank_control_leads) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The control plane has no leader"
          action: "Requests are served, but nothing heals, joins or moves, and no token can be revoked. Bring its nodes back."

      - alert: CrankArchiveStalled
        expr: min by (job, kernel) (crank_archive_lag_seconds) > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The history of kernel {{ $labels.kernel }} does not reach the shared store"
          action: "A restore would lack its latest requests, and disks fill. Look for `cannot archive` in the log of its leader."

      - alert: CrankArchiveFailing
        expr: sum by (job) (rate(crank_archive_failures_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The shared store is down, or refuses"
          action: "Nothing is lost, but disks fill. `cannot archive` in a log says why."

      - alert: CrankArchiveDamaged
        expr: sum by (job) (increase(crank_archive_damage_total[1d])) > 0
        labels: {severity: critical}
        annotations:
          summary: "The shared store has lost history"
          action: "`store_damaged` in a log names the file. Put it back from an export or an earlier version."

      - alert: CrankRulesOutdated
        expr: max by (job) (crank_rules_outdated) == 1
        labels: {severity: warning}
        annotations:
          summary: "An upgrade is not finished, so the kernels still have the bugs of their old rules"
          action: "Upgrade every node, and then run the `crank rules` command that `crank status` gives."

  - name: crank-requests
    rules:
      - alert: CrankCallsSlow
        expr: |
          sum by (job) (rate(crank_request_duration_seconds_bucket{kind="call", le="0.05"}[5m]))
          / sum by (job) (rate(crank_request_duration_seconds_count{kind="call"}[5m])) < 0.99
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than one call in a hundred takes over 50 ms"
          action: "See which stage has grown, in crank_stage_duration_seconds."

      - alert: CrankRequestsTurnedAway
        expr: |
          sum by (job) (rate(crank_requests_total{outcome=~"refused|unknown"}[5m]))
          / sum by (job) (rate(crank_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than one request in a hundred is refused, or left in doubt"
          action: "crank_answers_total says with which status, and `crank top` whether a vat is to blame."

      - alert: CrankRequestStalled
        expr: |
          max by (job) (crank_replica_stalled_tasks) > 0
          or sum by (job) (increase(crank_requests_total{outcome="stalled"}[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A request has failed midway, and waits for an operator"
          action: "`crank incidents` lists it."
