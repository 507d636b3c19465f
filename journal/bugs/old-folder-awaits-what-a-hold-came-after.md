# A server with an old data folder awaits a held host's entries until the release

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** If a hold came just after a cut, a server with a remote store whose data folder is put back from before earlier cuts can stay out of the margin for as long as that hold lasts. It says that a missing object had entries of the held host. Nothing on hold was lost when this was seen.

**What to do.** Count that server among the three until the release. A refill from an empty folder may end it sooner, but has not been tried.

**Breaks.** 42.

**Shown by.** No marked test yet. The promise check's scenario `remote-holds` showed it once, with the seed 42008 at 98e5f562. With 31080 at abd86f5f it did not.

**Found by** [the promise check](../promise-check-on-own-cores.md).

**Evidence.** A host's third cut was published while two servers were paused, and a hold on it followed. Then one server lost its disk, and two were rolled back to copies from before any cut.
One of those two stayed `catching-up` and `lacking`, with `awaits_files`, for 270 s and across restarts. Its log said that a missing object had entries of that host which may have been saved, and that too few peers can supply them.
It was ready within seconds of the release. The other two were ready within 40 s. Rebuilds and images gave all that was on hold.

**Cause.** Not established. We infer that the old folder lists an object that an earlier cut has rightly deleted, and that the server learns only the life's latest cut, which the hold suspends.
It would then await entries that no server has any more, with no cut in force that explains their absence.
