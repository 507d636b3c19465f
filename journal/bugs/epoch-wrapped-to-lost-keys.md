# An epoch that is sealed to lost server keys can block its host

Open.

**Kind.** Writes can stop.

**Effect.** A server that got new keys without its old ones cannot sign for an epoch that a host sealed before it could hear of that. Everything later waits behind that epoch. With four such servers the host saves nothing until it gets new keys.

**Breaks.** 6, 8, 36 and 40.

**Shown by.** `TestWhatIsSealedInAnOutageNeedsNoKeyThatAServerHasLost`.

**How it showed.** One start with an old cluster file was enough, with all servers in reach. That is fixed.

**Cause.** A run opened its first epoch before it had heard any server, so the key shares were wrapped to the keys of the file that it was given. The checkpoint's key is erased before
it is sent (R6), so it cannot be signed again with other wrappings. A server must not sign for a key share that it cannot open.

**Fix.** Before its first epoch, a run asks its two relays for a newer file. If it has none, or neither answers, it asks the servers, until four have answered.
`TestAStartWithAnOldClusterFileNeedsNoKeyThatAServerHasLost` shows it.

**Cost.** Two more handshakes for each start, or up to ten without relays. A start takes one round of those longer, and up to two seconds if all calls hang.

**A second fix.** At exit code 75, `emit` said that its next start would save the spool. It now says what that takes. If it knows of servers that got new keys after the oldest unsaved epoch was sealed,
it says how many, and what to do if their old keys are gone. It cannot know whether they are. The script `lost-server-keys.txtar` shows both messages.

**What remains.** Epochs that are sealed with no news to be had: in an outage, between the loss and the re-keying, behind two relays that hide the file, or where a handshake takes over a second.

**No fix can save those entries,** in the worst case. Servers 0 to 3 have lost their keys, 4 to 6 are honest, and 7 to 9 are silent for ever. In one history the host has sealed the entry A,
and in the other B, of the same length. Take the spool, the host's memory, and all that the seven honest servers have. That opens three key shares, and has no earlier ratchet. A thief with three servers has just as much,
and must not tell A from B (P3, P4). So the seven can store nothing from which a rebuild could, and their receipts would be false.

**What is left to try.** That does not excuse the wait of *later* epochs. A life could pass over an epoch that cannot be saved. Its rebuild must then show the gap, and a thief must gain nothing by it, which changes the protocol.
To stop the host after four refusals would let three liars and one such server close its inputs.

Two more ways were weighed, and not built. A server could sign without its key share, since any other can open its own from the checkpoint. That is safe only while at most three have lost their keys, and then the other seven suffice anyway.
Or four peers could make the lost share again, each under a mask. That is new cryptography around the secret, and does not bring the tickets back (R10).

**Found by** an independent tester.

**The argument was checked** by an independent tester, by reading. It is sound for that epoch with four lost keys and three silent servers, which is beyond the margin. It does not cover the marked test, which has one lost key, nor later epochs.
