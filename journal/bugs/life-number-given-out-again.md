# A restored authority can give a life's number out again

Open, in part.

**Kind.** Writes can stop.

**Effect.** A restored authority can give a life's number out again, if `recall` was not given that life's enrollment, or an image of its whole disk was put back. `setup host` refuses that number if the servers show its first life. Otherwise, and with `install`, one of the two hosts accepts entries that it cannot save.

**Breaks.** 8, 35.

**Shown by.** `TestARestoredAuthorityNeverGivesALifesNumberOutAgain`, `TestAnAuthorityWhoseWholeDiskIsPutBackNeverGivesALifesNumberOutAgain`.

**How it showed.** An authority began a second life of a host, and was restored from an earlier backup. It joined the cluster file in force, and recalled the first life only. The next life that it began was again number 2.
One of the two hosts then saves nothing, and what it had accepted cannot be saved.

**Cause.** Beginning a life changes no cluster file. A life that has never written, or has expired whole, is known only from the file that `enroll` wrote.

**Why no rule mends it.** Without that file, the authority and the servers hold the same as if the life had never been begun. An image of the authority's whole disk hides the restore as well. Keep every enrollment, and give them all to `recall`.

**What was tried.** We built an authority that passes over 16 numbers once it has been restored. The test then passes, and the change was taken out again, for two reasons.
A rebuild takes every number below a signed life for one that was enrolled, which is how it notices a life that is lost whole. So a host with a hole in its numbers is `open`, and never `intact` again.
And the authority cannot tell a full `recall` from a partial one, so that would befall every host that is enrolled after any restore. A second restore from the same backup would also choose the same number again.

**What is mended.** `setup host` [asks the servers](setup-keeps-a-dead-enrollment.md) before it installs an enrollment. If other keys have written under that number, it installs nothing, and its next run makes new keys. `setup-cannot-save.txtar` in `test/operator` shows that.

**With a registrar.** It asks the servers, so no restore can mislead it, and the authority enrolls none of its hosts (R49). But until a life has written, other keys of that name get its number too, and only the first to write can save.

**What is left to try.** An enrollment could name the life before it, so that a rebuild expects nothing of the numbers between, and the number could come from the clock. That changes the enrollment, the verdict's rules and the second verifier.

**Test.** `TestARestoredAuthorityNeverGivesALifesNumberOutAgain` in `internal/authority` is expected to fail. So is `TestAnAuthorityWhoseWholeDiskIsPutBackNeverGivesALifesNumberOutAgain`, for the image of a whole disk.

**Found by** someone whom this entry did not record when it was written.

**In detail.** A restored authority can give a life's number out again if an image of its whole disk was put back, which it cannot notice, or if `recall` was not given that life's enrollment.
A life that has never written, or has expired whole, is known only from the file that `enroll` wrote. That host saves nothing, and stops. What it had
accepted stays in its spool, and cannot be saved. If the second enrollment reaches a server that holds nothing of the first, and liars have
repair spread it, the first is stopped too, and loses nothing that it has saved. (`TestARestoredAuthorityNeverGivesALifesNumberOutAgain`)
