# `emit` gave up although the servers had returned

Fixed.

**How it showed.** With all relays hung, `emit` exited with 75 some 14 s after all ten servers were ready again.

**Cause.** After a failed call a host waited 30 to 90 s before the next, and nothing could end that wait.

**Fix.** A host that is about to give up now ends it. A host that has no timeout still waits.

**Cost.** One more call to each server from a host that is about to give up.

**Test.** `TestAHostThatIsAboutToGiveUpFindsServersThatHaveReturned`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
