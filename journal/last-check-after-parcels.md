# The last check after parcels

**Part.** Doubting.

**Subject.** Reviews of the last changes, a million inputs for each changed decoder, the old bugs' scripts, and an installation by the guide.

**Status.** Record.

An independent tester, a model that wrote none of the product, read the last changes as they were about to land, and tried most of them on the real programs.
It then ran these parts of the last check. [The promise check](promise-check-after-parcels.md) has its own page.
**No run lost an entry or gave a wrong answer.** The reviews found four faults in new changes, and all four were mended before these last checks.

Everything ran on four cores of a machine whose load was often above 80. So these runs say nothing about speed.

## What the reviews found

| The change | What was wrong | How it was mended |
|---|---|---|
| A returned peer's list waits for its turn. | A turn was taken at each new connection, and never given back. Three peers that kept failing could push all honest lists off without bound, by nearly two seconds in each second. | The list takes no turn. It only waits out a backlog. |
| An exhibit says by when each line existed. | The receipts counted only under present keys, but the words also under retired ones. Three liars and one retired key could make a line look old. | Only present keys count for both. |
| A relay counts its late saves as a queue of up to 30 ms. | The relay's backlog pauses for 400 ms after each portion while that figure is over 25 ms. Under the fleet's load, replay would have crawled. | Hedges have a figure of their own. |
| Background work begins one piece beside a commit. | Only the logs' lag ended that wait, so a small server's merges could fall behind for as long as a load lasted. | A merge stops waiting once it has used its slack. |

All four came from reading, and none was reproduced.

