# A server stayed in the margin although it could read only its oldest remote object

Fixed.

**Found by** a tester of the operator's tools.

**How it showed.** The remote stores of three servers listed all objects, and refused to give out any but the oldest, as one does that archives by size or by idleness.
`status --wait` passed with the full margin, and no alert fired. Those three and a fourth gave none of 5,000 saved entries.

**Cause.** The check of the remote store read one byte of the oldest object only. A read that failed for a rebuild or for the scrub was logged and forgotten.

**Fix.** A remote segment remembers the last read that failed. The check, every 30 s, repeats those reads, and the server is not ready while one of them still fails. Its log names the object.
The check also reads a byte of 16 objects in turn, so that it need not wait for a reader. A read that fails once, or that its reader gave up, changes nothing.

**Cost.** Up to 16 more requests in 30 s, which a server also waits for after a start before it is ready. One object that is never given out keeps its server out of the margin until the operator restores or removes it. It is not repaired before that, since a refusal says nothing of what the store holds.
With four such servers `expire publish` refuses, since it needs seven that are ready.

**A second find.** An independent tester restarted a server that had noticed, and it was ready again. The failed reads are now kept in a file, and repeated before the server is ready. An object that the listing shows as archived is tried at each check.
A first attempt marked the object as unverified in the catalogue. That is saved only every 10 s, so a kill could still have lost the doubt.

**What cannot be known.** A refusal that the listing does not show is known only by asking. Noticing takes up to 30 s after a failed read. With no reader it takes about half an hour for each thousand objects, or until the scrub comes by if the first byte is given out.

**Test.** `TestTheStoreDoesNotVouchForAnObjectThatIsListedAndNotGivenOut` and `TestTheDoubtAboutAnObjectThatIsNotGivenOutOutlivesARestart` in `internal/server/store`.
