# A host that still had a batch did not put it back, and a clean stop discarded it

Fixed.

**How it showed.** Twenty entries were saved while three servers were down. Four of the seven then lost their disks. The host ran on with all twenty in its spool,
and after 100 s the rebuild lacked them all. A kill and a new start brought them back. After a clean stop they were gone for good.

**Cause.** The host took a receipt as proof for ever, so it resent only to the three that had been down. Three holders and three votes agree nothing (R9).
A clean stop removed every saved file. And a start took up only the last 16 epochs, however long the outage had been.

**Fix.** A batch now leaves the spool only once all ten have signed for it, or to make room.

- After a resending that was in vain, the host asks the signers of one batch again. A signer that lacks it is asked about everything that the host keeps.
- A clean stop keeps the files that some server may lack, unless the disk is short of room.
- The state names the servers that may lack epochs before the last 16, and a start asks those.

The tester proposed to forget all holders after each resending in vain. One liar could then have had every host question nine honest servers about every epoch that it keeps.
Another proposed only to keep batches longer, which does nothing while the signers are never asked.

**Cost.** For each liar, a host asks the other servers one question a minute. A stopped host's spool is no longer empty if a server was down.
Four lost disks are still beyond the margin: nothing comes back from a host that does not run again, or whose spool has had to make room.

**Test.** `TestARunningHostPutsBackWhatItsSignersHaveLost`, `TestACleanStopKeepsWhatAServerLacksUntilAllHaveIt` and `TestALiarCannotHaveTheSignersAskedAboutEveryEpoch`.

**Found by** two independent testers.
