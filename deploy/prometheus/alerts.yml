# For one cluster. docs/runbooks.md says what to do about each alert.
groups:
  - name: shardwitness-cluster
    rules:
      # The margins of 'shardwitness status'. Those of saved entries leave out three liars, and the four that a rebuild needs.
      - record: shardwitness:writable_beyond_seven:servers
        expr: |
          (count(shardwitness_server_state{state="starting"} == 0
                 and on (instance) shardwitness_server_disk_full == 0
                 unless on (instance) shardwitness_server_writable == 0) or vector(0)) - 7
      # The servers' own figure allows for cut links. The count bounds it, so that one liar cannot raise it further.
      - record: shardwitness:write_margin:servers
        expr: |
          max(shardwitness_server_write_margin) < shardwitness:writable_beyond_seven:servers
            or shardwitness:writable_beyond_seven:servers
      - record: shardwitness:saved_margin:servers
        expr: |
          (count(shardwitness_server_state{state="ready"} == 1
                 and on (instance) shardwitness_server_disk_full == 0
                 unless on (instance) shardwitness_server_holds_all == 0
                 unless on (instance) shardwitness_server_unverified_bytes > 0
                 unless on (instance) shardwitness_server_unsettled_streams > 0) or vector(0)) - 7
      - record: shardwitness:saved_margin_at_best:servers
        expr: 3 - (count(shardwitness_server_lacking == 1) or vector(0))

      - alert: ShardWitnessWritesStopped
        expr: shardwitness:write_margin:servers < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Fewer than seven servers take writes, so nothing is being saved.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      - alert: ShardWitnessNoWriteMargin
        expr: shardwitness:write_margin:servers == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Only seven servers take writes. One more failure stops them.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      - alert: ShardWitnessSavedAtRisk
        expr: shardwitness:saved_margin_at_best:servers < 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Four servers or more lack entries, so three liars could make a rebuild lose them.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      - alert: ShardWitnessSavedUnconfirmed
        expr: shardwitness:saved_margin:servers < 0 and shardwitness:saved_margin_at_best:servers >= 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Fewer than seven servers are confirmed to hold all saved entries, so wipe no disk.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      - alert: ShardWitnessManyServersOutOfMargin
        expr: count(max_over_time(shardwitness_server_holds_all[5m]) == 0) > 3
        for: 25m
        labels: {severity: critical}
        annotations:
          summary: For half an hour, four servers or more have not been sure that a rebuild would get all that was saved from them.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      - alert: ShardWitnessSavedEntriesLost
        expr: count(shardwitness_server_lost_runs > 0)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Entries that their host has called saved are on fewer than four servers.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      - alert: ShardWitnessKeepsRestarting
        # Each missed scrape resets the alerts that wait for a state to last.
        expr: changes(process_start_time_seconds{job=~"shardwitness-.+"}[15m]) >= 5
        labels: {severity: warning}
        annotations:
          summary: The program has been restarted five times in 15 minutes.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessClusterFilesDiffer
        expr: min(shardwitness_server_cluster_version) < max(shardwitness_server_cluster_version)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A server has an old cluster file, and may miss a revocation or a legal hold.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      - alert: ShardWitnessSwitchDue
        expr: count(shardwitness_server_awaits_switch == 1) >= 4
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster has not been switched to agreement, so it takes no writes.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      # One alert for the whole fleet, and not one for each of its hosts.
      - alert: ShardWitnessClusterFileBranched
        expr: count by (job) ({__name__=~"shardwitness_(server|relay|emitter)_other_branches"} > 0)
        labels: {severity: critical}
        annotations:
          summary: The authority has signed two branches of the cluster file, so one of them lacks a change.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      - alert: ShardWitnessExpiryOverdue
        # What fewer than four servers hold is a thief's, and no cut can take it.
        expr: count(shardwitness_server_lives_overdue > 0) >= 4
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: Some lives could have been cut 17 days ago. Until the authority signs, the disks only fill.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      - alert: ShardWitnessSavesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(shardwitness_emitter_save_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Over 1% of the fleet's entries take more than 250 ms to be saved.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster
      - alert: ShardWitnessCredentialEnding
        expr: min by (kind, holder) (shardwitness_credential_expires_seconds) < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: A grant or a registrar's delegation ends within 14 days, or has ended.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster

  - name: shardwitness-server
    rules:
      - alert: ShardWitnessServerDown
        expr: up{job="shardwitness-server"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The server does not answer.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessServerBehind
        expr: shardwitness_server_state{state="ready"} == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The server has not caught up for 15 minutes.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessServerOutOfMargin
        expr: max_over_time(shardwitness_server_holds_all[5m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: For 15 minutes the server has not been sure that it holds all that was saved.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessEpochsBeyondRepair
        expr: shardwitness_server_unrepaired_epochs > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The server knows of batches that fewer than four peers will supply.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessOffersRefused
        # Asking for a checkpoint first is routine.
        expr: rate(shardwitness_server_refusals_total{reason!="need-checkpoint"}[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The server keeps refusing what some host sends.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessHostOverAllowance
        # An emitter paces itself, so this is a thief, or the backlog of a long outage.
        expr: shardwitness_server_hosts_over_allowance > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A host writes more than its allowance, and the server is slowing it.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessHostsHeldBack
        expr: shardwitness_server_hosts_held_back > 0
        labels: {severity: critical}
        annotations:
          summary: The disk is nearly full or too slow, so the hosts that write most are held back.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessCallersTurnedAway
        expr: |
          rate(shardwitness_server_callers_turned_away_total[5m]) > 0
            or rate(shardwitness_server_connections_evicted_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The server has more callers than it has open files or memory for.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessDiskDamaged
        # What a start finds is counted before the first scrape, so no increase shows it.
        expr: |
          increase(shardwitness_server_damaged_files_total[30m]) > 0
            or (shardwitness_server_damaged_files_total > 0
                unless on (instance) process_start_time_seconds == last_over_time(process_start_time_seconds[1h] offset 30m))
        labels: {severity: warning}
        annotations:
          summary: Files of the store have been damaged, cut or deleted.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessStoreUnverified
        # A server that is ready is only reading its disks after a boot.
        expr: shardwitness_server_unverified_bytes > 0 unless on (instance) shardwitness_server_state{state="ready"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The remote store does not answer, or files have been changed and are being read again.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessRemoteFails
        expr: shardwitness_server_remote_fails == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The remote store fails to take or to remove objects.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessDataDiskInTrouble
        expr: max_over_time(shardwitness_server_data_disks_in_trouble[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One of the server's disks is away, cannot be written, or is not named.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessDataDisksFilling
        expr: shardwitness_server_data_disks_used_ratio > 0.9
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The server's disks together have under 10% left.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessDiskFull
        expr: shardwitness_server_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: The server refuses writes for lack of room, or its disk hangs.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server
      - alert: ShardWitnessDiskFilling
        expr: |
          shardwitness_server_disk_free_bytes / shardwitness_server_disk_size_bytes < 0.15
            or predict_linear(shardwitness_server_disk_free_bytes[6h], 24 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The disk has under 15% left, or will be full within a day.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server

  - name: shardwitness-relay
    rules:
      - alert: ShardWitnessRelayDown
        expr: up{job="shardwitness-relay"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A relay does not answer. Its hosts have moved to the others.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-relay
      - alert: ShardWitnessRelayCutOff
        expr: shardwitness_relay_servers_connected < 7
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A relay reaches fewer than seven servers, so nothing is saved through it.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-relay
      - alert: ShardWitnessRelayOverloaded
        expr: rate(shardwitness_relay_requests_turned_away_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A relay keeps turning requests away for lack of memory.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-relay

  - name: shardwitness-emitter
    rules:
      - alert: ShardWitnessEmitterDown
        expr: up{job="shardwitness-emitter"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The emitter does not answer. An intruder's first step looks like this.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessEmitterNotReady
        expr: max_over_time(shardwitness_ready[1m]) == 0 and on (job, instance) up{job="shardwitness-emitter"}
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The emitter runs, but does not read or save all that its host logs.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessEntriesUnsaved
        expr: shardwitness_emitter_oldest_unsaved_seconds > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Entries have waited over 30 s, and so far exist only on their host.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessNotEnrolled
        # The emitter tries its old enrollment again every minute, and the gauge is 0 meanwhile.
        expr: max_over_time(shardwitness_emitter_awaits_enrollment[2m]) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The emitter waits for an enrollment, and records nothing.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessSpoolFilling
        expr: shardwitness_emitter_spool_bytes / shardwitness_emitter_spool_limit_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The spool is over 80% full. When it is full, entries are refused.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessHostSlowed
        expr: max_over_time(shardwitness_emitter_over_allowance[5m]) == 1
        labels: {severity: warning}
        annotations:
          summary: The host is over its allowance, and holds its loudest input back. A flood can be an intruder's cover.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessSpoolDiskFull
        expr: max_over_time(shardwitness_emitter_disk_full[2m]) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The spool's disk is full. Entries are pushed back or refused.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessInputUnreadable
        expr: max_over_time(shardwitness_emitter_inputs_unreadable[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: An input is not being read, so what the host logs there is not being saved.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessEntriesRefused
        # No increase shows what a new process has refused before its first scrape.
        expr: |
          increase(shardwitness_emitter_entries_refused_total[10m]) > 0
            or (shardwitness_emitter_entries_refused_total > 0
                unless on (instance) process_start_time_seconds == last_over_time(process_start_time_seconds[1h] offset 10m))
        labels: {severity: warning}
        annotations:
          summary: The emitter has refused entries. Their number is sealed, and they are not.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessLogCut
        # The second part is for what a new process finds before its first scrape.
        expr: |
          increase(shardwitness_emitter_findings_total{trouble="cut"}[10m]) > 0
            or (shardwitness_emitter_findings_total{trouble="cut"} > 0
                unless on (instance) process_start_time_seconds == last_over_time(process_start_time_seconds[1h] offset 10m))
        labels: {severity: critical}
        annotations:
          summary: A log was emptied, shortened or rewritten.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessLogLost
        expr: |
          increase(shardwitness_emitter_findings_total{trouble="lost"}[10m]) > 0
            or (shardwitness_emitter_findings_total{trouble="lost"} > 0
                unless on (instance) process_start_time_seconds == last_over_time(process_start_time_seconds[1h] offset 10m))
        labels: {severity: warning}
        annotations:
          summary: A log was removed or replaced before it was known to have ended.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host

  - name: shardwitness-watch
    rules:
      - alert: ShardWitnessHostSealedTrouble
        expr: shardwitness_watch_host_event{event="trouble"}
        labels: {severity: critical}
        annotations:
          summary: A host has signed that it had trouble, such as an emptied log.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessHostRestarted
        expr: shardwitness_watch_host_event unless shardwitness_watch_host_event{event="trouble"}
        labels: {severity: warning}
        annotations:
          summary: A host's emitter has started again, after a stop or a crash.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessHostDark
        # A reboot stops a host too, and should page nobody.
        expr: max without (state) (shardwitness_watch_host_troubled unless shardwitness_watch_host_troubled{state="quiet"})
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The servers get nothing of a host that ought to write. An intruder's first step looks like this.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessHostQuiet
        expr: shardwitness_watch_host_troubled{state="quiet"}
        labels: {severity: warning}
        annotations:
          summary: A host's emitter runs, but seals no entries.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessManyHostsTroubled
        expr: shardwitness_watch_troubled_hosts > 1000
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: More hosts need a look than can have an alert of their own.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessWatchBlind
        expr: shardwitness_watch_seeing == 0 or up{job="shardwitness-watch"} == 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The watcher is down or cannot look, so a host could go dark unseen.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host

  - name: shardwitness-tail
    rules:
      - alert: ShardWitnessFeedBehind
        expr: shardwitness_tail_lag_seconds > 120 or up{job="shardwitness-tail"} == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: A feed is down or minutes behind, so its receiver sees nothing of what happens now.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
      - alert: ShardWitnessFeedDamage
        # The later parts are for damage that a feed meets before its first scrape, or the first after a restart.
        expr: |
          increase(shardwitness_tail_damage_total[15m]) > 0
          or (shardwitness_tail_damage_total > 0 unless shardwitness_tail_damage_total offset 15m)
          or (shardwitness_tail_damage_total > 0 and changes(process_start_time_seconds[15m]) > 0)
        labels: {severity: critical}
        annotations:
          summary: A feed has met entries that are lost or tampered with.
          runbook_url: https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host
