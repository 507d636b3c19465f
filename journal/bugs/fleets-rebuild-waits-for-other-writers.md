# `rebuild --all` waited for whatever else wrote to its file system

Fixed.

**How it showed.** Three rebuilds had read their entries within seconds, and [ended together up to 76 s after they began](late-saves-grow-a-backlog.md). `TestFleet` and the promise check were then eased.

**Cause.** [One `syncfs`](../many-hosts-at-once.md) took the place of three syncs for each host, and waited for all that other programs had written.

**Fix.** A run syncs only its own files and their folders, for up to 128 hosts at a time and in the background. `TestFleet` and the promise check have their limits again.

**Cost.** Each host takes three syncs, or four with its evidence.

**Test.** `TestAHostsOwnFilesAreSyncedBeforeItIsShelved` in `internal/investigate/fleet`.

**Found by** `TestFleet`.
