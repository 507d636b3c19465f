# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: eight servers, then one dies, then another restarts
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_state{instance="0",state="starting"}', values: '0x9 stale'}
      - {series: 'shardwitness_server_disk_full{instance="0"}', values: '0x29'}
      - {series: 'shardwitness_server_state{instance="1",state="starting"}', values: '0x19 1x9'}
      - {series: 'shardwitness_server_disk_full{instance="1"}', values: '0x29'}
      - {series: 'shardwitness_server_state{instance="2",state="starting"}', values: '0x29'}
      - {series: 'shardwitness_server_disk_full{instance="2"}', values: '0x29'}
      - {series: 'shardwitness_server_state{instance="3",state="starting"}', values: '0x29'}
      - {series: 'shardwitness_server_disk_full{instance="3"}', values: '0x29'}
      - {series: 'shardwitness_server_state{instance="4",state="starting"}', values: '0x29'}
      - {series: 'shardwitness_server_disk_full{instance="4"}', values: '0x29'}
      - {series: 'shardwitness_server_state{instance="5",state="starting"}', values: '0x29'}
      - {series: 'shardwitness_server_disk_full{instance="5"}', values: '0x29'}
      - {series: 'shardwitness_server_state{instance="6",state="starting"}', values: '0x29'}
      - {series: 'shardwitness_server_disk_full{instance="6"}', values: '0x29'}
      - {series: 'shardwitness_server_state{instance="7",state="starting"}', values: '0x29'}
      - {series: 'shardwitness_server_disk_full{instance="7"}', values: '0x29'}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardWitnessNoWriteMargin}
      - eval_time: 13m
        alertname: ShardWitnessNoWriteMargin
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Only seven servers take writes. One more failure stops them.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}
      - {eval_time: 19m, alertname: ShardWitnessWritesStopped}
      - eval_time: 22m
        alertname: ShardWitnessWritesStopped
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Fewer than seven servers take writes, so nothing is being saved.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}

  - name: seven servers are up, and then one of them hears too few echoes or holds its hosts back
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_state{instance="0",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="1",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="2",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="3",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="4",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="5",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="6",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="0"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="1"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="2"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="3"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="4"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="5"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="6"}', values: '0x19'}
      - {series: 'shardwitness_server_writable{instance="0"}', values: '1x9 0x9'}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardWitnessWritesStopped}
      - eval_time: 12m
        alertname: ShardWitnessWritesStopped
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Fewer than seven servers take writes, so nothing is being saved.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}

  - name: the servers are upgraded, and the switch comes only after 25 hours
    interval: 4m
    input_series:
      - {series: 'shardwitness_server_awaits_switch{instance="0"}', values: '1x375 0x9'}
      - {series: 'shardwitness_server_awaits_switch{instance="1"}', values: '1x375 0x9'}
      - {series: 'shardwitness_server_awaits_switch{instance="2"}', values: '1x375 0x9'}
      - {series: 'shardwitness_server_awaits_switch{instance="3"}', values: '1x375 0x9'}
      - {series: 'shardwitness_server_awaits_switch{instance="4"}', values: '1x375 0x9'}
      - {series: 'shardwitness_server_awaits_switch{instance="5"}', values: '1x375 0x9'}
      - {series: 'shardwitness_server_awaits_switch{instance="6"}', values: '1x375 0x9'}
    alert_rule_test:
      - eval_time: 10m
        alertname: ShardWitnessSwitchDue
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The cluster has not been switched to agreement, so it takes no writes.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}
      - {eval_time: 1520m, alertname: ShardWitnessSwitchDue}

  - name: seven are ready, then a disk fills
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_state{instance="0",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="0"}', values: '0x9 1x9'}
      - {series: 'shardwitness_server_state{instance="1",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="1"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="2",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="2"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="3",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="3"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="4",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="4"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="5",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="5"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="6",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="6"}', values: '0x19'}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardWitnessSavedUnconfirmed}
      - {eval_time: 13m, alertname: ShardWitnessSavedAtRisk}
      - {eval_time: 9m, alertname: ShardWitnessDiskFull}
      - eval_time: 13m
        alertname: ShardWitnessSavedUnconfirmed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Fewer than seven servers are confirmed to hold all saved entries, so wipe no disk.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}
      - eval_time: 10m
        alertname: ShardWitnessDiskFull
        exp_alerts:
          - exp_labels: {severity: critical, instance: "0"}
            exp_annotations: {summary: "The server refuses writes for lack of room, or its disk hangs.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}

  - name: seven are ready, then one may lack something that was saved
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_unsettled_streams{instance="0"}', values: '0x9 1x9'}
      - {series: 'shardwitness_server_state{instance="0",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="0"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="1",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="1"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="2",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="2"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="3",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="3"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="4",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="4"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="5",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="5"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="6",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="6"}', values: '0x19'}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardWitnessSavedUnconfirmed}
      - {eval_time: 13m, alertname: ShardWitnessSavedAtRisk}
      - eval_time: 13m
        alertname: ShardWitnessSavedUnconfirmed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Fewer than seven servers are confirmed to hold all saved entries, so wipe no disk.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}

  - name: three servers can fetch nothing and cannot tell what they lack, and then a fourth
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_holds_all{instance="0"}', values: '0x80'}
      - {series: 'shardwitness_server_holds_all{instance="1"}', values: '0x80'}
      - {series: 'shardwitness_server_holds_all{instance="2"}', values: '0x80'}
      - {series: 'shardwitness_server_holds_all{instance="3"}', values: '1x39 0x40'}
    alert_rule_test:
      - {eval_time: 60m, alertname: ShardWitnessManyServersOutOfMargin}
      - eval_time: 72m
        alertname: ShardWitnessManyServersOutOfMargin
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "For half an hour, four servers or more have not been sure that a rebuild would get all that was saved from them.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}

  - name: three servers lack entries, and then a fourth
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_lacking{instance="0"}', values: '1x19'}
      - {series: 'shardwitness_server_lacking{instance="1"}', values: '1x19'}
      - {series: 'shardwitness_server_lacking{instance="2"}', values: '1x19'}
      - {series: 'shardwitness_server_lacking{instance="3"}', values: '0x9 1x9'}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardWitnessSavedAtRisk}
      - {eval_time: 13m, alertname: ShardWitnessSavedUnconfirmed}
      - eval_time: 13m
        alertname: ShardWitnessSavedAtRisk
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Four servers or more lack entries, so three liars could make a rebuild lose them.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}

  - name: seven are ready, then one reads its disks after a boot
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_unverified_bytes{instance="0"}', values: '0x9 4096x9'}
      - {series: 'shardwitness_server_state{instance="0",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="0"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="1",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="1"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="2",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="2"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="3",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="3"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="4",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="4"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="5",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="5"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="6",state="ready"}', values: '1x19'}
      - {series: 'shardwitness_server_disk_full{instance="6"}', values: '0x19'}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardWitnessSavedUnconfirmed}
      - {eval_time: 18m, alertname: ShardWitnessSavedAtRisk}
      - {eval_time: 18m, alertname: ShardWitnessStoreUnverified}
      - eval_time: 18m
        alertname: ShardWitnessSavedUnconfirmed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Fewer than seven servers are confirmed to hold all saved entries, so wipe no disk.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}

  - name: no server answers at all
    interval: 1m
    input_series:
      - {series: 'up{job="shardwitness-server",instance="0"}', values: '0x9'}
    alert_rule_test:
      - {eval_time: 1m, alertname: ShardWitnessServerDown}
      - eval_time: 3m
        alertname: ShardWitnessServerDown
        exp_alerts:
          - exp_labels: {severity: warning, job: shardwitness-server, instance: "0"}
            exp_annotations: {summary: "The server does not answer.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}
      - eval_time: 3m
        alertname: ShardWitnessWritesStopped
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Fewer than seven servers take writes, so nothing is being saved.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}

  - name: a short stall passes, and a long one does not
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_state{instance="0",state="ready"}', values: '0x9 1x29'}
      - {series: 'shardwitness_server_state{instance="1",state="ready"}', values: '0x39'}
      - {series: 'shardwitness_server_unrepaired_epochs{instance="1"}', values: '2x39'}
      - {series: 'shardwitness_server_cluster_version{instance="0"}', values: '1x9 2x29'}
      - {series: 'shardwitness_server_cluster_version{instance="1"}', values: '1x39'}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardWitnessServerBehind}
      - eval_time: 20m
        alertname: ShardWitnessServerBehind
        exp_alerts:
          - exp_labels: {severity: warning, instance: "1", state: ready}
            exp_annotations: {summary: "The server has not caught up for 15 minutes.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}
      - {eval_time: 20m, alertname: ShardWitnessEpochsBeyondRepair}
      - eval_time: 35m
        alertname: ShardWitnessEpochsBeyondRepair
        exp_alerts:
          - exp_labels: {severity: warning, instance: "1"}
            exp_annotations: {summary: "The server knows of batches that fewer than four peers will supply.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}
      - {eval_time: 12m, alertname: ShardWitnessClusterFilesDiffer}
      - eval_time: 20m
        alertname: ShardWitnessClusterFilesDiffer
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A server has an old cluster file, and may miss a revocation or a legal hold.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}

  - name: another branch of the cluster file is shown, and then joined
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_other_branches{job="shardwitness-server",instance="0"}', values: '0x4 1x9 0x9'}
      - {series: 'shardwitness_emitter_other_branches{job="shardwitness-emitter",instance="web-1"}', values: '0x9 1x9 0x4'}
      - {series: 'shardwitness_emitter_other_branches{job="shardwitness-emitter",instance="web-2"}', values: '0x9 2x9 0x4'}
    alert_rule_test:
      - {eval_time: 4m, alertname: ShardWitnessClusterFileBranched}
      - eval_time: 6m
        alertname: ShardWitnessClusterFileBranched
        exp_alerts:
          - exp_labels: {severity: critical, job: shardwitness-server}
            exp_annotations: {summary: "The authority has signed two branches of the cluster file, so one of them lacks a change.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}
      - eval_time: 17m
        alertname: ShardWitnessClusterFileBranched
        exp_alerts:
          - exp_labels: {severity: critical, job: shardwitness-emitter}
            exp_annotations: {summary: "The authority has signed two branches of the cluster file, so one of them lacks a change.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}
      - {eval_time: 22m, alertname: ShardWitnessClusterFileBranched}

  - name: lives are overdue on three servers, then on a fourth, and then they are cut
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_lives_overdue{instance="0"}', values: '1x399'}
      - {series: 'shardwitness_server_lives_overdue{instance="1"}', values: '1x399'}
      - {series: 'shardwitness_server_lives_overdue{instance="2"}', values: '1x399'}
      - {series: 'shardwitness_server_lives_overdue{instance="3"}', values: '0x179 40000x179 0x39'}
    alert_rule_test:
      - {eval_time: 170m, alertname: ShardWitnessExpiryOverdue}
      - {eval_time: 290m, alertname: ShardWitnessExpiryOverdue}
      - eval_time: 310m
        alertname: ShardWitnessExpiryOverdue
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Some lives could have been cut 17 days ago. Until the authority signs, the disks only fill.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}
      - {eval_time: 370m, alertname: ShardWitnessExpiryOverdue}

  - name: a disk that is nearly full
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_disk_free_bytes{instance="0"}', values: '140x60'}
      - {series: 'shardwitness_server_disk_size_bytes{instance="0"}', values: '1000x60'}
      - {series: 'shardwitness_server_disk_free_bytes{instance="1"}', values: '160x60'}
      - {series: 'shardwitness_server_disk_size_bytes{instance="1"}', values: '1000x60'}
    alert_rule_test:
      - eval_time: 40m
        alertname: ShardWitnessDiskFilling
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0"}
            exp_annotations: {summary: "The disk has under 15% left, or will be full within a day.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}

  - name: a disk that fills fast
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_disk_free_bytes{instance="0"}', values: '900-1x60'}
      - {series: 'shardwitness_server_disk_free_bytes{instance="1"}', values: '900-0.1x60'}
    alert_rule_test:
      - eval_time: 40m
        alertname: ShardWitnessDiskFilling
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0"}
            exp_annotations: {summary: "The disk has under 15% left, or will be full within a day.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}

  - name: an emitter is cut off from the servers, fills its spool, and dies
    interval: 1m
    input_series:
      - {series: 'shardwitness_emitter_oldest_unsaved_seconds{instance="web"}', values: '0.1x4 60+60x24'}
      - {series: 'shardwitness_emitter_spool_bytes{instance="web"}', values: '0x4 10+10x9 100x14'}
      - {series: 'shardwitness_emitter_spool_limit_bytes{instance="web"}', values: '100x29'}
      - {series: 'shardwitness_emitter_entries_refused_total{instance="web"}', values: '7x14 8+50x14'}
      - {series: 'process_start_time_seconds{instance="web"}', values: '1x29'}
      - {series: 'up{job="shardwitness-emitter",instance="web"}', values: '1x29 0x9'}
    alert_rule_test:
      - {eval_time: 4m, alertname: ShardWitnessEntriesUnsaved}
      - eval_time: 7m
        alertname: ShardWitnessEntriesUnsaved
        exp_alerts:
          - exp_labels: {severity: critical, instance: web}
            exp_annotations: {summary: "Entries have waited over 30 s, and so far exist only on their host.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - {eval_time: 12m, alertname: ShardWitnessSpoolFilling}
      - eval_time: 20m
        alertname: ShardWitnessSpoolFilling
        exp_alerts:
          - exp_labels: {severity: warning, instance: web}
            exp_annotations: {summary: "The spool is over 80% full. When it is full, entries are refused.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - {eval_time: 14m, alertname: ShardWitnessEntriesRefused}
      - eval_time: 16m
        alertname: ShardWitnessEntriesRefused
        exp_alerts:
          - exp_labels: {severity: warning, instance: web}
            exp_annotations: {summary: "The emitter has refused entries. Their number is sealed, and they are not.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - {eval_time: 29m, alertname: ShardWitnessEmitterDown}
      - eval_time: 36m
        alertname: ShardWitnessEmitterDown
        exp_alerts:
          - exp_labels: {severity: warning, job: shardwitness-emitter, instance: web}
            exp_annotations: {summary: "The emitter does not answer. An intruder's first step looks like this.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}

  - name: an input is unreadable for a moment, and later stays so
    interval: 1m
    input_series:
      - {series: 'shardwitness_emitter_inputs_unreadable{instance="web"}', values: '0x4 1 0x9 1x14'}
    alert_rule_test:
      - {eval_time: 7m, alertname: ShardWitnessInputUnreadable}
      - {eval_time: 9m, alertname: ShardWitnessInputUnreadable}
      - eval_time: 20m
        alertname: ShardWitnessInputUnreadable
        exp_alerts:
          - exp_labels: {severity: critical, instance: web}
            exp_annotations: {summary: "An input is not being read, so what the host logs there is not being saved.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}

  - name: a host is flooded for a minute, and later its disk fills
    interval: 1m
    input_series:
      - {series: 'shardwitness_emitter_over_allowance{instance="web"}', values: '0x4 1 0x24'}
      - {series: 'shardwitness_emitter_disk_full{instance="web"}', values: '0x4 1 0x9 1x14'}
    alert_rule_test:
      - {eval_time: 4m, alertname: ShardWitnessHostSlowed}
      - eval_time: 7m
        alertname: ShardWitnessHostSlowed
        exp_alerts:
          - exp_labels: {severity: warning, instance: web}
            exp_annotations: {summary: "The host is over its allowance, and holds its loudest input back. A flood can be an intruder's cover.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - {eval_time: 12m, alertname: ShardWitnessHostSlowed}
      - {eval_time: 12m, alertname: ShardWitnessSpoolDiskFull}
      - eval_time: 23m
        alertname: ShardWitnessSpoolDiskFull
        exp_alerts:
          - exp_labels: {severity: warning, instance: web}
            exp_annotations: {summary: "The spool's disk is full. Entries are pushed back or refused.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}

  - name: a server refuses offers, and has a damaged disk
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_refusals_total{instance="0",reason="rival"}', values: '0+5x70'}
      - {series: 'shardwitness_server_refusals_total{instance="0",reason="need-checkpoint"}', values: '0+5x70'}
      - {series: 'shardwitness_server_refusals_total{instance="0",reason="later"}', values: '0x5 90x64'}
      - {series: 'shardwitness_server_damaged_files_total{instance="0"}', values: '0x20 2x49'}
      - {series: 'shardwitness_server_damaged_files_total{instance="1"}', values: '0x2 2x67'}
      - {series: 'process_start_time_seconds{instance="1"}', values: '1x70'}
    alert_rule_test:
      - eval_time: 22m
        alertname: ShardWitnessOffersRefused
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0", reason: rival}
            exp_annotations: {summary: "The server keeps refusing what some host sends.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}
      - eval_time: 35m
        alertname: ShardWitnessDiskDamaged
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0"}
            exp_annotations: {summary: "Files of the store have been damaged, cut or deleted.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}

  - name: servers find damage as they start, and an emitter refuses entries as it starts
    interval: 1m
    input_series:
      # The first was down for 40 minutes. The second had found as much before its restart. The third missed some scrapes.
      - {series: 'shardwitness_server_damaged_files_total{instance="0"}', values: '0x20 _x39 1x50'}
      - {series: 'process_start_time_seconds{instance="0"}', values: '1x20 _x39 3600x50'}
      - {series: 'shardwitness_server_damaged_files_total{instance="1"}', values: '1x110'}
      - {series: 'process_start_time_seconds{instance="1"}', values: '1x59 3600x50'}
      - {series: 'shardwitness_server_damaged_files_total{instance="2"}', values: '1x20 _x20 1x70'}
      - {series: 'process_start_time_seconds{instance="2"}', values: '1x20 _x20 1x70'}
      - {series: 'shardwitness_emitter_entries_refused_total{instance="web"}', values: '_x60 5x50'}
      - {series: 'process_start_time_seconds{instance="web"}', values: '_x60 3600x50'}
    alert_rule_test:
      - {eval_time: 59m, alertname: ShardWitnessDiskDamaged}
      - eval_time: 65m
        alertname: ShardWitnessDiskDamaged
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0"}
            exp_annotations: {summary: "Files of the store have been damaged, cut or deleted.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}
          - exp_labels: {severity: warning, instance: "1"}
            exp_annotations: {summary: "Files of the store have been damaged, cut or deleted.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}
      - {eval_time: 95m, alertname: ShardWitnessDiskDamaged}
      - eval_time: 65m
        alertname: ShardWitnessEntriesRefused
        exp_alerts:
          - exp_labels: {severity: warning, instance: web}
            exp_annotations: {summary: "The emitter has refused entries. Their number is sealed, and they are not.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - {eval_time: 75m, alertname: ShardWitnessEntriesRefused}

  - name: a server cannot vouch for what it has stored
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_unverified_bytes{instance="0"}', values: '0x2 4096x10'}
      - {series: 'shardwitness_server_unverified_bytes{instance="1"}', values: '0x8 4096x4'}
    alert_rule_test:
      - eval_time: 10m
        alertname: ShardWitnessStoreUnverified
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0"}
            exp_annotations: {summary: "The remote store does not answer, or files have been changed and are being read again.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}

  - name: one server loses a disk and fills the others, and another's disk hangs for a moment
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_data_disks_in_trouble{instance="0"}', values: '1x40'}
      - {series: 'shardwitness_server_data_disks_in_trouble{instance="1"}', values: '0x38 1 0'}
      - {series: 'shardwitness_server_data_disks_used_ratio{instance="0"}', values: '0.92x40'}
      - {series: 'shardwitness_server_data_disks_used_ratio{instance="1"}', values: '0.88x40'}
    alert_rule_test:
      - eval_time: 40m
        alertname: ShardWitnessDataDiskInTrouble
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0"}
            exp_annotations: {summary: "One of the server's disks is away, cannot be written, or is not named.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}
      - eval_time: 40m
        alertname: ShardWitnessDataDisksFilling
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0"}
            exp_annotations: {summary: "The server's disks together have under 10% left.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}

  - name: a remote store fails for good, and another for a moment
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_remote_fails{instance="0"}', values: '1x20'}
      - {series: 'shardwitness_server_remote_fails{instance="1"}', values: '0x15 1x5'}
    alert_rule_test:
      - eval_time: 20m
        alertname: ShardWitnessRemoteFails
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0"}
            exp_annotations: {summary: "The remote store fails to take or to remove objects.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}

  - name: a server slows one host, holds others back, and runs short of connections
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_hosts_over_allowance{instance="0"}', values: '0x5 1x20'}
      - {series: 'shardwitness_server_hosts_over_allowance{instance="1"}', values: '0x18 1 0x6'}
      - {series: 'shardwitness_server_hosts_held_back{instance="0"}', values: '0x19 3x6'}
      - {series: 'shardwitness_server_hosts_held_back{instance="1"}', values: '0x26'}
      - {series: 'shardwitness_server_callers_turned_away_total{instance="0"}', values: '0+9x26'}
      - {series: 'shardwitness_server_connections_evicted_total{instance="0"}', values: '0+900x26'}
      - {series: 'shardwitness_server_connections_evicted_total{instance="1"}', values: '0x17 40x8'}
    alert_rule_test:
      - eval_time: 20m
        alertname: ShardWitnessHostOverAllowance
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0"}
            exp_annotations: {summary: "A host writes more than its allowance, and the server is slowing it.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}
      - eval_time: 20m
        alertname: ShardWitnessHostsHeldBack
        exp_alerts:
          - exp_labels: {severity: critical, instance: "0"}
            exp_annotations: {summary: "The disk is nearly full or too slow, so the hosts that write most are held back.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}
      - eval_time: 20m
        alertname: ShardWitnessCallersTurnedAway
        exp_alerts:
          - exp_labels: {severity: warning, instance: "0"}
            exp_annotations: {summary: "The server has more callers than it has open files or memory for.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}

  - name: one relay is down, one is cut off and one is overloaded
    interval: 1m
    input_series:
      - {series: 'up{job="shardwitness-relay", instance="a"}', values: '1x10 0x15'}
      - {series: 'up{job="shardwitness-relay", instance="b"}', values: '1x18 0 1x6'}
      - {series: 'shardwitness_relay_servers_connected{instance="b"}', values: '10x15 6x10'}
      - {series: 'shardwitness_relay_servers_connected{instance="c"}', values: '7x26'}
      - {series: 'shardwitness_relay_requests_turned_away_total{instance="b"}', values: '0x17 40x8'}
      - {series: 'shardwitness_relay_requests_turned_away_total{instance="c"}', values: '0+9x26'}
    alert_rule_test:
      - eval_time: 20m
        alertname: ShardWitnessRelayDown
        exp_alerts:
          - exp_labels: {severity: warning, job: shardwitness-relay, instance: a}
            exp_annotations: {summary: "A relay does not answer. Its hosts have moved to the others.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-relay"}
      - eval_time: 20m
        alertname: ShardWitnessRelayCutOff
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "A relay reaches fewer than seven servers, so nothing is saved through it.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-relay"}
      - eval_time: 20m
        alertname: ShardWitnessRelayOverloaded
        exp_alerts:
          - exp_labels: {severity: warning, instance: c}
            exp_annotations: {summary: "A relay keeps turning requests away for lack of memory.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-relay"}

  - name: a feed is restarted, and meets as much damage as before
    interval: 1m
    input_series:
      - {series: 'shardwitness_tail_damage_total{instance="a"}', values: '1x60'}
      - {series: 'process_start_time_seconds{instance="a"}', values: '0x29 1800x30'}
    alert_rule_test:
      - eval_time: 35m
        alertname: ShardWitnessFeedDamage
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "A feed has met entries that are lost or tampered with.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - {eval_time: 25m, alertname: ShardWitnessFeedDamage, exp_alerts: []}
      - {eval_time: 50m, alertname: ShardWitnessFeedDamage, exp_alerts: []}

  - name: one feed falls behind, one is down, and one meets damage
    interval: 1m
    input_series:
      - {series: 'shardwitness_tail_lag_seconds{instance="a"}', values: '2+60x10'}
      - {series: 'shardwitness_tail_lag_seconds{instance="c"}', values: '2x10'}
      - {series: 'up{job="shardwitness-tail", instance="b"}', values: '0x10'}
      - {series: 'shardwitness_tail_damage_total{instance="a"}', values: '0x10'}
      - {series: 'shardwitness_tail_damage_total{instance="c"}', values: '0x5 1x5'}
    alert_rule_test:
      - eval_time: 10m
        alertname: ShardWitnessFeedBehind
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "A feed is down or minutes behind, so its receiver sees nothing of what happens now.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
          - exp_labels: {severity: warning, job: shardwitness-tail, instance: b}
            exp_annotations: {summary: "A feed is down or minutes behind, so its receiver sees nothing of what happens now.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - eval_time: 10m
        alertname: ShardWitnessFeedDamage
        exp_alerts:
          - exp_labels: {severity: critical, instance: c}
            exp_annotations: {summary: "A feed has met entries that are lost or tampered with.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}

  - name: one host reboots, one goes dark and one is quiet, and then the watcher is cut off
    interval: 1m
    input_series:
      - {series: 'shardwitness_watch_host_troubled{host="a", state="stopped"}', values: '_x8 1 1 1 stale'}
      - {series: 'shardwitness_watch_host_troubled{host="b", state="silent"}', values: '_x5 1 1 1 1 stale'}
      - {series: 'shardwitness_watch_host_troubled{host="b", state="stopped"}', values: '_x9 1x10'}
      - {series: 'shardwitness_watch_host_troubled{host="c", state="quiet"}', values: '1x20'}
      - {series: 'shardwitness_watch_troubled_hosts', values: '3x10 1001x10'}
      - {series: 'shardwitness_watch_seeing{instance="v"}', values: '1x15 0x5'}
      - {series: 'up{job="shardwitness-watch", instance="w"}', values: '1x15 0x5'}
    alert_rule_test:
      - eval_time: 10m
        alertname: ShardWitnessHostDark
        exp_alerts:
          - exp_labels: {severity: critical, host: b}
            exp_annotations: {summary: "The servers get nothing of a host that ought to write. An intruder's first step looks like this.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - eval_time: 10m
        alertname: ShardWitnessHostQuiet
        exp_alerts:
          - exp_labels: {severity: warning, host: c, state: quiet}
            exp_annotations: {summary: "A host's emitter runs, but seals no entries.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - eval_time: 20m
        alertname: ShardWitnessManyHostsTroubled
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "More hosts need a look than can have an alert of their own.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - eval_time: 20m
        alertname: ShardWitnessWatchBlind
        exp_alerts:
          - exp_labels: {severity: critical, instance: v}
            exp_annotations: {summary: "The watcher is down or cannot look, so a host could go dark unseen.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
          - exp_labels: {severity: critical, job: shardwitness-watch, instance: w}
            exp_annotations: {summary: "The watcher is down or cannot look, so a host could go dark unseen.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}

  - name: ten servers can write, and then cut links stop them, and saved entries are lost
    interval: 1m
    input_series:
      - {series: 'shardwitness_server_state{instance="0",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="0"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="1",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="1"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="2",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="2"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="3",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="3"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="4",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="4"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="5",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="5"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="6",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="6"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="7",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="7"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="8",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="8"}', values: '0x19'}
      - {series: 'shardwitness_server_state{instance="9",state="starting"}', values: '0x19'}
      - {series: 'shardwitness_server_disk_full{instance="9"}', values: '0x19'}
      - {series: 'shardwitness_server_write_margin{instance="0"}', values: '-1x19'}
      - {series: 'shardwitness_server_write_margin{instance="9"}', values: '2x9 -1x9'}
      - {series: 'shardwitness_server_lost_runs{instance="9"}', values: '0x9 1x9'}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardWitnessWritesStopped}
      - {eval_time: 9m, alertname: ShardWitnessSavedEntriesLost}
      - eval_time: 12m
        alertname: ShardWitnessWritesStopped
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Fewer than seven servers take writes, so nothing is being saved.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}
      - eval_time: 13m
        alertname: ShardWitnessSavedEntriesLost
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Entries that their host has called saved are on fewer than four servers.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}

  - name: an emitter waits for an enrollment, and tries the old one again
    interval: 30s
    input_series:
      - {series: 'shardwitness_emitter_awaits_enrollment{instance="web"}', values: '1x5 0 1x9'}
    alert_rule_test:
      - {eval_time: 4m, alertname: ShardWitnessNotEnrolled}
      - eval_time: 6m
        alertname: ShardWitnessNotEnrolled
        exp_alerts:
          - exp_labels: {severity: critical, instance: web}
            exp_annotations: {summary: "The emitter waits for an enrollment, and records nothing.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}

  - name: one server restarts once, and another again and again, so that it misses scrapes
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{job="shardwitness-server",instance="0"}', values: '1x5 2x14'}
      - {series: 'shardwitness_server_holds_all{instance="0"}', values: '1x5 0 1x13'}
      - {series: 'process_start_time_seconds{job="shardwitness-server",instance="9"}', values: '1+1x4 stale 7+1x4 stale 13+1x8'}
      - {series: 'shardwitness_server_holds_all{instance="9"}', values: '1 0x3 stale 0x4 stale 0x8'}
    alert_rule_test:
      - {eval_time: 3m, alertname: ShardWitnessKeepsRestarting}
      - eval_time: 11m
        alertname: ShardWitnessKeepsRestarting
        exp_alerts:
          - exp_labels: {severity: warning, job: shardwitness-server, instance: "9"}
            exp_annotations: {summary: "The program has been restarted five times in 15 minutes.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}
      - {eval_time: 11m, alertname: ShardWitnessServerOutOfMargin}
      - eval_time: 17m
        alertname: ShardWitnessServerOutOfMargin
        exp_alerts:
          - exp_labels: {severity: warning, instance: "9"}
            exp_annotations: {summary: "For 15 minutes the server has not been sure that it holds all that was saved.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-server"}

  - name: an emitter waits for an enrollment, while a server is being refilled
    interval: 1m
    input_series:
      - {series: 'up{job="shardwitness-emitter",instance="web-1"}', values: '1x19'}
      - {series: 'shardwitness_ready{job="shardwitness-emitter",instance="web-1"}', values: '0 1x8 0x9'}
      - {series: 'up{job="shardwitness-server",instance="0"}', values: '1x19'}
      - {series: 'shardwitness_ready{job="shardwitness-server",instance="0"}', values: '0x19'}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardWitnessEmitterNotReady}
      - eval_time: 15m
        alertname: ShardWitnessEmitterNotReady
        exp_alerts:
          - exp_labels: {severity: critical, job: shardwitness-emitter, instance: web-1}
            exp_annotations: {summary: "The emitter runs, but does not read or save all that its host logs.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}

  - name: logs are wiped, one of them during a stop, and the watcher sees it too
    interval: 1m
    input_series:
      - {series: 'process_start_time_seconds{instance="web-1"}', values: '1x40'}
      - {series: 'shardwitness_emitter_findings_total{instance="web-1",trouble="cut"}', values: '0x14 1x25'}
      - {series: 'shardwitness_emitter_findings_total{instance="web-1",trouble="lost"}', values: '0x40'}
      - {series: 'process_start_time_seconds{instance="web-2"}', values: '1x14 900x25'}
      - {series: 'shardwitness_emitter_findings_total{instance="web-2",trouble="lost"}', values: '1x40'}
      - {series: 'shardwitness_watch_host_event{host="web-1",event="trouble"}', values: '_x15 1x14 stale'}
      - {series: 'shardwitness_watch_host_event{host="web-2",event="crashed"}', values: '_x15 1x14 stale'}
    alert_rule_test:
      - {eval_time: 14m, alertname: ShardWitnessLogCut}
      - {eval_time: 14m, alertname: ShardWitnessLogLost}
      - eval_time: 16m
        alertname: ShardWitnessLogCut
        exp_alerts:
          - exp_labels: {severity: critical, instance: web-1, trouble: cut}
            exp_annotations: {summary: "A log was emptied, shortened or rewritten.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - eval_time: 16m
        alertname: ShardWitnessLogLost
        exp_alerts:
          - exp_labels: {severity: warning, instance: web-2, trouble: lost}
            exp_annotations: {summary: "A log was removed or replaced before it was known to have ended.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - eval_time: 16m
        alertname: ShardWitnessHostSealedTrouble
        exp_alerts:
          - exp_labels: {severity: critical, host: web-1, event: trouble}
            exp_annotations: {summary: "A host has signed that it had trouble, such as an emptied log.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - eval_time: 16m
        alertname: ShardWitnessHostRestarted
        exp_alerts:
          - exp_labels: {severity: warning, host: web-2, event: crashed}
            exp_annotations: {summary: "A host's emitter has started again, after a stop or a crash.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#a-host"}
      - {eval_time: 35m, alertname: ShardWitnessLogCut}
      - {eval_time: 35m, alertname: ShardWitnessHostSealedTrouble}

  - name: saves become slow, and a delegation runs out
    interval: 1m
    input_series:
      - {series: 'shardwitness_emitter_save_seconds_bucket{instance="web-1",le="0.25"}', values: '0+995x19 19885+980x20'}
      - {series: 'shardwitness_emitter_save_seconds_bucket{instance="web-1",le="0.5"}', values: '0+1000x40'}
      - {series: 'shardwitness_emitter_save_seconds_bucket{instance="web-1",le="+Inf"}', values: '0+1000x40'}
      - {series: 'shardwitness_credential_expires_seconds{instance="0",kind="delegation",holder="provisioning"}', values: '1210800-60x40'}
      - {series: 'shardwitness_credential_expires_seconds{instance="1",kind="delegation",holder="provisioning"}', values: '1210800-60x40'}
      - {series: 'shardwitness_credential_expires_seconds{instance="w",kind="grant",holder="watcher"}', values: '9000000-60x40'}
    alert_rule_test:
      - {eval_time: 19m, alertname: ShardWitnessSavesSlow}
      - {eval_time: 19m, alertname: ShardWitnessCredentialEnding}
      - eval_time: 38m
        alertname: ShardWitnessSavesSlow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Over 1% of the fleet's entries take more than 250 ms to be saved.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}
      - eval_time: 22m
        alertname: ShardWitnessCredentialEnding
        exp_alerts:
          - exp_labels: {severity: warning, kind: delegation, holder: provisioning}
            exp_annotations: {summary: "A grant or a registrar's delegation ends within 14 days, or has ended.", runbook_url: "https://github.com/shardwitness/shardwitness/blob/main/docs/runbooks.md#the-cluster"}
