# Obeying "restore its old keys" destroys the new keys, and ends the alarm

Fixed.

**Found by** an independent tester.

**How it showed.** Four servers had lost their keys and got new ones. The backups turned up, and were copied back as the note of `status` said. That replaced the new keys, and the runbook's next step replaced their backup.
With three other servers away, a confirmed entry no longer came back, and `status` no longer said AT RISK. That breaks promise 39.

**Cause.** All generations of a server are in one file, and nothing could join two such files. And a server looked for a lost key only at the oldest epoch of the first doubtful stream, where a key from the middle of its list never shows.

**Fix.** No documented step now copies one folder of keys over another. `keygen server --add-keys DIR` gives a folder the keys of both. The note, the log and the runbook name it, and the runbook updates the backup in the same way.

A server searches every stream for an epoch of a lost key. It halves each stretch until both ends have the same key, since a host never returns to an earlier cluster file.

We weighed a file for each generation, named by its key, so that even a plain `cp` would join two folders. But a `keys.json` that links into a vault, or that a store of secrets mounts alone, would then have left keys outside. Folders of earlier releases would have stayed unprotected too.

**Cost.** A server that lacks a key reads two checkpoints for each stretch, once after each start. A plain `cp` can still destroy keys, and `status` then says so.

**Tests.** `TestAServerKnowsThatItLacksAKeyFromTheMiddleOfItsList` in `internal/server`, and `found-server-keys.txtar`.
