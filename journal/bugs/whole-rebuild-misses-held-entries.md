# A whole rebuild called held entries deleted, and a narrower one returned them

Fixed.

**Found by** an independent tester.

**How it showed.** Last week's cut had erased. This week's only hid, since a server was down, and a hold overtook it. `rebuild` exited with 0 and called all below the second cut expired. `rebuild --from` proved the held entries. That breaks promises 2, 24, 47 and 75.

**Cause.** Servers show only their highest cut. So nothing explained the erased beginning, and at the first hole below a contested cut the rebuild let all of that cut count. For the same reason, liars and one honest server that was slow to erase could have shown a piece of the beginning, and so have had the held entries called expired.

**Fix.** A rebuild passes on every epoch below a contested cut that it can prove, under the same conditions as before. If one follows a hole, the cut counts only up to that epoch. Evidence says so in a record of kind 11, and both verifiers refuse one that would expire more than the signed cut does.

The tester proposed that servers keep and show the last cut that has erased. That would need a new file, and a way for new disks to learn that cut. It would not help where an earlier release has already dropped it. The lowered cut needs nothing of the servers.

**Cost.** Earlier releases refuse evidence with that record. The cut's date is later than that of the cut which has erased, so a window of time that reaches back before the first kept checkpoint, or begins in its epoch, reports the erased beginning as `expired`.

**Test.** `TestARebuildReadsWhatIsOnHoldBetweenTwoCuts` in `test/attack`, `TestALoweredCutExpiresOnlyWhatIsMissingBelowIt` in `rebuild`, and `testdata/held.json`.
