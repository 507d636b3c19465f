# Old images look whole, and the guide puts their keys on the medium for public files

Limit. It is fixed for a question with a period. Nothing in an image says when it was seized.

**How it showed.** With images that were older than the breach, a search of the breach's day found nothing and exited with 0. Only the guide said to compare dates. That guide also copied all ten servers' private keys to `/media/exchange`, which the deployment guide keeps for public files.

**Cause.** Nothing asked an image when it ends.

**Fix.** An image ends at its last record, or at the steady time that its server writes each minute. It does not testify if `--since` is later, or `--until` over two minutes later. The last line gives the time up to which seven images reach. The guide gives each server a private medium of its own.

Without a period, the question is about what the images hold, and nothing in them says when the seizure was. That keeps its exit code.

**Cost.** On a cluster that was idle in its last minute, a `--since` within that minute gives `incomplete`.

**Test.** `TestImagesDenyNothingOfALaterPeriod` in `test/images`, and `TestTheGuideReadsSeizedServers` in `test/operator`.

**Found by** a review.
