# Honest relays hung up on a host that was saving its backlog

Fixed.

**How it showed.** The 4,000 batches of an outage were sent 44,000 times. Three liars made that worse with long refusals. A relay that was full got the whole window again after each rest.

**Cause.** A host could have 3,200 offers open, and a relay hangs up when 1 MiB of answers is unread. The next relay got the whole window. A relay also passed on every refusal, which the host reads only slowly.

**Fix.** A host has at most 128 offers open at a relay, whose answers fit. If it is behind, it has only as many as the relay has earned by saving, and an offer that is given up takes back the rest.
A relay passes on at most 32 KiB a second of each server's refusals. Those batches are now sent about 5,500 times.

**Cost.** One host saves at most 128 batches in each round trip by a relay. A server's proof of a rival or a cut may reach a host only with a later refusal.

**Test.** `TestARelayDoesNotHangUpOnAHostThatIsSavingItsBacklog`, `TestThreeLiarsCannotMakeHonestRelaysHangUpOnAHost` and `TestAHostDoesNotSendItsBacklogAgainAndAgainToARelayThatIsFull`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
