# A public hold told the servers which released quiet hold had covered its host

Fixed.

**Found by** an independent tester. [The fix of a swap of holds](release-before-hold-erases.md) had caused it, and [the same mistake in the other direction](sealed-hold-names-a-released-host.md) was fixed without it.

**How it showed.** Quiet holds on two hosts were released, and a public hold on one of them followed. `sealed-holds` then changed in just that host's record, although R33 says that only the authority can read a sealed hold's hosts.

**Cause.** A public hold signed only those releases again whose hosts overlapped its own, and each then names the cluster file that has it.

**Fix.** A public hold signs every release again, whatever the hosts. The authority no longer notes the hosts of a released hold, so it cannot go by them.

**Cost.** After any public hold, a server takes a quiet hold's release only once it has that cluster file. So publish the file before the next expiry, which fails otherwise. What an earlier signing has shown stays known.

**Test.** `TestAPublicHoldTiesEveryRelease` in `internal/authority`. `TestTheReleaseOfAQuietHoldAwaitsALaterHoldOnItsHosts` had demanded the leak. It now demands that the release moves on from another host's hold to the later one.
