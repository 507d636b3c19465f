# After `delegate`, a host that was silent is said not to have existed

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** Once a cluster has a registrar, a host that was silent, and whose life had been cut whole before then, is `absent` in windows in which it was still enrolled. They should be `open`.

**Breaks.** 121, 122.

**Shown by.** `TestAFirstRegistrarMakesNoSilentHostAbsent`.

**Found by** an independent tester.

**Evidence.** It was shown on the programs, with an old history that a build with a shifted clock had made. A host was killed, stayed enrolled for nine days, and was then revoked and cut whole.
A window of the day before was `open`, and after `delegate` it was `absent`. A cut that e74b3cf8 had made did the same.

**Cause.** `lifeFold.existence` takes every whole cut for a retirement once the cluster file lists a registrar. That holds only for cuts that were signed since.

**What is left to try.** Count a whole cut only if it was signed under a file with a registrar. No fix has been tried.
