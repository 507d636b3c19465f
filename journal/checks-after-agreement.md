# The checks of e34ad817

**Part.** Doubting.

**Subject.** The checks after the last change of the release that has registrars, and what failed in them.

**Status.** Record.

They ran side by side on one machine of 32 cores. Only documents and one test have changed since. Each failure is listed.

| Check | Result |
|---|---|
| [Real clients, while real processes fail](promise-check-of-every-scenario.md) | Of 36 scenarios, 30 held. None lost an entry or returned a false one. |
| New schedules, from seed 4100001 | Of 4,750, 1 failed: [it hung](bugs/one-schedule-hangs.md). |
| Soaks, from seed 4200001 | All 100 passed, with 953 faults. |
| `make upgrade`, from e74b3cf8 | Everything was whole, both stopped and under load. |
| The same from 73d2b7d9 | Whole under load. The stopped half never reached the upgrade: the old programs did not expire what the script needs. We infer that its false clocks no longer deceive them. |
| The README's commands, in a fresh clone | They worked. |
| [Planted bugs](simulator-in-ci.md), mostly at 12ec4e76 | The simulator caught 63 of 68, two of them only by a panic. The other five each fail an ordinary test. |

`window-begins-late` is among the 63 with a new text. Its old one [lost no entry](simulator.md), and so could not be caught.

## Fuzzers

There are 51 in packages that have changed since e74b3cf8. Of those, 49 passed a million inputs: six at e34ad817, and the others at 06a5fd56. These three failed, and the first two still do, so they have not had their million.

| Fuzzer | What it found |
|---|---|
| `FuzzFrames` | A `Runs` frame has a second encoding: a flag may announce a part that is empty, such as a load of zero. Both mean the same. Before that, the fuzzer had to be told that a server's version is made printable. |
| `FuzzParseRequests` | The message about a bad request quoted a field's whole name. It is bounded now. A long name of invalid UTF-8 can still cost 43 bytes of garbage for each of its own, where the fuzzer allows 32. |
| `FuzzWorkload` | It counted the large entry that a workload had asked for as waste. It now brings a buffer. |

## What did not get smaller

By one count of the product's constants that are times, e74b3cf8 had 280 and this release has about 406. All of `.ci/run` takes 29,600 processor seconds, so 32 cores cannot run it in 15 minutes.
