# Where the time goes

**Part.** Saving.

**Subject.** Each phase of a save under the whole fleet on real machines, what the machines do meanwhile, and what stands in the way.

## The questions for three machines

One machine has no link that can fill, and no network that takes its cores. So we ask of one server of eight cores and one driver, each machine in turn:

1. Does a server with parcels carry the fleet's batches beside its network, at lingers of 128, 90 and 64 ms?
2. What does its profile look like there, and which goroutine waits for what?
3. What does plain TCP carry between the same machines, and how far apart are their clocks? Servers beat by the wall clock.
