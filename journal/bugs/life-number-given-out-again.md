# A restored authority can give a life's number out again

Open. No rule mends it while lives are named by numbers. Naming them by their keys has not been tried.

**Kind.** Lines can be lost before they are sealed.

**Effect.** A restored authority can give a life's number out again, if `recall` was not given that life's enrollment, or an image of its whole disk was put back. Only one of the two hosts can save.
The other learns that before it reads any input, unless the servers are out of its reach, or both begin together. It then stops at its first offer, and what it has accepted needs `salvage`.

**What to do.** Keep every enrollment, and give them all to `recall`.

**Shown by.** `TestARestoredAuthorityNeverGivesALifesNameOutAgain`.

**Breaks.** 8, 35.

**How it showed.** An authority began a second life of a host, and was restored from an earlier backup. It joined the cluster file in force, and recalled the first life only. The next life that it began was again number 2.
One of the two hosts then saves nothing, and what it had accepted cannot be saved.

**Cause.** Beginning a life changes no cluster file. A life that has never written, or has expired whole, is known only from the file that `enroll` wrote.

**Why no rule mends it.** Without that file, the authority and the servers hold the same as if the life had never been begun. An image of the authority's whole disk hides the restore as well. Keep every enrollment, and give them all to `recall`.

**What was tried.** We built an authority that passes over 16 numbers once it has been restored. The test then passes, and the change was taken out again, for two reasons.
A rebuild takes every number below a signed life for one that was enrolled, which is how it notices a life that is lost whole. So a host with a hole in its numbers is `open`, and never `intact` again.
And the authority cannot tell a full `recall` from a partial one, so that would befall every host that is enrolled after any restore. A second restore from the same backup would also choose the same number again.

**What is mended.** `setup host` [asks the servers](setup-keeps-a-dead-enrollment.md) before it installs an enrollment. If other keys have written under that number, it installs nothing, and its next run makes new keys. `setup-cannot-save.txtar` in `test/operator` shows that.
That missed a host that was set up before the other had written, or with `install`. So `emit` now asks too, until its life has receipts. It takes ten calls, and up to three seconds if four servers hang.
To wait for the first checkpoint's save instead would have left an epoch open with no input listed, and behind relays a refusal is believed only after a call, up to a minute later.

**With a registrar.** It asks the servers, so no restore can mislead it, and the authority enrolls none of its hosts (R49). But until a life has written, other keys of that name get its number too, and only the first to write can save.

**What is left.** A host in an outage must buffer, and cannot know. If the second enrollment reaches a server that holds nothing of the first, and liars have repair spread it, the first is stopped too, and loses nothing that it has saved.

**Test.** `TestARestoredAuthorityCannotTellAForgottenLifeFromNone` and `TestAnAuthorityWhoseWholeDiskIsPutBackCannotTellAForgottenLifeFromNone` in `internal/authority`, and the script `number-taken-after-setup.txtar`.

**Found by** someone whom this entry did not record when it was written.
