# Another live log can be sealed under a followed log's name

Open. Part of it is fixed.

**Effect.** A live log that nobody follows, and that is named as a rotation names a followed one's files, such as `web-2` or `web.8080` beside `web`, is taken for one of those. Follow both to keep them apart.

**Breaks.** 72.

**Kind.** A verdict can mislead, or say less than it could.

**How it showed.** A line was added to `access_log_8080` after the first start, and was sealed as one of `access_log`.

**Found by** an independent tester.

**Cause.** Any digits after the log's name counted as a rotation's, and such a file is read from its end in case a writer still has it open.

**Fix.** A number of up to five digits after an underscore, or of two to five after a hyphen, no longer counts, unless it is a year or begins with a zero.
A file that the follower has had open is still found under such a name, and so are its successors.

**Cost.** A copy with such a name is not read, so the `cut` finding of its truncation may stand for more lines. Nor is such a file from before the first start.

**What is left.** Two histories look the same at a first start. In one, `web` was renamed to `web-2` under a writer that goes on with it. In the other, a second program has always written `web-2`.
Each write wipes out the time of a renaming. We read the file, since a lost line is worse than one under a neighbour's name.

**Shown by.** `TestAnotherLiveLogIsNotTakenForAFollowedOne`, whose case `named-as-a-count` shows what is left.
