# One signature for each piece

**Part.** Keeping.

**Subject.** Why segments still keep every batch's signature, and a design for keeping fewer.

**Status.** Stands.

## The gain

Signatures are about 13.5 of the 113.6 bytes that a server stores for an entry. A good one vouches for all earlier headers of its epoch (R19). Keeping one for each piece would take stored bytes from 3.60 to an estimated 3.25. A [later count](stored-bytes.md), with today's smaller batches, gives 3.30. Nothing of this is built.

## Why the plain version loses entries

The plain version has a merge check the last signature of each run, and drop the others. We found two faults by reading.

**The last batch of a run need not be saved.** Say batches 1 to 9 are saved, and batch 10 was agreed, with shares that a thief has made no codeword. All servers keep only the signature of 10. A server with a new disk can repair 1 to 9 and never 10, so it holds them with no signature.
Once the disks of all honest servers have been replaced, one at a time, nobody can prove nine saved batches.

**A name covers the signature.** Receipts, words, votes, echoes, repair's "alike" and exhibits all go by names. A server that has dropped a signature cannot tell the host's batch from a thief's copy with a spoiled one.
If it denies the name, a host that resends after a long outage never gets its receipts. If it accepts any name with the right fingerprint, two names stand at one position.

## The design that we would build

1. Thin only an epoch that is marked, held whole, and whose end is named by the next checkpoint, which seven servers have stored. Keep the epoch's last signature, checked, and that of each batch whose index is a multiple of 32. All servers then keep the same ones.
2. Repair keeps a thinned stretch only together with the batch that has its signature. Since a thief can still spoil that batch's shares, a server thins only once it knows that the batch can be rebuilt, or else a record of a bare header is needed. This is the open question.
3. "Alike" and the sums of pieces go by fingerprints wherever any of the four peers has thinned. The taker then checks the signature.
4. A repeated offer for a thinned batch has its signature checked, and gets a receipt for that name. Questions about a vote at such a position are answered by the position, as for a rival.
5. An exhibit carries the headers up to the next kept signature, and the words name that batch.
6. Runs get a second layout, and so do evidence and both verifiers. The cluster file turns the writing on once all readers know it.

Steps 2 to 4 change the rules of agreement and repair, so they belong in the exhaustive model before any segment is written. Dropping a signature cannot be undone.
