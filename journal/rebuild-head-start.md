# Reading while the signed ends are awaited

**Part.** Rebuilding.

**Subject.** How the waits of R35 overlap with other work, and why the work for each entry did not fall.

**Status.** Stands.

## The problems

Before it reads, a rebuild waits for the last statements, and then for disputed ends. Liars can use up both waits. The lab's rate had fallen from 1.8M entries a second to 0.8M,
and an hour from 30 ms away took over a second. We also wanted 1.7 times as many entries for each processor second. **That last aim was missed again, with no gain at all.**

## The figures

A quiet machine of 32 virtual cores ran 73d2b7d9 and the new code alternately, three times each. The servers were always those of 73d2b7d9. The data was `peak.json` with a new seed and
without its fault, written by e74b3cf8: 2,000 hosts and 8,003,314 entries. The rate is that of `swlab check`, past three `mixed` liars. It found no violation.

| | Millions of entries a second |
|---|---|
| Before | 0.82, 0.92, 0.81 |
| The product's changes alone, still with 64 hosts at a time | 0.81, 0.67, 0.79 |
| The checker also runs its hosts as `rebuild --all` does | 2.16, 2.36, 1.88 |

**So all of that gain is a change of the benchmark.** A small host is read in far less time than the wait lasts, and only other hosts can fill the rest. `rebuild --all` has always done that.
The head start lists a host twice, and may cost a caller a little who rebuilds many small hosts without setting `Among`.

| One hour of 180,000 entries, from 30 ms away, past three `mixed` liars | Median, ms | Under a second | The others, ms |
|---|---|---|---|
| Before | 1,047 | 6 of 18 | 1,014 to 2,524 |
| After | 854 | 15 of 18 | 1,043, 1,968, 2,228 |

That distance was a model in the reader's process, with TCP's handshake and slow start, and no limit on the link. The output was raw, and thrown away.

## What each change gave the hour

These runs were on a machine with a load of 40 to 70. Each row includes those above it.

| | ms |
|---|---|
| Before | 984 to 2,983, in 6 runs |
| The head start, the two waits side by side, and the connections of the refresh kept | 941 to 1,209, in 12 |
| The head start begins after 10 ms, and three more connections are made meanwhile | 784 to 1,079 in 9, and 2,186 to 2,447 in 3 |

We take the slow runs for a liar who was chosen as a source and then stalled. A hedge allows three times what the first answer took, and that includes its time in line. We did not trace one.
Servers that name a life which few others do are now asked last. On the quiet machine only the first seven statements were looked at for that. With all of them, 24 runs at a load of 126 took 945 to 1,605 ms.
That helps only against liars who invent. **One who tells the truth and then stalls can probably still take over 2 s,** and one who speaks at the last moment still gets both waits in turn.

## The options for the overlap

- *Begin the real walk early, and start again if a signed end comes.* A running host nearly always has one, and the horizon would rest on fewer statements. Not built.
- *Let the verdict take signed ends late.* A late end proves a loss only up to the horizon, which is less than R35 gives. Not built.
- **Prove epochs early, and decide nothing.** The walk begins after the wait, as before. It takes an early epoch only if that is whole and seven new outlines name just that.

A kept connection makes the fourth statement come sooner, which would shorten the wait for a server that is still shaking hands. So the first wait lasts as long, from the first call, as it did.
The second is now as short as in a round: 440 ms at that distance, where it was 710. To make up for that, the search back from an end asks for four epochs at a time.

## The work for each entry

| Processor seconds, same data, no liars | `rebuild --all`, raw | `search` |
|---|---|---|
| e74b3cf8 | 52.2, 50.9, 58.0 | It had none. |
| 73d2b7d9 | 58.7, 50.8, 52.5 | 52.6, 48.4, 47.9 |
| After | 49.9, 51.1, 53.4 | 47.9, 46.0, 48.7 |

In a profile of `rebuild --all` over 500 hosts, the SHA instructions took 27%, signatures 10%, AES-GCM with its keys 9%, and system calls 8%. That is 54% in the standard library and the kernel,
nearly all for checks that R19 needs. The aim allows 59%, so it would take nine tenths of everything else. We see no way to it with this format and this library.

| Tried | Result |
|---|---|
| Parse a run only once if another server sends the same headers (be28e5ce) | It caught 8% and 2% of the headers of two live workloads, since each server cuts its runs where its own segments end. It caught 73% of `swlab history`. Parsing is 6.5% in all. Taken out. |
| Headers from one server | Not built. Receiving is 10%, and a sixth of that would go. Servers would have to cut their runs alike for the parsing to fall too. |
| A floor of 160 MiB for the heap; fewer provers than cores; whole messages in each lane | Nothing beyond the noise of about a tenth, in six runs of each command on a crowded machine. |
| No limit on the heap, and a quarter of the collections | 16.0 s against 19.3 for a search of 1,000 hosts, and 18.7 against 18.6 for a rebuild, in one run each. It would break the bound of 1 GiB. |
| 128 MiB of shares in place of 384 | 16.8 s for both, in one run each, and a little longer by the clock. It would cost speed at a distance, and was not kept. |

The last two suggest that the collector is worth a tenth or more in a large round. That is where to look next.
