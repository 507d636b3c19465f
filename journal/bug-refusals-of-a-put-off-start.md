# A start on a full disk can end without sealing its count of refused entries

Open.

**How it shows.** An emitter starts on a full disk during an outage, refuses 100 entries, and is stopped. No later run seals that count, which breaks promise 13. The stream does show that time as not recorded.

**Cause.** Such a start [opens no epoch](bug-starts-on-a-full-spool.md), and so has the count only in its memory.

**What is left to try.** No fix has been built yet. Keep the count in the spool's state, which has room set aside, and have the next epoch seal it.

**Test.** `TestTheRefusalsOfAStartThatWasPutOffAreSealed`. Expected to fail.
