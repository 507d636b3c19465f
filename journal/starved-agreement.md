# Starved servers and one host's backlog

**Part.** Saving.

**Subject.** Why starved servers put off a long backlog of one host.

**Status.** Stands.

## How it showed

`TestThiefCannotFrameHonestServers` has a thief offer nine epochs of 8,192 batches to all ten servers at once, and its set-up demands every receipt. With agreement it failed in four of five runs among all other tests,
at a load of 150 to 200 on 32 cores, with and without the race detector. One server had put an offer off: "fewer than seven servers have voted for this". Nothing is lost by that, since a real host offers again.

A longer patience for offers that find no room, from one second to five, did not cure it. Alone the test passed, also on two cores, and with its process stopped for 1.2 s in every 3.2.
Our wrong guesses were a race with repair for the stream's lock, and a server that abstains because of the thief's junk.

## What a trace showed

Under the race detector, beside other tests, all three traced runs had offers expire.

- The servers were up to 700 batches apart, and each has at most 256 open votes of a life. They stored about 30 batches a second.
- So the echoes of one batch were further apart than the seconds for which they count, and nearly every batch had to be asked about. The ten servers asked about 500 questions a second.
- Many answers were silent about all their batches. A peer takes the stream's lock once for each batch of a question, and stops waiting after 100 ms. All those questions were about one stream.
- Six answers count only if they are to the same asking. One batch had the votes of six servers for ten seconds, and a seventh for about four, and was not agreed.

That the lock is why the answers were silent is read from the code, and was not measured.

## What was done

At first the product was left unchanged, and the test's case with agreement moved to the fake clock, with the same offers and checks. Its subject is what a rebuild makes of unsigned headers.

Both causes are now removed. A peer answers all that memory shows of one stream under one taking of the lock: `TestAQuestionAboutABusyStreamIsAnsweredInOneTurn`. It still lets go after each read of the disk,
or a liar's questions could hold up a host's writes for 100 ms at a time. And each peer's newest answer counts for as long as it is fresh: `TestAnswersToDifferentAskingsCountTogetherWhileTheyAreFresh`.
