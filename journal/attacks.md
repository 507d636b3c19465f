# Playing the intruder

**Part.** Doubting.

**Subject.** Playing the intruder.

The promises are about liars who hold real keys. A test that flips a bit shows that a checksum works; it does not show that
a rebuild survives servers whose shares, headers, outlines and signed statements all agree with each other and are false.

## How a server lies

A hostile server is the real one behind a front (`internal/lab/hostile`). The front reads an epoch from the real server, lets
a story rewrite it, and derives every kind of answer from the result. Only this design was built. It keeps the disk true, so
a server can be hostile for a while and honest afterwards, and its answers cannot contradict each other by accident.

Colluders do not talk about what to say: every forgery is a function of the true data, with a constant nonce and a constant
forgers' key. They share only their keys, through a folder, and tell each other the truth. With four they recover the epoch
secret, decrypt, change entries, make good tags and encode again. Three cannot, but the code is linear: adding one codeword
to their shares flips a chosen bit of the plaintext, and their shares still agree.

What went wrong on the way:

- **Ack-and-drop was too slow to be a liar.** It waited for its group's signature before reading on, and TLS hands over 16 kB
  at a time: 8,700 offers/s on a connection. Reading on meanwhile gives 263,000-289,000 (`BenchmarkDiscard`, 1 kB shares,
  three runs on a busy machine). The real server behind it would also have repaired what the front dropped, so it gets no peers.
- **"Replayed" receipts saved entries.** The test blamed the emitter, but the liar was replaying a true receipt that it had
  held back. A withheld receipt is still good.
- **Ten "mixed" liars gave "incomplete"**, rightly: three of them stalled, and could still have had the true shares. Only a
  ring of up to three stalls now.
- **One cluster a test did not fit.** Some thirty at once, with the race detector, took 16 GB and 15,600 files, and dials timed
  out. Stories are now told to one caller, so most tests share two clusters: 98 s and 9 processor-minutes with the race
  detector on a busy machine.

## What the attacks found

The expected verdicts were written from the rules, before the rebuild existed. On their first run all but five of some 300
cases agreed. Three were fixed in the rebuild: a life that all ten hid was not missed, a clock that ran backwards by less than
a second went unreported, and a gap was also called a crash.
In two the rebuild's answer was better than ours, and we took it: when seven or more serve a signed last
batch that does not open it is "altered", not an open end, since three liars cannot do that; and when four sign that an epoch
follows a stop, the stream is "open".

So the attacks that everyone had thought of found little. The serious ones came from reading the code for places where a
claim is used before it is proven, or where a bound holds for one connection and there are many ([early-bugs.md](early-bugs.md)):

| Attack | Result before the fix |
|---|---|
| A thief's checkpoint is listed, and another served, just before a time window | false entries, called intact |
| Three liars list phantom epochs; one names a life 0 | a whole stream called incomplete, or open |
| Unfinished frames, or endless shares, on 40 questions at once | 1,820 MiB in a rebuild, 3,185 MiB in repair |
| A liar claims a rival and stalls; liars are the first to answer a survey | a server still behind after 40 s, with 13 batches to fetch |
| An endless list of ghosts | a server had not stopped after a minute |

Of three ways to the first that looked as if they should work, only this one did. All three
stay in `TestReusedNumbersInALaterWindow`.

## What liars can still do

- **Cost processor time.** With three `garbage` servers listing ghosts without end, an idle honest server used 46% of a core
  and 350 MB, against 1% and 48 MB beside three that only invent. Repair now rests after 1,024 fruitless tries, which caps
  those at 120 a second for each liar. It was 61% without that, but both are single runs on a machine at load 300, so the gain
  is not shown. Asking a claimant for a signed header before troubling the other peers would end it; that is not built.
- **Make a server ready too early, with help.** "Ready" needs six peers level. If three liars deny a batch and honest
  holders time out as well, repair counts as failed and the server says ready while it goes on retrying. That is how we read one run, on
  an overloaded machine, in which ready servers lacked batches. That is more than three faults, but whoever replaces disks in turn should also wait for
  all ten to be reachable.
