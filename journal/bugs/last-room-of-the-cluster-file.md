# The cluster file's last room can be used up

Fixed. A short answer to a breach always fits, and hosts that come and go take no room.

**How it showed.** Some 20,000 commands that each revoke a host filled the file up to its reserve. Some 2,000 further changes, and then some 250 answers to breaches, filled the rest. So did one long list of relays or
investigators. From then on the authority could sign no cluster file, so no server could be re-keyed and nobody could be revoked.

**Cause.** The file had at most 4 MiB, and only grew. It names every file that it replaces (R34), every key that a receipt may be under, and every order that an enrollment may count (R2).

**What was done first.** Each host is listed once, and [two reserves](cluster-file-fills.md) keep lists and routine changes from taking the room of a breach. One change may take at most 1 KiB of the last reserve, and to add or drain relays may take none.

In a file of over 3.5 MiB, `revoke host '*'` takes the place of the earlier orders. It stops all that they stopped, and is written as often as it takes for each host's count of orders to rise, so the format and the servers' rules are as they were.
An order stays if the register [lacks a life that it names](fold-drops-an-order-for-a-skipped-life.md). So a file that revoked hosts have filled, as a fleet's would be, can be emptied even when it has no byte left.

**What that costs.** Every host needs a new life. A rebuild then knows only that the older lives were revoked by that version, so a window after one that had no sealed end and was revoked by its number may be `open` again, or `damaged` if a thief has signed on.
A join with a branch from before [leaves the replaced orders out](join-brings-folded-orders-back.md). After a restore from an older backup, only `recall` knows the old lives' numbers.

**The fix.** That left a file which re-keyings alone could fill. We had argued that no bounded file can avoid it, since a legal hold may need every old key, and that lifting the bound takes a signed length in a new handshake.
The second half was wrong. Each reader already has a file that the authority has signed, so its bound can follow that: 4 MiB, or 2 MiB more than its own. A stranger cannot raise it, and nothing changes for a file under 2 MiB.
The authority now lets a re-keying, a move, a hold, a purge, a registrar, and the revocation of a relay, an investigator or a registrar add 1 KiB to a file of any size. A stolen host is ended by [an order](../registrars.md), which takes no room.

The parser has no bound of its own any more. It checks the signature first, and a restart must read the copy that it kept, however old the file that it is given.

**What remains.** Release 73d2b7d9 refuses a file of over 4 MiB, and a machine whose own is over 2 MiB shorter needs a copy by hand. The reserves keep that day away, and the authority says so when it comes.
[The bound on purges](only-4096-purges.md) went later. To drop the names of old files was not built: each would become another branch.

**Tests.** `TestABreachCanBeAnsweredHoweverManyCameBefore`, `TestAHostsBreachCanBeAnsweredInAFullFile`, `TestRevokingEveryHostMakesRoomInAFullFile`, `TestFoldingKeepsALifeRevokedThatCountsLostOrders` and
`TestNoLongOrRoutineChangeTakesTheLastRoom` in `internal/authority`. `TestAServerIsRekeyedAlthoughTheClusterFileIsFull` in `test/operator` has real servers, relays, a host and both verifiers.

**Found by** someone whom this entry did not record when it was written.
