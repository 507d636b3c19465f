# A search called a host covered whose emitter had been stopped

Fixed.

**How it showed.** A host that an intruder had stopped half an hour before was "covered in full", and its bar was green up to now. A search of 40,000 stopped hosts with `--since 1h` showed that first. After the first fix, a search with no window at all still said so.

**Cause.** A rebuild without an end has no finding for a last clean stop. The search's own code for this case first read a field that is set only where the rebuild has the finding anyway. The first fix went by the last life's stop, but only for a window with a beginning.

**Fix.** `Report.StopAtEnd` gives that stop for every window without an end. `search` and `audit` both use it, in place of a copy each. The search lists it once it has lasted 90 seconds, which is as far as its window can end before the present for a running host.

**Tests.** `TestAHostThatWasStoppedInsideAWindowWithoutEndIsNotCovered` and `TestASearchWithoutAWindowNamesAStoppedHost`.

**Found by** an independent tester.
