# A host takes its own slow link for hostile relays

Open.

**Kind.** Writes can stop.

**Effect.** A host whose own link is too slow takes that for hostile relays, and may go direct, which takes more bytes still.

**Breaks.** 40.

**Shown by.** `TestAHostWhoseOwnLinkIsTooSlowStaysWithItsRelays`.

**How it showed.** In the model of a host's routes, its link carried four fifths of what it wrote, and all relays were honest. In three minutes it opened 18 routes and sent 279 batches directly, each of which takes two and a half times the bytes.

**Cause.** A host judges a route only by the time to its receipts.

**What is left to try.** It could look at whether its sockets drain. But a hostile relay can read slowly, so that alone must not keep a host from the servers. That has not been tried.
To stay with relays that are no slower than the direct call [was tried, and did not help](../outages.md#a-hosts-own-link).

**Test.** `TestAHostWhoseOwnLinkIsTooSlowStaysWithItsRelays` in `internal/host/outbound` is expected to fail.

**Found by** someone whom this entry did not record when it was written.

**In detail.** A host whose own link is too slow for what it writes takes that for hostile relays. It tries further ones, and may go direct, which takes more bytes still. It returns when a relay is no slower. (`TestAHostWhoseOwnLinkIsTooSlowStaysWithItsRelays`)
