# A hold that had reached only three servers protected nothing

Fixed, for a hold that one honest server has. [One that no honest server keeps](hold-that-no-honest-server-keeps.md) and [the repair of what is hidden](hidden-entries-are-not-repaired.md) have their own entries.

**Found by** an independent tester.

**How it showed.** A hold reached three servers, which went down. `expire publish` then ran with the older cluster file, and two held entries were gone for good. That breaks promise 46. A purge did the same.

**Cause.** A server erased as soon as it obeyed, and to obey took only six peers' holds. A purge took none.

**A wrong proof.** We had held that no fix was possible, since the seven see the same with and without the hold, and promise 48 has them obey. An independent tester pointed out that they need not erase.
We then turned waiting down for its cost, which was the wrong choice.

**Fix.** An order hides at once, so nobody sees a difference. A server [erases](../../docs/protocol/keeping.md#erasing) only once all nine peers have shown their holds, or the authority has named its own in a clearance.
A hold that comes first suspends the order, and the entries are served and repaired again.

| Option | |
|---|---|
| Wait for some time | That only moves the loss to a longer absence. |
| Neither hide nor erase | With one dead server, expired entries could be read for a third week, and repair would have to tell them from lost ones. |
| Take the life's next cut for the authority's word | Two files of cuts can both be older than the hold. A life that is cut whole, or purged, gets no next cut. |
| Have the authority say in each cut that no hold follows | It cannot know. Any word that is older than the obeying can be followed by a hold. |
| **A clearance that repeats a name which the server made after it obeyed** | Chosen. It travels in the weekly files, and needs no clock. |

**Cost.** With all ten up, a cut waits for the slowest peer's answer, for at most a second, and a purge for the next pings. (To ping at once spread the purge so fast that servers hung up on its publisher.) No save and no rebuild takes a new path.

- With a server down or silent, expired entries vanish from all answers within the two weeks, as before. Their bytes stay until the next expiry, which is 8% more storage at 90 days.
  To keep the bytes within the two weeks too, the operator takes the steps twice, the second time with `--only-erasing`.
- A purge then frees its room only after that second round. We first had it use the ordinary asking, but that needs seven ready servers, and one may need the room to become ready.
- A hold that overtakes unerased cuts has those servers compare anew, once. A quiet one keeps that week of all hosts until their next cuts.
- A server forgets at a restart which purges it may erase for, so a purge that was half done then waits again.

**Tests.** `TestAHoldOnThreeServersKeepsItsEntries`, `TestAQuietHoldOnThreeServersKeepsWhatIsCutOrPurged` and `TestAClearanceHasSevenServersErase` in `internal/server`.
`TestNothingErasesWhatAnOrderMayOnlyHide` in its store, and `TestWithThreeServersDownASecondRoundOfExpiryErases` in `test/operator`.
