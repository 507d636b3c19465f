# Two faults leave a server in need of mending by hand

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If most clocks were ahead at a server's first start, it ends grants early until someone removes `steady-time`. One that has lost an object can stay out of the margin until it is refilled from an empty folder.

**Breaks.** 42, 44.

**Shown by.** No marked test yet.

**Found by** a review.

**Evidence.** It was only read, in [the runbooks](../../docs/runbooks.md).

**Cause.** [The steady time](ended-grant-and-clocks-set-back.md) never goes back. [A missing object](margin-with-missing-objects.md) is awaited until seven peers deny having what it held.

**What is left to try.** Let a signed time from the authority reset the steady time. Stop awaiting an object once a comparison with all peers finds nothing lacking. No fix has been tried.
