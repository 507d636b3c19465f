# Mending an overwritten remote object removes its sound version

Fixed.

**How it showed.** An object was overwritten with wrong bytes in a bucket that keeps versions. The server mended its segment without those records, and removed all versions.

**Cause.** The removal went by the name, although only the newest version had been read.

**Fix.** Of a damaged object, only the newest version is removed. The one before then shows as a stray, and goes once the store holds all that is wanted of it.

**Cost.** Each further damaged version stays for five minutes.

**Test.** `TestMendingAnOverwrittenObjectUsesItsSoundVersion` in `internal/server/store`.

**Found by** an independent tester, by reading.
