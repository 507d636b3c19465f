# New disks could lose entries whose hold had reached only servers that were away

Fixed.

**Found by** an independent tester, in four runs of four.

**How it showed.** A hold reached one server, which went down. An older purge went to the nine, and seven of their disks were replaced, two at a time, each time with `status` allowing it.
When the holder returned, the rebuild was `truncated`. That breaks promise 46.

**Cause.** [Waiting to erase](hold-on-three-servers.md) kept only the shares that a disk had already. The store hid those from everybody, so a new disk fetched none, and the margin did not miss them.

**Fix.** The store no longer hides anything that it may not erase. It lists, scrubs and awaits those epochs, and takes them from repair. The hiding has moved into the answers to whoever is no peer.
A start does not know which purges may erase, and would have brought back every old one for a moment. So the store notes in the file `erased` which it has carried out.

| Option | |
|---|---|
| Keep a new disk out of the margin while its peers wait | It would be honest, but a failed disk would still cost a share for good, and the margin would be gone until the clearance. |
| Suspend the order while a peer lacks those epochs | One liar could then have expired entries shown to investigators. |
| **Hide only from investigators** | Chosen. Repair below a cut existed already, for suspended cuts. |

**Cost.** While a server is away, a new disk also fetches up to one round of expired entries, and any purged flood. A server without room for that flood stays out of the margin until
[the second round](../../docs/runbooks.md#erasing-while-a-server-is-away). A purge that was already waiting under 4896868c passes for carried out, and stays hidden from the peers.
A save takes no new path. Each read of a rebuild has one more look-up in memory.

**Tests.** `TestWhatIsOnlyHiddenOutlastsNewDisks` in `internal/server`, for a cut and a purge. `TestAStartTellsAPurgeThatWasCarriedOutFromOneThatOnlyHides` and
`TestAnAccountThatLeftOutWhatACutHidesIsReadAgain` in its store. The tester's script passes.
