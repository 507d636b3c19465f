# Slow disks cost time, and neither copies nor a growing backlog

**Part.** Saving.

**Status.** Partly replaced by [secured-receipts.md](secured-receipts.md).

With syncs of 2 s on four servers, 9 of 307 HTTP requests were confirmed, and each retry stored a copy. With slower ones a host's backlog grew without end. Agreement makes a save wait
for three or four syncs, so both would have begun at ordinary bad days of a disk.

## Clients

A request was turned away once anything had been unsaved for 5 s, so that retries would not pile up copies in an outage.

- **A patience of three times the last save** was tried first. It confirmed 11 requests in 80 s at syncs of 3 s, and still stored the first line twice. It cannot help a client whose own timeout is shorter than a save.
- **Remembering what was taken** removes the reason for the limit. A repetition goes on from the first try, also where only a part had room. So a client is sent away early only when the emitter knows that it cannot save.

Each taking is confirmed once, so equal requests that are both confirmed are both stored. A client that posts and hangs up at once would have had all its equal lines folded into one, so
nothing is remembered of one that leaves within half a second. A client that changes its request at each try still makes copies, of which 64 may be unsaved.

## The window

[R41](secured-receipts.md) has since replaced the probes of this section. Commit d01c7c21 has them.

A host kept open only what a route had saved in 8 s, so that its challenges would come back within R36's ten. It took every late save for a full link.

- **Thirty seconds for R36** passes the old tests, and moves the cliff. It adds 30 s to every probation.
- **Going by the time that words take** failed on reading the server: a word waited for the epoch's newest record to be synced, so words were as slow as the disk. From syncs of 5 s on, none was fresh while offers flowed.
- **A word lists only what is synced, and a probe follows a burst of offers.** That is what we built. A probe that is merely quick shows nothing, since the link may have drained during a pause. So the
  window goes by the bytes that were sent just ahead of it. Probes themselves tipped a link of 4 KiB a second over ten seconds, so there are none for 30 s after slow words.

Three more steps were each needed on real processes. The room that a route earns grows fourfold in a round while its link is clear, since doubling took two minutes. Batches grow on the
direct route too. And a new route begins with the room of the last, since a host with relays changes its route about once a minute while saves are this late.

Seconds that the oldest entry had waited, for a host of 50 entries a second, with all ten servers slow. Each figure is from one run on a busy machine.

| Each sync takes | Route | Before, without agreement, at 180 s | The probe alone, with agreement, at 180 s | All steps, with agreement, from 240 s on |
|---|---|---|---|---|
| 2 s | direct | 42, and 3 in a second run | 5 | 4 |
| 2 s | relays | 42 | 21 | 12 to 21 |
| 4 s | direct | 171, and 6 in a second run | 27 | 8 to 34 |
| 4 s | relays | 129 | 84 | 23 to 29 |
| 8 s | direct | 188 | 79 | 17 to 22 |
| 8 s | relays | 183 | 143 | 81 to 90 |

The first column overstates the fault: other work was loading the same disk. In the second run, which lasted 105 s, only a host that started during the slowness fell behind, by 99 s at syncs of 4 s.
The other columns had their data in memory. The last has no head start in its direct rows, where that changes nothing. Without it, the rows with relays were at 63 and 175 s after six minutes.

## What is left

A route has at most 4 MiB open, and an epoch's end waits for all before it. So a host that writes over about 2 MiB in the time of one save still falls behind: one of 500 entries a second did, slowly,
by relays at syncs of 8 s. So does one whose [smallest messages are late](bugs/late-saves-grow-a-backlog.md). Hosts still leave their relays although the disks are the cause. No fleet was tried.
