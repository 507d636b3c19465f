# A restart forgets how many lives a registrar has begun

Open.

**Kind.** Security.

**Effect.** A stolen registrar can begin more lives than its daily rate, since a server's restart forgets the count. With three liars it can begin 7/4 of that rate anyway.

**What to do.** Revoke the registrar, and end its false lives with stop orders.

**Breaks.** 116.

**Shown by.** `TestARestartDoesNotRenewARegistrarsRate`.

**Found by** a review.

**Cause.** The count is kept only in memory.

**What is left to try.** Count at a start the stored lives that began within the day.
