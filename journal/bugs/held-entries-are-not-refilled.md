# Servers that obeyed a cut before a hold never get those entries back

Open. It is what remains after [the fix of the margin](full-margin-over-held-entries.md).

**Kind.** Saved entries can be lost.

**Effect.** If a hold overtakes a cut on only some servers, the held entries stay on only those. `status` says so and lowers the margin. Rebuild those hosts with `--evidence` before you wipe a disk.

**Breaks.** 6.

**Shown by.** `TestWhatFourServersKeepOnHoldIsRefilledOnTheOthers`.

**Found by** an independent tester.

**Cause.** A server never fetches below its own cut.

**What is left to try.** Turn that cut into a fence while four peers keep those epochs. That was not attempted: the store's readers and its deletions all rely on a cut only rising.
