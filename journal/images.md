# Reading images

**Part.** Rebuilding.

**Subject.** How `--image` reads servers that are switched off, and what stands in for R16's comparison and for the grant.

**Status.** Partly replaced by [a process for each image](a-process-for-each-image.md).

## The problem, and how we knew

A user killed ten servers and copied seven. `serve` on the copies gave the entries, but it changed or removed 24 of 117 files. It also needed the
original addresses, and a grant from the company under investigation.

## The options

| Option | What it gains | Why not |
|---|---|---|
| A reader of the store's files inside the rebuild | No TLS, and no server in the process | It would be a second copy of statements, cuts, purges and missing objects, each a source of wrong answers. |
| Whole servers on a network in memory, with their repair | R16 as it is written | An image cannot store what it fetches. One that is a batch behind would be catching up for ever, and after a kill under load most are. This was argued, and not built. |
| **The server's reading half, on a disk that refuses all changes** | Chosen | |

## What stands in for R16

A server that has heard six peers fetches what four of them hold, and is then ready. The rebuild finds whatever four images hold anyway, since six cannot rule it out (R18).
So with seven images open, each counts as ready, and with fewer none counts. What one to three hold, repair could not have brought either.

One thing was left to timing. A rebuild gives the last three servers only a moment to show a later signed end (R35), since they may be liars who stall. With seven old images that moment would decide
between `intact` and the truth. An image cannot stall, so `Gatherer.HearsAll` gives them the full patience.

## What stands in for the grant

Evidence without any signer could be edited by anybody who has one bundle. So the servers' keys sign the grant of a key that is made for the one run, and verifiers demand four such signatures.

## What failed

- The first disk hid all but the image's folders. A store looks at the folders above a further disk to find its mount point, so every such disk counted as failed. The verdict was `incomplete`.
- The first grant ended in the year 9000, which no date in a record can be. Rebuilds worked, and their evidence did not verify.
- An independent tester gave one file of one image a size of 500 GB, with no contents. For 13 of 23 files that ended the whole rebuild for want of memory, and for two it hung for minutes. The disk now
  refuses every file over 2 GiB but a segment. Many files below that bound can still stall it. Only a process for each image would end that, and it was not built.
- The same tester saw that a bundle names its own cluster file. So four old keys, stolen at four different times and long replaced, signed evidence that verified without a warning.
  Verifiers now call that signer revoked. They cannot refuse it, since servers are re-keyed after an honest imaging too.

## What it costs

One host with 2,000,000 entries of 77 bytes, on three shared cores, once each: 1.4 s from ten running servers, and 1.4, 1.2 and 1.0 s from ten, seven and four images, in 850, 670 and 550 MB.
Thirty hosts with 898,000 entries, whose servers were killed under load, took 0.9 s both ways, and gave the same bytes. Nothing larger was tried. Each store also begins to read a copied folder again in the background, as after any copy.
