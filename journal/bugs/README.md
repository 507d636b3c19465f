<!-- Written by `make index` from the files in journal/. Edit those. -->

# Bugs

One file for each: how it showed, its cause, the fix and its cost, and its test. [early-bugs.md](../early-bugs.md) has the earlier ones.

| Open, in whole or in part | |
|---|---|
| [audit-and-rebuild-differ-before-a-grant.md](audit-and-rebuild-differ-before-a-grant.md) | A host that stopped before a grant's beginning is `open` to a rebuild, and `unbroken` to an audit |
| [backlog-crawls-by-relays.md](backlog-crawls-by-relays.md) | A backlog of small batches drains slowly by relays |
| [backlog-takes-an-emitters-memory.md](backlog-takes-an-emitters-memory.md) | An outage's backlog takes an emitter past its documented memory |
| [busy-host-falls-behind-slow-saves.md](busy-host-falls-behind-slow-saves.md) | A host that writes over 12 MiB in the time of one save falls behind |
| [copied-host-runs-on.md](copied-host-runs-on.md) | A copy of a running host's memory can crowd out, on new disks, what that host saves next |
| [copies-without-a-key-or-finding.md](copies-without-a-key-or-finding.md) | A request without a key can be stored twice |
| [dead-hosts-votes-fill-the-room.md](dead-hosts-votes-fill-the-room.md) | Dead hosts' votes fill the servers' room, and living hosts then fall behind |
| [ended-hold-stops-expiry.md](ended-hold-stops-expiry.md) | A hold that ended before a life began can bring back a week of its expired entries |
| [endless-lists-cost-an-idle-server.md](endless-lists-cost-an-idle-server.md) | Liars who list invented streams without end keep an idle server busy |
| [epoch-dated-ahead-is-unavailable.md](epoch-dated-ahead-is-unavailable.md) | An epoch that two clocks have dated ahead needs a grant that ends later |
| [expired-entry-with-a-later-claim.md](expired-entry-with-a-later-claim.md) | An entry that claims a later time expires, and its window has no finding |
| [false-hosts-take-half-a-relay.md](false-hosts-take-half-a-relay.md) | A stolen registrar's false hosts take half of a relay's places |
| [fast-rotation-reorders-lines.md](fast-rotation-reorders-lines.md) | Under fast rotation and restarts, lines of a pattern come out of order |
| [few-true-clocks-misdate-records.md](few-true-clocks-misdate-records.md) | Records get wrong dates while fewer than five peers tell the true time |
| [first-growth-overshoots-across-the-world.md](first-growth-overshoots-across-the-world.md) | Repair across the world can overfill a busy link when it begins |
| [fleet-misses-its-tail.md](fleet-misses-its-tail.md) | The whole fleet's slowest saves miss their target |
| [flood-within-its-declared-rate.md](flood-within-its-declared-rate.md) | A flood within its declared rate can fill a host's buffer |
| [four-new-keys-leave-a-backlog-unproven.md](four-new-keys-leave-a-backlog-unproven.md) | A relay's backlog cannot be proven once four of its signers have new keys |
| [full-relp-window-has-no-finding.md](full-relp-window-has-no-finding.md) | A RELP client whose window is always full is held back with no finding |
| [grants-grow-slowly-far-apart.md](grants-grow-slowly-far-apart.md) | Repair is slow between sites that are very far apart |
| [held-back-life-is-not-repaired.md](held-back-life-is-not-repaired.md) | A server whose disk is nearly full stays behind on a life that it holds back |
| [hold-that-no-honest-server-keeps.md](hold-that-no-honest-server-keeps.md) | A hold that no honest server keeps does not stop a deletion that is signed already |
| [hung-relays-stop-a-running-host.md](hung-relays-stop-a-running-host.md) | With all relays hung, a running host saved nothing for a minute or more |
| [images-before-a-rekeying.md](images-before-a-rekeying.md) | Images do not open once their servers have been re-keyed |
| [index-tells-of-hosts-outside-a-grant.md](index-tells-of-hosts-outside-a-grant.md) | A grant that covers an indexer can test words on all hosts of its index |
| [input-tests-under-overload.md](input-tests-under-overload.md) | Tests of the inputs fail on an overloaded machine |
| [killed-starts.md](killed-starts.md) | On a disk with no room, a start that is killed while it makes a lost catalogue again begins anew |
| [liars-get-the-time-of-a-large-share.md](liars-get-the-time-of-a-large-share.md) | Liars get the time that a large share needs on a narrow link |
| [liars-slow-a-run-of-few-jobs.md](liars-slow-a-run-of-few-jobs.md) | Liars can take a moment at every host of a run with few jobs |
| [life-between-rekeying-and-publishing.md](life-between-rekeying-and-publishing.md) | A life that ends between a re-keying and its publishing is not cut up to the date |
| [life-number-given-out-again.md](life-number-given-out-again.md) | A restored authority can give a life's number out again |
| [lock-begins-again-at-expiry.md](lock-begins-again-at-expiry.md) | Under Object Lock, each expiry locks the rest of an object anew |
| [lost-bucket-beside-three-faults.md](lost-bucket-beside-three-faults.md) | A server that has lost its bucket waits on while three peers are faulty |
| [lost-disk-silences-an-untouched-window.md](lost-disk-silences-an-untouched-window.md) | A server that has lost a disk does not testify for some windows of which that disk had nothing |
| [lost-keys-are-never-mended.md](lost-keys-are-never-mended.md) | A server that loses its keys stays a fault for all earlier entries |
| [lost-site-loses-an-outages-entries.md](lost-site-loses-an-outages-entries.md) | The loss of the site with four servers loses all that was saved while another site was down |
| [many-holes-cannot-be-matched.md](many-holes-cannot-be-matched.md) | A stream with more holes than a list has stretches cannot be matched |
| [memory-beyond-its-bound.md](memory-beyond-its-bound.md) | Thieves or large messages can take a server or an emitter past its memory bound |
| [no-start-on-a-disk-that-takes-no-change.md](no-start-on-a-disk-that-takes-no-change.md) | An emitter does not start while its disk refuses even to overwrite |
| [old-folder-awaits-what-a-hold-came-after.md](old-folder-awaits-what-a-hold-came-after.md) | A server with an old data folder awaits a held host's entries until the release |
| [old-offer-needs-the-bucket.md](old-offer-needs-the-bucket.md) | While remote stores are down, an offer of an old batch gets no receipt |
| [one-image-stops-the-command.md](one-image-stops-the-command.md) | One forged image crashes, stalls or exhausts the reader of all ten |
| [only-pattern-held-to-a-rate.md](only-pattern-held-to-a-rate.md) | A pattern of several files is held to a rate, although it is the host's only input |
| [paused-holders-outwait-a-rebuild.md](paused-holders-outwait-a-rebuild.md) | A holder that is often paused waits for longer than a rebuild does |
| [planted-bugs-go-unreached.md](planted-bugs-go-unreached.md) | The simulator did not reach five planted bugs |
| [promises-without-a-test.md](promises-without-a-test.md) | Some promises and ordinary faults have never been tested |
| [purge-spoils-the-fleet-for-ever.md](purge-spoils-the-fleet-for-ever.md) | After one purge, no search or audit of the fleet exits with 0 again |
| [purged-bytes-can-stay.md](purged-bytes-can-stay.md) | Some purged or expired bytes stay on a disk or in a bucket |
| [quiet-hold-shows-as-a-version.md](quiet-hold-shows-as-a-version.md) | A quiet hold can show as a cluster file that changes nothing |
| [quiet-hold-unsettles-other-hosts.md](quiet-hold-unsettles-other-hosts.md) | A quiet hold can make servers doubt the expired entries of other hosts |
| [ready-on-an-old-comparison.md](ready-on-an-old-comparison.md) | Among 40,000 hosts, a server says `ready` on a comparison that is older than half a minute |
| [rebuild-waits-for-a-second-account.md](rebuild-waits-for-a-second-account.md) | A rebuild can wait for liars about 40 s longer than it should |
| [relay-cannot-tell-a-host-from-thieves.md](relay-cannot-tell-a-host-from-thieves.md) | A crowded relay turns away the largest batch of a host that looks like the thieves |
| [relays-clocks-slow-repair.md](relays-clocks-slow-repair.md) | Relays that lie about their clocks can slow repair |
| [relays-keep-three-servers-unsettled.md](relays-keep-three-servers-unsettled.md) | Relays that deliver to seven servers keep the others unsettled under load |
| [restart-forgets-a-backlogs-age.md](restart-forgets-a-backlogs-age.md) | A restarted host forgets how old its backlog is, and blames its relays |
| [restart-renews-a-registrars-rate.md](restart-renews-a-registrars-rate.md) | A restart forgets how many lives a registrar has begun |
| [restart-with-many-logs-is-slow.md](restart-with-many-logs-is-slow.md) | A restart takes processor time by the square of the followed logs |
| [returning-servers-stay-behind.md](returning-servers-stay-behind.md) | Under the whole fleet, servers that return do not catch up |
| [rewritten-mapped-log-is-not-read.md](rewritten-mapped-log-is-not-read.md) | A mapped log that is rewritten to the same length in a stop is not always read again |
| [rival-valid-while-the-epoch-after-a-crash-is-awaited.md](rival-valid-while-the-epoch-after-a-crash-is-awaited.md) | A thief's batch is valid while the host's epoch after a crash is awaited |
| [rsyslog-discards-in-a-burst.md](rsyslog-discards-in-a-burst.md) | The documented rsyslog action still lost messages of a burst |
| [server-needs-mending-by-hand.md](server-needs-mending-by-hand.md) | Two faults leave a server in need of mending by hand |
| [servers-must-reach-each-other.md](servers-must-reach-each-other.md) | Nothing is saved while the servers in a host's reach do not reach each other |
| [silent-bucket-fails-a-whole-read.md](silent-bucket-fails-a-whole-read.md) | A bucket that is silent for one object fails a server's whole read |
| [small-cluster-waits-a-round.md](small-cluster-waits-a-round.md) | Behind useless relays, a small cluster's hosts resume half a minute after an outage |
| [starved-servers-save-nothing.md](starved-servers-save-nothing.md) | Servers with 1% of a core save nothing |
| [ten-liars-hold-a-rebuild.md](ten-liars-hold-a-rebuild.md) | Ten liars can hold a rebuild for more than a minute |
| [tests-depend-on-the-machine.md](tests-depend-on-the-machine.md) | Some tests fail on an overloaded machine, and others were eased so that they do not |
| [thiefs-receipts-file-forks.md](thiefs-receipts-file-forks.md) | A thief's receipts file can fork what was saved |
| [untraced-hangs-and-slow-runs.md](untraced-hangs-and-slow-runs.md) | Some hangs and slow runs are not traced |
| [waits-for-arriving-shares-have-no-bound.md](waits-for-arriving-shares-have-no-bound.md) | A rebuild's waits for shares that do arrive have no bound |
| [what-feeds-and-watchers-still-miss.md](what-feeds-and-watchers-still-miss.md) | A shared pipe, a refusing receiver and many holes still cost a feed or a watcher |
| [whole-cuts-stay-for-ever.md](whole-cuts-stay-for-ever.md) | The cuts of lives that have wholly expired are kept for ever |
| [wider-purge-after-a-missed-clearance.md](wider-purge-after-a-missed-clearance.md) | A wider purge after a missed clearance unsettles the servers that have erased |
| [windows-files-are-open-to-others.md](windows-files-are-open-to-others.md) | On Windows, rebuilt entries get the rights of their folder |

| Limits of what can be known | |
|---|---|
| [audit-incomplete-among-holes.md](audit-incomplete-among-holes.md) | A slow save can make a running host `incomplete` while three servers are out |
| [boot-without-a-record.md](boot-without-a-record.md) | A boot whose journal stayed in memory, and that the emitter never saw, leaves no finding |
| [floods-share-a-full-link.md](floods-share-a-full-link.md) | A flood gets a quarter of a link that the other hosts alone would fill |
| [frozen-tail-is-incomplete.md](frozen-tail-is-incomplete.md) | A frozen host's unsaved tail is `incomplete` while a server catches up |
| [images-holder-sets-witnessed-times.md](images-holder-sets-witnessed-times.md) | The holder of images can set any witnessed time |
| [join-revokes-a-current-life.md](join-revokes-a-current-life.md) | A join revokes a host's current life |
| [last-journal-record-uploaded-again.md](last-journal-record-uploaded-again.md) | An upload's last journal records can be repeated without a finding |
| [liars-keep-servers-unsettled.md](liars-keep-servers-unsettled.md) | Three liars and a dead host's unsaved batch keep honest servers unsettled |
| [line-cut-off-unseen.md](line-cut-off-unseen.md) | A line that is cut off before the emitter has seen it leaves no finding |
| [log-moved-in-and-removed-unseen.md](log-moved-in-and-removed-unseen.md) | A log can still come and go between two looks without a finding |
| [long-rival-forks-later-epochs.md](long-rival-forks-later-epochs.md) | A thief's long branch forks what a host saves in later epochs |
| [missed-revocation.md](missed-revocation.md) | Four servers that have missed a revocation still open key shares |
| [needless-loss-after-a-later-flush.md](needless-loss-after-a-later-flush.md) | An unseen flush of the journal in the middle of a boot reports a loss that is none |
| [old-evidence-can-get-a-worse-verdict.md](old-evidence-can-get-a-worse-verdict.md) | Old evidence can get a worse verdict than its signer saw |
| [old-images-look-whole.md](old-images-look-whole.md) | Old images look whole, and the guide puts their keys on the medium for public files |
| [purge-withholds-the-epoch-before-it.md](purge-withholds-the-epoch-before-it.md) | A purge withholds the unmarked epoch before it |
| [refusals-lost-in-a-power-cut.md](refusals-lost-in-a-power-cut.md) | On a full disk, a count of refused entries can still be lost |
| [relp-refusal-repeats-its-neighbours.md](relp-refusal-repeats-its-neighbours.md) | An oversize RELP message doubled those after it |
| [removed-log-written-to-later.md](removed-log-written-to-later.md) | Lines that were added to a removed log after it was closed left later windows intact |
| [retiring-leaves-windows-open.md](retiring-leaves-windows-open.md) | Two rare cases kept a registrar's host `open` |
| [rewritten-lines-are-not-read.md](rewritten-lines-are-not-read.md) | Lines that fit the position of a log that was rewritten during a stop are not read |
| [silent-liars-withhold-after-a-theft.md](silent-liars-withhold-after-a-theft.md) | Silent liars withhold what a host saves after a theft |
| [stale-link-gives-a-finding.md](stale-link-gives-a-finding.md) | A stale link in a pattern can give a needless finding at a start |
| [stop-on-a-full-disk-that-copies.md](stop-on-a-full-disk-that-copies.md) | A stop on a full disk that copies on write called entries accepted that were lost |
| [strays-are-written-apart.md](strays-are-written-apart.md) | A window does not hold the entries that follow a clock which had passed its end |
| [thieves-put-off-larger-batches.md](thieves-put-off-larger-batches.md) | Thieves who filled the waiting room put off honest hosts' batches |
| [unfilled-padding-gives-a-finding.md](unfilled-padding-gives-a-finding.md) | A mapped log can get a needless finding when its writer closes it |
| [unsaved-batch-is-incomplete.md](unsaved-batch-is-incomplete.md) | An unsaved batch makes a rebuild `incomplete` with seven honest servers ready |

