# Servers that obeyed a cut before a hold never got those entries back

Fixed.

**Found by** an independent tester. It was what remained after [the fix of the margin](full-margin-over-held-entries.md).

**How it showed.** A hold overtook a cut on four servers. The held entries stayed on only those, so one new disk lost them. That breaks promise 6.

**Cause.** A server never fetched below its own cut.

**Fix.** Once four peers may keep epochs below a cut that a hold contests, the store suspends that cut. It is still shown, and still refuses offers, but it hides nothing, so ordinary repair refills the server.
The file `suspended-cuts` keeps that over a restart, and the release ends it. The store first reads again what it lists below the cut, since a merge may have dropped it, or a full disk punched it out.

**Options that we turned down.**

| Option | |
|---|---|
| Lower or forget the cut | Liars who list those epochs and never serve them would have all honest servers forget it, and what had expired would be a gap. |
| Suspend every cut that a hold contests, at once | Every hold would put all ten on probation, and bring back scraps of last week's expiry. |
| Suspend as soon as one peer lists such epochs | We built that. It kept [the false alarm](absent-peers-count-as-keepers.md). |

**Cost.** Those servers are on probation once. Each start reads what lies below suspended cuts before the server is ready.

**Tests.** `TestWhatFourServersKeepOnHoldIsRefilledOnTheOthers` in `internal/server`. `TestASuspendedCutLetsWhatItTookBeStoredAgain` and `TestACutThatIsSuspendedDuringAMergeLeavesNoClaimOnWhatThatDrops` in its store.
