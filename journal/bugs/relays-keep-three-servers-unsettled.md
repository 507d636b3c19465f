# Relays that deliver to seven servers keep the others unsettled under load

Open.

**Kind.** Servers, repair and rebuilds can stall.

**Effect.** With three liars, relays that deliver to only seven servers can keep the others unsettled for as long as the load lasts. Nothing is lost, and the low margin is true.

**Breaks.** 42.

**Shown by.** `TestRelaysThatDeliverToSevenCannotKeepTheOthersUnsettled`.

**Found by** the promise check, in `liars`. It was seen once, on a starved machine, and was long listed as a stall without a cause.

**How it shows.** Three servers lie, and all relays deliver only to those and four others. While the hosts write, there is hardly a moment at which all honest servers count no stream as unsettled.
They are ready, and nothing is lost. They settle once the load ends or the relays are honest. But the margin stays low, and a wait for it can fail. That breaks promise 42, as the check reads it.

The scenario was played twice on four crowded cores with three such relays, and the status was read each second for 90 s. With seed 1, one look in 84 had all seven settled. Servers 7 to 9 were
up to about 2,000 entries behind, in up to five streams. That number rose and fell, and did not grow. With seed 2, which draws other liars, all 72 looks had. So `liars` can fail by chance whenever it draws such relays.

**Cause.** Repair does not stall. Three servers get each batch only by repair or resending, and by then newer ones have been saved without them. `status` counts every stream of which a server
may lack something saved (R24), and they really do. Liars seem to draw that out, which has not been traced. Without liars, and with half the hosts, the one run of a like test passed.

**No fix was built.** The answer is true: what those three lack is on only four honest servers, and one new disk would lose it. A server could instead name the latest time before which it holds all saves,
and a wait could end once that is later than its own start. That takes a memory of earlier lists, where readiness is now only a comparison, and a mistake there would give a false margin.

**What to do.** Replace the relays and the liars, before any other disk.

**Test.** `TestRelaysThatDeliverToSevenCannotKeepTheOthersUnsettled` in `test`, expected to fail. It also demands, without that mark, that all seven settle after the load.

**In detail.** With three liars, relays that deliver to only seven servers can keep the others unsettled for as long as the load lasts. Those are ready, and nothing is lost. But they always lack the newest batches, so the margin stays low. [More](relays-keep-three-servers-unsettled.md). (`TestRelaysThatDeliverToSevenCannotKeepTheOthersUnsettled`)