A second reading of [the verdict's specification](../docs/protocol/verdict.md) and of R33 and R38 against the Go code found four sentences that were wrong, and eight places where a rule was missing. No rule in the code changed.
The commits from f364d823 to abd86f5f, which nobody had reviewed, change no product code.

These tests were changed by others, and the tester judged each to be as strict as before:

| Test | Why it was wrong |
|---|---|
| The cold upgrade | It read four servers for entries that had been saved after its wait for all ten. The old programs failed it too. |
| The promise check's `upgrade` | It demanded that `status --wait` succeed beside seven old servers, where only seven can write. |
| The promise check's judge of `watch` | It took the confirmation of a repeated request for a new entry. |
| The simulator's check of R24, at seed 723 | It demanded a comparison after a running server had lost `cluster.json`. That server said that it was 56 entries behind, with two streams unsettled. |
| The model of the linger | Its servers now sit as far from the new threshold as they did from the old one. |

## Real programs

Each run had ten servers, two or three relays and a whole emitter for each host, and ended with a rebuild of every host past three liars. The lab's checker found no violation in any.

| What was new | Faults | Saved, and rebuilt |
|---|---|---|
| Reading on while votes wait for the disk | three killed, pauses, three liars, a full disk, a killed relay | 450,166 |
| The same | one disk frozen for 24 s, and for 5 s while three servers were out; then that server killed | 599,791 |
| Rewriting gives way, with 540 MB of memory | all ten killed twice, three liars, a pause, a full disk | 399,967 |
| More room for loud hosts, run twice | the frozen disk | 360,351 each |
| Asking at once about a missed checkpoint | as in the first row | 449,684 |
| Fewer second copies of flushed batches | relays that drop, delay and pause, beside three liars | 192,249 |
| d2a06c0c | the frozen disk | 360,261 |
| 98e5f562 | as in the first row | 449,189 |

The runs with a frozen disk were rebuilt with three more servers down. Their verdict was therefore `incomplete`, with every entry.

- `merge-searches` joined two clusters that share a host's name. A missing cluster gave exit code 3, and a forgotten flag, a folder given twice and another pattern were refused.
- A followed file's backlog of 100,000 lines went through three kills, and each line came back once. An exhibit of one of them disclosed 63 others, and both verifiers gave the same times.
- `tail --once` under a grant that had ended exited with 3 and named the grant. A wider grant went on from the same cursor.

## Fuzzers

Of the 64 fuzzers, 59 had a million inputs each. They began on abd86f5f, and those whose packages then changed ran again on 96ebc557, apart from `FuzzForgedEvidence`, whose second run was stopped for time after 688,000.
`FuzzForgedBundle` takes about 5 ms an input, and had its million in two runs: over 744,000 on abd86f5f, where it was stopped, and 400,000 on the code of 98e5f562. Four did not run, since their decoders are as in 42feac1f: the spool's, and three of the lab.

**No decoder was at fault, but five fuzzers failed within seconds,** each by a mistake of its own. Their seeds, which are all that the tests run, pass. Someone else checked each mend.

| Fuzzer | Its mistake | The mend |
|---|---|---|
| `FuzzFrames` | It did not know that an account's text is made printable. | It excuses any message only if something was in fact replaced, which is stricter. |
| `FuzzParcel` | A new hasher took nearly all of its limit on allocations. | The hasher is made beforehand. |
| `FuzzPortion` | It counted a workspace of 160 KB, which is bounded and which a server uses again. | Likewise. |
| `FuzzReader` | It counted the growth of its own buffer. | Likewise. |
| `FuzzLog` | A log's index takes two slabs, of 112 KB together, for its first record. | Its fixed limit has exactly those two more. |

## The scripts of the known wrong answers

Fifteen scripts each reproduce a bug that was found in 42feac1f. All fifteen passed on abd86f5f, on 96ebc557 and on 98e5f562.
The one for the investigator's guide takes its commands from the guide's first section. The guide now begins with another, so the script was given a copy without that heading.

## The README and the package, at 98e5f562

Every command of the README but `make test` succeeded in a fresh clone, and `go install` gave a program that names its version.

The archive of `make dist` was unpacked outside the checkout. Eighteen containers each booted systemd and had an address of their own: ten servers, two relays, two hosts, and the machines of the authority, the registrar, an operator and an investigator.
Every block of [the guide](../docs/deploy.md) up to its step 11, and of [adding relays](../docs/relays.md#adding-relays), ran as written on the machine that it names, with the shipped units. All succeeded.

The hosts then sent 218,000 lines by HTTP, while three servers were stopped, and a relay and a fourth server were killed. No request failed. With three other servers stopped, both hosts came back byte for byte: `intact` for the one
that had stopped, and `open` for the one that ran on. The first also came back whole from four servers, as `incomplete`.

## The simulator

The author of the last two fixes ran these, so they are not independent.

At 98e5f562, none of 2,000 new schedules failed (seeds 910001 to 912000, with 65,710 faults), nor did the 107 of CI.

The 69 planted bugs ran at 80682d89, before the last changes to the servers and relays. Schedules caught 62, two of them by a crash and not by a judge, and six were `tested`.
The hunt for `parcel-renews-an-early-echo` never ended, since it twice met a schedule that failed without it. One showed [that ten liars can hold a rebuild](bugs/ten-liars-hold-a-rebuild.md),
and the other [a mistake of the judge](ready-is-a-comparison.md#a-schedule-that-asked-for-too-much).

## The race detector

`make race` did not build, since a file of `test/refill` was left out under the detector while another used its helper. With that mended, 474 jobs passed at 6bed27aa:
`test/refill`, and every package outside `test`, `emitter`, `internal/server`, `internal/relay` and `internal/lab`.

## What was not run

- The rest of `make race`. CI runs the server's, the relay's and the emitter's packages under the detector, but for their heavy tests. The other packages of `test` and the lab did not run under it.
- The .deb, the .rpm, and the programs for arm64, macOS and Windows were built, and not run.
- No run had a server with the memory to rewrite five logs together. So the logs that a crash leaves beside such a segment, and the larger room for logs, were only read.
- No run was heavy enough to be sure that a server paused its repair for a backlog, or that rewriting met its speed limit.
