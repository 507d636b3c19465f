# A grant with `--since` leaves every window of a host with an earlier life `incomplete`

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Under a grant with `--since`, a host with a life that ended before that date is `incomplete` in every window. One such host does that to a search of the fleet. The window's entries all come back.

**Breaks.** 21, 24.

**Shown by.** `TestALifeThatEndedBeforeAGrantLeavesNoLaterWindowIncomplete`.

**Found by** two independent testers.

**Evidence.** It was shown on the programs, for five of five reinstalled hosts, and for three whose only life had ended earlier. The whole of each old life was `unavailable`. A full grant gave the same entries, and `intact`.

**Cause.** It has not been traced.

**What is left to try.** Place an old life before the window by its signed headers, without key shares. No fix has been tried.
