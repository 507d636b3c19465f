# A rebuild's work for each entry

**Part.** Rebuilding.

**Subject.** Sixteen hashes at once, and what else made `search` and `rebuild --all` cheaper.

**Status.** Stands.

## The problem

The aim was 1.7 times as many entries for each processor second. **It was missed.** With AVX-512 the changes below give about 1.3 for `search`, and 1.2 for `rebuild --all`. Without it they give 1.07, and nothing.

**The lanes were taken out again,** with the larger groups that fed them. They are commits b1d040f1 and 72aa582f. They gave about a tenth, on some processors, for a SHA-256 of our own in assembly under every proof.
This project takes its cryptography from the standard library. What stays, the matcher and the later check of receipts, has not been timed without them.

## What each change gained

200 hosts had written 4,751,497 entries of `workloads/fleet.json`, in eight minutes. Ten servers and the reader shared eleven cores of an AMD EPYC, on a machine whose load was about 100.
The search was for one address, and the rebuild wrote raw entries to memory. The figures are the reader's processor seconds, with a profiler on, in three alternating runs. Each row includes those above it.

| | `search` | `rebuild --all` |
|---|---|---|
| Before | 18.8, 19.4, 20.6 | 18.6, 19.1, 19.6 |
| SHA-256 in sixteen lanes | 16.8, 17.4, 18.1 | 16.4, 16.9, 17.5 |
| Groups of 32 batches in place of 8, whose tags are checked together | 16.7, 16.8, 17.8 | 14.9, 15.8, 17.0 |
| The matcher samples every few places | 14.9, 15.4, 15.6 | 16.3, 16.7, 16.7 |
| Receipts are checked only where a witnessed time is written | 12.2, 15.2, 15.5 | 15.5, 16.0, 16.8 |

A rebuild does not use the matcher, so that row shows the noise: about 1 s. The kernel's part alone varied from 0.8 to 3.2 s. The timeline of twenty of the hosts was the same before and after, byte for byte.

A quiet machine of 32 cores, which lacks AVX-512, ran bf29bbf9 and e2193290 alternately. It had 5,498,442 entries, written five times as fast with a linger of 20 ms.

| | `search` | `rebuild --all`, to a disk |
|---|---|---|
| Before | 23.4, 23.9, 25.1 | 24.4, 24.5, 26.6 |
| After | 21.6, 22.3, 24.0 | 25.4, 25.9, 26.5 |

Prefetching the candidates of a run, and the room for plaintext, gained nothing in two runs. That is commit e83a5c66.

## The lanes

Go's `simd/archsimd` would need no assembly, but it needs an experiment that `go install` leaves off. So the compression is assembly, written from the standard, and the older way of taking turns at `crypto/sha256` stays for other processors.

Entries differ much in length, so a lane takes the next message as soon as its own has ended. Where fewer than six lanes would be busy on average, the messages take turns instead.
Ten shares of 449 bytes, which is what a host hashes for one batch, took 2.3 µs in lanes and 3.6 µs in turns, in one run. No other processor was measured, nor the effect on a whole server.

## What is left

These are parts of the search's profile after the changes.

| | | What might help |
|---|---|---|
| The lanes | 26% | A third of it is dealing the messages out, in Go. |
| Receiving, with TLS | 11% | Headers from one server would save about a sixth of the bytes. That needs a new kind of fetch, and was not built. |
| Taking in four servers' runs | 9% | The same. |
| Making each batch's cipher | 7% | Most is allocation, which the standard library does not let a caller avoid. |
| Signatures | 7% | Half are the receipts at the ends of stretches, which longer streams would dilute. |
| The ratchets | 5% | Each step waits for the last, so only several epochs at once could fill lanes. |

A rebuild also hashes and writes its output, one block after another.

## A last look

100 hosts had written 749,861 entries of generated text, nine to a batch. The cluster and the reader shared four cores of a busy machine.
`search` took 4.1 to 4.6 µs an entry, and `rebuild --all` 4.0 to 4.5 in JSON, with their starts. Those batches are twice the usual size, so this is no gain over the earlier 5.6 and 7. **The roofline of 2.75 stays missed.**

| Part of the profile | `search` | `rebuild --all` |
|---|---|---|
| SHA-256 for the shares' root, the tags and the ratchets | 24% | 25% |
| An entry's views, and the matching | 25% | |
| Making the JSON, hashing it and writing it | | 18% |
| Receiving | 10% | 10% |
| Signatures | 7% | 8% |

The one waste that showed was in the views. Each entry was searched for ` argc=`, and Go's search stops at every place with the first byte, here a space. Such markers are now found by a rare byte.
These are nanoseconds for all views of a line, the best of six alternating runs. The views of all lines were the same before and after.

| Apache | `auth.log` | nginx in JSON | auditd | The generated text |
|---|---|---|---|---|
| 713, then 365 | 271, then 151 | 2,951, then 2,086 | 881, then 909 | 791, then 633 |

In a whole search of the generated text that gain was within the noise of five alternating runs. Eight or 32 hosts at a time, in place of all, gained nothing that three runs could show.
We saw nothing else that is both over 3% and avoidable with the standard library's cryptography and today's fetches.