| Fixed | |
|---|---|
| [absent-peers-count-as-keepers.md](absent-peers-count-as-keepers.md) | Servers said that they had erased held entries which only one peer kept |
| [acceptance-of-an-idle-epoch-is-dropped.md](acceptance-of-an-idle-epoch-is-dropped.md) | The acceptance of a lost idle epoch is deleted |
| [accepted-end-blinds-the-fleet.md](accepted-end-blinds-the-fleet.md) | One accepted lost end blinds the fleet's commands, and its life never expires |
| [accepted-loss-lets-a-rival-in.md](accepted-loss-lets-a-rival-in.md) | After a loss is accepted, servers agree on a rival of a confirmed entry |
| [accepted-lost-end-is-intact.md](accepted-lost-end-is-intact.md) | A host whose lost end was accepted is called intact |
| [advice-skips-the-recall.md](advice-skips-the-recall.md) | The advice to give up a branch skipped the recall |
| [asking-counts-other-cuts.md](asking-counts-other-cuts.md) | `expire ask` counted other lives than `expire sign` cut |
| [at-risk-after-a-plain-start.md](at-risk-after-a-plain-start.md) | `status` says AT RISK after a plain start |
| [at-risk-and-exit-zero.md](at-risk-and-exit-zero.md) | `status` said that saved entries were at risk, and exited with 0 |
| [audit-calls-a-saved-epoch-inserted.md](audit-calls-a-saved-epoch-inserted.md) | An audit called a saved epoch an insertion |
| [audit-can-still-miss-a-wrong-clock.md](audit-can-still-miss-a-wrong-clock.md) | An audit could still call a period intact whose edge a wrong clock has moved |
| [audit-drops-refusals.md](audit-drops-refusals.md) | An audit that had to rebuild a host left its refusals out of the list |
| [audit-drops-what-its-rebuilds-find.md](audit-drops-what-its-rebuilds-find.md) | An audit dropped some of what its own rebuilds found |
| [audit-hides-its-caveats.md](audit-hides-its-caveats.md) | Under a grant with a beginning, `audit` called held entries deleted |
| [audit-incomplete-under-a-late-grant.md](audit-incomplete-under-a-late-grant.md) | An audit under a grant with a beginning was `incomplete` with ten healthy servers |
| [audit-misses-a-clock-that-never-runs-backwards.md](audit-misses-a-clock-that-never-runs-backwards.md) | An audit did not list a wrong clock that never ran backwards |
| [audit-misses-a-delay-at-the-end.md](audit-misses-a-delay-at-the-end.md) | An audit called a period intact although a full disk held the log back at its end |
| [audit-misses-a-jump-of-the-clock.md](audit-misses-a-jump-of-the-clock.md) | An audit called a period intact although the clock had jumped over its end |
| [audit-misses-a-misdated-stop.md](audit-misses-a-misdated-stop.md) | An audit did not name a stop that an old clock had dated before its period |
| [audit-misses-a-rewritten-log.md](audit-misses-a-rewritten-log.md) | An audit or a short window missed a log that was rewritten during a stop |
| [audit-misses-a-rewritten-rotated-file.md](audit-misses-a-rewritten-rotated-file.md) | An audit missed the rewriting of a rotated file that stood still through a run |
| [audit-misses-a-wrong-clock.md](audit-misses-a-wrong-clock.md) | An audit called a period intact although a wrong clock had moved its edge |
| [audit-said-intact.md](audit-said-intact.md) | An audit said intact of entries that it had not opened |
| [audit-skims-past-a-listed-rival.md](audit-skims-past-a-listed-rival.md) | An audit skimmed an epoch although three servers listed a rival checkpoint |
| [audit-skims-the-proof-of-a-loss.md](audit-skims-the-proof-of-a-loss.md) | An audit calls a loss an open end because it skims the epoch that proves it |
| [audit-waits-for-receipts.md](audit-waits-for-receipts.md) | An audit from a life's start read on to the end of the run |
| [audit-without-a-period-misses-a-rewritten-log.md](audit-without-a-period-misses-a-rewritten-log.md) | `audit` without a period, and `hosts`, do not name a rewritten log |
| [awaited-checkpoint-beats-the-file.md](awaited-checkpoint-beats-the-file.md) | A rival checkpoint on one server held back what the receipts file stood for |
| [awaited-rival-unreported.md](awaited-rival-unreported.md) | A thief's entries were called intact while the host's were awaited |
| [awaiting-servers-ask-for-ever.md](awaiting-servers-ask-for-ever.md) | Servers that await the same batch ask each other for ever |
| [backdated-life-in-a-range.md](backdated-life-in-a-range.md) | A range of numbers did not show that a life was dated back |
| [backlog-before-first-save.md](backlog-before-first-save.md) | A flood's backlog had no bound until a run's first save |
| [backlog-fills-a-small-disk.md](backlog-fills-a-small-disk.md) | A relay's backlog took the last byte of a small disk |
| [bad-sector-hides-its-neighbours.md](bad-sector-hides-its-neighbours.md) | One bad sector hides up to a megabyte of sound shares |
| [bad-sector-is-never-repaired.md](bad-sector-is-never-repaired.md) | A bad sector, as a real drive reports it, is not repaired, and stops the scrub or a start |
| [ballast-gave-just-enough.md](ballast-gave-just-enough.md) | A ballast gave up just enough room, and accepted entries were lost |
| [ballast-stops-the-simulated-clock.md](ballast-stops-the-simulated-clock.md) | The ballast's lock could stop the simulator's clock |
| [batch-opens-in-two-ways.md](batch-opens-in-two-ways.md) | A thief could make a batch that opened in two ways in an exhibit |
| [behind-in-nothing-while-unsettled.md](behind-in-nothing-while-unsettled.md) | `status` showed "ready" and 0 behind for a server that lacked a saved batch |
| [blind-spot-ends-before-it-begins.md](blind-spot-ends-before-it-begins.md) | A blind spot could end before it began |
| [braces-cost-the-authority.md](braces-cost-the-authority.md) | A request of nothing but braces cost the authority thousands of times its size |
| [brief-reads-end-a-slow-one.md](brief-reads-end-a-slow-one.md) | Three stolen grants could end every slow read of an honest one |
| [bucket-in-the-host-name.md](bucket-in-the-host-name.md) | Segments move to a URL at which they can be neither listed nor removed |
| [buried-record-of-a-read.md](buried-record-of-a-read.md) | An investigator could bury the record of a read |
| [burst-of-unanswered-requests-is-dropped.md](burst-of-unanswered-requests-is-dropped.md) | A burst of HTTP requests whose clients did not wait was partly dropped |
| [busy-port-renames-an-input.md](busy-port-renames-an-input.md) | A port that was busy at one start renamed its input |
| [catching-up-looks-long-winded.md](catching-up-looks-long-winded.md) | A round takes an honest server that is catching up for a long-winded liar |
| [census-misses-a-cut-life.md](census-misses-a-cut-life.md) | `hosts` left out a life that was cut while it ran |
| [census-with-a-contested-cut.md](census-with-a-contested-cut.md) | One liar could have `hosts` call a life on hold expired |
| [census-with-missing-objects.md](census-with-missing-objects.md) | `hosts` can show an earlier last entry than was saved, if objects are missing |
| [challenges-of-many-hosts-collapse.md](challenges-of-many-hosts-collapse.md) | An emitter of thousands of hosts that fell 10 s behind never saved again |
| [clearance-goes-out-beside-a-later-hold.md](clearance-goes-out-beside-a-later-hold.md) | `expire publish` sent a clearance although its own cluster file had a later hold |
| [clock-ahead-puts-off-expiry.md](clock-ahead-puts-off-expiry.md) | Four clocks that were ahead put off a life's expiry |
| [clock-ahead-stops-moves.md](clock-ahead-stops-moves.md) | A clock that was ahead for one commit keeps all later segments from moving |
| [clock-hides-a-copy.md](clock-hides-a-copy.md) | A clock that was put back hides a log's copy |
| [clock-leap-slows-saves.md](clock-leap-slows-saves.md) | A leap of the clock by decades slows every save until a restart |
| [cluster-file-fills.md](cluster-file-fills.md) | Revocations can fill the cluster file, and then no breach can be answered |
| [collapse-outlasts-fault.md](collapse-outlasts-fault.md) | A collapse of writes could outlast its cause |
| [command-ignores-a-signal.md](command-ignores-a-signal.md) | A command that was stuck did not end on a signal |
| [containers-late-records.md](containers-late-records.md) | Late records of a container were dropped without a note |
| [copied-bucket-is-not-read.md](copied-bucket-is-not-read.md) | A server was ready on a copy of its bucket that had holes |
| [copied-host-strips-signatures.md](copied-host-strips-signatures.md) | A copy of a running host's memory strips the signatures of what that host saves next |
| [copied-journal-folder.md](copied-journal-folder.md) | A copy of the journal's folder doubled every record |
| [copied-vote-skips-the-limits.md](copied-vote-skips-the-limits.md) | A record whose vote was copied is stored without any limit |
| [copies-of-a-log.md](copies-of-a-log.md) | Copies beside a log were sealed as new lines |
| [copies-out-of-order.md](copies-out-of-order.md) | A restart could read the copies of a log out of order |
| [copy-of-an-empty-log-is-not-found.md](copy-of-an-empty-log-is-not-found.md) | `copytruncate` of a log that was empty can lose lines without a finding |
| [copy-without-room-for-a-mend.md](copy-without-room-for-a-mend.md) | A server stays starting after a copy if it has no room for a mend |
| [crash-ends-at-a-future-time.md](crash-ends-at-a-future-time.md) | A crash or a stop that ended at a future time was reported in later windows |
| [crash-loop-raises-no-alert.md](crash-loop-raises-no-alert.md) | Servers in a crash loop raised no alert |
| [cut-answer-taken-for-junk.md](cut-answer-taken-for-junk.md) | One liar's overlong answers made repair take a saved batch for junk |
| [cut-confirms-without-receipts.md](cut-confirms-without-receipts.md) | A host confirmed expired entries on the word of a cut, without receipts |
| [cut-just-after-a-hold.md](cut-just-after-a-hold.md) | A cut that comes within 30 s after a hold deletes what is on hold, on every server |
| [cut-link-stops-a-sites-hosts.md](cut-link-stops-a-sites-hosts.md) | Without relays, one cut link stops the hosts of a small site |
| [cut-message-reported-elsewhere.md](cut-message-reported-elsewhere.md) | A range could lack the finding of a message that was cut short |
| [cut-of-a-late-batch.md](cut-of-a-late-batch.md) | A batch that was saved between asking and publishing was cut |
| [cut-on-a-server-that-missed-a-hold.md](cut-on-a-server-that-missed-a-hold.md) | One new disk let three liars delete what was on hold, on every server |
| [cut-spreads-past-a-hold.md](cut-spreads-past-a-hold.md) | Three liars could spread a cut that one honest server obeyed before a hold |
| [cut-that-ignores-a-hold.md](cut-that-ignores-a-hold.md) | A restored authority's cut deleted what was on hold |
| [cuts-of-an-earlier-release.md](cuts-of-an-earlier-release.md) | A store dropped the cuts of an earlier release |
| [cuts-overwrote-a-stop.md](cuts-overwrote-a-stop.md) | `expire sign` overwrote a stop that was not yet published |
| [damaged-blocks-are-forgotten.md](damaged-blocks-are-forgotten.md) | Servers forgot what damaged blocks had |
| [damaged-enrollment-ends-the-emitter.md](damaged-enrollment-ends-the-emitter.md) | The packaged emitter exited on a damaged enrollment, and did not wait |
| [damaged-unwrap-key-counts-for-writes.md](damaged-unwrap-key-counts-for-writes.md) | A server with a damaged unwrap key counted towards the margins |
| [dangling-link-hides-a-log.md](dangling-link-hides-a-log.md) | A log behind a link that led nowhere was lost without a finding |
| [datagrams-lost-during-a-stop.md](datagrams-lost-during-a-stop.md) | Datagrams vanished uncounted while a slow client held up a stop |
| [date-from-a-clock-that-was-ahead.md](date-from-a-clock-that-was-ahead.md) | A server whose clock was ahead withheld key shares for good |
| [dated-grant-and-an-earlier-life.md](dated-grant-and-an-earlier-life.md) | A grant with `--since` left every window of a host with an earlier life `incomplete` |
| [deaf-input-is-ready.md](deaf-input-is-ready.md) | An input that reads nothing looks healthy |
| [default-allowance-is-large.md](default-allowance-is-large.md) | Thirty stolen hosts may write as much as a whole fleet |
| [delegation-makes-a-silent-host-absent.md](delegation-makes-a-silent-host-absent.md) | After `delegate`, a host that was silent was said not to have existed |
| [detour-through-helpers-that-are-down.md](detour-through-helpers-that-are-down.md) | A detour kept calling helpers that were down |
| [disk-image-forgets-a-quiet-hold.md](disk-image-forgets-a-quiet-hold.md) | An authority whose whole disk was put back could purge what was under a quiet hold |
| [distance-is-taken-for-a-queue.md](distance-is-taken-for-a-queue.md) | Repair crawls if the fourth slowest peer is far away |
| [distant-servers-are-doubted.md](distant-servers-are-doubted.md) | The wait for signed ends had distant honest servers doubted |
| [distant-servers-were-unreachable.md](distant-servers-were-unreachable.md) | At a round trip of 300 ms, `status` called healthy servers unreachable |
| [doubted-epoch-keeps-a-life.md](doubted-epoch-keeps-a-life.md) | One liar kept a dead host's whole life from being cut |
| [drain-deletes-the-sound-copy.md](drain-deletes-the-sound-copy.md) | A drain deletes the sound copy of an object, and keeps a bad one |
| [drain-never-begins.md](drain-never-begins.md) | A drain never begins while the data folder's disk is two thirds full |
| [drained-disk-has-the-only-copy.md](drained-disk-has-the-only-copy.md) | A disk stays drained after the disk that took its objects has died |
| [drops-are-dated-when-seen.md](drops-are-dated-when-seen.md) | Datagrams that were dropped in a short pause were dated after it |
| [earlier-format-is-called-damage.md](earlier-format-is-called-damage.md) | A spool of format 1 was called damaged, and its credential another's |
| [emit-limit-without-margin.md](emit-limit-without-margin.md) | An emitter's limit on its heap left no margin within 64 MB |
| [empty-batch-ends-a-window.md](empty-batch-ends-a-window.md) | A copy's empty batch with a late time ends a window |
| [empty-file-name-was-ignored.md](empty-file-name-was-ignored.md) | An empty `--evidence` or `--receipts` was ignored |
| [empty-mark-was-called-expired.md](empty-mark-was-called-expired.md) | The mark of a refused entry was called expired |
| [empty-slice.md](empty-slice.md) | A slice without hosts was an error |
| [end-of-a-whole-cut.md](end-of-a-whole-cut.md) | Three liars could make the cut of a whole life name too low an end |
| [ended-grant-and-clocks-set-back.md](ended-grant-and-clocks-set-back.md) | An ended grant worked again where most clocks were set back |
| [enrollment-ends.md](enrollment-ends.md) | A host whose enrollment ends while it runs never writes again |
| [entries-until-leaves-its-day-out.md](entries-until-leaves-its-day-out.md) | `grant --entries-until DATE` leaves that day out |
| [epoch-secret-stays-on-the-heap.md](epoch-secret-stays-on-the-heap.md) | An epoch's secret could stay on the heap after its use |
| [epoch-wrapped-to-lost-keys.md](epoch-wrapped-to-lost-keys.md) | An epoch that was sealed to lost server keys blocked its host |
| [evidence-replaced-evidence.md](evidence-replaced-evidence.md) | A repeated rebuild replaced the only evidence |
| [exhibit-discloses-thousands.md](exhibit-discloses-thousands.md) | By default an exhibit disclosed thousands of entries that nobody had named |
| [exhibit-misses-a-stop-from-old-servers.md](exhibit-misses-a-stop-from-old-servers.md) | An exhibit did not warn of a `stop` that old servers had forgotten |
| [exhibit-shows-another-line.md](exhibit-shows-another-line.md) | An exhibit showed another text than its list had |
| [expired-life-leaves-the-lists.md](expired-life-leaves-the-lists.md) | A life that expired long ago was left out of the lists of the fleet, in silence |
| [expiry-on-a-full-disk.md](expiry-on-a-full-disk.md) | Expiry cannot free a full disk if more than 3% of the old data must stay |
| [expiry-stops-a-returned-host.md](expiry-stops-a-returned-host.md) | The weekly expiry stopped a host that had come back |
| [failed-hole-asks-for-all.md](failed-hole-asks-for-all.md) | A failed fetch of a hole asked for the whole epoch |
| [failed-read-was-called-tampering.md](failed-read-was-called-tampering.md) | A failed read of evidence was called tampering |
| [false-statements-in-the-guides.md](false-statements-in-the-guides.md) | The guides could lose a host's last entries, and said things that were not so |
| [far-rival-forks-the-rest-of-a-life.md](far-rival-forks-the-rest-of-a-life.md) | A rival checkpoint at a far number forked all the rest of a life |
| [farthest-time-overflowed.md](farthest-time-overflowed.md) | A request with a very distant end returned no entries |
| [fast-clock-before-the-first-receipts.md](fast-clock-before-the-first-receipts.md) | A fast clock still hid a stop of a host that had carried no receipts |
| [fast-clock-behind-held-receipts.md](fast-clock-behind-held-receipts.md) | A fast clock hid a stop from a rebuild that had read no receipts |
| [feed-kept-a-dead-connection.md](feed-kept-a-dead-connection.md) | `tail --post` sent every try down one dead connection |
| [feed-misread-its-headers.md](feed-misread-its-headers.md) | `--post-headers` misread files in silence |
| [finding-mangles-a-name.md](finding-mangles-a-name.md) | A finding did not say which log it was about, if the names were not in ASCII |
| [findings-claim-unknown-losses.md](findings-claim-unknown-losses.md) | Findings claimed losses that nobody could know of |
| [findings-for-files-without-lost-lines.md](findings-for-files-without-lost-lines.md) | Harmless changes of a folder can give findings |
| [first-clock-error-counts-as-usual.md](first-clock-error-counts-as-usual.md) | A clock that was wrong by under two minutes could leave a window `intact` without its entries |
| [first-epoch-ticket-keys.md](first-epoch-ticket-keys.md) | For seconds after an epoch is prepared, a thief can recover all its ticket keys |
| [first-moment-is-no-bound.md](first-moment-is-no-bound.md) | The first moment of the year 1 was taken as no bound |
| [first-purge-passes-for-carried-out.md](first-purge-passes-for-carried-out.md) | A backup without its catalogue took a waiting purge for carried out |
| [first-receipts-end-the-search.md](first-receipts-end-the-search.md) | A thief could end the search for the host's receipts |
| [first-start-without-the-log.md](first-start-without-the-log.md) | A first start without the log did not read what was added to its rotated files |
| [first-syslog-message-cut-short.md](first-syslog-message-cut-short.md) | A first syslog message that is cut short passes for a whole one |
| [fleet-run-misses-a-disputed-tail.md](fleet-run-misses-a-disputed-tail.md) | A run over the fleet said `intact` when its time for disputed ends ran out |
| [fleet-run-omits-a-lost-host.md](fleet-run-omits-a-lost-host.md) | Runs over the fleet left out a host that a rebuild calls damaged |
| [fleet-views-disagree.md](fleet-views-disagree.md) | `hosts` called a host `running` three minutes after it was killed |
| [fleets-grant-buries-a-read.md](fleets-grant-buries-a-read.md) | A grant for the whole fleet could push the record of a read out of the log |
| [fleets-rebuild-waits-for-other-writers.md](fleets-rebuild-waits-for-other-writers.md) | `rebuild --all` waited for whatever else wrote to its file system |
| [fleets-revocation-misses-an-unwritten-host.md](fleets-revocation-misses-an-unwritten-host.md) | After `revoke host '*'`, a registrar signed the keys of a host that had not yet written |
| [flood-after-a-start-in-an-outage.md](flood-after-a-start-in-an-outage.md) | A flood can fill the buffer of a run that begins in an outage |
| [flood-in-an-outage.md](flood-in-an-outage.md) | A flood during an outage delays other inputs afterwards |
| [flood-on-a-narrow-link.md](flood-on-a-narrow-link.md) | On a narrow link, a flood of datagrams passed the time between its batches off as outages |
| [floods-delay-a-large-entry.md](floods-delay-a-large-entry.md) | A hundred floods kept a quiet host's large entry waiting |
| [floods-fill-the-backlog.md](floods-fill-the-backlog.md) | A hundred stolen hosts at the default allowance got an honest host refused |
| [fold-drops-an-order-for-a-skipped-life.md](fold-drops-an-order-for-a-skipped-life.md) | `revoke host '*'` dropped the order for a life that the register had skipped |
| [folder-replaced-twice-in-a-pause.md](folder-replaced-twice-in-a-pause.md) | A log whose folder was replaced twice in a pause was lost without a finding |
| [followed-file-after-a-power-cut.md](followed-file-after-a-power-cut.md) | After a power cut, the first lines of the next boot were skipped with no finding |
| [followed-log-behind-a-link-of-another-name.md](followed-log-behind-a-link-of-another-name.md) | A log that was followed by a link of another name could be read twice |
| [followed-log-loses-lines.md](followed-log-loses-lines.md) | A followed log could lose lines with no finding |
| [followed-log-taken-for-a-rotated-file.md](followed-log-taken-for-a-rotated-file.md) | A followed log was also read as another's rotated file |
| [followed-logs-behind-different-links.md](followed-logs-behind-different-links.md) | Two logs were confused if their paths reached one folder by different links |
| [forgotten-grant.md](forgotten-grant.md) | A restored authority cannot revoke a forgotten grant by name |
| [fork-at-higher-numbers-cleared-the-way.md](fork-at-higher-numbers-cleared-the-way.md) | A fork at higher numbers made an insertion of the host's next epoch, and a thief's was valid |
| [fork-at-higher-numbers-made-a-gap.md](fork-at-higher-numbers-made-a-gap.md) | A thief's batch at higher numbers made a gap of what all servers held |
| [four-clocks-date-a-repair.md](four-clocks-date-a-repair.md) | Three liars and one wrong clock dated a repaired epoch in the future |
| [four-stuck-servers-page-nobody.md](four-stuck-servers-page-nobody.md) | Four servers that can fetch nothing page nobody |
| [freeze-uses-up-the-timeout.md](freeze-uses-up-the-timeout.md) | A freeze used up the `--timeout` of standard input |
| [frozen-host-before-the-switch.md](frozen-host-before-the-switch.md) | Before the switch to agreement, a frozen host could count stale receipts |
| [frozen-host-counts-stale-receipts.md](frozen-host-counts-stale-receipts.md) | A host that is frozen with its clocks can count stale receipts |
| [full-disk-cannot-move.md](full-disk-cannot-move.md) | A server's disk without a free byte cannot free itself by moves |
| [full-disk-under-the-keys.md](full-disk-under-the-keys.md) | A full disk under the keys ended a running emitter |
| [full-disks-forget-a-published-hold.md](full-disks-forget-a-published-hold.md) | `publish` confirms a hold that full disks have not kept |
| [full-margin-over-held-entries.md](full-margin-over-held-entries.md) | The margin was full over held entries that only four servers had |
| [full-margin-over-lost-entries.md](full-margin-over-lost-entries.md) | `status --wait` gave the full margin over saved entries that were lost |
| [full-quota-ends-a-server.md](full-quota-ends-a-server.md) | A full quota stops a server, and it does not start again |
| [full-quota-ends-the-emitter.md](full-quota-ends-the-emitter.md) | A full quota of Btrfs ended a running emitter, and lost what it had accepted |
| [full-servers-block-the-expiry.md](full-servers-block-the-expiry.md) | Full servers that were restarted keep the expiry from freeing the disks |
| [future-time-empties-later-windows.md](future-time-empties-later-windows.md) | One entry with a future time emptied every later window of time |
| [future-time-keeps-later-periods-open.md](future-time-keeps-later-periods-open.md) | One entry with a future time keeps later periods open after its life has ended |
| [given-up-branch-blocks-expiry.md](given-up-branch-blocks-expiry.md) | Giving up a restored authority's branch stopped all expiry |
| [gives-up-after-servers-return.md](gives-up-after-servers-return.md) | `emit` gave up although the servers had returned |
| [go-caller-takes-an-open-exhibit-for-proven.md](go-caller-takes-an-open-exhibit-for-proven.md) | A Go program could take an exhibit with two readings for proven |
| [gone-logs-fill-a-pattern.md](gone-logs-fill-a-pattern.md) | Logs that were gone used up a pattern's bound |
| [grep-misses-journal-text.md](grep-misses-journal-text.md) | One control character hid a journal message from grep |
| [guides-guard-passes-without-a-run.md](guides-guard-passes-without-a-run.md) | The breach guide's check passed although the emitter had not run |
| [habit-lost-in-a-long-outage.md](habit-lost-in-a-long-outage.md) | After a long outage, a steady input passed for a flood in the next one |
| [half-a-line-of-a-killed-writer.md](half-a-line-of-a-killed-writer.md) | Half a line of a killed writer was sealed as a valid entry |
| [half-a-relp-message-uncounted.md](half-a-relp-message-uncounted.md) | Half a RELP message was dropped uncounted |
| [half-closing-client-gets-no-200.md](half-closing-client-gets-no-200.md) | A client that closed its sending side never got 200 |
| [half-copied-file-is-deleted.md](half-copied-file-is-deleted.md) | A file that is still being copied into the data folder is deleted |
| [half-copied-indexes-do-not-count.md](half-copied-indexes-do-not-count.md) | A server vouches for its streams while a file of indexes is being copied in |
| [half-copied-journal-file.md](half-copied-journal-file.md) | A journal file that was half copied when it was read was never finished |
| [handshakes-keep-hosts-from-a-relay.md](handshakes-keep-hosts-from-a-relay.md) | Handshakes from thousands of addresses keep new hosts from a relay |
| [hang-ups-behind-a-buffer.md](hang-ups-behind-a-buffer.md) | A host still hung up on a slow link whose bytes it could not see move |
| [hanging-disk-counts-in-the-margin.md](hanging-disk-counts-in-the-margin.md) | A server whose disk hung counted towards the margin of writes |
| [held-entries-are-called-expired.md](held-entries-are-called-expired.md) | `hosts` and `audit` called entries expired that a hold had kept |
| [held-entries-are-not-refilled.md](held-entries-are-not-refilled.md) | Servers that obeyed a cut before a hold never got those entries back |
| [held-host-drops-from-the-fleet.md](held-host-drops-from-the-fleet.md) | A search left out a held host whose whole cut was old |
| [held-period-is-called-expired.md](held-period-is-called-expired.md) | A held period of which nothing was deleted was reported as expired |
| [hidden-entries-are-not-repaired.md](hidden-entries-are-not-repaired.md) | New disks could lose entries whose hold had reached only servers that were away |
| [hidden-twin-hides-the-holder.md](hidden-twin-hides-the-holder.md) | A twin's purge that only hides keeps hiding the holder |
| [hold-after-a-purge-is-called-a-loss.md](hold-after-a-purge-is-called-a-loss.md) | A hold after a purge makes all ten servers report saved entries as lost |
| [hold-keeps-expiry-overdue.md](hold-keeps-expiry-overdue.md) | A hold with `--since` keeps the alert for overdue expiry on |
| [hold-misses-another-case.md](hold-misses-another-case.md) | A hold on `web-*` left out `WEB-2` |
| [hold-on-a-misspelt-registrars-host.md](hold-on-a-misspelt-registrars-host.md) | A misspelt hold on a registrar's host succeeded, and kept nothing |
| [hold-on-three-servers.md](hold-on-three-servers.md) | A hold that had reached only three servers protected nothing |
| [hold-with-an-end-promises-too-much.md](hold-with-an-end-promises-too-much.md) | `hold --until` said that it kept more than it does |
| [holder-blamed-for-a-withdrawn-question.md](holder-blamed-for-a-withdrawn-question.md) | An honest holder was blamed for a question that the rebuild had not repeated |
| [holder-that-loses-connections.md](holder-that-loses-connections.md) | A rebuild could give up on a holder that lost its connections |
| [hole-after-copytruncate.md](hole-after-copytruncate.md) | Under a writer without O_APPEND, each copytruncate cost a line |
| [hole-called-sound.md](hole-called-sound.md) | A report with a hole called the record sound |
| [holes-of-a-narrowed-purge.md](holes-of-a-narrowed-purge.md) | A server that missed a purge's suspension could claim what it had punched out |
| [holes-of-a-purge-count-as-damage.md](holes-of-a-purge-count-as-damage.md) | A hold over an old purge raised the alert for damaged disks |
| [holes-of-a-segment-that-is-put-back.md](holes-of-a-segment-that-is-put-back.md) | A remote segment that came back could hide the holes of a suspended purge |
| [holes-of-a-suspended-purge.md](holes-of-a-suspended-purge.md) | Servers claimed what a suspended purge had punched out |
| [hopeless-votes-delay-a-question.md](hopeless-votes-delay-a-question.md) | A thief's hopeless votes delayed the question about a lost echo |
| [host-keeps-what-servers-have-lost.md](host-keeps-what-servers-have-lost.md) | A host that still had a batch did not put it back, and a clean stop discarded it |
| [hosts-missed-a-crash-before-a-new-life.md](hosts-missed-a-crash-before-a-new-life.md) | `hosts` did not list a crash that a reinstallation followed |
| [http-redirection.md](http-redirection.md) | A POST to an unclean path was neither saved nor refused |
| [hung-calls-keep-their-loans.md](hung-calls-keep-their-loans.md) | Logs on a hung file system stopped those on healthy ones |
| [hung-disk-blocks-a-restart.md](hung-disk-blocks-a-restart.md) | With one hung disk, a killed server cannot start again |
| [hung-disk-cannot-be-replaced.md](hung-disk-cannot-be-replaced.md) | A hung disk cannot be replaced without a restart |
| [hung-disk-keeps-dead-connections.md](hung-disk-keeps-dead-connections.md) | A hung disk fills a server's places with dead connections |
| [hung-file-system-holds-a-stop.md](hung-file-system-holds-a-stop.md) | A file system that hung kept `emit` from stopping |
| [idle-callers-blind-metrics.md](idle-callers-blind-metrics.md) | Eight idle callers blinded the monitoring |
| [ignored-case-rewrites-a-range.md](ignored-case-rewrites-a-range.md) | `search -i -E` changed the ends of a range |
| [ignoring-case-beyond-ascii-is-slow.md](ignoring-case-beyond-ascii-is-slow.md) | With -i, each pattern beyond ASCII added to a search's time |
| [image-on-another-device.md](image-on-another-device.md) | An image of a disk, with holes, is ready at once on another device |
| [image-on-the-same-device.md](image-on-the-same-device.md) | An image with holes that is put back onto the same device is ready at once |
| [images-deny-their-own-disks.md](images-deny-their-own-disks.md) | Images deny what lies on their own disks |
| [images-ignore-a-hold.md](images-ignore-a-hold.md) | Images call held entries expired, if the hold closely followed a cut |
| [index-hangs-in-an-outage.md](index-hangs-in-an-outage.md) | `index --until` never ended if servers went away while it worked |
| [initrd-records-twice.md](initrd-records-twice.md) | The initrd's journal records were stored twice |
| [inode-used-again.md](inode-used-again.md) | Without birth times, a rotated file that had an old file's inode was passed over with no finding |
| [intact-before-a-stray-is-read.md](intact-before-a-stray-is-read.md) | A server vouches for its streams before it has read its strays |
| [intact-just-after-a-thaw.md](intact-just-after-a-thaw.md) | A host that had only been frozen could be `intact` |
| [intact-while-a-log-is-set-aside.md](intact-while-a-log-is-set-aside.md) | A rebuild is intact while the servers have set a log aside |
| [interrupted-backup-put-back-in-part.md](interrupted-backup-put-back-in-part.md) | A backup of an interrupted command was not noticed if only what differed was put back |
| [interrupted-repeat-misses-a-hit.md](interrupted-repeat-misses-a-hit.md) | A repeated search that was interrupted kept results from before the repeat |
| [interruption-without-receipts.md](interruption-without-receipts.md) | A crash or a stop that ends at a future time was still in later windows if its checkpoint had no receipts |
| [invalid-requests-miscounted.md](invalid-requests-miscounted.md) | An invalid request on a kept connection was not counted, and a harmless one was |
| [inventory-of-only-comments.md](inventory-of-only-comments.md) | An inventory of only comments cleared the alerts |
| [ip-slows-with-each-network.md](ip-slows-with-each-network.md) | `--ip` slowed with each further network |
| [join-brings-folded-orders-back.md](join-brings-folded-orders-back.md) | A join brought back the orders that `revoke host '*'` had replaced |
| [join-drops-a-repeated-hold.md](join-drops-a-repeated-hold.md) | A join dropped a hold that a restored authority had placed again |
| [join-revives-a-suspended-purge.md](join-revives-a-suspended-purge.md) | A join put a suspended purge back in force |
| [join-takes-back-a-renewal.md](join-takes-back-a-renewal.md) | A join took back a registrar's renewal in silence |
| [joined-receipts-files.md](joined-receipts-files.md) | In a joined receipts file, a thief's block overrode the host's |
| [joined-receipts.md](joined-receipts.md) | One host's receipts hid the next one's, or ended the round |
| [journal-after-a-power-cut-and-an-old-clock.md](journal-after-a-power-cut-and-an-old-clock.md) | After a power cut, a boot whose clock is behind can have its first journal records passed over |
| [journal-after-a-power-cut.md](journal-after-a-power-cut.md) | After a power cut, the first journal records of the next boot were never read |
| [journal-after-the-clock-is-set-back.md](journal-after-the-clock-is-set-back.md) | The journal is repeated or skipped after the clock is set back |
| [journal-archives-come-late.md](journal-archives-come-late.md) | Journal archives that came after their newest file were never read |
| [journal-backlog-removed-unread.md](journal-backlog-removed-unread.md) | Journal files that were removed during the first backlog left no finding |
| [journal-backup-hides-a-removal.md](journal-backup-hides-a-removal.md) | A stale backup of the journal hid the removal of unread records |
| [journal-flush-repeats-records.md](journal-flush-repeats-records.md) | A flush of the journal repeats records |
| [journal-goes-deaf.md](journal-goes-deaf.md) | `--journal` can miss records with no finding |
| [journal-memory-removed-before-a-flush.md](journal-memory-removed-before-a-flush.md) | Journal records that left the memory unseen went without a finding |
| [journal-namespaces-unread.md](journal-namespaces-unread.md) | Journal namespaces were never read, and nothing said so |
| [journal-of-newer-systemd.md](journal-of-newer-systemd.md) | With systemd 254 and later, boots and flushes gave false findings and repeats |
| [journal-record-uploaded-again.md](journal-record-uploaded-again.md) | A journal record that was uploaded again could be repeated without a finding |
| [journald-dropped-the-record-of-a-read.md](journald-dropped-the-record-of-a-read.md) | journald dropped the record of a read, and the watcher's lines |
| [journald-restart-passes-for-a-boots-start.md](journald-restart-passes-for-a-boots-start.md) | A restart of journald hid that a boot's first records were gone |
| [judges-excuse-broken-promises.md](judges-excuse-broken-promises.md) | The judges of the promise check and of the simulator excused broken promises |
| [junk-that-was-never-fetched.md](junk-that-was-never-fetched.md) | Repair called batches junk that it had not asked for |
| [just-killed-host-looks-idle.md](just-killed-host-looks-idle.md) | A search exited with 0 and no hit for a host that was just killed |
| [kept-connections-shut-others-out.md](kept-connections-shut-others-out.md) | 256 HTTP clients that kept their connections shut out the next |
| [kept-disk-without-its-keys.md](kept-disk-without-its-keys.md) | A server that kept its disk and lost its old keys counted as whole |
| [kept-file-is-read-once.md](kept-file-is-read-once.md) | One wrong read of a kept file has it deleted |
| [kept-file-needs-the-bucket.md](kept-file-needs-the-bucket.md) | A kept file stopped a server's writes for as long as its bucket was down |
| [kernel-drops-reported-elsewhere.md](kernel-drops-reported-elsewhere.md) | The kernel's drops of datagrams were reported thousands of entries from their hole |
| [key-in-two-roles.md](key-in-two-roles.md) | A key with two roles could stop all writes |
| [key-is-forgotten-in-silence.md](key-is-forgotten-in-silence.md) | A request with a key could be stored twice, with no finding |
| [keyed-request-repeated-across-the-upgrade.md](keyed-request-repeated-across-the-upgrade.md) | A request with a key was stored twice across the upgrade, with no finding |
| [keys-wedge-a-full-spool.md](keys-wedge-a-full-spool.md) | Keys that came in an outage kept a full spool from being freed |
| [kill-forgets-a-gap.md](kill-forgets-a-gap.md) | A kill erased the gap in the looking that it ended |
| [kill-forgets-margin.md](kill-forgets-margin.md) | A killed emitter forgot what it owed to the last three servers |
| [kill-in-a-merging-move.md](kill-in-a-merging-move.md) | After a kill in a merging move, a server takes no writes for minutes |
| [killed-host-shortens-a-search.md](killed-host-shortens-a-search.md) | One killed host hid the blind spots of all others from a search |
| [killed-search-leaves-hits.md](killed-search-leaves-hits.md) | A killed search left its hits in clear |
| [known-lack-is-called-unconfirmed.md](known-lack-is-called-unconfirmed.md) | Four servers that know what they lack are only called unconfirmed |
| [known-loss-is-only-unreadable.md](known-loss-is-only-unreadable.md) | Lines that the emitter knew to be lost were sealed only as `unreadable` |
| [lab-judged-an-old-comparison.md](lab-judged-an-old-comparison.md) | The lab took "ready" for newer than the server had said |
| [lane-spins-without-linger.md](lane-spins-without-linger.md) | A fetcher spins when all jobs but one have ended |
| [large-batch-on-a-narrow-link.md](large-batch-on-a-narrow-link.md) | The largest batches are never repaired over a very narrow link |
| [large-entry-on-a-narrow-link.md](large-entry-on-a-narrow-link.md) | One large entry on a narrow link stops a host |
| [large-epoch-on-a-narrow-link.md](large-epoch-on-a-narrow-link.md) | A large epoch is never repaired over a very narrow link |
| [large-fetches-wait-in-line.md](large-fetches-wait-in-line.md) | Large fetches of many stolen hosts delay those of other hosts |
| [large-journal-record.md](large-journal-record.md) | One large record from any user stops `--journal` |
| [large-rivals.md](large-rivals.md) | A copy's large rivals take the host's saved batches out of a rebuild |
| [last-room-of-the-cluster-file.md](last-room-of-the-cluster-file.md) | The cluster file's last room can be used up |
| [late-burst-in-an-outage.md](late-burst-in-an-outage.md) | A burst late in an outage is taken for a flood |
| [late-liars-slow-repairs-tries.md](late-liars-slow-repairs-tries.md) | Liars who ended each slice late made repair's three tries take many minutes |
| [late-receipts-hide-a-freeze.md](late-receipts-hide-a-freeze.md) | Receipts from after a freeze could hide it behind a fast clock |
| [late-saves-grow-a-backlog.md](late-saves-grow-a-backlog.md) | While every message takes over eight seconds, a host's backlog grows |
| [late-saves-starve-a-host.md](late-saves-starve-a-host.md) | A host fell ever further behind while each save took three seconds |
| [late-starts-bury-blind-spots.md](late-starts-bury-blind-spots.md) | Late starts pushed the blind spots that matter out of a search's list |
| [later-epoch-takes-a-forks-numbers.md](later-epoch-takes-a-forks-numbers.md) | A thief's later epoch was valid at the numbers of a fork |
| [later-receipts-file-settles-nothing.md](later-receipts-file-settles-nothing.md) | A receipts file settled only the rivals of its own epoch |
| [later-stop-lets-other-keys-in.md](later-stop-lets-other-keys-in.md) | After a `stop` of a later number, routine enrollment signed any keys for that host |
| [liar-and-a-narrow-link.md](liar-and-a-narrow-link.md) | One liar keeps a large epoch from a very narrow link, or keeps that server unready |
| [liar-keeps-a-revoked-life-open.md](liar-keeps-a-revoked-life-open.md) | One liar keeps later windows open for a life that crashed and was revoked |
| [liar-shows-a-cut-from-before-a-quiet-hold.md](liar-shows-a-cut-from-before-a-quiet-hold.md) | A liar who had cuts from before a quiet hold could have a rebuild call held entries expired |
| [liars-hold-a-rebuild-for-minutes.md](liars-hold-a-rebuild-for-minutes.md) | While honest servers were down, liars could hold a rebuild for many minutes |
| [liars-lengthen-a-step.md](liars-lengthen-a-step.md) | Three liars made one step of the tracker as long as a pause |
| [library-loses-positions-in-silence.md](library-loses-positions-in-silence.md) | A program that uses the library lost its positions to a change of spool, with no note |
| [link-behind-proc-destroys-evidence.md](link-behind-proc-destroys-evidence.md) | A rebuild through a link behind `/proc` overwrote the earlier evidence |
| [link-in-shared-memory-passed-for-a-device.md](link-in-shared-memory-passed-for-a-device.md) | A rebuild through a link in `/dev/shm` overwrote the earlier evidence |
| [link-moves-away-and-back.md](link-moves-away-and-back.md) | A link that moved away and back during a stop hid a log |
| [link-to-another-file.md](link-to-another-file.md) | A link in a log's folder could put another file into the stream |
| [link-to-the-keys.md](link-to-the-keys.md) | A link in a log's folder put the host's keys into its stream |
| [list-in-a-flag-loses-its-lines.md](list-in-a-flag-loses-its-lines.md) | A list in a flag lost all but its first line |
| [listed-path-finds-nothing.md](listed-path-finds-nothing.md) | A list's bullet stayed in the pattern, so a listed path found nothing |
| [listener-is-not-what-was-typed.md](listener-is-not-what-was-typed.md) | A listener on `0.0.0.0` took IPv6 too, and one that was given by name changed its own |
| [listener-takes-memory.md](listener-takes-memory.md) | A local user can make `emit` hold hundreds of MiB for each listener |
| [lists-outlive-a-fault.md](lists-outlive-a-fault.md) | A refill added up the lists of more than three faults, and a saved entry was lost |
| [locked-version-is-forgotten.md](locked-version-is-forgotten.md) | Under Object Lock, a new data disk leaves purged data in the bucket |
| [log-changes-while-down.md](log-changes-while-down.md) | A followed log lost lines that were written while the emitter was down |
| [log-in-a-snapshot.md](log-in-a-snapshot.md) | After a rollback to a snapshot, a log was no longer read |
| [log-made-and-removed-unseen.md](log-made-and-removed-unseen.md) | A log that came and went between two looks left no finding |
| [log-put-back-is-not-awaited.md](log-put-back-is-not-awaited.md) | A log that was put back did not count at the first start |
| [log-rewritten-while-down.md](log-rewritten-while-down.md) | A log that was rewritten while the emitter was down lost its first lines without a finding |
| [log-sized-by-another-byte.md](log-sized-by-another-byte.md) | A log that was given its size by a last byte other than NUL was not read as it was filled |
| [log-with-nothing-read.md](log-with-nothing-read.md) | A log that was empty or missing at a stop could lose lines with no finding |
| [log-with-two-names.md](log-with-two-names.md) | A second name for a rotated log made the follower loop |
| [logger-stalls-sealing.md](logger-stalls-sealing.md) | A logger that blocked stalled the sealing of a program that uses package `emitter` |
| [logs-use-up-the-descriptors.md](logs-use-up-the-descriptors.md) | Followed logs used up the file descriptors, and `emit` died after each start |
| [long-host-name.md](long-host-name.md) | A host with a long name could not be rebuilt again |
| [long-line-counted-again-after-a-kill.md](long-line-counted-again-after-a-kill.md) | A kill could have a followed line that is too long counted twice |
| [long-line-counted-at-each-start.md](long-line-counted-at-each-start.md) | Without room, a followed line that is too long was counted again at each start |
| [long-name-stops-enroll.md](long-name-stops-enroll.md) | One long name kept other hosts from their enrollments |
| [long-read-fault.md](long-read-fault.md) | A server deletes what its disk has failed to read for two minutes |
| [long-request-takes-memory.md](long-request-takes-memory.md) | One junk request took `enroll` to 863 MiB |
| [long-run-misses-a-lost-tail.md](long-run-misses-a-lost-tail.md) | A long run missed a lost tail that only distant servers held |
| [longer-rival-hides-an-awaited-batch.md](longer-rival-hides-an-awaited-batch.md) | A rival that starts inside an awaited batch has it called a gap |
| [loss-after-a-statement-counts-as-denial.md](loss-after-a-statement-counts-as-denial.md) | The first rebuild after a loss took it for the denial of a ready server |
| [loss-on-a-disk-cannot-be-accepted.md](loss-on-a-disk-cannot-be-accepted.md) | A loss on a further disk can never be accepted |
| [lost-bucket-is-awaited.md](lost-bucket-is-awaited.md) | A batch that was never saved, in a lost bucket, keeps a server's statements about its host from counting |
| [lost-bucket-is-not-forgotten.md](lost-bucket-is-not-forgotten.md) | A server that has lost its bucket keeps the indexes of what was in it |
| [lost-disk-stops-a-crashed-host.md](lost-disk-stops-a-crashed-host.md) | One lost disk stops a crashed host |
| [lost-end-is-never-settled.md](lost-end-is-never-settled.md) | A life whose end was lost could never be closed, and was called stopped or retired |
| [lost-end-spoils-the-next-life.md](lost-end-spoils-the-next-life.md) | An accepted lost end kept the host's later lives `incomplete` |
| [lost-vote-returns-at-a-start.md](lost-vote-returns-at-a-start.md) | A vote for another enrollment came back at a start |
| [loud-hosts-alarm-waits-for-a-slow-spare.md](loud-hosts-alarm-waits-for-a-slow-spare.md) | A loud host's alarm waits for a slow spare |
| [lowered-cut-is-not-checked-for-a-hold.md](lowered-cut-is-not-checked-for-a-hold.md) | Evidence could lower a cut that no hold had overtaken |
| [maintenance-page-is-damage.md](maintenance-page-is-damage.md) | A proxy's maintenance page is taken for a damaged object |
| [many-grants-take-memory.md](many-grants-take-memory.md) | Many stolen grants could take a server past its memory limit |
| [many-thieves-behind-a-relay.md](many-thieves-behind-a-relay.md) | Many stolen hosts behind one relay can slow its other hosts |
| [many-thieves-delay-repair.md](many-thieves-delay-repair.md) | Many stolen hosts and one liar delay the repair of other hosts |
| [many-thieves-fill-a-relay.md](many-thieves-fill-a-relay.md) | Many stolen hosts made a relay turn away others' largest batches |
| [mapped-log-is-not-read.md](mapped-log-is-not-read.md) | A log that has its size beforehand was not read |
| [mapped-log-is-sealed-twice.md](mapped-log-is-sealed-twice.md) | A mapped log that was closed during a stop was sealed twice |
| [margin-of-writes-ignores-cut-links.md](margin-of-writes-ignores-cut-links.md) | The margin of writes ignored cut links |
| [margin-with-missing-objects.md](margin-with-missing-objects.md) | Servers that await their objects count towards the margin |
| [margin-without-a-saved-batch.md](margin-without-a-saved-batch.md) | A server counted towards the margin while it lacked a saved batch |
| [mend-removes-the-sound-version.md](mend-removes-the-sound-version.md) | Mending an overwritten remote object removes its sound version |
| [metrics-count-as-refused-entries.md](metrics-count-as-refused-entries.md) | Metrics and traces were sealed as refused log entries |
| [misdated-rekeying.md](misdated-rekeying.md) | A wrong clock on the authority misdates a re-keying for good |
| [missing-log-comes-and-is-rotated.md](missing-log-comes-and-is-rotated.md) | A missing log that came and was rotated between two looks lost lines |
| [missing-right-passes-for-a-lock.md](missing-right-passes-for-a-lock.md) | A missing right to remove versions passes for Object Lock |
| [misspelt-order-succeeds.md](misspelt-order-succeeds.md) | A misspelt revocation or stop of a registrar's host succeeded |
| [mistyped-source-proves-absence.md](mistyped-source-proves-absence.md) | A mistyped `--source` left a search at exit code 0 |
| [move-forgets-damage.md](move-forgets-damage.md) | A move to the remote store forgets damage that is found meanwhile |
| [moves-wait-for-logs-on-a-full-disk.md](moves-wait-for-logs-on-a-full-disk.md) | A full data folder does not free itself by moves while logs are waiting |
| [named-pipe-loses-later-writers.md](named-pipe-loses-later-writers.md) | `emit` on a named pipe destroyed the lines of later writers, and exited with 0 |
| [narrow-grant-is-not-mentioned.md](narrow-grant-is-not-mentioned.md) | An audit does not say that the grant covers only some hosts |
| [near-clock-error-is-no-finding.md](near-clock-error-is-no-finding.md) | A clock that was wrong by under two minutes could have no finding |
| [needless-loss-after-a-flush.md](needless-loss-after-a-flush.md) | A start after a short run and a flush of the journal reported a loss that was none |
| [needless-loss-after-a-vacuum.md](needless-loss-after-a-vacuum.md) | A vacuum of the journal right after a rotation can report a loss that is none |
| [needless-question-holds-up-a-rebuild.md](needless-question-holds-up-a-rebuild.md) | A question that was no longer needed was put to a slow liar again |
| [never-direct-to-slow-servers.md](never-direct-to-slow-servers.md) | With hostile relays and slow servers, a host never went direct |
| [new-data-disk-fills-with-the-bucket.md](new-data-disk-fills-with-the-bucket.md) | A new data disk fills up with the server's own bucket |
| [new-disk-calls-expired-entries-lost.md](new-disk-calls-expired-entries-lost.md) | A new disk called entries lost that had expired |
| [new-disk-calls-purged-entries-lost.md](new-disk-calls-purged-entries-lost.md) | A new disk called purged entries lost after a quiet hold |
| [new-disk-while-peers-await-objects.md](new-disk-while-peers-await-objects.md) | A new disk said that it lacked nothing while its peers' objects were missing |
| [new-life-loses-positions.md](new-life-loses-positions.md) | After new keys, the lines of a rotated log were passed over without a note |
| [new-pattern-hides-a-rotation.md](new-pattern-hides-a-rotation.md) | A rotation had no finding if a path was replaced by a pattern in that stop |
| [new-spool-after-a-rekeying.md](new-spool-after-a-rekeying.md) | After a re-keying, a host that had stopped cleanly refused a new spool |
| [new-spool-forgets-keys.md](new-spool-forgets-keys.md) | A new spool forgot the keys of requests, with no finding |
| [new-spool-loses-positions.md](new-spool-loses-positions.md) | After a change of spool, followed lines were lost and repeated without a note |
| [next-cut-takes-a-held-period.md](next-cut-takes-a-held-period.md) | The next expiry could erase a held period that lay below the last cut |
| [no-alert-for-a-waiting-emitter.md](no-alert-for-a-waiting-emitter.md) | No alert fired for an emitter that waited for an enrollment |
| [no-expiry-after-four-lost-keys.md](no-expiry-after-four-lost-keys.md) | After four servers had lost their keys, nothing from before ever expired |
| [no-habit-after-a-start-in-an-outage.md](no-habit-after-a-start-in-an-outage.md) | A steady input of a run that began in an outage was refused in the next one |
| [no-merged-move-to-google.md](no-merged-move-to-google.md) | No merged segment moves to Google's store |
| [no-room-for-a-cut.md](no-room-for-a-cut.md) | A server with no room for a cut does not testify |
| [not-hides-a-longer-address.md](not-hides-a-longer-address.md) | `--not 10.0.0.0/24` also hid 110.0.0.5 |
| [notes-counted-too-few-journal-records.md](notes-counted-too-few-journal-records.md) | Once, the notes counted 38 of 40 journal records that a test had removed |
| [null-version-stays-in-the-bucket.md](null-version-stays-in-the-bucket.md) | A purge leaves its data in a versioned bucket, in silence |
| [number-given-out-again.md](number-given-out-again.md) | A restored authority can give a life's number out again |
| [object-deleted-while-it-is-copied.md](object-deleted-while-it-is-copied.md) | Servers delete an object that is still being copied |
| [objects-that-are-not-given-out.md](objects-that-are-not-given-out.md) | A server stayed in the margin although it could read only its oldest remote object |
| [often-paused-host-counts-as-wrong.md](often-paused-host-counts-as-wrong.md) | A fleet counted a host that was often paused among those with a wrong clock |
| [old-acceptance-hides-a-second-loss.md](old-acceptance-hides-a-second-loss.md) | An old acceptance hides a second loss of the same entries |
| [old-clock-hides-a-stop-between-lives.md](old-clock-hides-a-stop-between-lives.md) | A new life that started with an old clock and no network hid the stop before it |
| [old-cluster-file-hides-a-moved-server.md](old-cluster-file-hides-a-moved-server.md) | With an old cluster file, a server that had moved was taken for one that is down |
| [old-edition-undoes-a-renewal.md](old-edition-undoes-a-renewal.md) | Installing an older edition of an enrollment undid its renewal |
| [old-evidence-became-more-reassuring.md](old-evidence-became-more-reassuring.md) | Earlier evidence under a grant with `--since` went from `incomplete` to `intact` or `absent` |
| [old-evidence-gets-a-better-verdict-unsaid.md](old-evidence-gets-a-better-verdict-unsaid.md) | Evidence that was signed as `open` verified as `intact`, with no notice |
| [old-files-replace-new-ones.md](old-files-replace-new-ones.md) | Old files that are copied into a store delete its new records |
| [old-images-deny-a-newer-life.md](old-images-deny-a-newer-life.md) | Seven old images hide a registrar's life that three new ones hold |
| [old-note-deletes-an-object.md](old-note-deletes-an-object.md) | A data folder from a snapshot deletes the only copy in the bucket |
| [old-request-passes-for-a-rekeying.md](old-request-passes-for-a-rekeying.md) | An old request passed for a re-keying |
| [old-segments-without-their-keys.md](old-segments-without-their-keys.md) | A server without its old keys counted as whole once its old segments were copied in |
| [old-servers-ignore-a-quiet-hold.md](old-servers-ignore-a-quiet-hold.md) | In a rolling upgrade, old servers were sent cuts from before a quiet hold |
| [old-servers-whole-cut-opens-a-stopped-host.md](old-servers-whole-cut-opens-a-stopped-host.md) | A host that stopped cleanly was `open` once old servers had cut it whole |
| [older-memory-limits-are-ignored.md](older-memory-limits-are-ignored.md) | A server takes no notice of cgroup v1's limit, or of `memory.high` |
| [one-batch-a-minute-behind-a-hostile-relay.md](one-batch-a-minute-behind-a-hostile-relay.md) | A host can save only one batch a minute behind a hostile relay |
| [one-batch-swallowed.md](one-batch-swallowed.md) | Relays that swallowed one batch kept a host from the servers |
| [one-liar-raises-the-frontier.md](one-liar-raises-the-frontier.md) | One liar put all live writes of a returning server under peer checks |
| [one-long-line-stopped-a-feed.md](one-long-line-stopped-a-feed.md) | One long line stopped a whole feed for good |
| [one-new-key-spoils-a-backlog.md](one-new-key-spoils-a-backlog.md) | Re-keying one server made a relay's backlog worthless |
| [one-odd-value-costs-an-array.md](one-odd-value-costs-an-array.md) | One `NaN` cost all 6,000 records of a posted array |
| [one-reset-taints-equal-requests.md](one-reset-taints-equal-requests.md) | One reset connection gave every later equal request a finding |
| [one-schedule-hangs.md](one-schedule-hangs.md) | The simulator said that a schedule's clock stood still, although it ran |
| [one-stop-as-two-signals.md](one-stop-as-two-signals.md) | Closing the terminal could kill `emit` |
| [only-4096-purges.md](only-4096-purges.md) | A cluster could have only 4,096 purges |
| [orders-not-written-again.md](orders-not-written-again.md) | A restart undid a stop or a quiet hold that the disk had lost |
| [orphan-rule-cleared-the-way-for-a-thief.md](orphan-rule-cleared-the-way-for-a-thief.md) | With four servers away, the host's checkpoint was taken for an orphan, and a thief's epoch was valid |
| [other-branch-counts-for-writes.md](other-branch-counts-for-writes.md) | Servers on another branch counted towards the margin of writes |
| [otlp-batch-loses-small-records.md](otlp-batch-loses-small-records.md) | Small OTLP records were refused under a 200 |
| [otlp-name-takes-memory.md](otlp-name-takes-memory.md) | A long name in an OTLP request took 400 MiB |
| [outage-beyond-the-window.md](outage-beyond-the-window.md) | An outage during a search beyond the window was not reported |
| [outdated-cuts-can-be-handed-in.md](outdated-cuts-can-be-handed-in.md) | Whoever had cuts from before a quiet hold could still hand them in |
| [overlayfs-doubles-lines.md](overlayfs-doubles-lines.md) | On overlayfs, every line was sealed twice |
| [oversize-line-reported-at-the-requests-end.md](oversize-line-reported-at-the-requests-end.md) | An oversize line of a request was reported at the request's end, or never |
| [own-link-taken-for-relays.md](own-link-taken-for-relays.md) | A host takes its own slow link for hostile relays |
| [padded-message-hides-from-grep.md](padded-message-hides-from-grep.md) | A long journal message could hide from grep |
| [panic-on-too-few-receipts.md](panic-on-too-few-receipts.md) | The emitter would have panicked if two counts of the same receipts differed |
| [parse-changes-what-an-entry-says.md](parse-changes-what-an-entry-says.md) | `--parse` called a success a failure, hid the text that was found, and hung on one line |
| [passing-read-error.md](passing-read-error.md) | One passing EIO deletes a sound file |
| [passphrase-leaves-a-linked-key-clear.md](passphrase-leaves-a-linked-key-clear.md) | `passphrase` leaves the key in the clear if its file is a link |
| [passphrase-that-nobody-can-type.md](passphrase-that-nobody-can-type.md) | A passphrase file can set a passphrase that nobody can type |
| [pattern-brackets.md](pattern-brackets.md) | Brackets in a pattern did not mean what they mean in the shell |
| [pattern-reorders-lines.md](pattern-reorders-lines.md) | Under a pattern, a rotation reordered one writer's lines |
| [pattern-splits-a-line.md](pattern-splits-a-line.md) | Under a pattern, a rotation split a line in two |
| [patterns-log-comes-and-goes.md](patterns-log-comes-and-goes.md) | A pattern's log that came and went during a stop left no finding |
| [pause-is-called-a-wrong-clock.md](pause-is-called-a-wrong-clock.md) | A paused machine was said to have a wrong clock |
| [paused-machine-was-intact.md](paused-machine-was-intact.md) | A window that ended in a pause of the machine, or in a misdated stop, was intact |
| [paused-rebuild-calls-servers-silent.md](paused-rebuild-calls-servers-silent.md) | A rebuild that was paused during its start called ready servers silent |
| [peer-check.md](peer-check.md) | A thief blinds or ends a server's peer checks, and three liars stall them |
| [piped-feed-lost-lines.md](piped-feed-lost-lines.md) | A piped `tail` lost the lines that were in the pipe when its reader died |
| [pipelined-requests-vanish-after-expect.md](pipelined-requests-vanish-after-expect.md) | Pipelined requests with `Expect: 100-continue` were lost without a finding |
| [pipelined-requests-vanish.md](pipelined-requests-vanish.md) | The pipelined requests of a client that left were lost without a finding |
| [position-spooled-before-its-note.md](position-spooled-before-its-note.md) | A position was spooled past a loss before its note was |
| [position-with-two-encodings.md](position-with-two-encodings.md) | A followed file's position had two encodings |
| [positions-outgrow-the-buffer.md](positions-outgrow-the-buffer.md) | Empty rotations in an outage made the spool outgrow its buffer |
| [post-without-a-length.md](post-without-a-length.md) | A POST without a length got 200, and nothing was saved |
| [probation-gives-a-receipt.md](probation-gives-a-receipt.md) | A server on probation gave a thief his seventh receipt, and saved entries were replaced |
| [promise-check-needs-root.md](promise-check-needs-root.md) | `make promises` failed for anyone but root |
| [provable-loss-is-intact.md](provable-loss-is-intact.md) | A lost tail is `open` or `intact` although the host's signed headers prove the loss |
| [proxys-404-passes-for-a-lost-bucket.md](proxys-404-passes-for-a-lost-bucket.md) | A proxy's 404 page passed for the loss of the whole bucket |
| [public-hold-names-a-quiet-one.md](public-hold-names-a-quiet-one.md) | A public hold told the servers which released quiet hold had covered its host |
| [publish-is-silent-about-a-hold.md](publish-is-silent-about-a-hold.md) | `publish` did not say that a hold was not yet in force |
| [published-release-holds-back-a-revocation.md](published-release-holds-back-a-revocation.md) | `publish` held back a revocation for a release that was long published |
| [punched-segment-is-not-rewritten.md](punched-segment-is-not-rewritten.md) | Expired epochs that holes could not free stay although there is room again |
| [purge-after-a-quiet-release.md](purge-after-a-quiet-release.md) | A purge freed nothing after the release of a quiet hold |
| [purge-blocks-cluster-files.md](purge-blocks-cluster-files.md) | A purge on a full disk blocks all later cluster files |
| [purge-cannot-free-a-log.md](purge-cannot-free-a-log.md) | A purge frees nothing of a log that there is no room to rewrite |
| [purge-ignores-a-later-hold.md](purge-ignores-a-later-hold.md) | A purge erased what a later hold in the same file covered |
| [purge-lets-a-revoked-host-back-in.md](purge-lets-a-revoked-host-back-in.md) | After a purge, the routine enrollment let a revoked host back in |
| [purge-makes-a-thiefs-batch-valid.md](purge-makes-a-thiefs-batch-valid.md) | A purge of the epoch after a crash made a thief's batch valid |
| [purge-of-a-twin-after-a-failed-read.md](purge-of-a-twin-after-a-failed-read.md) | A purge of a twin deletes the holder's saved data, if a start has not seen the holder's checkpoints |
| [purge-of-a-twin.md](purge-of-a-twin.md) | A purge of a twin deletes the holder's saved data, if that has moved to the remote store |
| [purged-data-moves-to-the-bucket.md](purged-data-moves-to-the-bucket.md) | Purged data stays in the bucket if its segment moves during or after the purge |
| [purged-version-stays-behind-a-marker.md](purged-version-stays-behind-a-marker.md) | A purged version stayed behind a delete marker |
| [put-off-turn-and-a-clock-step.md](put-off-turn-and-a-clock-step.md) | A clock that stepped back kept an entry under an old cluster file |
| [questions-follow-the-clock.md](questions-follow-the-clock.md) | On a slow machine, a rebuild of all hosts asked many small questions |
| [questions-take-memory.md](questions-take-memory.md) | Questions could take a server past its memory limit |
| [queued-checkpoints-count-too-little.md](queued-checkpoints-count-too-little.md) | A checkpoint on its way to the disk counted for a fifth of its size |
| [quiet-hold-blocks-a-revocation.md](quiet-hold-blocks-a-revocation.md) | A quiet hold over an old purge kept a revocation from being published |
| [quiet-hold-keeps-expiry-overdue.md](quiet-hold-keeps-expiry-overdue.md) | A quiet hold kept the alert `ExpiryOverdue` on |
| [quiet-hold-misses-a-registrars-host.md](quiet-hold-misses-a-registrars-host.md) | A rebuild called the quietly held entries of a registrar's host expired |
| [quiet-hold-misses-a-signed-purge.md](quiet-hold-misses-a-signed-purge.md) | A quiet hold did not stop a purge that was signed already |
| [quiet-hold-misses-signed-orders.md](quiet-hold-misses-signed-orders.md) | A quiet hold reported success while signed orders could still delete what it covered |
| [quiet-log-called-lost.md](quiet-log-called-lost.md) | A quiet log got a false finding at an ordinary rotation |
| [race-detector-crashes.md](race-detector-crashes.md) | The race detector crashed in tests with a fake clock |
| [read-only-file-system.md](read-only-file-system.md) | A server does not start on a file system that has turned read-only |
| [reader-misses-a-replaced-file.md](reader-misses-a-replaced-file.md) | A reader silently leaves out a file that has just been replaced |
| [ready-behind-useless-relays.md](ready-behind-useless-relays.md) | A host was ready while its relays could save nothing |
| [ready-while-all-is-denied.md](ready-while-all-is-denied.md) | An emitter was ready while the servers denied every offer |
| [ready-while-its-objects-are-in-the-wrong-place.md](ready-while-its-objects-are-in-the-wrong-place.md) | The guide's cure for a mistyped URL deleted the only copies |
| [ready-while-the-spool-hangs.md](ready-while-the-spool-hangs.md) | An emitter whose spool hung said that it was ready |
| [readyz-before-the-refill.md](readyz-before-the-refill.md) | A server passed `/readyz` before its new disk was refilled |
| [rebuild-with-an-age-cannot-resume.md](rebuild-with-an-age-cannot-resume.md) | `rebuild --all --since 1d` could not be resumed by the same command |
| [recall-forgets-a-renewal.md](recall-forgets-a-renewal.md) | A restored authority took a renewal back |
| [recall-of-a-cut-file.md](recall-of-a-cut-file.md) | A file of enrollments that was cut short was recalled as if it were whole |
| [recalled-host-cannot-be-renewed.md](recalled-host-cannot-be-renewed.md) | A restored authority cannot renew a host that was once revoked |
| [receipts-for-an-unsigned-copy.md](receipts-for-an-unsigned-copy.md) | A host counted receipts for a copy of its batch with a spoiled signature |
| [receipts-listed-and-not-supplied.md](receipts-listed-and-not-supplied.md) | Receipts that were listed and not supplied passed for none |
| [refill-after-a-boot.md](refill-after-a-boot.md) | A refill fills the local disk while its segments are being verified |
| [refill-larger-than-the-disk.md](refill-larger-than-the-disk.md) | A refill that is larger than the local disk fills it |
| [refunded-connections-stay-in-memory.md](refunded-connections-stay-in-memory.md) | A flood beside a stalling disk takes a server to several times its memory limit |
| [refusal-at-the-wrong-place.md](refusal-at-the-wrong-place.md) | A refusal was reported thousands of entries from its place |
| [refusals-lengthen-a-backlog.md](refusals-lengthen-a-backlog.md) | A flood that is held back lengthens the backlog with its refusals |
| [refusals-of-a-put-off-start.md](refusals-of-a-put-off-start.md) | A start on a full disk could end without sealing its count of refused entries |
| [refusals-use-up-the-room-for-notes.md](refusals-use-up-the-room-for-notes.md) | Refusals during a slow sync used up the room for notes |
| [refusals-without-room.md](refusals-without-room.md) | A run on a disk without a free byte could lose its count of refused entries |
| [refused-batch-clears-a-rival.md](refused-batch-clears-a-rival.md) | A refused batch lets a rival past a disk that is away |
| [refused-line-exits-zero.md](refused-line-exits-zero.md) | `emit` exits with 0 after refusing a line of its input |
| [refused-logs-take-the-reserve.md](refused-logs-take-the-reserve.md) | Logs that were refused for lack of descriptors took the reserve for a moment |
| [refused-object-hides-its-neighbours.md](refused-object-hides-its-neighbours.md) | One object that the bucket refuses makes a server withhold the entries around it |
| [refused-purge-hides-a-hold.md](refused-purge-hides-a-hold.md) | One server could hide all that was on hold, with a purge that the others had refused |
| [refused-watch-is-forgotten.md](refused-watch-is-forgotten.md) | A removed log whose watch was refused was forgotten for good |
| [refuted-order-can-be-handed-in.md](refuted-order-can-be-handed-in.md) | Whoever had the week's file could stop a host that had come back |
| [registrar-without-its-copies.md](registrar-without-its-copies.md) | A registrar that lacked its copies could sign revoked keys that had not yet written |
| [rekey-under-the-wrong-number.md](rekey-under-the-wrong-number.md) | `rekey` takes one server's request under another's number |
| [relay-and-large-cluster-file.md](relay-and-large-cluster-file.md) | A relay could not pass on a large cluster file |
| [relay-draws-out-an-overload.md](relay-draws-out-an-overload.md) | After a long overload, a hostile main relay can stay slow for up to 30 s |
| [relay-frees-what-is-not-stored.md](relay-frees-what-is-not-stored.md) | A relay freed shares that a server had only pulled, or had passed over |
| [relay-keeps-closed-sessions.md](relay-keeps-closed-sessions.md) | One silent server and one stolen host could exhaust a relay's memory |
| [relay-stops-during-a-welcome.md](relay-stops-during-a-welcome.md) | A relay that stops while it welcomes a host hangs up without a word |
| [relays-admit-a-revoked-registrars-hosts.md](relays-admit-a-revoked-registrars-hosts.md) | Relays let the false hosts of a revoked registrar connect |
| [relays-crowd-out-hosts.md](relays-crowd-out-hosts.md) | Hostile relays could take the servers' room for hosts |
| [relays-hang-up-on-a-backlog.md](relays-hang-up-on-a-backlog.md) | Honest relays hung up on a host that was saving its backlog |
| [relays-hold-a-host.md](relays-hold-a-host.md) | Hostile relays could delay a host without bound |
| [relays-that-save-a-little.md](relays-that-save-a-little.md) | Relays that all save a little hold a batch for minutes |
| [release-before-hold-erases.md](release-before-hold-erases.md) | Swapping one kind of hold for the other erased held entries, if `release` came first |
| [release-is-called-a-hold-not-in-force.md](release-is-called-a-hold-not-in-force.md) | `publish` said that a new quiet hold was not in force, when only a release was refused |
| [release-overtakes-the-next-hold.md](release-overtakes-the-next-hold.md) | Making a quiet hold public could purge the held entries |
| [relp-drops-what-a-dead-client-sent.md](relp-drops-what-a-dead-client-sent.md) | The unread messages of a RELP client that died were dropped with no note |
| [relp-messages-lost-at-a-shutdown.md](relp-messages-lost-at-a-shutdown.md) | RELP messages were lost at a shutdown with no note |
| [relp-outage-repeats-the-window.md](relp-outage-repeats-the-window.md) | An outage repeated rsyslog's whole window, with no finding |
| [remote-file-without-trailer-hides-a-loss.md](remote-file-without-trailer-hides-a-loss.md) | A `.remote` file without its trailer hid the loss of its object |
| [remote-indexes-without-their-end.md](remote-indexes-without-their-end.md) | One wrong bit at the end of a `.remote` file silences its server for an hour |
| [remote-outage-stops-a-crashed-host.md](remote-outage-stops-a-crashed-host.md) | While remote stores are down, a host that had crashed saves nothing |
| [removal-from-memory-within-a-boot.md](removal-from-memory-within-a-boot.md) | With systemd 256 and later, a removal from memory in the middle of a boot left no finding |
| [renamed-log-keeps-its-name.md](renamed-log-keeps-its-name.md) | A log that was renamed within a pattern kept its old name |
| [renewed-grant-failed-tail.md](renewed-grant-failed-tail.md) | The advised renewal of a grant made `tail --once` fail for good |
| [repair-floods-a-narrow-link.md](repair-floods-a-narrow-link.md) | Repair drowns a narrow link in its own queue |
| [repair-stalls-on-a-narrow-link.md](repair-stalls-on-a-narrow-link.md) | Repair of a large epoch over a very narrow link stopped short of its end |
| [repaired-entries-outlive-their-cut.md](repaired-entries-outlive-their-cut.md) | Repaired entries stay in the files after their cut |
| [repeated-enrolling.md](repeated-enrolling.md) | Repeating the steps that enroll hosts can leave new ones out |
| [repeated-flag.md](repeated-flag.md) | `hold --hosts a --hosts b` held only b |
| [repeated-publish-forgets-a-misspelt-order.md](repeated-publish-forgets-a-misspelt-order.md) | A repeated `publish` succeeded although an earlier revocation matched no life |
| [repeated-rebuild-is-stale.md](repeated-rebuild-is-stale.md) | A repeated `rebuild --all` passes an old result off as today's |
| [repeated-search-covers-a-stopped-host.md](repeated-search-covers-a-stopped-host.md) | A repeated search named no stop after the end of its first run |
| [repeated-search-keeps-a-refuted-result.md](repeated-search-keeps-a-refuted-result.md) | A repeated search said `intact` with no hit, over a saved match |
| [repeated-search-misses-a-hit.md](repeated-search-misses-a-hit.md) | A repeated search exited with 0 over a match that was saved before it began |
| [repeated-search-overwrites-hits.md](repeated-search-overwrites-hits.md) | A repeated search overwrote the last copy of its hits |
| [repeats-push-out-another-route.md](repeats-push-out-another-route.md) | A hostile relay's repeats push out the request that came by another route |
| [repeats-while-a-commit-hangs.md](repeats-while-a-commit-hangs.md) | Repeated offers took memory without bound while a commit hung |
| [replay-holds-up-repair-and-saves.md](replay-holds-up-repair-and-saves.md) | A replay held up repair, and with it a host's saves |
| [replay-never-ends-on-a-narrow-link.md](replay-never-ends-on-a-narrow-link.md) | On a narrow link a relay sent the same backlog again and again |
| [replay-takes-back-what-was-cut.md](replay-takes-back-what-was-cut.md) | A server with a new disk took expired entries from a relay |
| [report-replaces-a-searchs-file.md](report-replaces-a-searchs-file.md) | The report of a search could replace one of that search's files |
| [request-confirmed-at-an-older-place.md](request-confirmed-at-an-older-place.md) | A request was confirmed at the place of an older, equal one |
| [request-stored-as-nuls.md](request-stored-as-nuls.md) | The start of a request was stored as NULs |
| [request-stored-in-part.md](request-stored-in-part.md) | Most of a request was thrown away if its client closed |
| [reset-syslog-connection.md](reset-syslog-connection.md) | A syslog connection that was reset lost messages without a note |
| [rest-of-a-line-sealed-without-a-note.md](rest-of-a-line-sealed-without-a-note.md) | The rest of a line that a stop had cut was sealed as an entry, without a note |
| [restart-after-a-failed-sync.md](restart-after-a-failed-sync.md) | After a failed fsync, a restart shows records that are not on the disk |
| [restart-cuts-containers-off.md](restart-cuts-containers-off.md) | A restart of the shipped unit cut containers off |
| [restart-forgets-an-unread-copy.md](restart-forgets-an-unread-copy.md) | A restart forgets that a kept copy has not been read |
| [restart-hides-a-silence.md](restart-hides-a-silence.md) | A restart hid a silence that was longer than expected |
| [restart-reads-old-logs.md](restart-reads-old-logs.md) | A clean restart read old rotated files again |
| [restarted-feed-raised-no-alert.md](restarted-feed-raised-no-alert.md) | A restarted feed could meet damage without an alert |
| [restore-forgets-a-quiet-hold.md](restore-forgets-a-quiet-hold.md) | A restored authority deleted what was under a quiet hold |
| [restore-from-the-keys-alone.md](restore-from-the-keys-alone.md) | An authority that was restored from its keys alone gave a life's number out again |
| [restore-not-noticed.md](restore-not-noticed.md) | Two kinds of restore were not noticed |
| [restore-revokes-an-old-key-of-a-registrar.md](restore-revokes-an-old-key-of-a-registrar.md) | A restored authority revoked the wrong key of a stolen registrar |
| [restored-authority-revokes.md](restored-authority-revokes.md) | A restored authority's revocations can fail to hold |
| [restored-host-goes-on.md](restored-host-goes-on.md) | A restored host goes on, and its stream is damaged for good |
| [restored-journal-beside-its-backup.md](restored-journal-beside-its-backup.md) | The new records of a journal that was restored beside its backup were skipped |
| [restoring-old-keys-destroys-the-new.md](restoring-old-keys-destroys-the-new.md) | Obeying "restore its old keys" destroys the new keys, and ends the alarm |
| [result-overwrites-the-entries.md](result-overwrites-the-entries.md) | A report could overwrite the entries or the evidence |
| [result-overwrites-the-warnings.md](result-overwrites-the-warnings.md) | A report could replace the warnings |
| [result-overwrites-through-a-link.md](result-overwrites-through-a-link.md) | The evidence could replace a report that was named by a link or a descriptor |
| [results-can-still-overwrite-files.md](results-can-still-overwrite-files.md) | A report could overwrite the cluster file or the investigator's keys, and the Python verifier's could overwrite anything |
| [results-lost-in-a-power-cut.md](results-lost-in-a-power-cut.md) | A power cut could empty the evidence of a rebuild that had succeeded |
| [results-synced-too-late-or-not-at-all.md](results-synced-too-late-or-not-at-all.md) | Some results were still not synced, and a kill during the sync left hidden evidence |
| [resumed-feed-joined-two-lines.md](resumed-feed-joined-two-lines.md) | A feed that resumed into a file spoiled one entry |
| [resumed-rebuild-kept-an-absence.md](resumed-rebuild-kept-an-absence.md) | A repeated `rebuild --all` said that a host with entries did not exist |
| [resumed-round-ignores-apart.md](resumed-round-ignores-apart.md) | A resumed round kept a host whose entries apart were gone |
| [retired-keys-in-a-window.md](retired-keys-in-a-window.md) | In a window, retired keys forge a date or a fork |
| [retry-after-a-restart.md](retry-after-a-restart.md) | A retry was stored again after a restart, or after two minutes |
| [retry-after-a-short-try.md](retry-after-a-short-try.md) | A retry was stored again after a short try, or a pause of the emitter |
| [retry-beside-its-first-try.md](retry-beside-its-first-try.md) | A retry was stored again while its first try still waited |
| [revocation-ends-the-alarm-of-a-loss.md](revocation-ends-the-alarm-of-a-loss.md) | A revocation and a restart ended the alarm about a stream's lost end |
| [revocation-hides-a-lost-tail.md](revocation-hides-a-lost-tail.md) | A revocation made a window intact although its entries were lost |
| [revocation-makes-a-gap.md](revocation-makes-a-gap.md) | A revocation makes an honest host `damaged` |
| [revoked-key-keeps-windows-open.md](revoked-key-keeps-windows-open.md) | A crashed life that is revoked by its key keeps later windows open |
| [revoked-keys-return-after-a-retirement.md](revoked-keys-return-after-a-retirement.md) | A registrar signed keys again that were revoked before they had written |
| [revoked-life-hid-a-running-one.md](revoked-life-hid-a-running-one.md) | A revoked life hid the true one from `watch` and `hosts` |
| [rewritten-between-the-same-ends.md](rewritten-between-the-same-ends.md) | A log that was rewritten between the same ends left no finding |
| [rival-agreed-while-disks-are-away.md](rival-agreed-while-disks-are-away.md) | While their disks are not mounted, servers agree on a rival of a confirmed entry |
| [rival-hides-an-awaited-batch.md](rival-hides-an-awaited-batch.md) | A rival that nobody held had an awaited batch called a gap |
| [rival-of-the-files-batch-cleared-the-way.md](rival-of-the-files-batch-cleared-the-way.md) | A rival of the batch in the host's receipts file cleared the way for a thief's epoch |
| [rival-valid-while-all-holders-are-away.md](rival-valid-while-all-holders-are-away.md) | A thief's epoch is valid while every honest holder of the host's is away |
| [rival-valid-while-holders-are-away.md](rival-valid-while-holders-are-away.md) | A thief's rival was valid while a holder of the host's batch was away |
| [rivals-fill-the-memory.md](rivals-fill-the-memory.md) | One stolen host takes a server far beyond its memory limit |
| [root-follows-an-emitters-links.md](root-follows-an-emitters-links.md) | Run as root, `install` and `keygen` follow the links of the emitter's user |
| [rotated-file-passed-over-at-the-first-start.md](rotated-file-passed-over-at-the-first-start.md) | A first start passed over a rotated file that it could not open, and said nothing |
| [rotation-at-a-start-repeats-files.md](rotation-at-a-start-repeats-files.md) | A rotation just as the emitter started had files sealed twice |
| [rotation-during-a-start.md](rotation-during-a-start.md) | A rotation during a start made it give up a file that was still there |
| [rotation-out-of-sight.md](rotation-out-of-sight.md) | A rotation during a stop or a pause could hide a file without a note |
| [rotation-to-a-date-reorders-lines.md](rotation-to-a-date-reorders-lines.md) | A rotation to a wholly new name during a stop reordered lines |
| [rotations-in-a-stop-skip-a-file.md](rotations-in-a-stop-skip-a-file.md) | Rotations in a stop left whole files unread, with no finding |
| [rotations-of-other-names.md](rotations-of-other-names.md) | Dated, moved and Kubernetes rotations lost lines and gave false findings |
| [rotations-within-a-pattern-reorder-lines.md](rotations-within-a-pattern-reorder-lines.md) | Some rotations within a pattern reordered a log's lines |
| [rsyslog-action-loses-messages.md](rsyslog-action-loses-messages.md) | The documented rsyslog action lost messages |
| [rsyslog-restart-loses-messages.md](rsyslog-restart-loses-messages.md) | A clean restart of rsyslog lost messages with no finding |
| [runbook-fails-for-a-new-host.md](runbook-fails-for-a-new-host.md) | The runbook for a host that was taken over failed for a registrar's new host |
| [runbook-recalls-too-little.md](runbook-recalls-too-little.md) | The runbook for a restored authority recalled only some of the forgotten lives |
| [running-host-incomplete-after-a-kill.md](running-host-incomplete-after-a-kill.md) | A running host was `incomplete` just after three servers had died |
| [running-host-is-incomplete.md](running-host-is-incomplete.md) | An honest running host was `incomplete` for one rebuild |
| [runs-had-a-second-encoding.md](runs-had-a-second-encoding.md) | A frame of echoes had a second encoding |
| [salvage-called-leftovers-damage.md](salvage-called-leftovers-damage.md) | `salvage` called a sound spool damaged |
| [saved-entries-are-called-given-up.md](saved-entries-are-called-given-up.md) | After a crash and an expiry, `emit` gave up entries that had been saved |
| [saved-files-are-refused.md](saved-files-are-refused.md) | A cluster file or a credential was refused as people save it |
| [saved-list-of-indicators-finds-nothing.md](saved-list-of-indicators-finds-nothing.md) | A list of indicators from a spreadsheet or a report found nothing |
| [saves-sag-in-a-long-overload.md](saves-sag-in-a-long-overload.md) | Saves sagged in a long overload of the servers' processors |
| [schedule-near-its-limit.md](schedule-near-its-limit.md) | One schedule of the simulator came near its limit |
| [script-read-a-log-too-early.md](script-read-a-log-too-early.md) | A script read a server's log before the server had written it |
| [scrub-skips-the-bucket.md](scrub-skips-the-bucket.md) | One failed request makes the scrub skip the rest of a bucket |
| [sealed-hold-names-a-released-host.md](sealed-hold-names-a-released-host.md) | A quiet hold told a server which of the once held hosts it covers |
| [sealed-holds-left-behind.md](sealed-holds-left-behind.md) | Held entries were deleted if only the cluster file was carried after a quiet hold |
| [search-calls-a-new-host-absent.md](search-calls-a-new-host-absent.md) | A search without an end said that a new host did not exist |
| [search-chart-paints-what-was-not-searched.md](search-chart-paints-what-was-not-searched.md) | A search's chart painted time as searched that was not |
| [search-covers-a-host-before-it-began.md](search-covers-a-host-before-it-began.md) | A search called a host covered for hours before it began to record |
| [search-covers-a-stopped-host.md](search-covers-a-stopped-host.md) | A search called a host covered whose emitter had been stopped |
| [search-drops-a-host.md](search-drops-a-host.md) | A search dropped a host of the inventory, and exited with 0 |
| [search-is-intact-over-a-loss.md](search-is-intact-over-a-loss.md) | A search exited with 0 over refused entries and a wiped log |
| [search-keeps-an-earlier-releases-result.md](search-keeps-an-earlier-releases-result.md) | A search kept an earlier release's false "covered in full" |
| [search-knows-only-ascii-words.md](search-knows-only-ascii-words.md) | The advised `\b` did not find a word that begins or ends beyond ASCII |
| [search-misses-a-long-backlog.md](search-misses-a-long-backlog.md) | A search exited with 0 although a line of its window was stored behind a long backlog |
| [search-misses-a-long-path.md](search-misses-a-long-path.md) | `--source` missed the lines of a log with a long path |
| [search-misses-a-step-back.md](search-misses-a-step-back.md) | A search without an end called a host covered whose clock had just been put back |
| [search-misses-an-early-cut.md](search-misses-an-early-cut.md) | A search exited with 0 over a hit that an early cut had taken |
| [search-misses-an-escaped-message.md](search-misses-an-escaped-message.md) | A search missed what grep finds in the message as it was logged |
| [search-misses-bytes-value.md](search-misses-bytes-value.md) | `search` missed `bytes_value` in OTLP's JSON |
| [search-misses-encoded-text.md](search-misses-encoded-text.md) | A search missed what auditd, nginx, URLs and colours encode |
| [search-misses-escapes-in-other-forms.md](search-misses-escapes-in-other-forms.md) | A search missed escaped text in rsyslog's files, and in JSON that is no object |
| [search-misses-nested-encodings.md](search-misses-nested-encodings.md) | A search missed text in encodings that its guide lists |
| [search-misses-strings-of-other-languages.md](search-misses-strings-of-other-languages.md) | A search missed escaped text after Ruby's `=>` |
| [search-of-escaped-json-is-slow.md](search-of-escaped-json-is-slow.md) | A search of JSON within JSON cost nine times a rebuild |
| [search-over-expired-entries.md](search-over-expired-entries.md) | A search over expired entries said that nothing sealed matches |
| [search-skips-what-a-fast-clock-dated-earlier.md](search-skips-what-a-fast-clock-dated-earlier.md) | A search without an end skipped matches after a clock that was ahead twice |
| [search-soon-after-a-stop.md](search-soon-after-a-stop.md) | A search soon after a stop exited with 0 while a sender was still draining it |
| [search-test-misses-its-fast-clock.md](search-test-misses-its-fast-clock.md) | A test of `search` under a fast clock failed by chance |
| [search-withholds-after-a-fast-clock.md](search-withholds-after-a-fast-clock.md) | A search without an end withheld matches after a clock that was ahead |
| [second-copy-keeps-a-drain-from-ending.md](second-copy-keeps-a-drain-from-ending.md) | A second copy of an object, or an empty one, keeps a drain from ending |
| [second-path-spoils-moves.md](second-path-spoils-moves.md) | With two paths to one disk, every long move to it fails |
| [second-reading-skips-a-stray.md](second-reading-skips-a-stray.md) | A search's second reading skipped a stray that lay among proven entries |
| [second-start-forgets-an-absence.md](second-start-forgets-an-absence.md) | After a second start without their disks, servers agree on a rival |
| [second-stop-hides-a-backlog.md](second-stop-hides-a-backlog.md) | A second stop hid the backlog of the first from `search --until` |
| [segment-put-back.md](segment-put-back.md) | A segment that is put back leaves the ledger stale, and a rival gets a receipt |
| [segment-that-came-back-lost-its-rows.md](segment-that-came-back-lost-its-rows.md) | A segment that came back lost its rows |
| [servers-that-hide-a-purge-unsettle-the-rest.md](servers-that-hide-a-purge-unsettle-the-rest.md) | Servers that only hid a purge unsettled all that had erased it |
| [setup-cannot-mend-an-enrollment.md](setup-cannot-mend-an-enrollment.md) | `setup host` could not mend a damaged enrollment |
| [setup-goes-by-an-old-cluster-file.md](setup-goes-by-an-old-cluster-file.md) | `setup host` judged a registrar by an old cluster file |
| [setup-keeps-a-dead-enrollment.md](setup-keeps-a-dead-enrollment.md) | `setup host` called a host enrolled that could never save |
| [seven-liars-outlast-the-account.md](seven-liars-outlast-the-account.md) | Seven liars held a rebuild for longer than its account of waiting |
| [short-freezes.md](short-freezes.md) | Freezes of under two seconds could be repeated unseen |
| [short-lines-fail-the-fuzzers.md](short-lines-fail-the-fuzzers.md) | Very short lines failed the fuzzers of the framings |
| [short-objects-are-forgotten.md](short-objects-are-forgotten.md) | Servers forget what a short object had, and claim a full margin |
| [short-outage-leaves-holes-in-a-rebuild.md](short-outage-leaves-holes-in-a-rebuild.md) | An outage of two seconds left holes in a running rebuild |
| [sibling-log-under-another-name.md](sibling-log-under-another-name.md) | Another live log can pass for a followed one |
| [signal-exits-0-with-unread-input.md](signal-exits-0-with-unread-input.md) | After a signal, `emit` exited with 0 although standard input was unread |
| [signed-end-misses-a-long-tail.md](signed-end-misses-a-long-tail.md) | A lost tail is `open` if its last run is long, or if its last epochs were never saved |
| [signed-end-of-a-revoked-life.md](signed-end-of-a-revoked-life.md) | A thief and one liar made a revoked life truncated in every later window |
| [signed-ends-can-be-misused.md](signed-ends-can-be-misused.md) | A thief and one liar made a revoked life `damaged` |
| [signed-ends-in-other-hands.md](signed-ends-in-other-hands.md) | Liars who claimed a lost tail hid its signed end |
| [signer-not-offered-again.md](signer-not-offered-again.md) | With three servers down, a receipt from a lost disk stopped a host for good |
| [silenced-input-was-intact.md](silenced-input-was-intact.md) | A stopped syslog daemon, or an input that was taken out, left windows intact |
| [silent-name-server-stops-writes.md](silent-name-server-stops-writes.md) | One silent name server stopped all writes |
| [simulator-does-not-repeat.md](simulator-does-not-repeat.md) | The simulator gave two traces for one seed |
| [simulator-expects-a-needless-probation.md](simulator-expects-a-needless-probation.md) | The simulator expected a probation of a server that had lost no share |
| [since-in-the-future.md](since-in-the-future.md) | A window that began in the future was intact |
| [six-clocks-behind.md](six-clocks-behind.md) | Clocks that were behind got young entries cut |
| [size-with-a-short-unit.md](size-with-a-short-unit.md) | `--buffer 512M` was refused |
| [slow-body-gets-400.md](slow-body-gets-400.md) | A body that took over 30 s got 400 |
| [slow-clock-lengthens-a-stop.md](slow-clock-lengthens-a-stop.md) | A clock that was steadily behind turned seconds of downtime into an hour |
| [slow-cluster-file-is-a-pause.md](slow-cluster-file-is-a-pause.md) | A cluster file on a slow disk put all ten servers on probation |
| [slow-disk-fills-a-rebuild.md](slow-disk-fills-a-rebuild.md) | A rebuild of many hosts could pass 1 GiB |
| [slow-disk-never-counts.md](slow-disk-never-counts.md) | With a slow disk, `status --wait` never succeeded under load |
| [slow-flush-repeats-records.md](slow-flush-repeats-records.md) | A slow or failed flush of the journal repeats records |
| [slow-holder-is-given-up.md](slow-holder-is-given-up.md) | A rebuild gave up on a needed holder whose shares were arriving |
| [slow-liars-hold-an-audit.md](slow-liars-hold-an-audit.md) | Slow liars held up `hosts` and `audit` over one unsaved batch |
| [slow-link-large-entry.md](slow-link-large-entry.md) | A host on a slow link might never save a large entry |
| [slow-start-looks-like-a-jump.md](slow-start-looks-like-a-jump.md) | A slow start looked like a jump of the host's clock |
| [slow-to-go-direct.md](slow-to-go-direct.md) | With hostile relays and slow servers, a host took too long to go direct |
| [small-relp-window-is-held-back-in-silence.md](small-relp-window-is-held-back-in-silence.md) | A RELP client with a window under 128 was held back with no finding |
| [spans-beyond-the-bound.md](spans-beyond-the-bound.md) | Over 1,024 spans hid saved batches from repair |
| [split-by-a-contested-cut.md](split-by-a-contested-cut.md) | Servers that obeyed a contested cut count as down for the others |
| [spool-cannot-free-itself.md](spool-cannot-free-itself.md) | A spool that has filled its disk cannot free itself |
| [spool-without-its-end.md](spool-without-its-end.md) | A spool that had lost its end started without a word |
| [stale-receipt-overrules.md](stale-receipt-overrules.md) | A thief's stale receipt overrules what a host saves after the theft |
| [stale-receipt-tests-are-blind.md](stale-receipt-tests-are-blind.md) | Some cases of the tests of stale receipts would miss a host that counts them |
| [stale-receipts.md](stale-receipts.md) | A receipt outlived the disk that gave it, and a saved entry was lost |
| [stalled-log-stops-a-server.md](stalled-log-stops-a-server.md) | A server whose log is not read stops repairing, and dies if the reader has gone |
| [stalled-peers-starve-a-rebuild.md](stalled-peers-starve-a-rebuild.md) | Four peers that stalled made the other six servers give out hardly any key shares |
| [standard-error-ends-or-holds-emit.md](standard-error-ends-or-holds-emit.md) | Standard error could still kill `emit`, or keep it from exiting |
| [standard-output-holds-emit.md](standard-output-holds-emit.md) | Standard output could keep `emit` from exiting |
| [start-deletes-a-segment-that-was-put-back.md](start-deletes-a-segment-that-was-put-back.md) | A start deletes a sound segment that was put back, because its damaged copy had been mended |
| [start-panics-after-a-merge.md](start-panics-after-a-merge.md) | A server that is killed in a merge panics at every start |
| [starts-on-a-full-spool.md](starts-on-a-full-spool.md) | Many starts on a full disk left a spool unable to free itself |
| [starved-emitter-passes-its-memory.md](starved-emitter-passes-its-memory.md) | An emitter that worked flat out could pass its 64 MB |
| [starved-rebuild-passes-its-memory.md](starved-rebuild-passes-its-memory.md) | A rebuild on a loaded machine could pass its 1 GiB |
| [status-misses-servers-that-refuse-reads.md](status-misses-servers-that-refuse-reads.md) | Nothing shows that servers refuse all reads |
| [steady-input-refused-after-an-outage.md](steady-input-refused-after-an-outage.md) | A steady input's datagrams are refused while an outage's backlog is saved |
| [steady-load-is-close-to-its-limit.md](steady-load-is-close-to-its-limit.md) | The test of the scale model's steady load judged one second's chance |
| [stolen-trickles-fill-the-backlog.md](stolen-trickles-fill-the-backlog.md) | The trickles of many hundreds of stolen lives filled the backlog of logs |
| [stop-hidden-by-a-fast-clock.md](stop-hidden-by-a-fast-clock.md) | A clock that is put ahead before a stop hid that stop from the windows inside it |
| [stop-hidden-by-an-old-clock.md](stop-hidden-by-an-old-clock.md) | A restart with an old clock and no network hides a stop from the windows inside it |
| [stop-inside-a-long-line.md](stop-inside-a-long-line.md) | A stop inside a long line lost it, and the next emitter sealed its tail |
| [stop-leaves-files-unread.md](stop-leaves-files-unread.md) | A stop left lines of files and journals unread, with exit code 0 and no finding |
| [stop-order-is-not-a-revocation-everywhere.md](stop-order-is-not-a-revocation-everywhere.md) | An exhibit and the watcher do not treat `stop` as a revocation |
| [stop-put-off.md](stop-put-off.md) | A local user can keep SIGTERM from ending `emit` |
| [stop-resets-queued-requests.md](stop-resets-queued-requests.md) | A stop reset the HTTP requests that the kernel had queued |
| [stopped-feed-repeated-lines.md](stopped-feed-repeated-lines.md) | `tail --post` repeated lines after a clean end |
| [stopped-host-drops-its-open-batch.md](stopped-host-drops-its-open-batch.md) | A host that was stopped dropped its open batch |
| [stopped-host-gets-new-keys.md](stopped-host-gets-new-keys.md) | After `stop` and the weekly expiry, routine enrollment took a thief's new keys |
| [stopped-host-searched-alone.md](stopped-host-searched-alone.md) | A search of a stopped host exited with 0, unless another host was running |
| [stops-in-a-backlog-add-up.md](stops-in-a-backlog-add-up.md) | Each clean stop in a backlog held up all later entries |
| [stray-is-removed-under-its-writer.md](stray-is-removed-under-its-writer.md) | An object whose copy has stalled is removed under its writer |
| [stray-with-a-damaged-index-stays.md](stray-with-a-damaged-index-stays.md) | An object with a damaged end is never settled after the loss of the data folder |
| [stuck-input-looks-quiet.md](stuck-input-looks-quiet.md) | An input that was stuck looked like a quiet one |
| [summary-of-fewer-hosts.md](summary-of-fewer-hosts.md) | A folder's summary was intact over a damaged host |
| [summary-takes-numbers.md](summary-takes-numbers.md) | A server refuses the cut of an honest host, for numbers that nothing has taken |
| [summary-with-unknown-host.md](summary-with-unknown-host.md) | A summary with an unknown host was intact |
| [suspended-purge-hides-a-last-entry.md](suspended-purge-hides-a-last-entry.md) | A purged life had no last entry once a hold had suspended the purge |
| [suspended-purge-is-not-refilled.md](suspended-purge-is-not-refilled.md) | Servers never refilled what a suspended purge had taken, and counted as whole |
| [suspended-purge-leaves-a-thiefs-epoch.md](suspended-purge-leaves-a-thiefs-epoch.md) | A purge that was suspended half way could leave a thief's epoch valid |
| [syslog-lost-at-stop.md](syslog-lost-at-stop.md) | A clean stop throws away waiting syslog messages uncounted |
| [table-of-another-history.md](table-of-another-history.md) | A table from a backup can take the place of one of the catalogue's |
| [tail-hid-a-life-after-a-purge.md](tail-hid-a-life-after-a-purge.md) | After a purge, a running `tail` never showed the host's next life |
| [tail-omitted-an-unlisted-life.md](tail-omitted-an-unlisted-life.md) | `tail` said nothing of a life that had expired and was no longer listed |
| [tail-passed-entries-of-a-slow-clock.md](tail-passed-entries-of-a-slow-clock.md) | `tail` passed over entries that were sealed while the clock was set back |
| [taken-port-stops-start.md](taken-port-stops-start.md) | A port that is taken keeps the emitter from starting |
| [test-counts-epochs-of-a-late-stop.md](test-counts-epochs-of-a-late-stop.md) | A test of epochs needed servers that answer within five seconds |
| [test-of-a-flood-needs-a-quick-disk.md](test-of-a-flood-needs-a-quick-disk.md) | A flood and a slow sync made the stream call an input unreadable |
| [test-of-false-receipts-waits.md](test-of-false-receipts-waits.md) | The test of false receipts could wait for ever on a slow machine |
| [test-port-is-taken-twice.md](test-port-is-taken-twice.md) | A test's server now and then finds its port taken |
| [test-waits-behind-its-attackers.md](test-waits-behind-its-attackers.md) | A test's own questions waited behind its attackers |
| [test-waits-for-a-suppressed-warning.md](test-waits-for-a-suppressed-warning.md) | A test of an unseen truncation waited for a warning that was not logged |
| [thief-and-liar-starve-repair.md](thief-and-liar-starve-repair.md) | One stolen host and one liar starve repair, and keep a server unready |
| [thief-replaces-saved-entries.md](thief-replaces-saved-entries.md) | A thief replaces entries that were saved before the theft |
| [thief-stops-resending.md](thief-stops-resending.md) | One stolen host stopped all resending through a relay |
| [thief-strips-signatures.md](thief-strips-signatures.md) | A thief strips the signatures of saved batches, or forks them in an audit |
| [thief-uses-up-a-distant-server.md](thief-uses-up-a-distant-server.md) | A thief with many hosts could keep a distant server's signed end from being heard |
| [thiefs-batches-keep-servers-behind.md](thiefs-batches-keep-servers-behind.md) | A thief's unsigned batches keep servers behind |
| [thiefs-receipts-file.md](thiefs-receipts-file.md) | A thief's receipts file made his rival valid |
| [thieves-fill-a-relay.md](thieves-fill-a-relay.md) | A few stolen hosts made a relay turn away others' large batches |
| [thieves-fill-the-waiting-room.md](thieves-fill-the-waiting-room.md) | A hundred thieves left an honest host no room to wait for agreement |
| [three-that-return-slow-each-other.md](three-that-return-slow-each-other.md) | Three servers that return together slow each other's repair |
| [timeouts-in-a-pause-are-stored-again.md](timeouts-in-a-pause-are-stored-again.md) | A request without a key was stored once for each try |
| [too-many-cut-findings.md](too-many-cut-findings.md) | One truncation, or a full disk, gave too many `cut` findings |
| [truncation-behind-a-backlog.md](truncation-behind-a-backlog.md) | Lines that were cut off behind a backlog left no finding |
| [two-paths-reorder-a-log.md](two-paths-reorder-a-log.md) | Two paths to one log reordered its lines |
| [two-relays-hold-batches.md](two-relays-hold-batches.md) | Two hostile relays can hold every batch for seconds |
| [unfinished-join.md](unfinished-join.md) | A join that stopped halfway left a restored authority believing that it was whole |
| [unfinished-results.md](unfinished-results.md) | A run that failed replaced earlier results, or left secrets in a hidden file |
| [unit-hides-unsaved-entries.md](unit-hides-unsaved-entries.md) | The emitter's unit called a stop with unsaved entries a success |
| [unknown-key-is-revoked.md](unknown-key-is-revoked.md) | Revoking the wrong key passed for a revocation |
| [unmounted-disk-stays-ok.md](unmounted-disk-stays-ok.md) | An unmounted disk stays `ok`, and is repaired onto the file system below |
| [unopened-batch-clears-the-way.md](unopened-batch-clears-the-way.md) | A batch that did not open cleared the way for a thief's epoch |
| [unpacked-log-is-repeated.md](unpacked-log-is-repeated.md) | An old log that was unpacked under a pattern was sealed again, with no finding |
| [unread-messages-stop-an-input.md](unread-messages-stop-an-input.md) | An input stopped at its next warning if nobody read standard error |
| [unreadable-inode.md](unreadable-inode.md) | One unreadable inode keeps a store from opening |
| [unreadable-list.md](unreadable-list.md) | One stolen host makes an honest server's whole list unreadable to its peers |
| [unusable-log-stops-start.md](unusable-log-stops-start.md) | One unusable log kept the emitter from starting |
| [unwritable-disk-is-called-failed.md](unwritable-disk-is-called-failed.md) | A new disk with the wrong owner is called `failed` |
| [unwritten-revoked-host-is-enrolled-again.md](unwritten-revoked-host-is-enrolled-again.md) | Routine enrollment let revoked keys back in, if their host had not yet written |
| [upgrade-loses-everything.md](upgrade-loses-everything.md) | An upgrade started without a word, and lost every saved entry |
| [upload-from-a-disk-was-not-read-back.md](upload-from-a-disk-was-not-read-back.md) | An upload from a disk was not read back |
| [upload-with-an-at-sign.md](upload-with-an-at-sign.md) | An upload with an @ in its name was removed unread, with no finding |
| [usage-hid-a-flood.md](usage-hid-a-flood.md) | `usage` put a flood in one row with the honest epochs before it |
| [users-journal-numbered-again-and-rotated.md](users-journal-numbered-again-and-rotated.md) | A user's journal file with lower numbers went unread if it was of a later boot and was rotated unseen |
| [users-journal-numbered-again.md](users-journal-numbered-again.md) | With systemd 257, a user's new journal file could go unread |
| [users-records-look-dropped.md](users-records-look-dropped.md) | Any user's journal records make false `dropped` findings |
| [vacuumed-journal-passes-for-damage.md](vacuumed-journal-passes-for-damage.md) | A journal file that was vacuumed right after its rotation gave a false finding |
| [vague-list-lowers-the-frontier.md](vague-list-lowers-the-frontier.md) | One holder's vague list took a saved batch out of the peer checks |
| [verifiers-disagree.md](verifiers-disagree.md) | The two verifiers disagreed on a few forged bundles |
| [vote-unknown-just-after-a-start.md](vote-unknown-just-after-a-start.md) | A server that had just started did not know its own votes |
| [votes-that-cannot-be-written.md](votes-that-cannot-be-written.md) | A server that could not write its votes looked healthy |
| [wait-confirms-another-hosts-mark.md](wait-confirms-another-hosts-mark.md) | `Wait` confirmed the mark of another host |
| [wait-for-a-host-with-nothing.md](wait-for-a-host-with-nothing.md) | A server waited for a host that had nothing to resend |
| [wait-for-signed-ends.md](wait-for-signed-ends.md) | Liars could hold up a run by the wait for signed ends, for every host anew |
| [wait-on-old-lists.md](wait-on-old-lists.md) | `status --wait` succeeded on lists that were older than a saved batch |
| [wait-succeeds-past-a-hole.md](wait-succeeds-past-a-hole.md) | Go's `Wait` and `Close` succeeded past entries that were not saved |
| [waiting-clients-get-503.md](waiting-clients-get-503.md) | Clients that waited with a closed sending side got 503, or false findings |
| [waiting-emitter-exits-0.md](waiting-emitter-exits-0.md) | An emitter that waited for an enrollment exited with 0, whatever it had left unsaved |
| [watch-begun-in-an-outage.md](watch-begun-in-an-outage.md) | A watcher that began in an outage missed what was saved when that ended |
| [watch-believed-servers-that-are-behind.md](watch-believed-servers-that-are-behind.md) | `watch` left out a host on the word of servers that were catching up |
| [watch-followed-one-life.md](watch-followed-one-life.md) | `watch` had events of only one life of a host, and read an earlier one again from its start |
| [watch-gave-up-on-a-backlog.md](watch-gave-up-on-a-backlog.md) | `watch` gave up on a backlog after ten minutes, and forgot all at a restart |
| [watch-missed-a-crash-loop.md](watch-missed-a-crash-loop.md) | `watch --once` called a crash loop `running` |
| [watch-misses-a-stop-on-three-holders.md](watch-misses-a-stop-on-three-holders.md) | The watcher showed a stopped host as `running` while only three honest holders answered |
| [watch-told-one-restart-too-many.md](watch-told-one-restart-too-many.md) | `watch` told of two restarts for one |
| [watchers-key-takes-an-investigators-places.md](watchers-key-takes-an-investigators-places.md) | A watcher's key had an investigator's places at a server |
| [whole-cut-makes-a-cut-off-host-intact.md](whole-cut-makes-a-cut-off-host-intact.md) | A whole cut turns a cut-off host's recent window from open into intact |
| [whole-cut-makes-a-killed-host-intact.md](whole-cut-makes-a-killed-host-intact.md) | Expiry turned a killed host's later windows from open into intact |
| [whole-rebuild-misses-held-entries.md](whole-rebuild-misses-held-entries.md) | A whole rebuild called held entries deleted, and a narrower one returned them |
| [whole-servers-doubt-what-peers-await.md](whole-servers-doubt-what-peers-await.md) | Servers that hold everything can doubt what their peers await |
| [window-begins-in-what-is-unsaved.md](window-begins-in-what-is-unsaved.md) | One liar makes a window of an honest host `damaged` |
| [window-misses-a-rewritten-log.md](window-misses-a-rewritten-log.md) | A search, a window and `tail` miss a `cut` that the whole rebuild has |
| [window-without-room.md](window-without-room.md) | A window in which every entry was refused was intact |
| [wiped-line-passes-for-padding.md](wiped-line-passes-for-padding.md) | A line that is overwritten with NULs passes for padding |
| [withheld-entries-leave-a-window-intact.md](withheld-entries-leave-a-window-intact.md) | Entries that a dated grant withheld left their window `intact` or `absent` |
| [word-for-a-batch-with-a-rival.md](word-for-a-batch-with-a-rival.md) | A server's word spoke for a batch whose rival it also held |
| [word-for-an-unsigned-copy.md](word-for-an-unsigned-copy.md) | Seven words could save a batch whose signature no server has |
| [words-out-of-step.md](words-out-of-step.md) | On a slow link, seven words were never fresh at one moment |
| [write-at-a-start-passes-for-a-cut.md](write-at-a-start-passes-for-a-cut.md) | A line that was being written at a start had the log sealed again |
| [wrong-clock-ages-records.md](wrong-clock-ages-records.md) | A server whose clock was behind made records old for good |
| [wrong-disk-is-called-drained.md](wrong-disk-is-called-drained.md) | A wrong or unmounted `--drain` is called `drained` |
