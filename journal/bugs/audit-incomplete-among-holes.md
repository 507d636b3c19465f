# An audit was `incomplete` with seven honest servers ready, while relays dropped batches

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Once, while relays dropped batches, an audit called 16 entries `unavailable` with seven honest servers ready. No confirmed entry was lost. The cause is not known.

**Breaks.** 21, 27.

**Shown by.** The scenario `holes` of `make promises`, once. It has no marked test yet.

**How it showed.** With seed 93105, at 6c556f1a, one audit of 53 said so of the entries 11241 to 11256 of the host `pipe`. All 318 rebuilds were right. We deleted the record by mistake before we had read it.

**A guess.** It may be [an unsaved batch](unsaved-batch-is-incomplete.md) while three servers were out. The judge would then have failed it because an audit's report lists no servers, or because the host was running, which promise 21 does not allow for.

**Found by** the promise check.
