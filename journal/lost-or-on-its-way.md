# Lost, or on its way

**Part.** Rebuilding.

**Subject.** When a hole is damage, and when the host may still fill it.

**Status.** Stands.

## The problem

R20 called every hole before something proven a gap. But a host has many batches on their way at once, and a relay may deliver any of them first.
With both relays dropping batches, a rebuild of a running host said `damaged`, and a second later the hole was filled. Three liars can do the same without a relay's
help, by serving a later batch that has reached one honest server, and hiding the one before. The simulator had not noticed, since it let liars
choose any finding beyond the last saved entry.

Seen from the servers, "dropped on its way" and "saved, and removed since" are the same bytes. So the host has to say which it is, or has to not send what makes them look alike.

## The options

These were weighed by argument. Only the last was built.

| | Why not |
|---|---|
| Take a gap back in a resumed folder, once it is filled. | This is what we had. The exit code and the evidence still said damaged. It is removed. |
| Servers take a batch only after the one before it. | It does not work. Relays give batches 2 and 3 to one honest server and three liars, who serve only 3. And a server that has missed one batch could give no receipt until it is repaired. |
| The host sends a batch only when the one before is saved. | One batch a round trip. |
| The host sends each *checkpoint* only when all before it is saved. | Simple for the verdict, since a hole is then decided by the next epoch. But each turn empties the pipeline. A loud host turns every second, and its first entries would wait three round trips for their save in place of two. A day's backlog of a quiet host would take 1,440 round trips. |
| Go by the checkpoints' receipts, which are sealed already. | They come once an epoch, and an audit cannot read them. |
| **Each header says how far its epoch was saved, and only a stop waits.** | Chosen: R35. |

It costs one byte in each offer and on disk, and two on the way to a relay. A stop already waited for the saves before it, for up to five seconds, so its time to saved is as it was.

## What it costs

`workloads/peak.json` was scaled down to 400 hosts, 20,000 entries a second and 12 s, with its doubling and three servers killed. The two commits ran in turn, three times each,
on one shared machine whose load was 5 to 15.

| | before (3c01585) | after (28f78a0) |
|---|---|---|
| p99 to saved, ms | 108.0, 93.7, 93.7 | 94.2, 93.2, 93.7 |
| stored bytes a byte | 3.603, 3.604, 3.601 | 3.609, 3.608, 3.607 |
| the servers' CPU, s | 19.5, 22.9, 21.6 | 25.0, 20.8, 22.3 |

`swlab history --days 3 --entries 400000` has a backlog of epochs, and so meets the bound of 64. At a load of 50 to 80 it took 30 and 27 s before, and 28 and 27 s after. Its
cold rebuild gave 1.08M and 0.77M entries a second before, and 0.84M and 0.53M after, for about the same CPU. That has not been repeated on a quiet machine.

## What the first idea missed

- **A rebuild is not an instant.** Honest servers deny batch 2. Then it is saved, and a slow liar serves a header that says so: a false gap again. Reading the hole
  a second time would mend that, but the header that decides may be many epochs on. So statements now give the last position held, and only headers up to the fourth highest count.
- **One hole can have two causes.** Batch 2 is saved and its holders are silent, and batch 3 is on its way. That 2 was saved must not make a gap of 3.
- **A burst says nothing of itself.** All its headers are sealed before any is saved. So the host cuts one empty batch once all is saved, unless entries have come for one anyway.
- **A thief could say "nothing saved" for ever.** So at most 64 epochs may be on their way, and a revoked life's holes are all gaps.

## The horizon let liars choose

We first left a hole open if only a header beyond the horizon spoke of it, and thought that harmless, since more than three liars can cut a stream off anyway. It was not.
An independent check had seven servers drop 100 of a stopped host's 300 entries, and understate their last index. The report showed the stop, and said that the host would yet send the 100.

