# Playing the intruder

**Part.** Doubting.

**Subject.** Playing the intruder.

**Status.** Stands.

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

## Histories that cannot be told apart

[The limits](../docs/limits.md#what-cannot-be-told-apart) have those that users are most likely to meet.

In each case, whoever has to choose sees the same in two histories, and so acts the same in both. Each link leads to the argument and its test.

| The histories | So |
|---|---|
| A restored authority began no life after its backup, or one that it cannot recall. | It [can give a number out again](bugs/life-number-given-out-again.md). |
| A late branch revoked a host before its current life, or because of it. | A join [revokes that life](bugs/join-revokes-a-current-life.md), and says so first. |
| Four servers hear no peer because the others are destroyed, or are out of reach with a revocation. | They [obey the grant](bugs/missed-revocation.md). |
| A server that starts alone was off for a moment, or for long with its clock set back. | It [obeys a grant](bugs/ended-grant-and-clocks-set-back.md) for as long as that had left. |
| A server's machine was restarted, or an image with holes was written over its disk. | It checks samples before it is ready. Other damage is found by a read, or by the scrub within 30 days (`TestAnImageWithHolesOnTheSameDeviceIsNotVouchedFor`, `TestTheScrubFindsRotUnasked`). |
| An epoch is dated after a grant's end because two clocks were ahead, or truly. | Its key share takes a grant that ends later (`TestEntriesOutsideAGrantAreNoGap`, `TestAGrantCoversNoEpochThatCameAfterItsEnd`). |
| A batch that liars claim and withhold was never saved, or its honest holders are away. | A server that lacks it [stays unsettled](bugs/liars-keep-servers-unsettled.md). |
| A batch on three servers was never saved, or was also on a fourth that is down and on three liars. | Likewise, until the fourth answers (`TestABatchOnThreeServersIsAtRiskWhileAFourthIsDown`). A rebuild says [`incomplete`](bugs/unsaved-batch-is-incomplete.md), also [while the fourth catches up](bugs/frozen-tail-is-incomplete.md). |
| One server shows a revoked life's signed end because the others have lost it, or because a thief signed it. | A rebuild says [`open`](bugs/signed-ends-can-be-misused.md), and names both histories. |
| An earlier release has cut a life whole that had stopped cleanly, or was killed; under right clocks, or slow ones. | Its later windows are [`open` and `expired`](bugs/search-misses-an-early-cut.md). |
| A hold was never placed, or has reached only servers that lie or have lost their disks. | It [is in force only on seven](bugs/hold-that-no-honest-server-keeps.md), and no command says so before. |
| Thirty hosts that write all that they may are busy, or stolen. | Servers [take all](bugs/default-allowance-is-large.md), and a quiet host's entries first. |
| Relays report a long queue because a link is full, or because most lie. | The server [slows repair](bugs/relays-clocks-slow-repair.md), for 50 s at a stretch and a third of the time at most. |
| A host that would fill a server's disk is busy, or stolen. | The server [stays behind on it](bugs/held-back-life-is-not-repaired.md), and `status` says why. |
| Three servers lack a host's newest batches because all relays leave them out, or only say so. | The host resends, and keeps its relays. Servers that are left out [stay unsettled](bugs/relays-keep-three-servers-unsettled.md). |
| A full relay saves nothing because servers are overloaded, or because it holds thieves' junk. | It [turns away one more large batch](bugs/relay-cannot-tell-a-host-from-thieves.md). |
| Relays welcome a host and save nothing because the servers are out, or because all are hostile. | The host [calls the servers within 66 s](bugs/hung-relays-stop-a-running-host.md). |
| A host falls behind because a server is overloaded, or because all relays are hostile. | It calls the servers once it is six seconds behind, and may add to their load (`TestAHostCannotTellAnOverloadedServerFromHostileRelays`). |
| An emitter is often a little late because its machine is busy, or because an intruder freezes it. | It forgives short freezes (`TestWhichStallsAreSealed`). |
| In an outage an input is honestly busier than its declared rate, or is flooded. | It is held to that rate and 5 MiB, which can still fill the buffer of a host whose link is slower. Refused datagrams are counted (`TestOnlyItsDeclaredRateTellsABusyInputFromAFlood`). |
| An emitter was started in an outage, or [an old clock hides a stop](bugs/stop-hidden-by-an-old-clock.md). | A window that ends between that start and the outage's end stays `open`, with all its entries (`TestARestartIsDatedByTheFirstReceiptsAfterIt`). |
| An emitter stopped or crashed in an outage, or [a fast clock has dated that late](bugs/stop-hidden-by-a-fast-clock.md). | So does one that ends before that, and over 80 s after its last receipts (`TestAStopIsNotHiddenByAClockThatIsAheadBeforeIt`). |
| Entries were refused in the last tenth of a second before a power cut, or never came. | The stream is `open` there, and its count of refusals may be too low (`TestRefusalsOnAFullDiskAreSealedOrTheStreamIsOpen`). |
| An HTTP client repeats an unconfirmed request, or sends an equal new one. | The text is stored and confirmed once (`TestClientsAreConfirmedWithoutCopiesAlthoughSavesAreSlow`). |
| Between two looks a log was only appended to, or a line was also added and cut off. | There is [no finding](bugs/line-cut-off-unseen.md), and the report [states its scope](scope-of-files.md). |
| A machine was restarted once, or also had a boot without the emitter and with its journal in memory. | There is [no finding](bugs/boot-without-a-record.md) but the stop. |

A start that can write nothing leaves its disk as it found it, so [one that is killed begins anew](bugs/killed-starts.md). By our choice that also holds with under 64 MiB free, which is kept for the cuts.

### With more than three bad servers

In each row a rebuild gets the same answers, and gives the verdict that is true of both. The host's receipts file makes the second a gap or a truncation.

| an honest history | one with more than three bad servers | verdict |
|---|---|---|
| A host sends batches 1 to 3, a relay drops batch 2, and the host dies. | All three are saved. The host dies within one linger, before it seals a header that says so, and the servers lose batch 2. | `open`, with the numbers of batch 2 |
| A host stops cleanly, and three servers are slow or down. | It runs again and saves more. Seven servers lose that, and the three that hold it are slow or down. | `intact`, with a caveat |
| Four servers, among them the holders of a batch, are down. | Four liars have dropped it, and stay silent. | `incomplete` |

Such liars can also understate what they hold, and so have a loss called *unavailable* (R35). Their silence would get them as much.
