# An index for searches

**Part.** Rebuilding.

**Subject.** Why the index is on the reader's side, why a search with it answers as a scan does, and what it gains.

**Status.** Stands.

## The problem, and how we knew

A review tried the product as a new user. It was good once the host and the hour were known, and could not find them: one address in 30 days of the fleet cost about 290 core-days.
The goal was a hundredth of a scan's processor time for one host's day, for one indicator and for 5,000, with the same answer, and with indexing at no more than 1.7 scans.

**The roofline** is what must be proven afresh in any case. That is the window's end, and the two ranges of numbers around a skip: about nine epochs of a day's 1,440, or 160 times less than a scan.

## The invariant

**Each number of each life is read afresh, is in a cell, or is proven afresh to claim no time in the window.** Whenever that fails, or the parts might not add up to the whole, the host is scanned.
[R56](../docs/protocol/rebuilding.md#r56-an-index-costs-time-and-never-a-hit) has the rules.

## The options

The first three rows are a review's, at 42feac1f, and the others were decided by reasoning.

| Question | Chosen | The others |
|---|---|---|
| Who sums up the words? | A reader, who has proven them | A host's summary of each epoch gains at most 36 times, since an almost empty epoch costs a search 0.37 ms and a full one 13.5. One of each hour needs a new record, secret and expiry, and a stolen host can lie in it. |
| Why not export to another store? | It would keep a readable copy, and prove no coverage | VictoriaLogs 1.52.2 found a hash in 4 ms, took 0.8 s for an address, timed out on 5,000 indicators, and found one of four escaped forms of a name. |
| What is in a file? | Sorted pairs of a key and a cell, for 256 hosts: three reads for a key | A Bloom filter needs a look-up for each host. |
| How is an hour left out? | The parts are ordinary rebuilds, and the search joins their reports | One rebuild whose fold jumps over epochs would give one report. But the fold's clock, uptimes and bookmarks would each need a rule for the jump, in the code that decides what is valid. |
| Which hours are skipped? | Plain ones, whose findings lie well inside them | The prototype skipped any intact hour, and dropped findings that looked alike. A trouble that lasts across an edge is one finding in a scan, and two in the parts. Skipping only hours with no finding would read a twelfth of a host that has a daily `copytruncate`. |
| Does it share `tail`'s walk? | No: it shares `search`'s round and rebuild | A cell needs the verdict of a window with both edges. A tail has none, and goes on past what it has named. |
| Where is the indexer's state? | In its own stream of tickets | A cursor file could disagree with them. A file has a random name and is written before its ticket, so a crash leaves only a file that nothing opens. |
| Does its emitter run between the hours? | Yes | Otherwise every search of the fleet would find the indexer stopped, and exit with 5. The price is an idle epoch a minute for each search to read. |

## What the prototype lacked

- It believed tickets of any later hour, so a thief could have sealed empty cells for the time after his revocation. A ticket now needs receipts from after its hour.
- It never looked at cuts or purges, so an expired hour could pass for covered.
- It counted skipped entries whatever `--source` said, forgot `-C`, and took senders to have been busy in every skipped hour. That changes the verdict after a stop. A cell now has what a scanner would have counted.
- Its views were a copy of the matcher's, and already lacked URLs, XML and auditd. Both now walk `views.Each`.

## The numbers

[The performance page](../docs/performance.md#searching-with-an-index) has them. One indicator meets the goal, and indexing does. **5,000 indicators miss it,** at 86 to 98 times.
That many touch every bucket of one host's file, so the search hashes and decodes all 18 MB. In a profile, that took about as long as the edges. A file of 256 hosts spreads those reads, which we have not measured here.

## Wrong guesses

- **We thought that hours on a fake clock were free.** Ten idle servers cost two to three processor seconds for each minute, so six hours would have taken a quarter of an hour. The tests' servers and hosts now leap a minute at a time.
  The first such histories had no intact hour, since the hosts' uptimes rightly showed each leap as a pause. Their uptimes now leap too. No host in the comparison is paused, or has a clock that drifts.
- **We thought that a part which follows an intact hour has a proven start.** Seed 1 of the comparison had an open end too many. A life had crashed and been revoked hours before, and the receipts
  just before that part did not show the order. Any finding that may be about a later part's own beginning now has the host scanned.
- **A search with no window would have scanned every busy host.** The check for backdated entries found those that had been saved since the last part was read. The comparison missed it, since its hosts are quiet by then, and a scan gives the right answer.
- **The test of a thief's ticket passed without the rule that hours only rise,** since a later honest cell outranked his. He now deletes the honest files, and the test fails without the rule.

## What is left

A search still reads what lies beyond its window without the index, which after a stop can be all up to the present. It reads the tickets up to the present too.
One finding about a host's clock has its whole window scanned, where the hours around it might do.
