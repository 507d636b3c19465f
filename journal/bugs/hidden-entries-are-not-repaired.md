# New disks can lose entries whose hold has reached only servers that are away

Open.

**Kind.** Saved entries can be lost.

**Effect.** What a cut or a purge hides is neither repaired nor counted in the margin. If a hold that is not in force is only on servers that are down, and the other disks are replaced until fewer than four have the entries, those are lost. Publish each hold until seven servers have it.

**Breaks.** 46.

**Shown by.** `TestWhatIsOnlyHiddenOutlastsNewDisks` in `internal/server`.

**Found by** an independent tester, in four runs of four. A hold reached one server, which went down. An older purge went to the nine, and seven of their disks were replaced, two at a time. When the holder returned, the rebuild was `truncated`.

**Cause.** [Waiting to erase](hold-on-three-servers.md) keeps only the shares that a disk has already. A server with a new disk obeys the order, and fetches nothing that it hides.

**What is left to try.** There was no time for an attempt. Peers could serve hidden epochs to repair. Failing that, a new disk could stay out of the margin while its peers wait to erase.
