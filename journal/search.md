# Search

**Part.** Rebuilding.

**Subject.** A search that judges nothing itself, its matcher, and where its window ends.

**Status.** Partly replaced by [search-ends-and-losses.md](search-ends-and-losses.md).

## The problem

In a trial investigation, finding five hosts from one address took two rebuilds of the whole fleet, with every entry on disk in clear. A `grep` of the incident's window found two of the five.
One host had sealed its line after a stop, one had been killed, and those facts were in another file than the hits.

## What it rests on

Each host is rebuilt with the full proof, and its verdict is that rebuild's. A scan that trusts the cipher alone would be cheaper, and is unsound, since it skips the signatures and the tags.

Hits go to a file for each host, and are merged by time at the end, 128 files at once. We thought of one shared file with a list of extents, which saves the passes of a merge. Its list grows with the hits,
and a folder of hosts made resuming and merging slices the same code. Nothing in the folder is synced: each result has its hits' checksum, and what a crash spoils is searched again.

## Where a window with only a beginning ends

Without an end every running host is `open`, and a killed one is lost among them. None of the first three was built.

| Option | Why not |
|---|---|
| A fixed 90 s ago | A line that was logged a moment ago would not be found, with exit code 0. |
| Now, waiting until each host has proven that | An idle host takes a minute, and so would every search. |
| No end, and excuse the open end of a host whose last seal is recent | That is a second set of rules for a window's edge. A host whose clock was set ahead before it was killed would pass. |
| **The last seal of the quietest running host, and a second rebuild beyond it** | Chosen. The edge is judged by the usual rules, and recent hits still come. It costs a census and a second question for each host. |

A host that was killed under 90 s ago cannot be told from an idle one. It then sets the end, and is named for that. That hid the blind spots of other hosts, so [each host now has its own end](search-ends-and-losses.md).

How long a backlog lasts is not sealed anywhere. In the trial, rsyslog called again 28 s after the restart. Ten minutes, or the length of the stop, is a guess, which the manual states.

## The matcher

We read `coregx/ahocorasick` 0.3.1. It builds two dense tables, at 8 bytes for each state and class of bytes, so 100,000 SHA-256 indicators would take about 870 MB of the search's 1 GiB. Whole words need its list of all overlapping
matches, which has no bound. We did not time it. A sieve of bits over each text's first one, two, four or eight bytes, in front of a map, takes about twice the patterns' size.

| Patterns, half addresses and half hashes | For an entry of 175 bytes |
|---|---|
| 1 | 225 ns |
| 1,000 | 266 ns |
| 100,000 | 1,894 ns |

An intruder who knows the patterns can write entries that pass the sieve at every place. That costs a look into the map for each length, and changes no answer.

## Whole runs

Eight hosts had 1,363,200 real log lines of 232 bytes, in large batches, on ten servers on one busy machine. Each count of hits was the same as that of `grep`. These are single runs, but for the first two rows, which were alternated three times.

| | Processor seconds | Peak memory |
|---|---|---|
| `rebuild --all` | 3.5 to 3.8 | 571 MiB |
| 5,020 indicators as whole words | 2.7 to 3.0 | 480 MiB |
| The whole timeline as JSON | 3.4 | 450 MiB |
| `-C 2` | 3.6 | 660 MiB |
| `-E '(GET\|POST).*\.php'`, by Go's `regexp` alone | 13.2 | 479 MiB |
| The same, after a dictionary of the texts that it needs | 3.2 | 451 MiB |
| `-E '[0-9]{40}'`, which needs none | 10.9 | 463 MiB |

## 40,000 hosts

Each host had about five entries of 200 bytes in one or two epochs, and 4,400 of them later some more. Ten servers and the search shared eleven cores of a machine whose load was about 100.
The hosts' folders were in memory, and 2,000 hosts shared an emitter. These are single runs. They say nothing of hosts with days of data.

| | Seconds | Processor seconds | Peak memory |
|---|---|---|---|
| The whole timeline, of 199,386 entries, with its page of 200 kB | 55 | 140 | 649 MiB |
| 100,013 indicators with `-C 100`, past three liars of mixed kinds | 51 | 164 | 760 MiB |

A search of 8,000 of them was killed and resumed, and gave the same lines as the whole one. On 11,972 public log lines in a small cluster, 17 kinds of pattern gave the same lines as `grep`.

That run and a trial investigation found these faults, none of which the tests had shown:

| Fault | Change |
|---|---|
| All hosts had stopped minutes before, and `--since 1h` called all of them covered in full. | [A blind spot](bugs/search-covers-a-stopped-host.md). |
| `--source /var/log/auth.log`, and `-E '\<root\>'`, gave no hit and exit code 0. | The first now matches, and the second is refused. |
| If `--until` fell while one input was held back, the others' later hits came without a mark. The independent check of the promises found that. | All that is read beyond the window for a backlog is marked. |
| The estimate was 2 processor seconds, for 140. It counted only entries. | It adds 2 ms for a host and 1 ms for an epoch. For two groups of 4,000 hosts, with 4,798 and 37,061 epochs, it then gave 13 and 46, for 12 and 37. |
| `--estimate` and `--since` took a census of the fleet, even for one host. That census costs 30 processor seconds. | Only the wanted hosts are checked. One host's search took 1.9. |
| Hosts with hits took all of the page's rows, so a damaged host without one was not named. A hundred indicators filled its first screen. | Half of the rows go by verdict, and it shows five patterns. |
| With invented results of 63 blind spots for each host, merging and reporting took 6,147 MiB. | The hosts share a bound, which leaves nine each. That took 798 MiB. Streaming the report would keep them all, and was not built. |
