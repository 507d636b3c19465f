# One liar keeps later windows open for a life that crashed and was revoked

Fixed. That took two steps, of which the second is at the end.

**How it showed.** A window long after a revocation stayed `open` because of the old life, if one of the seven receipts that the new life seals had a late date or named an older cluster file.

**Cause.** All seven receipts had to come from before the window, and to name a file with the order.

**Fix.** Receipts now also count as before the window if a checkpoint that was witnessed before it chains back to them. That ends the lie about the date. And a server takes nothing from a life until it has
as many orders for the host as the life's enrollment counts. Any seven receipts of that life then show that four honest servers refuse the earlier ones, whatever file they name.
For an order that names a life by its number, the enrollment names the order's version instead, and servers wait for that.

**Cost.** A host that is enrolled again saves nothing until its revocation is published. Its entries wait in its spool. A window of such a host reads one epoch more. The verdict's rules in evidence change, and an enrollment has the field `needed_version`.

**What that left open.** An enrollment cannot know of an order that comes after it. If a life is revoked by its number when the next has begun, a liar can still name an older file. The error is on the safe side.

**What was tried.** We had servers put off every checkpoint that names a newer file than their own, and the verdict take seven receipts to show the version that the life has named. The test of this bug then passes.
But a host whose file is ahead of the servers' saves nothing, and `TestAHostOnAnotherBranchSaysSoUntilTheBranchesAreJoined` in `emitter` fails: after the authority is restored from a backup, such a host waits until
someone joins the branches. Hosts pass no file on to servers, so three liars who alone were given a new file could also stop every host. Writes that stop are worse than a window that stays open, and the change was taken out again.

No rule of the verdict can show that the life was refused. Of six receipts that name the order, three may be liars', and the seventh an honest server's that lacks it. Four honest servers and three liars could then still save for the old life.
So the new life has to seal other receipts. Two more ways were examined, and not built. The host could seal the best seven of all ten, but a relay shows it only those that the relay chooses.
Or the host could count no receipt that names a file from before such an order. It would then save nothing while four honest servers lack that file, and three liars who have been given it alone could bring that about.

**What else was considered.** Since agreement, a server hears its peers all the time. It could sign, beside its own version, the highest that six peers have told it they obey. One honest receipt would then show seven servers,
so four of the seven receipts would be enough. That changes the bytes of every receipt, and was not built.

**The second fix.** The wrong guess was that the verdict has to show a refusal. A retirement shows none either (R51): it shows that someone entitled had ended the life by then, and the statements show that nothing of it came later.
Four of the seven receipts show the first, since one is honest. So they now close the window, if the life's last proven epoch is the last that any server shows, and lies 190 s before it. What the life did save later is on four honest servers, and is found.

**Tests.** `TestOneLiarDoesNotKeepAWindowOpenForARevokedLife` in `rebuild`, `TestANewLifeWaitsForTheRevocationOfTheOld` in `internal/server`, and `TestANewLifeSavesOnceItsHostsRevocationIsPublished` in `test`.
`TestOneLiarDoesNotKeepAWindowOpenForALifeThatIsRevokedByItsNumber` in `rebuild`. `TestOneLiarDoesNotKeepAWindowOpenForALifeThatIsRevokedAfterTheNextBegan`, and `TestAPublishedRevocationTakesFourReceiptsAndALongSilence`.

**Found by** someone whom this entry did not record when it was written.
