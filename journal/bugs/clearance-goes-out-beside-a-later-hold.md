# `expire publish` sent a clearance although its own cluster file had a later hold

Fixed.

**Found by** a review of [the holds that no honest server keeps](hold-that-no-honest-server-keeps.md).

**How it showed.** A clearance was signed, and then a hold that no server had yet. `expire publish` was given the file with the hold, and had the servers erase what that covers. That breaks promise 46.

**Cause.** It refused cuts that were signed under another cluster file than it knows, and sent the clearance before that check.

**Fix.** It sends no clearance while it knows another cluster file that has a hold.

**Test.** `TestAClearanceIsNotPublishedBesideALaterHold` in `test/operator`.
