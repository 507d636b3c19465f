# A cluster file that names what it replaces

**Part.** The protocol.

**Subject.** A cluster file that names all that it replaces, and how two branches are joined.

**Status.** Stands.

## The problem

Whether one cluster file followed another rested on a number. An authority that is restored from a backup counts on from where the backup
was, and after a few changes its number is the higher one. The first defence refused a file that lacked a revocation or a purge, since those
are never taken back. Attacks then found three more things that such a file undid:

| Forgotten | What happened |
|---|---|
| A re-keying | All ten servers took the stolen key back into force, and the host wrapped its next epoch to it. |
| A longer retention, and a wider hold | `publish` said that all ten servers had the file, and nothing else. |
| A purge | An investigator with the restored file was told that what was left of the stream was intact. |

A fourth attack needed no restore. An investigator put an older cluster file into a bundle, signed it again, and the purge was gone.

## The options

Only the last was built.

| | |
|---|---|
| Compare more fields | A released hold looks like a forgotten one, and every new field would need its own rule. |
| Name only the file before | A host that was off for two changes would need the files between, so servers would keep and serve them all. |
| A Merkle tree of ancestors, with proofs | The file stays small, but someone has to keep the leaves, and a bundle or a host needs a proof for each digest. |
| Name the last few thousand | It bounds the list, and adds a second way for a host to fall behind for good. |
| **Name them all** | Any two files can be compared by themselves, offline, with one binary search. |

## The size of the list

A whole digest takes 72 bytes of the file, and its first eight bytes take 24. By arithmetic, a change a day for ten years is then 88 kB and
not 263, and the limit of 4 MiB is 170,000 changes away. Each of ten servers sends a new file to each of 40,000 hosts, so at that age one
change costs a server 3.5 GB, where whole digests would cost 10.5. That has not been measured at this size.

Eight bytes would be too few for a name that an attacker could search for. But only signed files are looked up, and the digest covers the
signature. Statements, and the digest of the last re-keying, use all 32 bytes.

## Joining keys

A checkpoint names a version, and both branches may have used that number. My first thought was to keep each key's `since_version`. Then a
re-keying that was signed, lost and found a year later would void a year of that server's receipts. So each key counts for every version at
which it counted on either branch. The price was that a stolen key counted again for the versions that the restored authority gave out twice, and with
three liars one such key is enough to make a rival look saved. The two cases differ only in which file the servers had, which an offline authority cannot see. The runbook
also joins files that only hosts have, so neither answer is a safe default. `join` now asks, and only where it matters (`TestAJoinDoesNotLetRetiredKeysMakeARivalLookSaved`).
Checkpoints that name a digest would not do better, since the joined file would then have to say which keys each ancestor had.

For an address or an allowance there is no safe side, and no common ancestor to compare with. The join takes those of the file that
was in force, and shows them.

## A purge on one branch, and a hold on the other

The join used to carry the purge out, with a warning. To refuse the join would leave the operator a choice between deleting evidence and keeping
the branches apart. To drop the order would have a stream called intact where servers had already carried it out, and the authority cannot know whether
they have. So the order stays, with a first epoch above all epochs. Servers and both verifiers needed no new rule for that, and `purge` can lower it
again after the release. (`TestAJoinDoesNotPurgeWhatTheOtherBranchHolds`, `TestASuspendedPurgeStillExplainsWhatItTook`)

## How a rebuild comes to have the files

I had planned a question for a server's cluster file. None is needed: a server now shows its file to every caller whose digest differs, so
a rebuild that meets an unknown digest in a statement connects again. A server that then does not show it counts as silent.

That makes one rule enough for a bundle: no statement without a file that includes its digest. A purge that comes midway used to end the
rebuild with an error. It is now one more record, and it counts even if its life is already finished, or an editor could move it to the end.
Epochs are still proven under the first file, since `verify` proves them ahead of the fold, on all cores. So a later file with other keys makes the verdict `incomplete`.

## What failed

The emitter kept a copy only of a file that a server had shown it. One that came from its own disk could be replaced by another branch
between two runs. It now keeps every file. I first wrote that copy in the background, and the test that fails each step on the disk found
a failure that nobody was told of. The first copy is now part of the start.

## The simulator

One schedule in four restores its authority, and hands the second branch to servers, hosts and the investigator. Seeds 1 to 240 had 54 such
restores, and none failed. Three planted bugs of this rule are each caught by seed 1.

## R34 in detail

[The protocol](../docs/protocol/trust.md) has the rules and their reasons. These are the details that it leaves out.

A file is read from the network if it has at most 4 MiB, or 2 MiB more than the reader's own. The authority goes beyond 4 MiB only to answer a breach, by 1 KiB at a time, or to join branches.
Nobody parses a file before checking its signature (R26), or takes one that does not include their own. Servers and hosts keep theirs across a restart.
A server shows its file to each caller that has another, and another branch raises an alert. A server keeps the files of other branches until a join includes
them, and opens no key share for a grant that any of them revokes.

- Both branches may have used a version, so a key still counts for the versions at which it counted on either. But one that the servers' own branch has retired counts for
  nothing from then on. Where that matters, the operator must say which file the servers have.
- If one branch purges a host that the other holds, the order is **suspended**: it stays, but covers no epoch. Servers that had obeyed it refill.
  A rebuild returns all that it finds, and still reports the life as purged.

A rebuild takes any newer file. It asks for one before it begins, and when a server shows an unknown key. A statement counts only once its server's file, or one that
includes it, has been shown. The rebuild honours the purges of all files that it is shown, as far as their join would. It is `incomplete` while four servers name a file that its own
does not include. So is one that learns of new keys midway, since it checks receipts under its first file. `verify` refuses a bundle that lacks any of those files.

Its files make a second branch (R34). Whoever has missed the first takes the second, until the authority joins them. Each raises an alert, or says `incomplete`, as soon as an honest server shows the first.
If the branches differ in a retired key, the join goes by its operator's word on which file the servers have. With the wrong word, a retired key counts for receipts at those versions, or one that was in use does not.
