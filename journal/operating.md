# What an operator touches

**Part.** Keeping.

**Subject.** What an operator touches.

**Status.** Stands.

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

## R28 and R40 in detail

[The protocol](../docs/protocol/keeping.md) has the rules and their reasons. These are the details that it leaves out.

The steady time follows the clock, but advances by between 99% and 200% of the uptime, so setting clocks back revives no grant. It begins once six peers confirm the clock.
A server writes it to `steady-time` in its data folder each minute, and asks for its peers' then and with their cluster files.

A grant covers no epoch that was both received after its end and claims a time after it. One date alone may be from a clock that was ahead. In a salvage, the claim decides.
A server says when that is why it gives no key share, and a rebuild then calls the epoch *unavailable*, not lost.

After a start, a pause, or 3 s without hearing six peers, a server first asks for their cluster files, which may have a revocation. It waits for 3 s at most, because any four must be able to rebuild. A pause in that time makes it ask again, twice at most for one key share.
So `publish` fails at its timeout if some servers would still open a key share, and names them. A revoked host loses its connections. Other hosts that those carried connect again, and lose nothing.

`grant --since` signs a time three minutes early, for a window's edge. A window that needs an earlier epoch is `incomplete`. Such a grant opens no spool. Release e74b3cf8 refuses both kinds.
