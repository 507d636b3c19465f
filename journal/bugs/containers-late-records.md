# Late records of a container were dropped without a note

Fixed.

**How it showed.** Two containers uploaded their journals to one folder, and one was a second behind. Its 20 records were in the journal and not in the rebuild, which was intact.

**Cause.** Containers have the kernel's boot id. The emitter took any late, uploaded record of the cursor's boot for a copy of one that it had read. It also kept one count for a boot, so the numbers of one container hid a gap in those of another.

**Fix.** An uploaded record is a copy only if a record with the same times and hash is found among those that were read. That also holds for the copies which `journalctl` prints of records that came in together, and which were repeated before. Each upload has a count of its own, and each journald has one by its machine id.

**Cost.** One more run of `journalctl` for such late records. A record that is uploaded again after its original was removed is [in the stream twice](journal-record-uploaded-again.md). The position has other keys, and takes over the old count of the cursor's boot.

**Test.** `TestJournalsThatShareABootAreReadWhole`.

**Found by** a tester of the clients and connectors.
