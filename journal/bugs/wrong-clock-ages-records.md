# A server whose clock was behind made records old for good

Fixed.

**How it showed.** Four new machines were refilled one after another, each with its clock 150 days behind. The host's clock was behind too. With their
clocks set right, all four consented to cutting what the cluster had received the day before. With three liars that makes a cut.

**Cause.** Repair never dated a record later than the server's own clock, whatever its peers said. Live writes were dated by that clock alone, and
one honest server's old date, with those of three liars, is the one that every new disk takes.

**Fix.** A server keeps the times that its peers tell in their statuses (`internal/server/repair/clocks.go`). Repair believes their dates up to the fifth latest of
those clocks ([at first the fourth](four-clocks-date-a-repair.md)). Live writes are dated no earlier than that.

**Cost.** If five of a server's peers claim a time far ahead, as three liars and two wrong clocks can, it dates what hosts write meanwhile by that time. Those epochs are kept for longer, and
only a grant that ends after that time opens them. Nothing is lost. No format changes.

**What remains.** If [fewer than five peers tell the true time](few-true-clocks-misdate-records.md), nothing sets them apart from liars and clocks that are ahead.

**Tests.** `TestAServerWhoseClockIsBehindDoesNotAgeWhatItRepairs`, `TestARefillUnderAWrongClockMakesNothingOld`, `TestAFewWrongClocksDoNotSetTheDateOfWhatAHostWrites`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
