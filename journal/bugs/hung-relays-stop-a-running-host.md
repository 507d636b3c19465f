# With all relays hung, a running host saved nothing for a minute or more

Open.

**Kind.** Writes can stop.

**Effect.** Hostile relays that welcome a host and save nothing hold its entries back for up to 66 s, or for 132 s if they then [save a little](relays-that-save-a-little.md). Nothing is lost.

**What to do.** Drain those relays.

**Breaks.** 40.

**Shown by.** `TestRelaysThatOnlyWelcomeAHostAreGivenUpSoon`.

**Evidence.** Those times are from the model of a host's routes. This page once called the wait a limit, and its test's bound was raised from 12 s to 66. But the wait is a choice, which spares the servers a fleet's calls in an outage.

It is fixed for relays that hang.

**How it showed.** With 40 hung relays and ten ready servers, a host first saved after 6 to 66 s. If four servers then restarted, it saved nothing for another 30 to 90 s. Nothing was lost. That broke promises 40 and 41.

**Cause.** The first direct call was spread over 1.5 s for each relay, with no bound. And every later call waited about as long, whatever had become of the last.

**Fix.** An honest relay welcomes a host even in an outage of the servers. So if no further relay does, the calls are spread over only six seconds. A server that is down, or whose connection has ended,
is called again after about five seconds. The pause grows only with calls that have cost the server a handshake and led nowhere.

The first version also took a save from just before the hang for an answer, so a busy host still waited for 49 s. Only a save during the stall counts now (`TestRelaysThatHangInMidStreamAreGivenUpSoon`).

**What remains.** Relays that welcome a host and then save nothing look just like an outage. The wait is then as long as before, but never over 66 s, and R32 now states it.
`TestRelaysThatOnlyWelcomeAHostAreGivenUpInTheStatedTime` holds the host to that bound.

**What was tried for that.** The calls were spread over six seconds whatever the relays do. In `TestAFleetRecoversFromAServerThatWasTooSlow`, 100 hosts then called the servers 169 times for one outage of 30 s,
where they do 42 times and the test allows 50. So that is not in.

No rule on the host alone can do better. Until it calls the servers, all that it knows has come through the relays, and hostile ones can show it exactly what honest ones do in an outage: a welcome, and the signed words of six servers or of none.
So whatever share of the hosts calls within twelve seconds of such an attack also does so in each outage. Asking relays for words would catch only those that do not bother, and was not built.

Calling one server first was tried in the model of those two tests, and not on real connections. Within six seconds a host asks one random server whether it holds the oldest item, and calls all ten if it does not.
That catches relays that drop everything: none of 100 hosts then took over 12 s. But 66 still did if the relays passed the item to six servers, and 89 if they passed it to all ten and kept the receipts.
One server's answer is then just what it is in an outage of others. The outage of 30 s also cost 123 such questions, besides 46 calls. So that is not in either.

**Two histories.** In the first, forty honest relays welcome their hosts, and the servers save nothing for 30 s. In the second, the servers are well, and forty hostile relays send the very same bytes.
`TestAFleetRecoversFromAServerThatWasTooSlow` lets half of the hosts call in the first, and the marked test wants all to call within 12 s in the second. With today's messages, no host can pass both.

**What is left to try** is a new message, so those histories do not show that no fix is possible. A relay could have to *prove* an outage, by fresh signed words of four servers that they cannot save in good time.
Three liars cannot give those, and if under four servers are up, calls cost little. But a relay whose link is full gets such words late, and the whole fleet would then call at the worst moment. That has to be measured with a fleet, and was not built.
Or a call could be made so cheap that the servers can take a whole fleet's at once.

**Cost.** If all relays are away for over six seconds, a whole fleet calls the servers within six more. After an outage, the hosts that are direct call a returning server within about seven seconds.
Neither has been measured with 40,000 hosts.

**Test.** `TestARunningHostSavesSoonWhileAllRelaysHang`, `TestARunningHostFindsServersThatHaveReturnedWhileAllRelaysHang`, `TestTheServersAreCalledWithinTheStatedTime` and
`TestAHostOfAFleetCallsAServerThatIsDownEveryFewSeconds`.

[Relays that save a little](relays-that-save-a-little.md) hold a host for longer, and nothing shows that they must.

**Found by** someone whom this entry did not record when it was written.
