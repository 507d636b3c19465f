# A local user can keep SIGTERM from ending `emit`

Fixed.

**How it showed.** A RELP client that read its answers slowly did it, and so did a huge hole in a rotated log. No input was read meanwhile.

**Cause.** Nothing enforced the time that inputs have for stopping.

**Fix.** Eight seconds into a stop, the listeners close all their connections and wait for nothing more. Time in which the emitter saves nothing does not count, since `--timeout` is for that. A follower has a bound of its own for its last reading.

**Cost.** A RELP or HTTP client that has not had its answers by then sends those entries again. A syslog message that was read and is still waiting for the host's allowance is refused, and counted.

**Test.** `TestARELPClientCannotPutOffTheStop` and `TestAHoleInARotatedLogCannotPutOffTheStop`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
