# The journal

One file for each decision: the problem, the options with their numbers, what was chosen, and the guesses that were wrong.
Figures are those of the day on which they were taken, often on a busy machine. [docs/performance.md](../docs/performance.md)
has the published ones. *Full size* is 40,000 hosts and two million entries a second, kept for 90 days.

| The protocol | |
|---|---|
| [main-job.md](main-job.md) | The figure to aim at, and why |
| [two-layers.md](two-layers.md) | Signatures against servers, ratchets against thieves |
| [epoch-secret.md](epoch-secret.md) | One secret an epoch, with wrapped key shares |
| [bounded-epochs.md](bounded-epochs.md) | An epoch as a bounded unit of work |
| [tickets-and-receipts.md](tickets-and-receipts.md) | No public-key work for each batch on a server |
| [ticket-ratchet.md](ticket-ratchet.md) | Ticket keys that are erased, so that a thief can plant no rival of what the host has signed |
| [cluster-file.md](cluster-file.md) | A cluster file that is checked before it is parsed, and its allowances |
| [lives.md](lives.md) | Lives that an authority has forgotten, and when a crashed one is over |
| [branches.md](branches.md) | A cluster file that names all that it replaces, and how two branches are joined |
| [entry-tag.md](entry-tag.md) | HMAC-SHA-256 against Poly1305 |
| [share-overhead.md](share-overhead.md) | What a share costs, and what could be left out |

| Saving | |
|---|---|
| [emitter.md](emitter.md) | The spool, erasing keys, and speed |
| [emitter-cost.md](emitter-cost.md) | Busy, idle and quiet emitters, and servers that come back |
| [stalls.md](stalls.md) | What a host does when its saves stall |
| [one-owner-for-sending.md](one-owner-for-sending.md) | The emitter's sending as a state machine, and receipts checked by the standard library |
| [routes.md](routes.md) | How a host chooses among relays, hedges, goes direct and keeps its margin |
| [relays.md](relays.md) | Relays: one fanout for them and for emitters, and words in place of ten receipts |
| [relays-in-the-lab.md](relays-in-the-lab.md) | Why a revoked relay is not listed, hostile relays that wrap the real one, and what a whole emitter costs |
| [linger.md](linger.md) | How long a batch waits |
| [inputs.md](inputs.md) | Keep the bytes, answer only once saved |
| [host.md](host.md) | Room on the disk, positions that confirm no guess, slowing the loudest input, and hostile servers |
| [baseline.md](baseline.md) | The version that all others are measured against |
| [one-machine.md](one-machine.md) | Where the write path's CPU goes |
| [spools-on-one-disk.md](spools-on-one-disk.md) | Why a thousand whole emitters on one machine were slow, and what a spool's sync costs |
| [server-cost.md](server-cost.md) | A cold server's first checkpoints, words, the bytes of an offer, and why the servers' CPU on peak misses its target |
| [tricks.md](tricks.md) | What each trick on the runtime is worth, and which stay |
| [fleet-by-relays.md](fleet-by-relays.md) | The first runs of 40,000 whole emitters: a start that collapsed, restarts, and a queue below the sockets |
| [fifth-of-the-fleet.md](fifth-of-the-fleet.md) | The linger, relays on the servers' machines, and 40,000 idle emitters, on real machines |
| [small-machines.md](small-machines.md) | The fleet on 237 machines: overload, faults at half the rate, an absence, and restarts |
| [overload.md](overload.md) | Why hosts sent copies when a server was too slow, and what stopped them |
| [full-link.md](full-link.md) | Seeing a queue below the sockets, sending fewer packets, and a server that returns to a busy fleet |
| [real-machines.md](real-machines.md) | 40,000 hosts, three sites, and the knee |

| Keeping | |
|---|---|
| [store.md](store.md) | A log, rewritten into host-major segments |
| [write-once.md](write-once.md) | Writing twice against writing once |
| [second-merge.md](second-merge.md) | Large segments, and the catalogue's size |
| [expiry.md](expiry.md) | Deleting by a clock that cannot be trusted |
| [floors.md](floors.md) | Why no server deleted before seven had closed, until cuts replaced that |
| [cuts.md](cuts.md) | Why only the authority orders deletion, and what it takes to ask |
| [keeping-cuts.md](keeping-cuts.md) | How a server is sure to have the cuts before its word counts |
| [reading-after-cuts.md](reading-after-cuts.md) | How a rebuild comes to have a cut, and what it does with it |
| [purges.md](purges.md) | Getting back the room that a flood has taken |
| [starved-tests.md](starved-tests.md) | What five tests that failed on a starved machine were telling us |
| [remote-tier.md](remote-tier.md) | Old segments in an object store |
| [catching-up.md](catching-up.md) | Why two steps are enough, and how holes were first found |
| [lost-files.md](lost-files.md) | A store that says what its files really hold |
| [ready-is-a-comparison.md](ready-is-a-comparison.md) | Stretches in place of marks: readiness that cannot outlive the data |
| [scattered-holes.md](scattered-holes.md) | Why many small holes made repair crawl, and compactions that had stopped |
| [sweep.md](sweep.md) | Catching up with 40,000 hosts: one sweep, and two words for a stream |
| [return.md](return.md) | A server that returns: letting the hosts fill it, and how soon it takes live shares |
| [pacing.md](pacing.md) | Giving way to live writes |
| [narrow-link.md](narrow-link.md) | Repair that queued its own pings out of time, and a throttle that goes by them |
| [one-test-for-rivals.md](one-test-for-rivals.md) | One rule where there were three, and a lock that waits for no commit |
| [budgets.md](budgets.md) | Every caller pays: connections, memory, processor time and disk |
| [one-stream-one-queue.md](one-stream-one-queue.md) | One bad host among a thousand on a connection, and slots |
| [resend-or-repair.md](resend-or-repair.md) | Emitters against peers |
| [relay-memory.md](relay-memory.md) | Hosts that resend, against relays that keep what an absent server has missed |
| [operating.md](operating.md) | What an operator touches |

| Rebuilding | |
|---|---|
| [rebuild.md](rebuild.md) | Gather, prove, fold, and the packages that they became |
| [parts.md](parts.md) | Questions of many parts, and one fetcher that asks them |
| [waiting-for-liars.md](waiting-for-liars.md) | A budget for the time that a server wastes |
| [not-recording.md](not-recording.md) | Stops and clocks: when "intact" misleads |
| [lost-or-on-its-way.md](lost-or-on-its-way.md) | When a hole is damage, and when the host may still fill it |
| [no-epoch-costs-another.md](no-epoch-costs-another.md) | Doubt that loses no entry, swollen epochs, and a rebuild's memory |
| [rebuild-all-cores.md](rebuild-all-cores.md) | What the servers cost a long rebuild |
| [liars-and-writes.md](liars-and-writes.md) | Hostile against killed, like for like |
| [rebuild-speed.md](rebuild-speed.md) | Where its time goes |
| [history.md](history.md) | Ninety days of one host |
| [many-hosts-at-once.md](many-hosts-at-once.md) | Rebuilding a thousand hosts side by side: memory, doubt, syncs, and the audit that skims |
| [one-allowance.md](one-allowance.md) | What liars may cost a round, and why a slow honest server cannot be told from them |
| [filling-eight-cores.md](filling-eight-cores.md) | Tuning the fleet's rebuild, and what did not make one host faster |
| [rebuild-at-a-distance.md](rebuild-at-a-distance.md) | How much a rebuild keeps in flight, and what JSON shows of a binary entry |
| [fleet-tools.md](fleet-tools.md) | Listing and auditing 40,000 hosts |

