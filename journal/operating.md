# What an operator touches

**Part.** Keeping.

**Subject.** What an operator touches.

## The authority's register

A life must never be given to two sets of keys, or two honest hosts look like one host that has forked. So the authority
has to remember what it has signed, and has to have that on disk before anyone sees the signature.

The register is one file of JSON lines that is replaced whole. Appending was considered and not built: it needs a rule for
a torn last line, and that rule would also accept a register that has lost its end. Replacing costs a rewrite of the file
for each call, which is why `enroll` takes any number of requests at once. `BenchmarkEnrollFleet` enrolls 40,000 in 0.40 s
(32 cores, nearly idle, mean of two). A script that calls `enroll` once for each of 40,000 hosts would be quadratic; the
guide pipes them into one call.

The register keeps no signatures. Ed25519 is deterministic, so the same request signs to the same bytes, and repeating a
call after a crash is the whole recovery procedure. That same repetition hid a bug: see "A version given out twice" in
[early-bugs.md](early-bugs.md).

An authority restored from an old backup will give out a life or a version again. The guide backs the folder up after every
use, and [lives.md](lives.md) says what happens to such a life.

## The two margins

`status` and the alert rules count the same two things. Writes: servers past `starting` whose disk is not full, less
seven. Saved: servers that are `ready` and not full, less three liars, less the four that a rebuild needs. A server that is
catching up counts for the first and not for the second, since it may lack exactly the share that is needed.

The second was at first "less four", with a remark that liars count among the losses. That was wrong for an operator: a healthy
cluster said that six more could be lost, although nobody can see a liar, and only three are to spare if there are three. For
writes the liars are not taken off. A healthy cluster would then always show a margin of zero, and a liar that stops writes
shows at once and destroys nothing.

The second margin has a known blind spot, found by trying it: a server that was re-keyed without its old keys cannot be
refilled with the past (R15), yet becomes `ready`. It warns at every start, but no status field carries that.

`status` waits one timeout (2 s) for all ten at once. It believes that its identity is refused only when four servers say
so in the same words, because three liars could otherwise blind the operator with an error.

## Documents that are run

The guide and the runbooks are followed by a test that reads their `sh` blocks, and not by a copy of their commands, so they
cannot drift. It replaces paths and host names, and starts each unit's own `ExecStart`. It does not boot systemd, so the
units' sandboxes have never been applied to a running server. In their place: `systemd-analyze security` scores the
server 1.5 and the emitter 1.6 (of 10; lower is tighter), and under `strace` a server and an emitter that saved two million
entries made 56 different system calls, all inside the units' filter, and mapped nothing executable. That run did not
include the journal input, which starts `journalctl`.

A full disk is tested on a real one: a small tmpfs in a mount namespace of the test's own, reached through
`/proc/PID/root`. Not every machine allows that, so it is among the integration tests.
