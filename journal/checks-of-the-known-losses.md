# An independent check of the fixes for known losses and wrong answers

**Part.** Doubting.

**Subject.** Seven groups of fixes, tried with real programs by someone who wrote none of them.

**Status.** Record.

Groups 1 to 3 ran at 1daea67a, and the others at 5baf4533. Each ran once, on loopback. None broke.

| Group | What was done | What came of it |
|---|---|---|
| 1. Deletion | 92 days passed on shifted clocks, with a hold on `web-*`. Four servers obeyed a cut before a later hold. | What was old expired. `WEB-2` and the late hold lost nothing. |
| | The host's and all ten servers' clocks were 102 days behind. Then the ten were 400 days ahead. | Nothing was cut early, and no key share was withheld. |
| | `expire ask` had a grant for no host. | It exited with 1. |
| 2. False `intact` | Windows ended 12 and 24 s into a freeze and a stop, and 20 and 60 s into an emulated pause of the machine. | All were `open`. |
| | `audit`, and `--from 0100`. | It said `unbroken`, and gave entry 100. |
| 3. Status | Full disks, a dead site, damage at a start, and a host whose offers were all denied. | `status`, the alert and `/readyz` each told the truth. |
| 4. Slow disks | Spools synced in 0.05 to 12 s. Then 3, 4 or 10 servers did in 0.5 to 12 s. | All 1,267 HTTP requests got 200. All 153,313 confirmed entries came back, also from four servers beside three liars. |
| 5. Stranded spools | A revoked and a cloned host had 3,000 unsaved entries each, and three servers lied. | `salvage` gave them all. |
| | One bit of such a spool was flipped, 60 times. | It exited with 4 each time, and gave no false entry. |
| | One bit rotted in a saved batch, and one in a receipts file. | Both hosts went on. Those that were restored from a snapshot or had lost their spool stopped, as R7 asks. |
| 6. Leaks | An emitter's memory was searched 15 s after plain, gzip, OTLP and large requests. | No entry's text was in it. |
| | A quiet hold, and then an open one. | The first changed no file and forbade a purge. No file named either. |
| 7. A proxy's 404 | A proxy answered for the bucket at a server's start. | No file was called damaged, and nothing was fetched again. |

With four servers whose syncs take 2 s, saves took 12 s at the median and up to 28 s. That lasted 50 s, which is too short to show whether the backlog levels off.

Groups 1 and 2 had no liars.

## The four points that were left

A second checker, a model that wrote none of this code, tried these with the packaged program of 8d751fd4. They ran once, on loopback, on a busy machine, and without liars.

| Point | What was done | What came of it |
|---|---|---|
| Used keys | An emitter's writable memory was copied six times, from just after a burst to a minute after its last entry. Evidence then gave all 23,686 epoch secrets, ratchet values, cipher keys and stamp keys. Eight bytes of each half were sought: plain, under both of HMAC's pads, and as SHA-256's words. | Each copy had one entry key and one batch key of the open epoch, and at most the first pair of the next. The entry key was always the next unused one. Signing keys and ticket keys were not sought. |
| The journal's text | `systemd-journal-remote` wrote 23,105 marked records for that emitter: small, large, binary, and two that were refused as too large. | Just after the burst one record's field was there, and a second after a trickle the last few records were. Nothing was after 5, 15 or 60 s. |
| A full disk | A flood and another file filled ten disks of 96 MiB to the last byte. Three servers were killed and started so, and the flood was purged. | **This broke:** [the flood was still in logs, and nothing was freed](bugs/purge-cannot-free-a-log.md). All recovered once the other file was removed, and the honest host's 12,000 confirmed entries came back. A flood in segments, and expiry on a full disk, were not tried. |
| Slow syncs | `strace` held each sync of four servers for 2 s, for twelve minutes. Two hosts got 100 and 2,000 entries a second by HTTP. | All 4,320 requests got 200 in the end, and all 1,512,000 entries came back once. The backlog from the four servers' start was gone within 150 s. The busier spool then stayed between 2.6 and 4.0 MB. |

In the last run the median save crept from 5 s to 6.6 s, in steps, and the oldest unsaved entry's age fell again at the end. The cause was not sought. So a growth of a tenth of a second each minute is not ruled out.
