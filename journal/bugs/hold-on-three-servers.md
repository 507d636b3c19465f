# A hold that has reached only three servers protects nothing

Open. No fix is possible against three liars, or three servers that are gone for good. For honest servers that return, it is our choice.

**Kind.** Saved entries can be lost.

**Effect.** Cuts that were signed before a legal hold can still delete what it covers, until seven servers have the hold. `hold` and `publish` say so. Publish no cuts until it has reached seven.

**Breaks.** 46.

**Shown by.** `TestAHoldOnThreeServersKeepsItsEntries`.

**Found by** an independent tester.

**Evidence.** It was shown on the programs. A hold reached three servers, which went down. `expire publish` then ran with the older cluster file, and two held entries were gone for good.

**Two histories.** Cuts are signed. In one history a hold then reaches three servers, which go down for good. In the other they go down, and there is no hold.
The authority is offline, so the seven others, and whoever hands them the cuts, see the same in both. Promise 48 has them erase in the second.

**What we weighed.** A server could put off erasing until all ten have shown their holds, or until the authority's next visit. That would cover three honest servers that are away, and not three liars, who deny the hold.
But one dead server would then keep every expiry from freeing room for a week, also on full disks. A shorter wait only moves the loss to a longer absence.

**What an independent tester said of that.** The two histories are sound for three liars, or three servers gone for good: any last word of the authority can be followed by a hold that the seven never see.
They do not show that no fix is possible for honest servers that return. Waiting would cover those, and we turned it down for its cost, although a fix should be kept even if it costs availability.
Nor do they cover [a publisher who has the hold at hand](old-servers-ignore-a-quiet-hold.md), so whoever hands in the cuts does not always see the same in both.

**What is mended.** No command calls such a hold in force. `hold` says that it is not, and [`publish`](publish-is-silent-about-a-hold.md) fails and says the same.
If it reaches four before the cuts do, [the others are refilled](held-entries-are-not-refilled.md).
