# An authority whose whole disk was put back could purge what was under a quiet hold

Fixed, for a hold that was published. [One that no honest server keeps](hold-that-no-honest-server-keeps.md) has its own entry.

**Found by** a review of [the guard for a restored authority](restore-forgets-a-quiet-hold.md).

**How it showed.** An authority that was put back from an image, or was wrongly told `recall --nothing-missed`, signed a purge of a host under a later quiet hold. The servers obeyed it.
They would have obeyed its cuts too, if an intruder had taken the hold out of the file of answers. That breaks promises 46 and 50.

**Cause.** A [sealed hold](../quiet-holds.md#sealed-holds) listed the orders that it stopped, and trusted all later ones.

**Fix.** It now lists the orders that it lets pass, and stops all others. Only an authority that has the hold can add to that list. `publish` says so if a purge is stopped, and the next expiry gives the hold back to the authority.

| Option | |
|---|---|
| `purge` demands a fresh file of answers | It slows the answer to a flood, and whoever asks can leave the hold out. |
| A purge names the holds that its signer knew | Every host gets the cluster file. |
| Stop the orders that are dated after the hold's last revision | An image may bring an old clock with it. |
| **The hold names what may pass** | Chosen. The names follow in the list of enrollments, so servers of an earlier release still take the hold and pass it on. |

**Cost.** While the servers have any quiet hold, each purge needs the new `sealed-holds` beside it, [also after a release](purge-after-a-quiet-release.md). A hold grows by 32 bytes with each expiry.
A hold that an earlier release has sealed gets its list with the next expiry or purge.

**Tests.** `TestAnAuthorityWhoseWholeDiskIsPutBackPurgesNothingUnderAQuietHold` and `TestAQuietHoldLetsPassWhatIsSignedForOtherHosts` in `internal/authority`.
`TestTheServersStopThePurgeOfAnAuthorityThatHasForgottenAQuietHold` in `test/operator`.
