# A run on a disk without a free byte can lose its count of refused entries

Open.

**How it shows.** A start is put off, because the disk is full during an outage, and refuses entries. If it is killed, no later run seals their count. The same goes for one that is stopped after very many like it. The stream does show those times as not recorded.

**Cause.** The count is [left in the spool's state](bug-refusals-of-a-put-off-start.md) only at a stop. Each writing of the state takes some of the room that is set aside, and half of that has to stay for freeing the disk.

**What is left to try.** Keep the count in a block of its own, which is set aside beforehand and overwritten in place every second. A kill would still lose the last second's.

**Test.** `TestNoRunThatWasPutOffLosesItsRefusals`. Expected to fail.
