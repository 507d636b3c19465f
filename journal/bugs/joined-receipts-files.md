# In a joined receipts file, a thief's block overrode the host's

Fixed.

**How it showed.** A host saves a batch after its memory was copied. The thief has a rival of it on four servers, and seven true receipts for a batch that follows the rival. An investigator joins
the host's receipts to the thief's. If the thief's came last, his rival was valid and the host's batch was `inserted`, although the rebuild had seven receipts for that very batch.

**Cause.** Each block stood for all that it descends from, and a later block overwrote an earlier one. But servers do not compare a batch with the one before it, so a thief can descend from whatever he likes.

**Fix.** A chain no longer counts from where any block names another batch. Where two chains still differ, neither counts, which leaves a fork. The order of the blocks no longer matters.

**Cost.** The rule changed in the specification and in both verifiers. No format did. [The thief's file alone](thiefs-receipts-file.md) is still believed.

**Tests.** `TestAThiefsReceiptsDoNotOverrideTheHostsInAJoinedFile` and `TestJoinedFilesThatDescendFromTwoRivalsLeaveAFork`, in `rebuild`.

**Found by** someone whom this entry did not record when it was written.