| Doubting | |
|---|---|
| [lab.md](lab.md) | A checker that can fail |
| [simulator.md](simulator.md) | Real programs in one bubble, repeating bit for bit |
| [attacks.md](attacks.md) | Playing the intruder |
| [budgets-and-honest-hosts.md](budgets-and-honest-hosts.md) | Where the budgets hurt honest hosts: the default allowance, one price for a connection, the backlog, and why passes stay |
| [siege.md](siege.md) | The siege on machines of its own, and the three things that an attacker could still set off |
| [attacking-the-lab.md](attacking-the-lab.md) | Attacks and damaged files as faults, and a "ready" that is compared |
| [second-verifier.md](second-verifier.md) | A verifier from the documents alone |
| [review.md](review.md) | A review of the cryptography and the quorum rules |
| [race.md](race.md) | Why the race detector made clusters crawl |
| [last-checks.md](last-checks.md) | The checks after the last fix, and what failed in them |
| [bugs.md](bugs.md) | Every bug that was found, and how |

## Bugs

One file for each: how it showed, its cause, the fix and its cost, and its test. [bugs.md](bugs.md) has the earlier ones, and [cost-of-the-fixes.md](cost-of-the-fixes.md) their cost together.

| Open, in whole or in part | |
|---|---|
| [bug-copied-host-runs-on.md](bug-copied-host-runs-on.md) | A copy of a running host's memory can crowd out, on new disks, what that host saves next |
| [bug-cut-spreads-past-a-hold.md](bug-cut-spreads-past-a-hold.md) | Three liars can spread a cut that one honest server obeyed before a hold |
| [bug-date-from-a-clock-that-was-ahead.md](bug-date-from-a-clock-that-was-ahead.md) | A server whose clock was ahead keeps the false dates for good |
| [bug-flood-after-a-start-in-an-outage.md](bug-flood-after-a-start-in-an-outage.md) | A flood can fill the buffer of a run that begins in an outage |
| [bug-flood-on-a-narrow-link.md](bug-flood-on-a-narrow-link.md) | On a narrow link, a flood of datagrams passed the time between its batches off as outages |
| [bug-floods-share-a-full-link.md](bug-floods-share-a-full-link.md) | A flood gets a quarter of a link that the other hosts alone would fill |
| [bug-followed-log-behind-a-link-of-another-name.md](bug-followed-log-behind-a-link-of-another-name.md) | A log that was followed by a link of another name could be read twice |
| [bug-full-disk-cannot-move.md](bug-full-disk-cannot-move.md) | A server's disk without a free byte cannot free itself by moves |
| [bug-future-time-keeps-later-periods-open.md](bug-future-time-keeps-later-periods-open.md) | One entry with a future time keeps later periods open after its life has ended |
| [bug-handshakes-keep-hosts-from-a-relay.md](bug-handshakes-keep-hosts-from-a-relay.md) | Handshakes from thousands of addresses keep new hosts from a relay |
| [bug-held-back-life-is-not-repaired.md](bug-held-back-life-is-not-repaired.md) | A server whose disk is nearly full stays behind on a life that it holds back |
| [bug-hung-relays-stop-a-running-host.md](bug-hung-relays-stop-a-running-host.md) | With all relays hung, a running host saved nothing for a minute or more |
| [bug-join-revokes-a-current-life.md](bug-join-revokes-a-current-life.md) | A join revokes a host's current life |
| [bug-journal-after-a-power-cut-and-an-old-clock.md](bug-journal-after-a-power-cut-and-an-old-clock.md) | After a power cut, a boot whose clock is behind can have its first journal records passed over |
| [bug-journal-record-uploaded-again.md](bug-journal-record-uploaded-again.md) | A journal record that was uploaded again could be repeated without a finding |
| [bug-killed-starts.md](bug-killed-starts.md) | On a disk with no room, a start that is killed while it makes a lost catalogue again begins anew |
| [bug-large-fetches-wait-in-line.md](bug-large-fetches-wait-in-line.md) | Large fetches of many stolen hosts delay those of other hosts |
| [bug-last-room-of-the-cluster-file.md](bug-last-room-of-the-cluster-file.md) | The cluster file's last room can be used up |
| [bug-late-receipts-hide-a-freeze.md](bug-late-receipts-hide-a-freeze.md) | Receipts from after a freeze can hide it behind a fast clock |
| [bug-late-saves-grow-a-backlog.md](bug-late-saves-grow-a-backlog.md) | While every save took six seconds, a host's backlog grew |
| [bug-liar-keeps-a-revoked-life-open.md](bug-liar-keeps-a-revoked-life-open.md) | One liar keeps later windows open for a life that crashed and was revoked |
| [bug-liars-keep-servers-unsettled.md](bug-liars-keep-servers-unsettled.md) | Three liars and a dead host's unsaved batch keep honest servers unsettled |
| [bug-life-between-rekeying-and-publishing.md](bug-life-between-rekeying-and-publishing.md) | A life that ends between a re-keying and its publishing is not cut up to the date |
| [bug-life-number-given-out-again.md](bug-life-number-given-out-again.md) | A restored authority can give a life's number out again |
| [bug-line-cut-off-unseen.md](bug-line-cut-off-unseen.md) | A line that is cut off before the emitter has seen it leaves no finding |
| [bug-long-line-counted-again-after-a-kill.md](bug-long-line-counted-again-after-a-kill.md) | A kill can have a followed line that is too long counted twice |
| [bug-long-rival-forks-later-epochs.md](bug-long-rival-forks-later-epochs.md) | A thief's long branch forks what a host saves in later epochs |
| [bug-lost-bucket-is-not-forgotten.md](bug-lost-bucket-is-not-forgotten.md) | A server that has lost its bucket keeps the indexes of what was in it |
| [bug-many-thieves-behind-a-relay.md](bug-many-thieves-behind-a-relay.md) | Many stolen hosts behind one relay can slow its other hosts |
| [bug-missed-revocation.md](bug-missed-revocation.md) | Four servers that have missed a revocation still open key shares |
| [bug-own-link-taken-for-relays.md](bug-own-link-taken-for-relays.md) | A host takes its own slow link for hostile relays |
| [bug-purge-makes-a-thiefs-batch-valid.md](bug-purge-makes-a-thiefs-batch-valid.md) | A purge of the epoch after a crash makes a thief's batch valid |
| [bug-refusals-lost-in-a-power-cut.md](bug-refusals-lost-in-a-power-cut.md) | On a full disk, a count of refused entries can still be lost |
| [bug-relay-cannot-tell-a-host-from-thieves.md](bug-relay-cannot-tell-a-host-from-thieves.md) | A crowded relay turns away the largest batch of a host that looks like the thieves |
| [bug-relay-draws-out-an-overload.md](bug-relay-draws-out-an-overload.md) | After a long overload, a hostile main relay can stay slow for up to 30 s |
| [bug-relays-clocks-slow-repair.md](bug-relays-clocks-slow-repair.md) | Relays that lie about their clocks can slow repair |
| [bug-relays-keep-three-servers-unsettled.md](bug-relays-keep-three-servers-unsettled.md) | Relays that deliver to seven servers keep the others unsettled under load |
| [bug-repair-stalls-on-a-narrow-link.md](bug-repair-stalls-on-a-narrow-link.md) | Repair of a large epoch over a very narrow link sometimes stops short of its end |
| [bug-revoked-key-keeps-windows-open.md](bug-revoked-key-keeps-windows-open.md) | A crashed life that is revoked by its key keeps later windows open |
| [bug-rival-valid-while-all-holders-are-away.md](bug-rival-valid-while-all-holders-are-away.md) | A thief's epoch is valid while every honest holder of the host's is away |
| [bug-rival-valid-while-the-epoch-after-a-crash-is-awaited.md](bug-rival-valid-while-the-epoch-after-a-crash-is-awaited.md) | A thief's batch is valid while the host's epoch after a crash is awaited |
| [bug-signed-ends-can-be-misused.md](bug-signed-ends-can-be-misused.md) | Liars can misuse the question for a signed end |
| [bug-silent-liars-withhold-after-a-theft.md](bug-silent-liars-withhold-after-a-theft.md) | Silent liars withhold what a host saves after a theft |
| [bug-six-clocks-behind.md](bug-six-clocks-behind.md) | A server whose clock is behind gives old dates if only four peers tell the true time |
| [bug-slow-liars-hold-an-audit.md](bug-slow-liars-hold-an-audit.md) | Slow liars held up `hosts` and `audit` over one unsaved batch |
| [bug-spool-cannot-free-itself.md](bug-spool-cannot-free-itself.md) | A spool that has filled its disk cannot free itself |
| [bug-steady-input-refused-after-an-outage.md](bug-steady-input-refused-after-an-outage.md) | A steady input's datagrams are refused while an outage's backlog is saved |
| [bug-thiefs-batches-keep-servers-behind.md](bug-thiefs-batches-keep-servers-behind.md) | A thief's unsigned batches keep servers behind |
| [bug-thiefs-receipts-file.md](bug-thiefs-receipts-file.md) | A thief's receipts file makes his rival valid |
| [bug-two-relays-hold-batches.md](bug-two-relays-hold-batches.md) | Two hostile relays can hold every batch for seconds |
| [bug-unsaved-batch-is-incomplete.md](bug-unsaved-batch-is-incomplete.md) | An unsaved batch makes a rebuild `incomplete` with seven honest servers ready |
| [bug-whole-servers-doubt-what-peers-await.md](bug-whole-servers-doubt-what-peers-await.md) | Servers that hold everything can doubt what their peers await |

