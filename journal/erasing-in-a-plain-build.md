# Erasing keys in a plain build

**Part.** Saving.

**Subject.** A build without `runtime/secret` wipes its own stack, which leaves far fewer keys, and some.

**Status.** Stands.

## The problem

`go install`, and every program that imports `emitter`, builds without `GOEXPERIMENT=runtimesecret` unless someone knows of it. Such a build only warned. A review listed that as an unsafe default.

## What we tried

Each run is `TestAThiefFindsNoKeyThatWasUsedAndNoEntry` on a plain build, on a busy machine. It counts the kinds of used key, and of entry, that are still in the process's memory after 30 s.

| Build | Runs with nothing left | Kinds left in the others |
|---|---|---|
| As before | 0 of 2 | 5 and 10, with a checkpoint key in both and an epoch's secret in one |
| It overwrites 32 KiB of stack after each use of a key | 3 of 20 | 1 or 2, and never one of those |
| The same, with `GODEBUG=asyncpreemptoff=1,gcshrinkstackoff=1` | 6 of 10 | Only the header key of a closed epoch |

Our first two runs of the wiping both left nothing, and we took that for success until we ran five at once.

What remains is out of a program's reach. A signal saves the registers on a stack of its own, the collector moves stacks, and freed memory is not cleared. We did not trace where the header key stays.
The two settings would take a second `exec`, which a library cannot do to its program.

## What we chose

We keep the wiping, and the warning, since promise 32 still holds only for a build with the experiment. To refuse to run without it would break every program that follows the manual today.

In a plain build, sealing an entry of 60 bytes takes 1.2 µs in place of 0.8 (`BenchmarkAppend`, three runs each). Released builds are unchanged.
