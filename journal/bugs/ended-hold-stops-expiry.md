# A hold that ended before a life began can bring back a week of its expired entries

Open, in part.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a server is away at an expiry, and the cluster file changes before the others have erased, a hold on that host brings the hidden entries back, although its period ended before their life began. They go with the life's next cut, or with the release if it gets none. Nothing is lost.

**What to do.** Wait for the next weekly expiry.

**Breaks.** 48.

**Shown by.** `TestAHoldThatEndedBeforeALifeBringsNothingOfItBack`.

**Found by** an independent tester. That life was then never cut again, and three further weeks each said "a legal hold keeps the rest".

**Cause.** A cut does not show when its life began, so any hold that began before its date may reach below it. [The fix for held periods](next-cut-takes-a-held-period.md) then allowed no higher cut.

**What is mended.** A server that has all epochs below a suspended cut now looks at their times, and consents to a higher cut if no hold covers them. `TestAHoldThatEndedBeforeALifeStopsNoneOfItsCuts` in `internal/server` shows that.

**What is left to try.** A server could make that check before it suspends the cut. But a server with a new disk, and a rebuild, have only the cut to go by, and all must judge it alike. So the cut would have to name the holds that its signer knew.
