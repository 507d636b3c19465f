# The journal is repeated or skipped after the clock is set back

Fixed.

**How it showed.** A real journald had its clock stepped while the emitter was killed and started. Of 6,595 records, 1,465 came again, with three false `lost` findings. With new boots as well, 5,069 of 5,726 came again and 86 were never read.

**Cause.** `journalctl` goes by dates wherever numbers and boots do not decide. So it prints old records that are dated after the cursor, and the emitter took those for new ones in a file that was put back. Between boots it has no consistent order at all, and passes over whole files.

**Fix.** The position keeps the highest date that was read, and a record counts as new only beyond that. Once records are passed over and the dates are out of order, each of the machine's series is read to its end by itself. A late record counts as a copy only where journald can have made one.

**Cost.** The position has one more field while the clock is behind. Reading by series changes the order, and cannot tell whether a user's files were removed, so it seals a `dropped` note without a count.

**Test.** `TestInputsWithARealJournald`, in the cases `clock` and `clock-and-boots`.

**Found by** someone whom this entry did not record when it was written.
