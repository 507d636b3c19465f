# A folder's summary was intact over a damaged host

Fixed.

**How it showed.** `rebuild web-2 --out DIR`, in a folder that `--all` had filled, replaced the summary by "The record is intact". A damaged host was still in the folder.

**Cause.** Hosts that were in the folder counted only when none was named.

**Fix.** They always count.

**Cost.** Such a run checks the hashes of all hosts in the folder.

**Tests.** `TestAFolderIsNotSummedUpByFewerHostsThanItHas`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
