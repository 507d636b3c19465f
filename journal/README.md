<!-- Written by `make index` from the files in journal/. Edit those. -->

# The journal

One file for each decision: the problem, the options with their numbers, what was chosen, and the guesses that were wrong.
Figures are those of the day on which they were taken, often on a busy machine. [docs/performance.md](../docs/performance.md)
has the published ones. *Full size* is 40,000 hosts and two million entries a second, kept for 90 days.
[Each bug](bugs/README.md) has a file too.

The last column says whether a decision still stands. A *record* decides nothing: it has the figures or the checks of one commit.

| The protocol | | Status |
|---|---|---|
| [agreement.md](agreement.md) | Servers agree before they store | Stands |
| [bounded-epochs.md](bounded-epochs.md) | An epoch as a bounded unit of work | Stands |
| [branches.md](branches.md) | A cluster file that names all that it replaces, and how two branches are joined | Stands |
| [cluster-file.md](cluster-file.md) | A cluster file that is checked before it is parsed, and its allowances | Stands |
| [entry-tag.md](entry-tag.md) | HMAC-SHA-256 against Poly1305 | Stands |
| [epoch-secret.md](epoch-secret.md) | One secret an epoch, with wrapped key shares | Stands |
| [lives.md](lives.md) | Lives that an authority has forgotten, and when a crashed one is over | Stands |
| [main-job.md](main-job.md) | The figure to aim at, and why | Stands |
| [marked-epochs.md](marked-epochs.md) | How a rebuild learns that a record was agreed, and how an old cluster gets there | Partly replaced by [only-with-agreement.md](only-with-agreement.md) |
| [only-with-agreement.md](only-with-agreement.md) | Deleting the writing from before the switch, and making old entries valid only on the word of seven servers | Stands |
| [probation.md](probation.md) | A list counts while its peer stands by it | Stands |
| [refilling-votes.md](refilling-votes.md) | Each follower restores the votes that its own peer lists | Stands |
| [registrars.md](registrars.md) | Registrars, and retirements that servers keep instead of the cluster file | Stands |
| [share-overhead.md](share-overhead.md) | What a share costs, and what could be left out | Stands |
| [ticket-ratchet.md](ticket-ratchet.md) | Ticket keys that are erased, so that a thief can plant no rival of what the host has signed | Stands |
| [tickets-and-receipts.md](tickets-and-receipts.md) | No public-key work for each batch on a server | Partly replaced by [ticket-ratchet.md](ticket-ratchet.md) |
| [two-layers.md](two-layers.md) | Signatures against servers, ratchets against thieves | Stands |

