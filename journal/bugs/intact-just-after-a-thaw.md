# A running host can be `intact` for a moment after a freeze

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A freeze is sealed as a stop. A rebuild that comes before the next epoch is saved calls the host `intact` and stopped, although it runs again. It has all that was confirmed before it began.

**Breaks.** 19.

**Shown by.** The scenario `frozen` of `make promises`. It has no marked test yet.

**How it showed.** With seed 95213, at e34ad817, a host was frozen for 35 s. A `rebuild --all` began 0.6 s before the thaw, and took 2.9 s. It said that the host had stopped at the time of the freeze.

**Cause.** R25 seals the stop before the next epoch, and nothing tells it from a last one. The judge has long allowed that moment, but only if the host saves nothing more until the command ends. Here it did.

**Found by** the promise check.
