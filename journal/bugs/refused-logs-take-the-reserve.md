# Logs that are refused for lack of descriptors take the reserve for a moment

Open.

**Kind.** Writes can stop.

**Effect.** If more logs match than the limit of open files allows, the refused ones try again at once, and each holds a descriptor for a moment. Many of them can leave the spool none, which ends `emit`. Raise the limit.

**Breaks.** 44.

**Shown by.** `TestManyRefusedLogsLeaveTheReserveOfDescriptors`, which can miss it.

**Found by** the case `descriptors` of `TestLogsThatComeBackOrChangeUnseenAreNoted`. Its 256 logs and its bound moved to the marked test. That case now has 192 logs, and nobody else has checked the change.

**Evidence.** It once saw 198 logs open, where 192 may be. In one of 20 more runs `emit` ended, probably of this, and its log was not kept.

**Cause.** [The bound](logs-use-up-the-descriptors.md) is checked after a log has been opened.

**What was tried.** During a shortage, logs were opened one at a time. In ten runs of that case, one then had not saved 128 entries after a minute. We did not trace that, and took the change out.

**What is left to try.** Count the open logs, and refuse one before it is opened.
