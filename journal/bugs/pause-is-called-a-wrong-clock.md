# A paused machine was said to have a wrong clock

Fixed.

**Found by** an independent tester.

**How it showed.** An emitter started while four servers were down, and its machine was paused for 20 seconds. Its clock was always right. The rebuild said that "its times are wrong before or after". The pause was emulated: all clocks gained 20 seconds on the uptime.

**Cause.** [The finding for a clock that is put ahead](near-clock-error-is-no-finding.md) took "no pause is proven" for "there was no pause". Before a run's first save none can be proven. A slow save after the pause had the same effect.

**Fix.** The invariant is that a finding says that times are wrong only if saves rule out a pause. Otherwise it has the cause `maybe-paused`, and it and the verdict's line name both explanations, in both verifiers. A fleet's last line at first still said "looks wrong", as an independent tester saw. It now counts such hosts apart, which `TestARoundCallsNoPausedHostsClockWrong` shows. [A host with many pauses](often-paused-host-counts-as-wrong.md) has its own entry.

**What was not chosen.** The finding could be dropped. But a clock that starts 20 seconds behind and is put right before the first save seals the very same notes, and its first times are false.

**Tests.** `TestAPauseThatNoSaveShowsIsNotCalledAWrongClock`, and two cases of `TestBundlesWithLaterNotes`.
