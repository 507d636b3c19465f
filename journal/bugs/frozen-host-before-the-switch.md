# Before the switch to agreement, a frozen host can count stale receipts

Open. Only a cluster of release e74b3cf8 has it, and only until `switch-to-agreement`.

**Kind.** Saved entries can be lost.

**Effect.** Until a cluster has switched to agreement, a host that is frozen with its clocks in the middle of a save can count a receipt whose disk was replaced meanwhile. With three liars, that entry is lost.

**Breaks.** 2, 6.

**Shown by.** `TestAFrozenHostsUnmarkedReceiptsDoNotOutliveTheirDisks`.

**Evidence.** Only that test shows it. No run of the programs is on record.

**Cause.** Without agreement a server signs as soon as it has stored a batch. Four honest servers sign, the network keeps repair from spreading the batch, and one of the four disks is replaced.
All servers are whole again, with the batch on three. The host thaws, and three liars give it the other receipts. [The first entry](frozen-host-counts-stale-receipts.md) shows that no rule for the host can tell.

**Why it stays.** The fix is that a server signs only for what seven have stored (R41), which takes the echoes that come with agreement. While a cluster may still have servers of the old release, waiting for those would stop all writes.
Once all ten are upgraded, nothing stands in the way of the switch but the relays, hosts and investigators. To apply R41 to unmarked epochs in that interval was not built.

**No fix exists while four servers and the host are of e74b3cf8.** Only old code then signs and counts. New code could act only in the replaced disk's probation, which sees the same in two histories:

1. A host offers a batch to servers 1 to 3 only, and dies. Disk 0 is replaced.
2. Servers 0 to 3 sign for a batch, and the host is frozen. Disk 0 is replaced.

If the probation ends, the second loses the entry. If it does not, no new disk is ever whole after the first, since not even a revocation reaches a frozen host.

**A fix exists for the time after the tenth upgrade,** so this is no limit. A server could apply R41 to unmarked records, and count a peer that speaks the old protocol as having stored them. A liar gains nothing by posing as one, since it could say "stored" anyway.
But the words of R36 must then list only secured records. A server forgets those at each start, and old hosts save every backlog by words.

**What to do.** Switch soon, and until then replace no disk while a host is suspended.

**The test** plays only the servers' side.
