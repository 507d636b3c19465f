# Each command and input, timed

**Part.** Doubting.

**Subject.** The slowest of what users call, and what was done about it.

**Status.** Record.

## The problem

Each command had been timed when it was built, in a way of its own. `scripts/time-commands` now times them together, and checks their answers. We ran it at 12ec4e76, on a machine whose load was 100 to 340, so only processor time says much.
The lines were drawn from public samples of Apache's, nginx's, sshd's and auditd's logs. These are single runs.

| | µs for a line |
|---|---|
| `emit` from a pipe, a file, syslog and HTTP; the Go package | 6.0, 7.4, 6.6, 7.8; 5.2 |
| `emit` from OTLP in JSON | 18 |
| `emit` from a journal | **26** |
| `rebuild`; with JSON and evidence | 4.1; 5.2 |
| `search` for one indicator, for 5,000, and for an expression with a rare text | 3.7, 3.2, 3.5 |
| `search -E -i` for one that many of the lines match | **11** |
| `verify` in Go, and in Python | 2.3, 21 |

With ten lines each input took 0.14 to 0.30 s from its start to its end, so none has a fixed wait. An exhibit of ten lines took 2.2 processor seconds.

| 40,000 hosts of two entries each | Processor seconds |
|---|---|
| `search`, `audit`, `hosts` | 92, 74, 21 |
| `watch --once`, `status` | 1.0, 0.04 |
| `enroll`, `grant`, `revoke`, `hold`, `delegate`, `publish`, `expire sign` | at most 0.6 |
| `expire ask` | 1.7, in 11 s |
| The registrar enrolls 100 hosts, and retires 100 | 0.3, 0.9 |

A host costs `search` about 2 ms, among 1,000 hosts as among 40,000. Signatures are 38% of that, and the rest of the profile is flat.

## Expressions that require no text

The worst gap was an expression for a hash or a token. It has no text for the prefilter, so Go's `regexp` read every entry, at two to four times the cost of proving it.
But such an expression requires so many bytes in a row from one set, and a look at every few dozen bytes rules that out. This is the matcher alone, on the same samples, with the same hits before and after:

| µs for a line | Before | After |
|---|---|---|
| `[0-9]{40}` | 7.0 | 0.03 |
| `\b[a-f0-9]{64}\b` | 8.4 | 0.02 |
| `[A-Za-z0-9+/]{100,}={0,2}` | 15.0 | 0.02 |
| `AKIA[0-9A-Z]{16}` | 0.9 | 0.05 |
| `([0-9]{1,3}\.){3}66\b` | 3.7 | 3.1 |
| `(?i)(password\|session) .*(root\|admin)`, which has no such row, and so shows the noise | 9.2 | 7.0 |

An expression whose text is common stays dear. A deterministic automaton would mend that too. We did not write one, since a search's proof that nothing matched would rest on it.

## The journal

A fifth of the emitter's time went to the runtime's list of what is allocated inside `secret.Do`. The key of an uploading machine was formatted in there, and each missing number made an error. Neither allocates there now.
For 100,000 uploaded records, three alternating runs took 3.24, 3.34 and 3.11 processor seconds before, and 2.70, 2.52 and 3.03 after. A machine's own journal never formatted that key, and gains less.

## A rebuild's cost, again

`rebuild --all` and `search` should prove 1.7 times as much for each processor second as at e74b3cf8. We tried what is cheap to try, on a search of about a million entries of 60 hosts. These are processor seconds, in five alternating runs.

| | User | Kernel | MiB |
|---|---|---|---|
| As it is | 3.12 to 3.61 | 0.48 to 1.05 | 681 to 759 |
| Collecting only at the limit (`GOGC=off`) | 2.88 to 3.27 | 0.47 to 0.67 | 737 to 788 |
| Four hosts at a time | 2.78 to 3.27 | 0.30 to 0.40 | 311 to 354 |
| Four threads | 3.03 to 3.37 | 0.42 to 0.65 | 639 to 691 |
| Without huge pages and the ballast | 3.29 to 3.79 | 0.80 to 1.32 | 655 to 706 |

**None was kept, and the target stays missed.** The collector's pace gives about a tenth here. But it takes memory from a bound of 1 GiB, and we expect a long run to collect at its limit anyway.
Fewer hosts at a time give a fifth, partly in fresh pages that a long run pays for only once. It takes many hosts to hide a distant or a lagging server.
SHA-256 is 31% of a rebuild, the kernel's calls 11%, copies 8% and making each batch's cipher 7%. [What is left](rebuild-in-lanes.md#what-is-left) needs a new kind of fetch, or cryptography of our own.
