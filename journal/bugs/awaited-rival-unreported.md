# A thief's entries were called intact while the host's were awaited

Fixed.

**How it showed.** A host saves entries after its memory was copied, on four honest servers and three liars. The liars deny them and serve a thief's rivals. One of the four is then away, so the host's
cannot be read. A rebuild returned the thief's entries as valid, with the verdict `intact` and nothing to say that it should be run again. That happened in five cases:

- The window began after the first number of the host's batch, or its times were the thief's and not the host's.
- What was awaited was the host's checkpoint, or the batch that carries its receipts. That was reported as a rejected share, or as an insertion.
- The host's whole epoch was awaited, and a saved checkpoint of the thief's took its numbers.
- The awaited batch was one branch of a fork, and a later epoch of the thief's took its numbers.
- The servers were away only while the rebuild asked what follows a rival checkpoint. It then did not look for that checkpoint's receipts.

**Cause.** Only an awaited batch was reported, and only at its first number and by its own times. In the last case silence was taken for the answer that nothing follows.

**Fix.** Whatever is awaited and could still make a fork is reported as `unavailable`, in every window that has not ended before its first number. Every reading for [the search for receipts](first-receipts-end-the-search.md) counts towards the servers that were heard.

**Cost.** While a server is away, three liars who serve a thief's rival can make `incomplete` a window that lies after it. The entries are returned all the same. A host whose keys were not copied has no rivals.
The rule changed in the specification and in both verifiers. No format did. A later fix [withholds those entries](rival-valid-while-holders-are-away.md).

**Tests.** `TestARivalThatMayYetComeIsReportedInEveryWindow` and `TestAnOutageDuringTheLookAtWhatFollowsARivalIsReported`, in `rebuild`.

**Found by** someone whom this entry did not record when it was written.
