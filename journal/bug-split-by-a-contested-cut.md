# Servers that obeyed a contested cut count as down for the others

Open.

**How it shows.** Up to three servers obey a cut, and the others get a hold on its host before they meet it. With three such servers and one more down, the other six never become ready.
Nothing is lost, and no answer is wrong.

**Cause.** A peer's list counts only once its cuts are obeyed, since its silence below a cut means nothing (R16). The others must not obey this one.

**What would fix it.** A peer could count for every stream but the contested one. Catching up counts peers for a whole round and not for each stream, so that changes its design, and was not tried.
Until then, release the hold, or replace the disks of those that obeyed.

**Test.** `TestServersThatObeyedAContestedCutStillCountForTheOthers`, which is expected to fail.