| Saving | | Status |
|---|---|---|
| [baseline.md](baseline.md) | The version that all others are measured against | Record |
| [behind-a-slow-sync.md](behind-a-slow-sync.md) | Three bounds that turned a disk's delay into a limit on what a server takes in, and what replaced them | Stands |
| [bytes-on-the-wire.md](bytes-on-the-wire.md) | Every byte that a server takes in for a share, and that a host gets back, and why none was removed | Stands |
| [calls-in-an-overload.md](calls-in-an-overload.md) | Why saves still fell away in an overload of the processors after [the relays' bound](finishing-what-is-begun.md), and how R45 keeps its promise without sending a fleet direct | Stands |
| [cheap-gains.md](cheap-gains.md) | Hashing in pairs, the ledger's lock and signing once in a beat, each timed alone, and why the rig's surveys were refused | Stands |
| [copies-in-an-overload.md](copies-in-an-overload.md) | Why hosts sent a quarter of their bytes twice just when the links were full | Stands |
| [declared-rate.md](declared-rate.md) | Each input declares its rate, or has the one that it has proven | Stands |
| [declined-hedges.md](declined-hedges.md) | A spare declines hedges | Partly replaced by [fewer-second-copies.md](fewer-second-copies.md) |
| [defaults-of-inputs.md](defaults-of-inputs.md) | Why the sockets are open to local users, and what each lossy input can be made to say | Stands |
| [detours.md](detours.md) | How servers agree while the link between two sites is cut | Stands |
| [emitter-cost.md](emitter-cost.md) | Busy, idle and quiet emitters, and servers that come back | Stands |
| [emitter.md](emitter.md) | The spool, erasing keys, and speed | Stands |
| [erasing-in-a-plain-build.md](erasing-in-a-plain-build.md) | A build without `runtime/secret` wipes its own stack, which leaves far fewer keys, and some | Stands |
| [fewer-second-copies.md](fewer-second-copies.md) | Why a healthy fleet sent a twelfth of its entries twice, and what a hostile relay gains now that it does not | Stands |
| [fifth-of-the-fleet.md](fifth-of-the-fleet.md) | The linger, relays on the servers' machines, and 40,000 idle emitters, on real machines | Record |
| [figures-with-agreement.md](figures-with-agreement.md) | `peak.json` and `own-emitters.json`, beside older commits | Record |
| [files-by-identity.md](files-by-identity.md) | Followed files are found by what they are, and each has one owner | Stands |
| [finishing-what-is-begun.md](finishing-what-is-begun.md) | Why an overload of the processors stopped all saves and outlasted its cause, and which of the ways in which waiting caused work are gone | Partly replaced by [room-for-each-host.md](room-for-each-host.md) |
| [fleet-by-relays.md](fleet-by-relays.md) | The first runs of 40,000 whole emitters: a start that collapsed, restarts, and a queue below the sockets | Record |
| [full-disks-and-bad-bits.md](full-disks-and-bad-bits.md) | Freeing a full disk takes no room, and damage to what is saved ends no life | Stands |
| [full-link.md](full-link.md) | Seeing a queue below the sockets, sending fewer packets, and a server that returns to a busy fleet | Stands |
| [horizon.md](horizon.md) | Keeping an overload from causing more bytes: the horizon, questions, skipping, and the load that servers sign | Stands |
| [host.md](host.md) | Room on the disk, positions that confirm no guess, slowing the loudest input, and hostile servers | Stands |
| [input-speeds.md](input-speeds.md) | The speed of each input, and OpenTelemetry's Collector under faults | Stands |
| [inputs.md](inputs.md) | Keep the bytes, answer only once saved | Partly replaced by [host.md](host.md) and [journal-files.md](journal-files.md) |
| [intake-cost.md](intake-cost.md) | Hashing a parcel at once, reading relays in rounds, spare threads, longer beats, and why a restart still unwraps | Stands |
| [journal-files.md](journal-files.md) | The emitter reads the journal's files itself, with a position for each series | Stands |
| [judging-relays.md](judging-relays.md) | How long relays may be slow after an outage, and when going direct is worth it | Stands |
| [liars-hide-a-queue.md](liars-hide-a-queue.md) | Why three liars blinded every rule for overloads, and what made a short stall cost more than its length | Stands |
| [linger-by-processors.md](linger-by-processors.md) | Which signal lengthens a fleet's linger, and why it neither swings nor heeds three liars | Partly replaced by [three-out.md](three-out.md) |
| [linger.md](linger.md) | How long a batch waits | Partly replaced by [linger-by-processors.md](linger-by-processors.md) |
| [lost-keys.md](lost-keys.md) | What a server does with an epoch that is wrapped to a key which it has lost, and why some entries are stored and never called saved | Stands |
| [one-machine.md](one-machine.md) | Where the write path's CPU goes | Stands |
| [one-owner-for-sending.md](one-owner-for-sending.md) | The emitter's sending as a state machine, and receipts checked by the standard library | Partly replaced by [relays.md](relays.md) |
| [outages.md](outages.md) | Keeping a fleet on its relays through an outage | Partly replaced by [judging-relays.md](judging-relays.md) |
| [overload.md](overload.md) | Why hosts sent copies when a server was too slow, and what stopped them | Stands |
| [packing-parcels.md](packing-parcels.md) | Which batches share a parcel, what a server is sent when some have to wait, and why the lines stay with each connection | Stands |
| [parcels-targets.md](parcels-targets.md) | One server under the whole fleet, at 42feac1f and after the work on parcels, the ledger, the store and the intake | Record |
| [parcels.md](parcels.md) | How servers echo, count and sign for up to 64 batches at once, what that gained, and what it did not | Stands |
| [questions-in-an-overload.md](questions-in-an-overload.md) | When a server asks its peers about late echoes, and when it puts an offer off | Stands |
| [real-machines-with-agreement.md](real-machines-with-agreement.md) | What links, disks and stalls do at the fleet's rate, now that servers agree before they store | Record |
| [real-machines.md](real-machines.md) | 40,000 hosts, three sites, and the knee | Record |
| [relay-by-the-beat.md](relay-by-the-beat.md) | Why batches waited in a relay that had processors to spare, and what became of its garbage and its cost | Stands |
| [relay-cost.md](relay-cost.md) | A relay's processor time, and the bytes that it sends a host | Partly replaced by [relay-by-the-beat.md](relay-by-the-beat.md) |
| [relays-in-the-lab.md](relays-in-the-lab.md) | Why a revoked relay is not listed, hostile relays that wrap the real one, and what a whole emitter costs | Stands |
| [relays.md](relays.md) | Relays: one fanout for them and for emitters, and words in place of ten receipts | Stands |
| [repeated-requests.md](repeated-requests.md) | A request with a key is stored once, whenever it comes again | Stands |
| [room-for-each-host.md](room-for-each-host.md) | Whether the relays' bound on what is begun drew out a slow disk, and why a few relays and the loudest hosts wait longest | Stands |
| [routes.md](routes.md) | How a host chooses among relays, hedges, goes direct and keeps its margin | Stands |
| [runs-of-echoes.md](runs-of-echoes.md) | Every byte of a batch on a server's link, echoes in runs, and the linger that fits | Replaced by [parcels.md](parcels.md) |
| [secured-receipts.md](secured-receipts.md) | Why a save takes a second round among the servers, what that costs, and what it let the host drop | Stands |
| [server-cost.md](server-cost.md) | A cold server's first checkpoints, words, the bytes of an offer, and why the servers' CPU on peak misses its target | Stands |
| [server-on-real-machines.md](server-on-real-machines.md) | What profiles and traces of the whole fleet showed of one server, and what tuning could take away | Stands |
| [server-under-the-fleet.md](server-under-the-fleet.md) | A server's processor time, its serial parts, its heap and its beat | Stands |
| [setting-up-a-host.md](setting-up-a-host.md) | One command gives a host its keys, and brings it back when its life cannot go on | Stands |
| [shares-on-loan.md](shares-on-loan.md) | How a busy emitter uses the memory of its shares again, within its 64 MB | Stands |
| [sharing.md](sharing.md) | How hosts share a relay and its connections | Stands |
| [slow-disks.md](slow-disks.md) | Slow disks cost time, and neither copies nor a growing backlog | Partly replaced by [secured-receipts.md](secured-receipts.md) |
| [small-machines.md](small-machines.md) | The fleet on 237 machines: overload, faults at half the rate, an absence, and restarts | Record |
| [spools-on-one-disk.md](spools-on-one-disk.md) | Why a thousand whole emitters on one machine were slow, and what a spool's sync costs | Stands |
| [stalls.md](stalls.md) | What a host does when its saves stall | Stands |
| [starved-agreement.md](starved-agreement.md) | Why starved servers put off a long backlog of one host | Stands |
| [the-ledger-by-the-parcel.md](the-ledger-by-the-parcel.md) | What a batch costs between its check and its signature, why the ledger was not replaced by a "book", and what was done to it instead | Stands |
| [three-out.md](three-out.md) | When the seven that are left put off repair, replays and lists, when the linger grows, and what a returning server spends its first seconds on | Stands |
| [time-to-saved-as-a-metric.md](time-to-saved-as-a-metric.md) | What `shardwitness_emitter_save_seconds` counts, and why it errs high | Stands |
| [tricks.md](tricks.md) | What each trick on the runtime is worth, and which stay | Stands |
| [waves.md](waves.md) | What makes a server with idle cores fall behind, what was changed, and why the ledger is still no "book" | Stands |
| [where-the-time-goes.md](where-the-time-goes.md) | Each phase of a save under the whole fleet on real machines, what the machines do meanwhile, and what stands in the way | Stands |

| Keeping | | Status |
|---|---|---|
| [backlogs-and-a-lost-site.md](backlogs-and-a-lost-site.md) | Why a relay keeps a share until it is stored, when six servers may take it by themselves, why repair no longer waits for a replay, and why absent servers' shares are not kept on other servers | Stands |
| [boots.md](boots.md) | What a server reads before it is ready again, and the making of a lost catalogue | Stands |
| [budgets.md](budgets.md) | Every caller pays: connections, memory, processor time and disk | Stands |
| [catching-up.md](catching-up.md) | Why two steps are enough, and how holes were first found | Partly replaced by [ready-is-a-comparison.md](ready-is-a-comparison.md) |
| [contested-cuts.md](contested-cuts.md) | Contested cuts: refusing is not erasing | Stands |
| [cost-of-delegated-repair.md](cost-of-delegated-repair.md) | Where the processor time of a refill goes, and why repaired shares still pass through the log | Stands |
| [cuts.md](cuts.md) | Why only the authority orders deletion, and what it takes to ask | Stands |
| [defaults.md](defaults.md) | Which of the operator's defaults were made safe, and why the others stay | Stands |
| [delegated-repair.md](delegated-repair.md) | Why a peer decodes for a server that is repaired, and what else held repair back | Stands |
| [expiry.md](expiry.md) | Deleting by a clock that cannot be trusted | Replaced by [cuts.md](cuts.md) and [keeping-cuts.md](keeping-cuts.md) |
| [floors.md](floors.md) | Why no server deleted before seven had closed, until cuts replaced that | Replaced by [cuts.md](cuts.md) and [keeping-cuts.md](keeping-cuts.md) |
| [grants-for-a-period.md](grants-for-a-period.md) | How a grant follows a court's order, and what the commands say of the entries that it keeps back | Stands |
| [keeping-cuts.md](keeping-cuts.md) | How a server is sure to have the cuts before its word counts | Stands |
| [lost-ends.md](lost-ends.md) | Closing a life whose last epochs are lost, by a purge | Stands |
| [lost-files.md](lost-files.md) | A store that says what its files really hold | Stands |
| [many-disks.md](many-disks.md) | Sixty plain disks, of which a lost one costs only its own bytes | Stands |
| [missed-checkpoints.md](missed-checkpoints.md) | Where the twelve seconds go in which a returned server does not count, and why half of them went on one question for each host | Stands |
| [narrow-link.md](narrow-link.md) | Repair that queued its own pings out of time, and a throttle that goes by them | Stands |
| [one-importer.md](one-importer.md) | One owner, and one loop, for every file that may have records which the store lacks | Stands |
| [one-signature-a-piece.md](one-signature-a-piece.md) | Why segments still keep every batch's signature, and a design for keeping fewer | Stands |
| [one-stream-one-queue.md](one-stream-one-queue.md) | One bad host among a thousand on a connection, and slots | Stands |
| [one-test-for-rivals.md](one-test-for-rivals.md) | One rule where there were three, and a lock that waits for no commit | Stands |
| [operating.md](operating.md) | What an operator touches | Stands |
| [orders.md](orders.md) | What the six kinds of order have in common, where their copies disagreed, and which were left apart | Stands |
| [pacing.md](pacing.md) | Giving way to live writes | Stands |
| [packages.md](packages.md) | What `make dist` makes, and what a package does not do | Stands |
| [passphrase.md](passphrase.md) | How the one key that can read every host is kept on its disk | Stands |
| [purges.md](purges.md) | Getting back the room that a flood has taken | Stands |
| [quiet-holds.md](quiet-holds.md) | Holds that tell an intruder nothing | Stands |
| [reading-after-cuts.md](reading-after-cuts.md) | How a rebuild comes to have a cut, and what it does with it | Stands |
| [ready-is-a-comparison.md](ready-is-a-comparison.md) | Stretches in place of marks: readiness that cannot outlive the data | Partly replaced by [sweep.md](sweep.md) |
| [relay-memory.md](relay-memory.md) | Hosts that resend, against relays that keep what an absent server has missed | Replaced by [replay.md](replay.md) |
| [remote-tier.md](remote-tier.md) | Old segments in an object store | Stands |
| [replay.md](replay.md) | Why a returning server is filled by the relays and not by its peers, what proves a replayed share, and what that cannot do | Partly replaced by [what a backlog is worth](backlogs-and-a-lost-site.md) |
| [resend-or-repair.md](resend-or-repair.md) | Emitters against peers | Partly replaced by [spare-link.md](spare-link.md) and [replay.md](replay.md) |
| [return-at-the-peak.md](return-at-the-peak.md) | Repair began at full speed on cold files, and now begins slowly. What the servers' memory goes to, and what is left of a return's cost | Stands |
| [return.md](return.md) | A server that returns: letting the hosts fill it, and how soon it takes live shares | Partly replaced by [what-a-return-costs.md](what-a-return-costs.md) and [replay.md](replay.md) |
| [rewriting-at-the-fleets-rate.md](rewriting-at-the-fleets-rate.md) | Why logs are large and are rewritten from memory, and how a merge is paced | Stands |
| [saves-come-first.md](saves-come-first.md) | What a save waits for on a disk at its limit, how rewriting gives way and catches up, and a start that took a minute | Stands |
| [scattered-holes.md](scattered-holes.md) | Why many small holes made repair crawl, and compactions that had stopped | Stands |
| [second-merge.md](second-merge.md) | Large segments, and the catalogue's size | Partly replaced by [two-writes.md](two-writes.md) |
| [server-memory.md](server-memory.md) | Why the heap's floor and the timed collections went and came back, and what bounds the store's indexes | Stands |
| [sightings.md](sightings.md) | Sightings: the authority knows by its own clock how old an epoch is | Stands |
| [spare-link.md](spare-link.md) | Why a return made seven healthy servers slow, the grants that share out a link, and why hosts no longer fill a server that is far behind | Stands |
| [starved-tests.md](starved-tests.md) | What five tests that failed on a starved machine were telling us | Record |
| [statements.md](statements.md) | Finding a window in 90 days of one host | Stands |
| [store-cost.md](store-cost.md) | Fewer copies, a catalogue without a key for each fresh row, a quicker checksum, and whether merging keeps up | Stands |
| [store.md](store.md) | A log, rewritten into host-major segments | Stands |
| [stored-bytes.md](stored-bytes.md) | Why `peak.json` stores 3.7 to 3.8 bytes for each byte, and not the 3.25 that we wanted | Record |
| [sweep.md](sweep.md) | Catching up with 40,000 hosts: one sweep, and two words for a stream | Stands |
| [three-standings.md](three-standings.md) | A server is confirmed, known to lack something, or unconfirmed | Stands |
| [two-writes.md](two-writes.md) | Sorting five logs in memory, merging only on the way to slow storage, and what virtual disks do after 12 GB | Partly replaced by [saves-come-first.md](saves-come-first.md) |
| [what-a-return-costs.md](what-a-return-costs.md) | Why saves were slowest after three servers had returned, what a returning server waits for, and how fast it can catch up | Stands |
| [what-may-be-deleted.md](what-may-be-deleted.md) | Every call that removes, punches or rewrites stored data, and what proves that it may | Stands |
| [write-once.md](write-once.md) | Writing twice against writing once | Partly replaced by [two-writes.md](two-writes.md) |

| Rebuilding | | Status |
|---|---|---|
| [a-process-for-each-image.md](a-process-for-each-image.md) | How a forged image is kept to what a lying server can do | Stands |
| [census.md](census.md) | How the commands came to share one way of asking the ten servers, and one function for how a life stands | Stands |
| [every-order-of-decodings.md](every-order-of-decodings.md) | Why a search tries every decoder on every view, and what it says when there are too many | Stands |
| [exhibits.md](exhibits.md) | Proving single lines without giving away their epochs' secrets | Stands |
| [filling-eight-cores.md](filling-eight-cores.md) | Tuning the fleet's rebuild, and what did not make one host faster | Stands |
| [finding-addresses.md](finding-addresses.md) | How `--ip` reads addresses, and what `--and` and `--not` mean | Stands |
| [fleet-tools.md](fleet-tools.md) | Listing and auditing 40,000 hosts | Partly replaced by [many-hosts-at-once.md](many-hosts-at-once.md) and [census.md](census.md) |
| [history.md](history.md) | Ninety days of one host | Stands |
| [hosts-that-did-not-exist.md](hosts-that-did-not-exist.md) | When a host is `absent` or `retired`, and what a registrar's word counts for in a rebuild | Stands |
| [images.md](images.md) | How `--image` reads servers that are switched off, and what stands in for R16's comparison and for the grant | Partly replaced by [a process for each image](a-process-for-each-image.md) |
| [index.md](index.md) | Why the index is on the reader's side, why a search with it answers as a scan does, and what it gains | Stands |
| [liars-and-a-rebuilds-time.md](liars-and-a-rebuilds-time.md) | Each rule by which a rebuild bounds the time and the memory that liars can take, and what none of them bounds | Stands |
| [liars-and-writes.md](liars-and-writes.md) | Hostile against killed, like for like | Stands |
| [lists-of-indicators.md](lists-of-indicators.md) | How a search reads patterns that come from a spreadsheet or a report | Stands |
| [lost-or-on-its-way.md](lost-or-on-its-way.md) | When a hole is damage, and when the host may still fill it | Stands |
| [many-hosts-at-once.md](many-hosts-at-once.md) | Rebuilding a thousand hosts side by side: memory, doubt, syncs, and the audit that skims | Stands |
| [no-epoch-costs-another.md](no-epoch-costs-another.md) | Doubt that loses no entry, swollen epochs, and a rebuild's memory | Stands |
| [not-recording.md](not-recording.md) | Stops and clocks: when "intact" misleads | Stands |
| [old-verdicts.md](old-verdicts.md) | Why `verify` of e74b3cf8 and of today differ on some bundles | Record |
| [one-account-for-waiting.md](one-account-for-waiting.md) | How the sum of a rebuild's waits is bounded, and what a run does while it has time and when it has none | Stands |
| [one-allowance.md](one-allowance.md) | What liars may cost a round, and why a slow honest server cannot be told from them | Stands |
| [parts.md](parts.md) | Questions of many parts, and one fetcher that asks them | Stands |
| [readers-remember-little.md](readers-remember-little.md) | Why a reader keeps only how far it has told each life, and which of its defaults and limits stay | Stands |
| [rebuild-all-cores.md](rebuild-all-cores.md) | What the servers cost a long rebuild | Stands |
| [rebuild-at-a-distance.md](rebuild-at-a-distance.md) | How much a rebuild keeps in flight, and what JSON shows of a binary entry | Stands |
| [rebuild-head-start.md](rebuild-head-start.md) | How the waits of R35 overlap with other work, and why the work for each entry did not fall | Stands |
| [rebuild-in-lanes.md](rebuild-in-lanes.md) | Sixteen hashes at once, and what else made `search` and `rebuild --all` cheaper | Stands |
| [rebuild-speed.md](rebuild-speed.md) | Where its time goes | Stands |
| [rebuild.md](rebuild.md) | Gather, prove, fold, and the packages that they became | Stands |
| [salvage.md](salvage.md) | Salvaging a spool that can never be saved | Stands |
| [search-ends-and-losses.md](search-ends-and-losses.md) | Each host's own end of a window, and the findings over which a search does not exit with 0 | Partly replaced by [a wait before a proof of absence](bugs/just-killed-host-looks-idle.md) |
| [search.md](search.md) | A search that judges nothing itself, its matcher, and where its window ends | Partly replaced by [search-ends-and-losses.md](search-ends-and-losses.md) |
| [tail.md](tail.md) | How `tail` reads inside an open epoch, why its cursor skips nothing, and what it costs beside a scan | Stands |
| [views-of-an-entry.md](views-of-an-entry.md) | One function that undoes the encodings of an entry's writers, and what it costs | Partly replaced by [every order of decodings](every-order-of-decodings.md) |
| [waiting-for-liars.md](waiting-for-liars.md) | A budget for the time that a server wastes | Partly replaced by [no-epoch-costs-another.md](no-epoch-costs-another.md) and [one-account-for-waiting.md](one-account-for-waiting.md) |
| [watch.md](watch.md) | What a watcher goes by, and what it costs | Stands |
| [watching-for-events.md](watching-for-events.md) | How `watch` learns that a host has sealed trouble or started again, and why it reads signed headers for that | Stands |
| [what-an-entry-claims.md](what-an-entry-claims.md) | How `--parse` and `--order event` show an entry's own time, message and fields | Partly replaced by [parsing only adds](bugs/parse-changes-what-an-entry-says.md) |
| [what-exit-code-0-of-a-search-claims.md](what-exit-code-0-of-a-search-claims.md) | The defaults of `search` that only a sentence in the guide had guarded | Stands |

| Doubting | | Status |
|---|---|---|
| [attacking-the-lab.md](attacking-the-lab.md) | Attacks and damaged files as faults, and a "ready" that is compared | Stands |
| [attacks.md](attacks.md) | Playing the intruder | Stands |
| [beside-the-peers.md](beside-the-peers.md) | Every run of the comparisons with other stores | Record |
| [budgets-and-honest-hosts.md](budgets-and-honest-hosts.md) | Where the budgets hurt honest hosts: the default allowance, one price for a connection, the backlog, and why passes stay | Stands |
| [checks-after-agreement.md](checks-after-agreement.md) | The checks after the last change of the release that has registrars, and what failed in them | Record |
| [checks-after-the-fixes-of-93b3c97c.md](checks-after-the-fixes-of-93b3c97c.md) | The testers' scripts, the promise check, upgrades and fuzzers after a round of fixes, and what failed in them | Record |
| [checks-of-the-known-losses.md](checks-of-the-known-losses.md) | Seven groups of fixes, tried with real programs by someone who wrote none of them | Record |
| [continuity.md](continuity.md) | When a start may claim to have missed nothing of a log | Stands |
| [cores-of-their-own.md](cores-of-their-own.md) | Why the queue pins jobs to cores, which tests run under the race detector, and how `make test` is chosen | Stands |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | What the fixes have cost | Record |
| [each-command-timed.md](each-command-timed.md) | The slowest of what users call, and what was done about it | Record |
| [earlier-checks.md](earlier-checks.md) | The independent checks of 14deeb9 to 6a819ef | Record |
| [earlier-figures.md](earlier-figures.md) | Every run and every missed target from before the servers agreed | Record |
| [early-bugs.md](early-bugs.md) | Every bug that was found, and how | Record |
| [guides.md](guides.md) | What the users' pages say, and what stands beside the code instead | Stands |
| [lab.md](lab.md) | A checker that can fail | Stands |
| [last-check-after-parcels.md](last-check-after-parcels.md) | Reviews of the last changes, a million inputs for each changed decoder, the old bugs' scripts, and an installation by the guide | Record |
| [last-checks.md](last-checks.md) | The checks after the last fix, and what failed in them | Record |
| [later-notes.md](later-notes.md) | Sources, silent inputs and uptime | Stands |
| [model.md](model.md) | A model of the agreement is searched in full | Stands |
| [one-queue.md](one-queue.md) | How all checks came to run from one queue, and which tests run on a fake clock | Partly replaced by [cores-of-their-own.md](cores-of-their-own.md) |
| [promise-check-after-agreement.md](promise-check-after-agreement.md) | The promise check after agreement | Record |
| [promise-check-after-parcels.md](promise-check-after-parcels.md) | The promise check after parcels | Record |
| [promise-check-after-registrars.md](promise-check-after-registrars.md) | The promise check after registrars and paced repair | Record |
| [promise-check-in-ci.md](promise-check-in-ci.md) | The promise check: two scenarios that never passed, and what CI runs of it | Stands |
| [promise-check-of-every-scenario.md](promise-check-of-every-scenario.md) | The promise check of every scenario | Record |
| [promise-check-on-own-cores.md](promise-check-on-own-cores.md) | The promise check on cores of its own | Record |
| [race.md](race.md) | Why the race detector made clusters crawl | Stands |
| [rates-that-repeat.md](rates-that-repeat.md) | Which tests of a rate or a wait moved to a fake clock or to the runtime that repeats, and the one that went blind there | Stands |
| [review.md](review.md) | A review of the cryptography and the quorum rules | Record |
| [scale-model.md](scale-model.md) | A scale model of the fleet | Stands |
| [scope-of-files.md](scope-of-files.md) | Gaps in the looking, and the guesses that they replace | Partly replaced by [the proof that a start needs](continuity.md) |
| [second-verifier.md](second-verifier.md) | A verifier from the documents alone | Stands |
| [siege.md](siege.md) | The siege on machines of its own, and the three things that an attacker could still set off | Stands |
| [simulator-in-ci.md](simulator-in-ci.md) | How the schedules among the tests came to repeat, and what they now reach | Stands |
| [simulator.md](simulator.md) | Real programs in one bubble, repeating bit for bit | Stands |
| [status-of-writes.md](status-of-writes.md) | Two ways in which `status` promised writes that had stopped, and one in which it was out of date | Stands |
| [testing-agreement.md](testing-agreement.md) | Thieves who can only make offers, benches with peers that echo, and what the simulator adds | Stands |
| [tests-that-fail-by-chance.md](tests-that-fail-by-chance.md) | How we looked for the tests that failed CI by chance, what each turned out to be, and two causes that we guessed wrongly | Stands |
