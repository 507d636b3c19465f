# Closing a life whose end is lost

**Part.** Keeping.

**Subject.** Closing a life whose last epochs are lost, by a purge.

**Status.** Stands.

## The problem

More than three servers can lose a life's last epochs. If the operator [accepts that](bugs/accepted-end-blinds-the-fleet.md), no later epoch shows a gap, and what is left may end in a clean stop.
A server that testified for it would have a rebuild say [`intact`](bugs/accepted-lost-end-is-intact.md). So it says "starting" for that host, and nothing ever ended that state.
The life [could not be retired](bugs/lost-end-is-never-settled.md), and [its successors were `incomplete`](bugs/lost-end-spoils-the-next-life.md).

The acceptance is a line in a file on each server. No rebuild can see it, so it cannot go into a verdict or into evidence.

## The options

| Option | Why it lost |
|---|---|
| Say "ready" once the loss is accepted. | The life would be `intact` without its end. |
| Leave the life out of a "ready" statement. | That denies that it exists. |
| Mark the lost end in that life's part of the statement. | It changes what is signed, the vectors and both verifiers, and earlier readers must go on hearing "starting". |
| Retire the life at its last held epoch. | The authority would sign an end that is known to be false. |
| Retire it by the hashes in the indexes. | That settles expiry, and leaves the statements as they are. |

## The choice

The authority revokes the life, and purges it from the epoch after the last that is left. That order exists already, proves itself, and is reported by every rebuild. It deletes nothing that the servers hold.
A purged life is never `intact`, so servers can safely deny its accepted losses. A registrar needs no notice for it, and it expires once the purge is old.

## Wrong guesses

- We first thought that no code had to change, since a trial with a lost last epoch passed. But if only the end of an epoch is lost, that lies below the purge, and the next life stayed `incomplete`.
  To purge from that epoch would have deleted its good part. So a server now denies all accepted losses of a purged life, wherever the purge begins.
- We planned to have servers sign a retirement for a purged life. Nothing needs one: the registrar, the expiry and the census each go by the purge.
- We planned to delete the marks of lost ends in the lists of heads. But a purge must wait for the authority, and for the release of any hold. Until then, without the marks, one lost end would blind `watch` for the whole fleet again.
