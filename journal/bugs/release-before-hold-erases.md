# Swapping one kind of hold for the other erased held entries, if `release` came first

Fixed. A quiet hold that [no server is given](hold-that-no-honest-server-keeps.md) is another matter.

**Found by** an independent tester.

**How it showed.** `release` and then `hold` were signed, and both files were published together. From public to quiet, with one server out of the publisher's reach, entries under a suspended cut expired.
From quiet to public, with the servers stalled for 25 s, all ten carried out a suspended purge. That breaks promises 37, 46 and 75.

**Cause.** The earlier fix tied a release only to the holds that existed when it was signed. So the release reached the servers first, and they erased.

**Fix.** The authority remembers each hold that it has released, in `holds.json`. A later quiet hold names the versions that released them, [whatever its own hosts](sealed-hold-names-a-released-host.md), so `publish` sends it first.
A later public hold signs the quiet hold's release again, [also whatever the hosts](public-hold-names-a-quiet-one.md), so that it counts only with the new cluster file. Since `sealed-holds` may have been copied before that, `publish` also sends no release until seven servers have a file that has a hold.

**The option that lost.** To send all sealed holds before every file would let silent servers delay each revocation.

**Cost.** After a public hold on the hosts of an earlier quiet one, the new `sealed-holds` can be published only with that cluster file. A release that an earlier release of this program has signed is not remembered.

**Tests.** `TestTheReleaseOfAQuietHoldAwaitsALaterHoldOnItsHosts` in `internal/authority`, `TestNoReleaseIsSentBeforeSevenServersHaveAFileWithAHold` in `internal/cli/operate`, and `quiet-hold-after-a-public-one.txtar` in `test/operator`.
