# Salvaging a spool that can never be saved

**Part.** Rebuilding.

**Status.** Stands.

## The problem

A host that is revoked, cloned, or caught by a join can save nothing more. What it had sealed stayed in its spool, and nobody could read it. That may be the record of the break-in, since an intruder has good reason to cut the host off.
The promise is about what was sealed, and the manual had weakened it to what was saved.

| Option | |
|---|---|
| Let a revoked life save up to a position that the authority names | The authority cannot tell the host's spool from a thief's, and a revocation would no longer be final. It does nothing for a clone. |
| Wrap each epoch's secret to the authority too | One key would then read everything, with no trace. |
| **Servers open the key shares of a checkpoint that they are shown** | Chosen. The spool has the checkpoints, and those have the wrapped shares. |

## What keeps it from leaking

A server now decrypts something that its caller has chosen. Each wrapped share is bound to its cluster, host, life and epoch, so a thief on a host that the grant covers cannot present another's as his own.
The checkpoint must be signed, the grant must cover its claimed time, and it must be neither cut nor purged. A server that is still starting may lack a cut, so it refuses. `TestSalvageOpensNothingThatAFetchWouldWithhold` tries each.

## What comes out

The reader takes every frame with a good checksum, in any file, since an intruder may have had the folder. It does not go by the state, which he could have moved on to hide the rest. So it also gives entries that were saved.
None is valid. The signatures and tags show that the host's keys sealed an entry at that number, but not who had the keys, nor that nothing was taken out.

It writes no evidence, and no notes such as counts of refusals. A third party needs the spool and a grant of their own.

A spool of 184 MB with 600,000 entries of 300 bytes took 2.2, 2.4 and 2.4 s, and 140 MB of memory, with ten servers on loopback and a load of 85 on 32 cores. It runs on one core, and was not tuned.
