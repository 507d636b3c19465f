# The inputs' defaults that only a caveat guards

**Part.** Saving.

**Subject.** Why the sockets are open to local users, and what each lossy input can be made to say.

**Status.** Stands.

A review of the manual listed defaults that rest on a warning. These stay, for these reasons.

| Default | Why it is safe |
|---|---|
| Every local user may write to a socket in the service's folder. | No socket is there until the operator configures one. Each entry is sealed with the user that the kernel gives, so nobody can pass for another, and a flood holds back only its own input. The same users can already write to the journal and to `/dev/log`. With a closed folder, a daemon that drops its privileges would fail to log, and that leaves no trace at all. |
| rsyslog discards messages once 1,000 are waiting. | That is rsyslog's default, which the emitter cannot see or set. The guide's action replaces it, and tests run that very text. [What is left](bugs/rsyslog-discards-in-a-burst.md) cannot be known. |
| Datagrams beyond an undeclared rate are dropped in an outage. | Each is counted and sealed as refused, so `search` exits with 5. A higher default would let one socket delay every other input. |
| A line that is wiped between two looks leaves no finding. | [No reader of a file can tell.](scope-of-files.md) Each report states the gaps, and [a start needs a proof](continuity.md). |
| An equal request without a key counts as a retry. | Only after a client has waited and got no 200. [Nothing that was confirmed is lost.](repeated-requests.md#without-a-key) |
