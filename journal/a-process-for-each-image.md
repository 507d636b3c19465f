# A process for each image

**Part.** Rebuilding.

**Subject.** How a forged image is kept to what a lying server can do.

**Status.** Stands.

## The problem, and how we knew

A store trusts the form of its own files, and so does Pebble. Three testers in turn found a file that ended or stalled the reader of all ten images: one of 500 GB, an empty one
with a high number, and a record with the highest epoch. Over 700 random forgeries found only the last two, so there is no reason to think that the list is whole.

## The options

| Option | Why not |
|---|---|
| More bounds on files | The first such bound, of 2 GiB, left many files below it, and did nothing for the other two. |
| `recover` | It catches no loop, no want of memory, and no panic in Pebble's own goroutines. |
| Never opening an image's catalogue | Making it again reads terabytes at full size, and the logs remain. |
| **A process for each image** | Chosen. The reader already spoke TLS over socket pairs, so it hands over one end of each. |

## The limits

**Memory.** A process gets a tenth of the machine, and at least 4 GiB, as `RLIMIT_DATA`. A limit on the address space would count what Go only reserves. A fixed one would leave an honest,
large image no remedy. On a small machine ten such limits add up to more than there is, so each process also offers itself first to the kernel's killer.

**Time.** No fixed time fits an honest image. Once all but three have answered, the others get as long again, and at least three times `--patience`. Three forged ones cannot put that moment off.
"Once seven have opened" would never come with seven images of which one hangs. If more than three hang, the command waits until it is interrupted.

An image that stalls later is a server that stalls. With two processes stopped and one killed, `rebuild --all --jobs 1` of 40 hosts took 40 s and said `intact`.
The last line names an image that has died, and not one that has only stalled. Each report shows that as a server that did not answer.

**The end.** The reader kills the processes. If it is killed itself, they end with their standard input.

## What it costs

A rebuild of one entry from ten images takes 0.3 s on four shared cores. Each process has its own heap, so the pages of the program are all that they share.
