# A local user can keep SIGTERM from ending `emit`

Open.

**How it shows.** A RELP client that reads slowly does it, and so does a huge hole in a rotated log.

**Cause.** Nothing enforces the time that inputs have for stopping.

**What is left to try.** No fix has been built yet. All inputs should have one deadline.

**Test.** `TestARELPClientCannotPutOffTheStop` and `TestAHoleInARotatedLogCannotPutOffTheStop`. Expected to fail.
