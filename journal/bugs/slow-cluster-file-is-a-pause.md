# A cluster file on a slow disk put all ten servers on probation

Fixed.

**How it showed.** On an overloaded machine, a test published a cluster file to ten whole servers. `status` then said that all ten were on probation, and that saved entries were at risk.

**Cause.** The goroutine that owns repair's state gave the server its peers' files, and so waited while a file was synced. It takes two seconds without a step for a pause of the process.
That run kept no servers' logs, so this cause was read from the code, and then shown by the test below.

**Fix.** Each follower has the files adopted before it reports a list, and another goroutine does so between lists. Revocations thus still come before any vote.

**Test.** `TestAClusterFileThatIsSlowToKeepIsNotTakenForAPause`.
