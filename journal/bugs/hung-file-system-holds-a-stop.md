# A file system that hung kept `emit` from stopping

Fixed.

**How it showed.** The file system of a followed log hung, and `emit` did not end on SIGTERM. After 50 s it was still sealing notes, and its stream had no end.

**Cause.** A stop waited for every input, and a call to such a file system cannot be ended. `--timeout` did not apply, since the notes of the delay were being saved.

**Fix.** A stop leaves a file, a journal or standard input behind once it has neither shown life nor waited for the emitter for fifteen looks. The time is sealed as `unreadable`, the stream is stopped cleanly, and `emit` exits 1 and names the input. The next start goes on from the last entry's position.

**Cost.** That position is not the exact one of a clean stop. A hang of the spool's own disk still holds the stop up. And the kernel can keep a process that has exited: with a FUSE server that was paused, the stream was stopped and saved, and one thread then waited in the kernel until the server went on.

**Test.** `TestAStopLeavesAnInputThatIsStuckBehind`.

**Found by** the developer of [the fix for stuck inputs](stuck-input-looks-quiet.md).