Such a hole is now *unavailable*, and its finding says that it was saved. Liars could always get that verdict by silence. Asking for the hole again makes it a gap: see below.

An honest host can now be incomplete, if a batch is denied, saved and spoken of within one rebuild. We rebuilt a host over and over for 100 s, while it wrote 3,700 entries a second
through two relays that drop batches. Of 453 reports, 72 had a hole on its way, and none had this finding. With three servers dropping as well, it was 105 of 335, and none.
Liars who time their answers for it were not tried.

The same check found that a resumed folder kept a hole that was on its way for good. Such a host is now rebuilt.

## Asking again

The horizon stands in for one fact: that a header was sealed before the servers were asked for the hole. A rebuild can also make that true, by asking after it has read the header.
These ways were weighed by argument, and only the last was built.

| | Why not |
|---|---|
| Ask at the end of the life, for all holes that are left. | It makes a loss a gap. But a batch that has arrived meanwhile can no longer be written out in order, so an honest host stays incomplete. |
| Always ask again, and drop the horizon. | Every hole of a badly damaged stream would be read twice, with up to 64 epochs after it. |
| **Read the later headers just before the second reading that a hole near the end already got.** | Chosen. |

The epoch that is read again carries one position: how far those headers showed the life to be saved. That is eight bytes an epoch in the evidence. The order of the questions is
the investigator's word, as every absence is. So the verdict still demands the header itself, and the position alone makes no gap.

The second reading used to be for holes within two epochs of the end. It is now for those that the horizon does not decide, which takes no constant. A host without holes is read as before.
Ten servers that drop a batch of a stopped host and understate their last index now get `damaged`. A batch that arrives just before a slow answer shows the stop is now returned.

## A revocation that the servers lack

A revoked life's holes were all gaps, by the investigator's cluster file alone. But until it is published the host saves on, and fills them. Now seven statements must name that file.
Four would take the veto from a liar, but then three liars and one honest server could have a host called damaged that six others still serve. The veto costs less: the hole is
named either way, and what it leaves open is only what nothing shows to have been saved.

## What is left

A host that dies within one linger of the save of a burst has sealed nothing about it. A hole in that burst is open, with its exact numbers, until the host starts again,
its life is revoked, or its receipts file is given.

At first the simulator passed without proving anything: in 50 schedules, no rebuild met a batch that had overtaken another. It now waits for that moment, and its rebuilds met 22 such holes in 200.

An open end has no `last`, by the report's contract. So this one gives its length as `count`.

## How a rebuild looks for what was saved

[The specification](../docs/protocol/verdict.md#3-holes) has the exact rules.

Whatever its window, a rebuild reads on while a later header may decide a hole. It also reads back until its first epoch opens and begins before the window.

More than three liars can move the horizon. So a rebuild asks again for an undecided hole, after it has read the later headers. What those call saved then comes, or is damage.
If the hole is still undecided, the rebuild leaves out all that is newer than those headers. A hole that only something read after that calls saved is *unavailable*.

*Signed ends.* One server is enough to show the headers of a lost tail. So a rebuild first gives the last three statements a moment to come. Each server that claims a position which fewer than four reach,
or which four deny, is asked for that checkpoint and its last headers: a **signed end**. If that epoch calls nothing saved, it is asked for earlier ones.
What a signed end calls saved is looked for, and is *truncated* if it does not come. A life with a signed end beyond its last proven batch has no clean stop.
Liars can also claim a tail, and deny it when it is read. So if a reading ends below the horizon, all that claimed the horizon are asked for a signed end then.

Epochs may be fetched during the wait for signed ends. One counts only if it is whole, and seven outlines from after the wait name its last batch and nothing else. So no denial is older than the signed ends.

Each of these waits lasts three times as long as the fourth statement took, and 0.35 to 0.55 s more. A slower server goes unheard. Among many hosts, a slow one is [asked once for all its ends](liars-and-a-rebuilds-time.md).
