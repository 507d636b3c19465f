# An independent check of the fixes for known losses and wrong answers

**Part.** Doubting.

**Subject.** Seven groups of fixes, tried with real programs by someone who wrote none of them.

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

**Not checked independently:** used keys in memory, the journal input's plaintext, and the freeing of a full disk. Groups 1 and 2 had no liars.
