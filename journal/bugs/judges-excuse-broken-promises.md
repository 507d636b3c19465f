# The judges of the promise check and of the simulator excuse broken promises

Open.

**Kind.** The tests can miss a bug, or fail by chance.

**Effect.** The promise check and the simulator let some wrong answers and long waits pass, so a clean run does not show that every promise holds in its full words.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was only read, at 93b3c97c.

- `test/promises/judge.py` allows 30 s without a save, 45 s for a command, and 120 s of a wrong clock without a finding.
- It allows a search to omit a backdated entry or to name no cut, and a life that was cut whole to leave the lists.
- Since ad847812, its `tail_is_in_doubt` excuses `incomplete` for a paused or cut-off host beside one faulty server.
- The simulator fails no rebuild for its slowness. Without agreement, it lets entries after a theft be forked. No schedule has a host that saves beside a rival and then lives through the switch.

**Cause.** Judges were eased where the product failed them.

**What is left to try.** Take each excuse out, or tie it to an open bug. Excuse `incomplete` only where the holders and the unheard servers could make four.
