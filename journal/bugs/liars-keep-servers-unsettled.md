# Three liars and a dead host's unsaved batch keep honest servers unsettled

Limit. An unsaved batch that liars claim looks like a saved one that they deny.

**What it did.** Liars who claim a dead host's unsaved batch keep `status --wait` and `/readyz` failing. No fix can keep the margin true. They can also have an unsaved epoch kept for one more retention.

**Evidence.** It was seen on the programs, beside the lab's lying servers.

**How it shows.** The batch is on three liars and one honest server. The other honest servers count that stream as unsettled for as long as the liars withhold it, so `status --wait` fails. They are ready, and nothing is lost.

**Cause.** By R24 only a comparison settles a stream. Four peers claim the batch, or are not heard, and three of them never supply it.

**No fix is possible** that keeps the margin true. Take two histories.

| | Servers 0 to 2 | Server 3 | Servers 4 to 6 | Servers 7 to 9 |
|---|---|---|---|---|
| The batch was never saved | lie, and withhold it | serves it | lack it | lack it |
| It was saved | hold it, and cannot serve it for a while | serves it | lie that they lack it | lack it |

Servers 7 to 9 hear the same in both for any length of time, and so does `status`, since a liar can say whatever its honest twin does. In the second, one more lost disk loses a saved batch,
so the wait must fail. It must therefore fail in the first. Liars can in any case make it fail, just by saying that they are catching up.

**What was considered.** `status` could pass while naming such streams. That is the false margin of the second history.
A peer that sends nonsense could be taken for a liar, and its claims ignored. That would pass the test below, whose liars do, and not help against liars that are silent. A fault in an honest server's list would then give a false margin.

**What to do.** Replace the liars, whom `status` names if they are not heard.

**The honest answer** is `unconfirmed`, in both: `status` says to wipe no disk, and not that entries are at risk.

**Test.** `TestAnUnsavedBatchThatLiarsWithholdLooksLikeASavedOneThatIsAtRisk` in `test/attack` plays both histories.

**The liars need not all hold it.** The promise check met that by chance (`stolen-cuts`, seed 9402, at fdb66965). A life was revoked with 69 entries unsaved, and all ten servers were settled afterwards.
Then servers 1, 4 and 6 began to lie, by `invent`, `drop` and `bad-key`. Five honest servers at once counted 69 entries as behind, and then stayed unsettled in one stream for 30 s, until an expiry deleted that life.
Servers 3 and 5 stayed settled. Rebuilds called just those 69 entries `unavailable`, as they do [whenever four servers could hold an unsaved batch](unsaved-batch-is-incomplete.md). The thefts of that run were of other lives.

The record does not show who held the batch. So we cut a host off from all but servers 3, 5 and 6, killed and revoked it, and played the same lies, at 39442db4. The same five servers showed the same counts, and settled once the lying had ended.
An inventing liar claims a batch after an epoch's last, which makes the fourth claim.

**A new date.** If a whole epoch is on those four alone, the liars can also serve it late and call it new. To the others that looks like a new epoch of a host whose clock is behind, which one liar calls old.
So repair keeps it for one more retention. `TestAnEpochThatThreeOfItsFourHoldersCallNewIsKeptAsNew` in `internal/server` demands that.

**Found by** someone whom this entry did not record when it was written.

**In detail.** Three liars can keep honest servers trying to repair one life, until it is cut. It takes a host that died with a batch unsaved, which reached only those three and one honest server,
and liars that answer with junk or slowly. The others then say that they are catching up on that host, so its rebuild waits for the liars (over 90 s in one run) and can be incomplete.
They count the stream as unsettled, so `status --wait` fails. Nothing is lost. Replace the liars.
This is a limit of what can be known: it looks just like a saved batch with four honest holders, three of them slow, which the liars deny.
If a whole epoch is on those four alone, the liars can also serve it late and call it new. Repair then dates it by the day of the repair, so the end of that life is kept for one more retention.