| Fixed | |
|---|---|
| [bug-advice-skips-the-recall.md](bug-advice-skips-the-recall.md) | The advice to give up a branch skipped the recall |
| [bug-at-risk-and-exit-zero.md](bug-at-risk-and-exit-zero.md) | `status` said that saved entries were at risk, and exited with 0 |
| [bug-audit-calls-a-saved-epoch-inserted.md](bug-audit-calls-a-saved-epoch-inserted.md) | An audit called a saved epoch an insertion |
| [bug-audit-can-still-miss-a-wrong-clock.md](bug-audit-can-still-miss-a-wrong-clock.md) | An audit could still call a period intact whose edge a wrong clock has moved |
| [bug-audit-drops-refusals.md](bug-audit-drops-refusals.md) | An audit that had to rebuild a host left its refusals out of the list |
| [bug-audit-misses-a-delay-at-the-end.md](bug-audit-misses-a-delay-at-the-end.md) | An audit called a period intact although a full disk held the log back at its end |
| [bug-audit-misses-a-jump-of-the-clock.md](bug-audit-misses-a-jump-of-the-clock.md) | An audit called a period intact although the clock had jumped over its end |
| [bug-audit-misses-a-wrong-clock.md](bug-audit-misses-a-wrong-clock.md) | An audit called a period intact although a wrong clock had moved its edge |
| [bug-audit-skims-the-proof-of-a-loss.md](bug-audit-skims-the-proof-of-a-loss.md) | An audit calls a loss an open end because it skims the epoch that proves it |
| [bug-audit-waits-for-receipts.md](bug-audit-waits-for-receipts.md) | An audit from a life's start read on to the end of the run |
| [bug-awaited-checkpoint-beats-the-file.md](bug-awaited-checkpoint-beats-the-file.md) | A rival checkpoint on one server held back what the receipts file stood for |
| [bug-awaited-rival-unreported.md](bug-awaited-rival-unreported.md) | A thief's entries were called intact while the host's were awaited |
| [bug-awaiting-servers-ask-for-ever.md](bug-awaiting-servers-ask-for-ever.md) | Servers that await the same batch ask each other for ever |
| [bug-backlog-before-first-save.md](bug-backlog-before-first-save.md) | A flood's backlog had no bound until a run's first save |
| [bug-behind-in-nothing-while-unsettled.md](bug-behind-in-nothing-while-unsettled.md) | `status` showed "ready" and 0 behind for a server that lacked a saved batch |
| [bug-braces-cost-the-authority.md](bug-braces-cost-the-authority.md) | A request of nothing but braces cost the authority thousands of times its size |
| [bug-brief-reads-end-a-slow-one.md](bug-brief-reads-end-a-slow-one.md) | Three stolen grants could end every slow read of an honest one |
| [bug-buried-record-of-a-read.md](bug-buried-record-of-a-read.md) | An investigator could bury the record of a read |
| [bug-catching-up-looks-long-winded.md](bug-catching-up-looks-long-winded.md) | A round takes an honest server that is catching up for a long-winded liar |
| [bug-census-misses-a-cut-life.md](bug-census-misses-a-cut-life.md) | `hosts` left out a life that was cut while it ran |
| [bug-census-with-a-contested-cut.md](bug-census-with-a-contested-cut.md) | One liar could have `hosts` call a life on hold expired |
| [bug-census-with-missing-objects.md](bug-census-with-missing-objects.md) | `hosts` can show an earlier last entry than was saved, if objects are missing |
| [bug-clock-ahead-stops-moves.md](bug-clock-ahead-stops-moves.md) | A clock that was ahead for one commit keeps all later segments from moving |
| [bug-cluster-file-fills.md](bug-cluster-file-fills.md) | Revocations can fill the cluster file, and then no breach can be answered |
| [bug-collapse-outlasts-fault.md](bug-collapse-outlasts-fault.md) | A collapse of writes could outlast its cause |
| [bug-containers-late-records.md](bug-containers-late-records.md) | Late records of a container were dropped without a note |
| [bug-copied-host-strips-signatures.md](bug-copied-host-strips-signatures.md) | A copy of a running host's memory strips the signatures of what that host saves next |
| [bug-copies-of-a-log.md](bug-copies-of-a-log.md) | Copies beside a log were sealed as new lines |
| [bug-copies-out-of-order.md](bug-copies-out-of-order.md) | A restart could read the copies of a log out of order |
| [bug-crash-ends-at-a-future-time.md](bug-crash-ends-at-a-future-time.md) | A crash or a stop that ended at a future time was reported in later windows |
| [bug-cut-answer-taken-for-junk.md](bug-cut-answer-taken-for-junk.md) | One liar's overlong answers made repair take a saved batch for junk |
| [bug-cut-just-after-a-hold.md](bug-cut-just-after-a-hold.md) | A cut that comes within 30 s after a hold deletes what is on hold, on every server |
| [bug-cut-of-a-late-batch.md](bug-cut-of-a-late-batch.md) | A batch that was saved between asking and publishing was cut |
| [bug-cut-on-a-server-that-missed-a-hold.md](bug-cut-on-a-server-that-missed-a-hold.md) | One new disk let three liars delete what was on hold, on every server |
| [bug-cut-that-ignores-a-hold.md](bug-cut-that-ignores-a-hold.md) | A restored authority's cut deleted what was on hold |
| [bug-cuts-of-an-earlier-release.md](bug-cuts-of-an-earlier-release.md) | A store dropped the cuts of an earlier release |
| [bug-deaf-input-is-ready.md](bug-deaf-input-is-ready.md) | An input that reads nothing looks healthy |
| [bug-distance-is-taken-for-a-queue.md](bug-distance-is-taken-for-a-queue.md) | Repair crawls if the fourth slowest peer is far away |
| [bug-distant-servers-are-doubted.md](bug-distant-servers-are-doubted.md) | The wait for signed ends had distant honest servers doubted |
| [bug-doubted-epoch-keeps-a-life.md](bug-doubted-epoch-keeps-a-life.md) | One liar kept a dead host's whole life from being cut |
| [bug-earlier-format-is-called-damage.md](bug-earlier-format-is-called-damage.md) | A spool of format 1 was called damaged, and its credential another's |
| [bug-emit-limit-without-margin.md](bug-emit-limit-without-margin.md) | An emitter's limit on its heap left no margin within 64 MB |
| [bug-empty-slice.md](bug-empty-slice.md) | A slice without hosts was an error |
| [bug-end-of-a-whole-cut.md](bug-end-of-a-whole-cut.md) | Three liars could make the cut of a whole life name too low an end |
| [bug-enrollment-ends.md](bug-enrollment-ends.md) | A host whose enrollment ends while it runs never writes again |
| [bug-expiry-on-a-full-disk.md](bug-expiry-on-a-full-disk.md) | Expiry cannot free a full disk if more than 3% of the old data must stay |
| [bug-failed-hole-asks-for-all.md](bug-failed-hole-asks-for-all.md) | A failed fetch of a hole asked for the whole epoch |
| [bug-false-statements-in-the-guides.md](bug-false-statements-in-the-guides.md) | The guides could lose a host's last entries, and said things that were not so |
| [bug-far-rival-forks-the-rest-of-a-life.md](bug-far-rival-forks-the-rest-of-a-life.md) | A rival checkpoint at a far number forked all the rest of a life |
| [bug-fast-clock-before-the-first-receipts.md](bug-fast-clock-before-the-first-receipts.md) | A fast clock still hid a stop of a host that had carried no receipts |
| [bug-fast-clock-behind-held-receipts.md](bug-fast-clock-behind-held-receipts.md) | A fast clock hid a stop from a rebuild that had read no receipts |
| [bug-first-epoch-ticket-keys.md](bug-first-epoch-ticket-keys.md) | For seconds after an epoch is prepared, a thief can recover all its ticket keys |
| [bug-first-moment-is-no-bound.md](bug-first-moment-is-no-bound.md) | The first moment of the year 1 was taken as no bound |
| [bug-first-receipts-end-the-search.md](bug-first-receipts-end-the-search.md) | A thief could end the search for the host's receipts |
| [bug-first-start-without-the-log.md](bug-first-start-without-the-log.md) | A first start without the log did not read what was added to its rotated files |
| [bug-first-syslog-message-cut-short.md](bug-first-syslog-message-cut-short.md) | A first syslog message that is cut short passes for a whole one |
| [bug-flood-in-an-outage.md](bug-flood-in-an-outage.md) | A flood during an outage delays other inputs afterwards |
| [bug-floods-delay-a-large-entry.md](bug-floods-delay-a-large-entry.md) | A hundred floods kept a quiet host's large entry waiting |
| [bug-floods-fill-the-backlog.md](bug-floods-fill-the-backlog.md) | A hundred stolen hosts at the default allowance got an honest host refused |
| [bug-fold-drops-an-order-for-a-skipped-life.md](bug-fold-drops-an-order-for-a-skipped-life.md) | `revoke host '*'` dropped the order for a life that the register had skipped |
| [bug-followed-file-after-a-power-cut.md](bug-followed-file-after-a-power-cut.md) | After a power cut, the first lines of the next boot were skipped with no finding |
| [bug-followed-log-loses-lines.md](bug-followed-log-loses-lines.md) | A followed log could lose lines with no finding |
| [bug-followed-log-taken-for-a-rotated-file.md](bug-followed-log-taken-for-a-rotated-file.md) | A followed log was also read as another's rotated file |
| [bug-followed-logs-behind-different-links.md](bug-followed-logs-behind-different-links.md) | Two logs were confused if their paths reached one folder by different links |
| [bug-forgotten-grant.md](bug-forgotten-grant.md) | A restored authority cannot revoke a forgotten grant by name |
| [bug-fork-at-higher-numbers-cleared-the-way.md](bug-fork-at-higher-numbers-cleared-the-way.md) | A fork at higher numbers made an insertion of the host's next epoch, and a thief's was valid |
| [bug-fork-at-higher-numbers-made-a-gap.md](bug-fork-at-higher-numbers-made-a-gap.md) | A thief's batch at higher numbers made a gap of what all servers held |
| [bug-four-clocks-date-a-repair.md](bug-four-clocks-date-a-repair.md) | Three liars and one wrong clock dated a repaired epoch in the future |
| [bug-future-time-empties-later-windows.md](bug-future-time-empties-later-windows.md) | One entry with a future time emptied every later window of time |
| [bug-gives-up-after-servers-return.md](bug-gives-up-after-servers-return.md) | `emit` gave up although the servers had returned |
| [bug-habit-lost-in-a-long-outage.md](bug-habit-lost-in-a-long-outage.md) | After a long outage, a steady input passed for a flood in the next one |
| [bug-hang-ups-behind-a-buffer.md](bug-hang-ups-behind-a-buffer.md) | A host still hung up on a slow link whose bytes it could not see move |
| [bug-hanging-disk-counts-in-the-margin.md](bug-hanging-disk-counts-in-the-margin.md) | A server whose disk hung counted towards the margin of writes |
| [bug-hold-with-an-end-promises-too-much.md](bug-hold-with-an-end-promises-too-much.md) | `hold --until` said that it kept more than it does |
| [bug-holder-blamed-for-a-withdrawn-question.md](bug-holder-blamed-for-a-withdrawn-question.md) | An honest holder was blamed for a question that the rebuild had not repeated |
| [bug-hole-called-sound.md](bug-hole-called-sound.md) | A report with a hole called the record sound |
| [bug-holes-of-a-narrowed-purge.md](bug-holes-of-a-narrowed-purge.md) | A server that missed a purge's suspension could claim what it had punched out |
| [bug-holes-of-a-segment-that-is-put-back.md](bug-holes-of-a-segment-that-is-put-back.md) | A remote segment that came back could hide the holes of a suspended purge |
| [bug-holes-of-a-suspended-purge.md](bug-holes-of-a-suspended-purge.md) | Servers claimed what a suspended purge had punched out |
| [bug-http-redirection.md](bug-http-redirection.md) | A POST to an unclean path was neither saved nor refused |
| [bug-hung-file-system-holds-a-stop.md](bug-hung-file-system-holds-a-stop.md) | A file system that hung kept `emit` from stopping |
| [bug-idle-callers-blind-metrics.md](bug-idle-callers-blind-metrics.md) | Eight idle callers blinded the monitoring |
| [bug-image-on-another-device.md](bug-image-on-another-device.md) | An image of a disk, with holes, is ready at once on another device |
| [bug-image-on-the-same-device.md](bug-image-on-the-same-device.md) | An image with holes that is put back onto the same device is ready at once |
| [bug-inode-used-again.md](bug-inode-used-again.md) | Without birth times, a rotated file that had an old file's inode was passed over with no finding |
| [bug-interrupted-backup-put-back-in-part.md](bug-interrupted-backup-put-back-in-part.md) | A backup of an interrupted command was not noticed if only what differed was put back |
| [bug-interruption-without-receipts.md](bug-interruption-without-receipts.md) | A crash or a stop that ends at a future time was still in later windows if its checkpoint had no receipts |
| [bug-invalid-requests-miscounted.md](bug-invalid-requests-miscounted.md) | An invalid request on a kept connection was not counted, and a harmless one was |
| [bug-join-brings-folded-orders-back.md](bug-join-brings-folded-orders-back.md) | A join brought back the orders that `revoke host '*'` had replaced |
| [bug-joined-receipts-files.md](bug-joined-receipts-files.md) | In a joined receipts file, a thief's block overrode the host's |
| [bug-joined-receipts.md](bug-joined-receipts.md) | One host's receipts hid the next one's, or ended the round |
| [bug-journal-after-a-power-cut.md](bug-journal-after-a-power-cut.md) | After a power cut, the first journal records of the next boot were never read |
| [bug-journal-after-the-clock-is-set-back.md](bug-journal-after-the-clock-is-set-back.md) | The journal is repeated or skipped after the clock is set back |
| [bug-journal-flush-repeats-records.md](bug-journal-flush-repeats-records.md) | A flush of the journal repeats records |
| [bug-journal-goes-deaf.md](bug-journal-goes-deaf.md) | `--journal` can miss records with no finding |
| [bug-junk-that-was-never-fetched.md](bug-junk-that-was-never-fetched.md) | Repair called batches junk that it had not asked for |
| [bug-kept-disk-without-its-keys.md](bug-kept-disk-without-its-keys.md) | A server that kept its disk and lost its old keys counted as whole |
| [bug-kept-file-is-read-once.md](bug-kept-file-is-read-once.md) | One wrong read of a kept file has it deleted |
| [bug-key-in-two-roles.md](bug-key-in-two-roles.md) | A key with two roles could stop all writes |
| [bug-kill-forgets-margin.md](bug-kill-forgets-margin.md) | A killed emitter forgot what it owed to the last three servers |
| [bug-lane-spins-without-linger.md](bug-lane-spins-without-linger.md) | A fetcher spins when all jobs but one have ended |
| [bug-large-batch-on-a-narrow-link.md](bug-large-batch-on-a-narrow-link.md) | The largest batches are never repaired over a very narrow link |
| [bug-large-epoch-on-a-narrow-link.md](bug-large-epoch-on-a-narrow-link.md) | A large epoch is never repaired over a very narrow link |
| [bug-large-journal-record.md](bug-large-journal-record.md) | One large record from any user stops `--journal` |
| [bug-large-rivals.md](bug-large-rivals.md) | A copy's large rivals take the host's saved batches out of a rebuild |
| [bug-late-burst-in-an-outage.md](bug-late-burst-in-an-outage.md) | A burst late in an outage is taken for a flood |
| [bug-late-saves-starve-a-host.md](bug-late-saves-starve-a-host.md) | A host fell ever further behind while each save took three seconds |
| [bug-later-epoch-takes-a-forks-numbers.md](bug-later-epoch-takes-a-forks-numbers.md) | A thief's later epoch was valid at the numbers of a fork |
| [bug-later-receipts-file-settles-nothing.md](bug-later-receipts-file-settles-nothing.md) | A receipts file settled only the rivals of its own epoch |
| [bug-liar-and-a-narrow-link.md](bug-liar-and-a-narrow-link.md) | One liar keeps a large epoch from a very narrow link, or keeps that server unready |
| [bug-liars-lengthen-a-step.md](bug-liars-lengthen-a-step.md) | Three liars made one step of the tracker as long as a pause |
| [bug-library-loses-positions-in-silence.md](bug-library-loses-positions-in-silence.md) | A program that uses the library lost its positions to a change of spool, with no note |
| [bug-link-to-another-file.md](bug-link-to-another-file.md) | A link in a log's folder could put another file into the stream |
| [bug-link-to-the-keys.md](bug-link-to-the-keys.md) | A link in a log's folder put the host's keys into its stream |
| [bug-listener-takes-memory.md](bug-listener-takes-memory.md) | A local user can make `emit` hold hundreds of MiB for each listener |
| [bug-log-changes-while-down.md](bug-log-changes-while-down.md) | A followed log lost lines that were written while the emitter was down |
| [bug-log-with-nothing-read.md](bug-log-with-nothing-read.md) | A log that was empty or missing at a stop could lose lines with no finding |
| [bug-log-with-two-names.md](bug-log-with-two-names.md) | A second name for a rotated log made the follower loop |
| [bug-logger-stalls-sealing.md](bug-logger-stalls-sealing.md) | A logger that blocked stalled the sealing of a program that uses package `emitter` |
| [bug-long-host-name.md](bug-long-host-name.md) | A host with a long name could not be rebuilt again |
| [bug-long-line-counted-at-each-start.md](bug-long-line-counted-at-each-start.md) | Without room, a followed line that is too long was counted again at each start |
| [bug-long-name-stops-enroll.md](bug-long-name-stops-enroll.md) | One long name kept other hosts from their enrollments |
| [bug-long-read-fault.md](bug-long-read-fault.md) | A server deletes what its disk has failed to read for two minutes |
| [bug-long-run-misses-a-lost-tail.md](bug-long-run-misses-a-lost-tail.md) | A long run missed a lost tail that only distant servers held |
| [bug-longer-rival-hides-an-awaited-batch.md](bug-longer-rival-hides-an-awaited-batch.md) | A rival that starts inside an awaited batch has it called a gap |
| [bug-loss-after-a-statement-counts-as-denial.md](bug-loss-after-a-statement-counts-as-denial.md) | The first rebuild after a loss took it for the denial of a ready server |
| [bug-lost-bucket-is-awaited.md](bug-lost-bucket-is-awaited.md) | A batch that was never saved, in a lost bucket, keeps a server's statements about its host from counting |
| [bug-many-grants-take-memory.md](bug-many-grants-take-memory.md) | Many stolen grants could take a server past its memory limit |
| [bug-many-thieves-delay-repair.md](bug-many-thieves-delay-repair.md) | Many stolen hosts and one liar delay the repair of other hosts |
| [bug-many-thieves-fill-a-relay.md](bug-many-thieves-fill-a-relay.md) | Many stolen hosts made a relay turn away others' largest batches |
| [bug-margin-with-missing-objects.md](bug-margin-with-missing-objects.md) | Servers that await their objects count towards the margin |
| [bug-margin-without-a-saved-batch.md](bug-margin-without-a-saved-batch.md) | A server counted towards the margin while it lacked a saved batch |
| [bug-misdated-rekeying.md](bug-misdated-rekeying.md) | A wrong clock on the authority misdates a re-keying for good |
| [bug-missing-log-comes-and-is-rotated.md](bug-missing-log-comes-and-is-rotated.md) | A missing log that came and was rotated between two looks lost lines |
| [bug-move-forgets-damage.md](bug-move-forgets-damage.md) | A move to the remote store forgets damage that is found meanwhile |
| [bug-needless-question-holds-up-a-rebuild.md](bug-needless-question-holds-up-a-rebuild.md) | A question that was no longer needed was put to a slow liar again |
| [bug-never-direct-to-slow-servers.md](bug-never-direct-to-slow-servers.md) | With hostile relays and slow servers, a host never went direct |
| [bug-new-disk-while-peers-await-objects.md](bug-new-disk-while-peers-await-objects.md) | A new disk said that it lacked nothing while its peers' objects were missing |
| [bug-new-spool-loses-positions.md](bug-new-spool-loses-positions.md) | After a change of spool, followed lines were lost and repeated without a note |
| [bug-no-habit-after-a-start-in-an-outage.md](bug-no-habit-after-a-start-in-an-outage.md) | A steady input of a run that began in an outage was refused in the next one |
| [bug-no-room-for-a-cut.md](bug-no-room-for-a-cut.md) | A server with no room for a cut does not testify |
| [bug-notes-counted-too-few-journal-records.md](bug-notes-counted-too-few-journal-records.md) | Once, the notes counted 38 of 40 journal records that a test had removed |
| [bug-number-given-out-again.md](bug-number-given-out-again.md) | A restored authority can give a life's number out again |
| [bug-objects-that-are-not-given-out.md](bug-objects-that-are-not-given-out.md) | A server stayed in the margin although it could read only its oldest remote object |
| [bug-old-cluster-file-hides-a-moved-server.md](bug-old-cluster-file-hides-a-moved-server.md) | With an old cluster file, a server that had moved was taken for one that is down |
| [bug-old-files-replace-new-ones.md](bug-old-files-replace-new-ones.md) | Old files that are copied into a store delete its new records |
| [bug-old-request-passes-for-a-rekeying.md](bug-old-request-passes-for-a-rekeying.md) | An old request passed for a re-keying |
| [bug-old-segments-without-their-keys.md](bug-old-segments-without-their-keys.md) | A server without its old keys counted as whole once its old segments were copied in |
| [bug-one-batch-swallowed.md](bug-one-batch-swallowed.md) | Relays that swallowed one batch kept a host from the servers |
| [bug-one-liar-raises-the-frontier.md](bug-one-liar-raises-the-frontier.md) | One liar put all live writes of a returning server under peer checks |
| [bug-orphan-rule-cleared-the-way-for-a-thief.md](bug-orphan-rule-cleared-the-way-for-a-thief.md) | With four servers away, the host's checkpoint was taken for an orphan, and a thief's epoch was valid |
| [bug-other-branch-counts-for-writes.md](bug-other-branch-counts-for-writes.md) | Servers on another branch counted towards the margin of writes |
| [bug-outage-beyond-the-window.md](bug-outage-beyond-the-window.md) | An outage during a search beyond the window was not reported |
| [bug-passing-read-error.md](bug-passing-read-error.md) | One passing EIO deletes a sound file |
| [bug-peer-check.md](bug-peer-check.md) | A thief blinds or ends a server's peer checks, and three liars stall them |
| [bug-position-spooled-before-its-note.md](bug-position-spooled-before-its-note.md) | A position was spooled past a loss before its note was |
| [bug-position-with-two-encodings.md](bug-position-with-two-encodings.md) | A followed file's position had two encodings |
| [bug-positions-outgrow-the-buffer.md](bug-positions-outgrow-the-buffer.md) | Empty rotations in an outage made the spool outgrow its buffer |
| [bug-post-without-a-length.md](bug-post-without-a-length.md) | A POST without a length got 200, and nothing was saved |
| [bug-probation-gives-a-receipt.md](bug-probation-gives-a-receipt.md) | A server on probation gave a thief his seventh receipt, and saved entries were replaced |
| [bug-promise-check-needs-root.md](bug-promise-check-needs-root.md) | `make promises` failed for anyone but root |
| [bug-provable-loss-is-intact.md](bug-provable-loss-is-intact.md) | A lost tail is `open` or `intact` although the host's signed headers prove the loss |
| [bug-punched-segment-is-not-rewritten.md](bug-punched-segment-is-not-rewritten.md) | Expired epochs that holes could not free stay although there is room again |
| [bug-purge-blocks-cluster-files.md](bug-purge-blocks-cluster-files.md) | A purge on a full disk blocks all later cluster files |
| [bug-purge-of-a-twin-after-a-failed-read.md](bug-purge-of-a-twin-after-a-failed-read.md) | A purge of a twin deletes the holder's saved data, if a start has not seen the holder's checkpoints |
| [bug-purge-of-a-twin.md](bug-purge-of-a-twin.md) | A purge of a twin deletes the holder's saved data, if that has moved to the remote store |
| [bug-questions-follow-the-clock.md](bug-questions-follow-the-clock.md) | On a slow machine, a rebuild of all hosts asked many small questions |
| [bug-questions-take-memory.md](bug-questions-take-memory.md) | Questions could take a server past its memory limit |
| [bug-queued-checkpoints-count-too-little.md](bug-queued-checkpoints-count-too-little.md) | A checkpoint on its way to the disk counted for a fifth of its size |
| [bug-race-detector-crashes.md](bug-race-detector-crashes.md) | The race detector crashed in tests with a fake clock |
| [bug-read-only-file-system.md](bug-read-only-file-system.md) | A server does not start on a file system that has turned read-only |
| [bug-reader-misses-a-replaced-file.md](bug-reader-misses-a-replaced-file.md) | A reader silently leaves out a file that has just been replaced |
| [bug-ready-behind-useless-relays.md](bug-ready-behind-useless-relays.md) | A host was ready while its relays could save nothing |
| [bug-recall-forgets-a-renewal.md](bug-recall-forgets-a-renewal.md) | A restored authority took a renewal back |
| [bug-recall-of-a-cut-file.md](bug-recall-of-a-cut-file.md) | A file of enrollments that was cut short was recalled as if it were whole |
| [bug-receipts-listed-and-not-supplied.md](bug-receipts-listed-and-not-supplied.md) | Receipts that were listed and not supplied passed for none |
| [bug-refill-after-a-boot.md](bug-refill-after-a-boot.md) | A refill fills the local disk while its segments are being verified |
| [bug-refill-larger-than-the-disk.md](bug-refill-larger-than-the-disk.md) | A refill that is larger than the local disk fills it |
| [bug-refusals-lengthen-a-backlog.md](bug-refusals-lengthen-a-backlog.md) | A flood that is held back lengthens the backlog with its refusals |
| [bug-refusals-of-a-put-off-start.md](bug-refusals-of-a-put-off-start.md) | A start on a full disk could end without sealing its count of refused entries |
| [bug-refusals-use-up-the-room-for-notes.md](bug-refusals-use-up-the-room-for-notes.md) | Refusals during a slow sync used up the room for notes |
| [bug-refusals-without-room.md](bug-refusals-without-room.md) | A run on a disk without a free byte could lose its count of refused entries |
| [bug-refused-line-exits-zero.md](bug-refused-line-exits-zero.md) | `emit` exits with 0 after refusing a line of its input |
| [bug-refused-purge-hides-a-hold.md](bug-refused-purge-hides-a-hold.md) | One server could hide all that was on hold, with a purge that the others had refused |
| [bug-rekey-under-the-wrong-number.md](bug-rekey-under-the-wrong-number.md) | `rekey` takes one server's request under another's number |
| [bug-relay-and-large-cluster-file.md](bug-relay-and-large-cluster-file.md) | A relay could not pass on a large cluster file |
| [bug-relay-keeps-closed-sessions.md](bug-relay-keeps-closed-sessions.md) | One silent server and one stolen host could exhaust a relay's memory |
| [bug-relays-crowd-out-hosts.md](bug-relays-crowd-out-hosts.md) | Hostile relays could take the servers' room for hosts |
| [bug-relays-hang-up-on-a-backlog.md](bug-relays-hang-up-on-a-backlog.md) | Honest relays hung up on a host that was saving its backlog |
| [bug-relays-hold-a-host.md](bug-relays-hold-a-host.md) | Hostile relays could delay a host without bound |
| [bug-relp-messages-lost-at-a-shutdown.md](bug-relp-messages-lost-at-a-shutdown.md) | RELP messages were lost at a shutdown with no note |
| [bug-remote-file-without-trailer-hides-a-loss.md](bug-remote-file-without-trailer-hides-a-loss.md) | A `.remote` file without its trailer hid the loss of its object |
| [bug-repair-floods-a-narrow-link.md](bug-repair-floods-a-narrow-link.md) | Repair drowns a narrow link in its own queue |
| [bug-repeated-enrolling.md](bug-repeated-enrolling.md) | Repeating the steps that enroll hosts can leave new ones out |
| [bug-repeated-flag.md](bug-repeated-flag.md) | `hold --hosts a --hosts b` held only b |
| [bug-reset-syslog-connection.md](bug-reset-syslog-connection.md) | A syslog connection that was reset lost messages without a note |
| [bug-rest-of-a-line-sealed-without-a-note.md](bug-rest-of-a-line-sealed-without-a-note.md) | The rest of a line that a stop had cut was sealed as an entry, without a note |
| [bug-restart-after-a-failed-sync.md](bug-restart-after-a-failed-sync.md) | After a failed fsync, a restart shows records that are not on the disk |
| [bug-restore-from-the-keys-alone.md](bug-restore-from-the-keys-alone.md) | An authority that was restored from its keys alone gave a life's number out again |
| [bug-restore-not-noticed.md](bug-restore-not-noticed.md) | Two kinds of restore were not noticed |
| [bug-restored-authority-revokes.md](bug-restored-authority-revokes.md) | A restored authority's revocations can fail to hold |
| [bug-result-overwrites-the-entries.md](bug-result-overwrites-the-entries.md) | A report could overwrite the entries or the evidence |
| [bug-result-overwrites-the-warnings.md](bug-result-overwrites-the-warnings.md) | A report could replace the warnings |
| [bug-result-overwrites-through-a-link.md](bug-result-overwrites-through-a-link.md) | The evidence could replace a report that was named by a link or a descriptor |
| [bug-results-can-still-overwrite-files.md](bug-results-can-still-overwrite-files.md) | A report could overwrite the cluster file or the investigator's keys, and the Python verifier's could overwrite anything |
| [bug-results-lost-in-a-power-cut.md](bug-results-lost-in-a-power-cut.md) | A power cut could empty the evidence of a rebuild that had succeeded |
| [bug-results-synced-too-late-or-not-at-all.md](bug-results-synced-too-late-or-not-at-all.md) | Some results were still not synced, and a kill during the sync left hidden evidence |
| [bug-resumed-round-ignores-apart.md](bug-resumed-round-ignores-apart.md) | A resumed round kept a host whose entries apart were gone |
| [bug-retired-keys-in-a-window.md](bug-retired-keys-in-a-window.md) | In a window, retired keys forge a date or a fork |
| [bug-revocation-hides-a-lost-tail.md](bug-revocation-hides-a-lost-tail.md) | A revocation made a window intact although its entries were lost |
| [bug-revocation-makes-a-gap.md](bug-revocation-makes-a-gap.md) | A revocation makes an honest host `damaged` |
| [bug-rival-hides-an-awaited-batch.md](bug-rival-hides-an-awaited-batch.md) | A rival that nobody held had an awaited batch called a gap |
| [bug-rival-of-the-files-batch-cleared-the-way.md](bug-rival-of-the-files-batch-cleared-the-way.md) | A rival of the batch in the host's receipts file cleared the way for a thief's epoch |
| [bug-rival-valid-while-holders-are-away.md](bug-rival-valid-while-holders-are-away.md) | A thief's rival was valid while a holder of the host's batch was away |
| [bug-rivals-fill-the-memory.md](bug-rivals-fill-the-memory.md) | One stolen host takes a server far beyond its memory limit |
| [bug-root-follows-an-emitters-links.md](bug-root-follows-an-emitters-links.md) | Run as root, `install` and `keygen` follow the links of the emitter's user |
| [bug-rotated-file-passed-over-at-the-first-start.md](bug-rotated-file-passed-over-at-the-first-start.md) | A first start passed over a rotated file that it could not open, and said nothing |
| [bug-rsyslog-action-loses-messages.md](bug-rsyslog-action-loses-messages.md) | The documented rsyslog action lost messages |
| [bug-rsyslog-discards-in-a-burst.md](bug-rsyslog-discards-in-a-burst.md) | The documented rsyslog action still lost messages of a burst |
| [bug-runbook-recalls-too-little.md](bug-runbook-recalls-too-little.md) | The runbook for a restored authority recalled only some of the forgotten lives |
| [bug-running-host-is-incomplete.md](bug-running-host-is-incomplete.md) | An honest running host was `incomplete` for one rebuild |
| [bug-schedule-near-its-limit.md](bug-schedule-near-its-limit.md) | One schedule of the simulator came near its limit |
| [bug-scrub-skips-the-bucket.md](bug-scrub-skips-the-bucket.md) | One failed request makes the scrub skip the rest of a bucket |
| [bug-segment-put-back.md](bug-segment-put-back.md) | A segment that is put back leaves the ledger stale, and a rival gets a receipt |
| [bug-short-freezes.md](bug-short-freezes.md) | Freezes of under two seconds could be repeated unseen |
| [bug-short-lines-fail-the-fuzzers.md](bug-short-lines-fail-the-fuzzers.md) | Very short lines failed the fuzzers of the framings |
| [bug-signed-end-misses-a-long-tail.md](bug-signed-end-misses-a-long-tail.md) | A lost tail is `open` if its last run is long, or if its last epochs were never saved |
| [bug-signed-end-of-a-revoked-life.md](bug-signed-end-of-a-revoked-life.md) | A thief and one liar made a revoked life truncated in every later window |
| [bug-signed-ends-in-other-hands.md](bug-signed-ends-in-other-hands.md) | Liars who claimed a lost tail hid its signed end |
| [bug-simulator-does-not-repeat.md](bug-simulator-does-not-repeat.md) | The simulator gave two traces for one seed |
| [bug-simulator-expects-a-needless-probation.md](bug-simulator-expects-a-needless-probation.md) | The simulator expected a probation of a server that had lost no share |
| [bug-slow-disk-fills-a-rebuild.md](bug-slow-disk-fills-a-rebuild.md) | A rebuild of many hosts could pass 1 GiB |
| [bug-slow-flush-repeats-records.md](bug-slow-flush-repeats-records.md) | A slow or failed flush of the journal repeats records |
| [bug-slow-link-large-entry.md](bug-slow-link-large-entry.md) | A host on a slow link might never save a large entry |
| [bug-slow-to-go-direct.md](bug-slow-to-go-direct.md) | With hostile relays and slow servers, a host took too long to go direct |
| [bug-spans-beyond-the-bound.md](bug-spans-beyond-the-bound.md) | Over 1,024 spans hid saved batches from repair |
| [bug-split-by-a-contested-cut.md](bug-split-by-a-contested-cut.md) | Servers that obeyed a contested cut count as down for the others |
| [bug-stale-receipt-overrules.md](bug-stale-receipt-overrules.md) | A thief's stale receipt overrules what a host saves after the theft |
| [bug-stale-receipts.md](bug-stale-receipts.md) | A receipt outlived the disk that gave it, and a saved entry was lost |
| [bug-standard-error-ends-or-holds-emit.md](bug-standard-error-ends-or-holds-emit.md) | Standard error could still kill `emit`, or keep it from exiting |
| [bug-standard-output-holds-emit.md](bug-standard-output-holds-emit.md) | Standard output could keep `emit` from exiting |
| [bug-start-panics-after-a-merge.md](bug-start-panics-after-a-merge.md) | A server that is killed in a merge panics at every start |
| [bug-starts-on-a-full-spool.md](bug-starts-on-a-full-spool.md) | Many starts on a full disk left a spool unable to free itself |
| [bug-stolen-trickles-fill-the-backlog.md](bug-stolen-trickles-fill-the-backlog.md) | The trickles of many hundreds of stolen lives filled the backlog of logs |
| [bug-stop-hidden-by-a-fast-clock.md](bug-stop-hidden-by-a-fast-clock.md) | A clock that is put ahead before a stop hid that stop from the windows inside it |
| [bug-stop-hidden-by-an-old-clock.md](bug-stop-hidden-by-an-old-clock.md) | A restart with an old clock and no network hides a stop from the windows inside it |
| [bug-stop-inside-a-long-line.md](bug-stop-inside-a-long-line.md) | A stop inside a long line lost it, and the next emitter sealed its tail |
| [bug-stop-put-off.md](bug-stop-put-off.md) | A local user can keep SIGTERM from ending `emit` |
| [bug-stops-in-a-backlog-add-up.md](bug-stops-in-a-backlog-add-up.md) | Each clean stop in a backlog held up all later entries |
| [bug-stuck-input-looks-quiet.md](bug-stuck-input-looks-quiet.md) | An input that was stuck looked like a quiet one |
| [bug-summary-of-fewer-hosts.md](bug-summary-of-fewer-hosts.md) | A folder's summary was intact over a damaged host |
| [bug-summary-takes-numbers.md](bug-summary-takes-numbers.md) | A server refuses the cut of an honest host, for numbers that nothing has taken |
| [bug-summary-with-unknown-host.md](bug-summary-with-unknown-host.md) | A summary with an unknown host was intact |
| [bug-suspended-purge-is-not-refilled.md](bug-suspended-purge-is-not-refilled.md) | Servers never refilled what a suspended purge had taken, and counted as whole |
| [bug-syslog-lost-at-stop.md](bug-syslog-lost-at-stop.md) | A clean stop throws away waiting syslog messages uncounted |
| [bug-taken-port-stops-start.md](bug-taken-port-stops-start.md) | A port that is taken keeps the emitter from starting |
| [bug-test-counts-epochs-of-a-late-stop.md](bug-test-counts-epochs-of-a-late-stop.md) | A test of epochs needed servers that answer within five seconds |
| [bug-test-of-a-flood-needs-a-quick-disk.md](bug-test-of-a-flood-needs-a-quick-disk.md) | A flood and a slow sync made the stream call an input unreadable |
| [bug-test-of-false-receipts-waits.md](bug-test-of-false-receipts-waits.md) | The test of false receipts could wait for ever on a slow machine |
| [bug-test-port-is-taken-twice.md](bug-test-port-is-taken-twice.md) | A test's server now and then finds its port taken |
| [bug-test-waits-behind-its-attackers.md](bug-test-waits-behind-its-attackers.md) | A test's own questions waited behind its attackers |
| [bug-thief-and-liar-starve-repair.md](bug-thief-and-liar-starve-repair.md) | One stolen host and one liar starve repair, and keep a server unready |
| [bug-thief-replaces-saved-entries.md](bug-thief-replaces-saved-entries.md) | A thief replaces entries that were saved before the theft |
| [bug-thief-stops-resending.md](bug-thief-stops-resending.md) | One stolen host stopped all resending through a relay |
| [bug-thief-strips-signatures.md](bug-thief-strips-signatures.md) | A thief strips the signatures of saved batches, or forks them in an audit |
| [bug-thief-uses-up-a-distant-server.md](bug-thief-uses-up-a-distant-server.md) | A thief with many hosts could keep a distant server's signed end from being heard |
| [bug-thieves-fill-a-relay.md](bug-thieves-fill-a-relay.md) | A few stolen hosts made a relay turn away others' large batches |
| [bug-too-many-cut-findings.md](bug-too-many-cut-findings.md) | One truncation, or a full disk, gave too many `cut` findings |
| [bug-truncation-behind-a-backlog.md](bug-truncation-behind-a-backlog.md) | Lines that were cut off behind a backlog left no finding |
| [bug-unfinished-join.md](bug-unfinished-join.md) | A join that stopped halfway left a restored authority believing that it was whole |
| [bug-unfinished-results.md](bug-unfinished-results.md) | A run that failed replaced earlier results, or left secrets in a hidden file |
| [bug-unit-hides-unsaved-entries.md](bug-unit-hides-unsaved-entries.md) | The emitter's unit called a stop with unsaved entries a success |
| [bug-unknown-key-is-revoked.md](bug-unknown-key-is-revoked.md) | Revoking the wrong key passed for a revocation |
| [bug-unopened-batch-clears-the-way.md](bug-unopened-batch-clears-the-way.md) | A batch that did not open cleared the way for a thief's epoch |
| [bug-unread-messages-stop-an-input.md](bug-unread-messages-stop-an-input.md) | An input stopped at its next warning if nobody read standard error |
| [bug-unreadable-inode.md](bug-unreadable-inode.md) | One unreadable inode keeps a store from opening |
| [bug-unreadable-list.md](bug-unreadable-list.md) | One stolen host makes an honest server's whole list unreadable to its peers |
| [bug-unusable-log-stops-start.md](bug-unusable-log-stops-start.md) | One unusable log kept the emitter from starting |
| [bug-upgrade-loses-everything.md](bug-upgrade-loses-everything.md) | An upgrade started without a word, and lost every saved entry |
| [bug-users-records-look-dropped.md](bug-users-records-look-dropped.md) | Any user's journal records make false `dropped` findings |
| [bug-vague-list-lowers-the-frontier.md](bug-vague-list-lowers-the-frontier.md) | One holder's vague list took a saved batch out of the peer checks |
| [bug-verifiers-disagree.md](bug-verifiers-disagree.md) | The two verifiers disagreed on a few forged bundles |
| [bug-wait-for-a-host-with-nothing.md](bug-wait-for-a-host-with-nothing.md) | A server waited for a host that had nothing to resend |
| [bug-wait-for-signed-ends.md](bug-wait-for-signed-ends.md) | Liars could hold up a run by the wait for signed ends, for every host anew |
| [bug-wait-on-old-lists.md](bug-wait-on-old-lists.md) | `status --wait` succeeded on lists that were older than a saved batch |
| [bug-window-begins-in-what-is-unsaved.md](bug-window-begins-in-what-is-unsaved.md) | One liar makes a window of an honest host `damaged` |
| [bug-window-without-room.md](bug-window-without-room.md) | A window in which every entry was refused was intact |
| [bug-word-for-a-batch-with-a-rival.md](bug-word-for-a-batch-with-a-rival.md) | A server's word spoke for a batch whose rival it also held |
| [bug-word-for-an-unsigned-copy.md](bug-word-for-an-unsigned-copy.md) | Seven words could save a batch whose signature no server has |
| [bug-words-out-of-step.md](bug-words-out-of-step.md) | On a slow link, seven words were never fresh at one moment |
| [bug-wrong-clock-ages-records.md](bug-wrong-clock-ages-records.md) | A server whose clock was behind made records old for good |
