# A clock that was wrong by under two minutes could leave a window `intact` without its entries

Fixed.

**Found by** the scenario `near-clocks` of the promise check.

**How it showed.** A host restarted with its clock 60 s behind, which was put right 4.6 s later. A window from the middle of that time was `intact`, and lacked the entries 8378 to 9068.

**Cause.** Two rules watch a window's start, and each had an allowance. Receipts forgave the first error that a rebuild saw, up to two minutes, as the clock's usual one. We first blamed only that.
But uptimes forgive no error, and should have caught it. They let a false time pass if it was sealed within ten seconds of the start, which was meant for a clock that is nearly right.
A clock that is far behind, and is put right in those seconds, fell between the two. A test of every window then found the same on a quiet host whose clock stays wrong, at either edge.

**Fix.** The invariant is that an allowance is only for a clock that is within ten seconds of the truth.

- If uptimes show that the clock is further behind, a false time opens each window that may have begun before the next uptime.
- A life with uptimes is forgiven no lead of over ten seconds at a window's end.
- Without uptimes, an error stops being the usual one when it goes away. The entries that it has moved then open the window.

Both verifiers do so. No format has changed.

**Cost.** A window that begins within ten seconds after a clock was last seen to be behind is `open`, even if it lacks nothing. Old evidence of such a window becomes `open` too, and `verify` says that.

**What was not chosen.** Receipts could forgive nothing. But they come once a minute, so an idle host that is half a minute behind would have every window `open`, although none lacks an entry.
An emitter of e74b3cf8 seals no uptimes, and keeps the allowance that [the limits](../../docs/limits.md#how-exact-times-are) give it.

**Tests.** `TestNoWindowIsIntactWithoutAnEntryThatAWrongClockHasMoved`, `TestAClockThatWasAMinuteBehindLeavesNoWindowIntact` and `TestAClockThatWasPutRightMayNotGoAheadAgain`.
`TestAClockThatIsAFewSecondsWrongOpensNoWindow` has the honest case, and `TestBundlesWithLaterNotes` compares the verifiers.
