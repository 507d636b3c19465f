# A round takes an honest server that is catching up for a long-winded liar

Fixed.

**How it showed.** With three servers down and one catching up, 1,024 of 8,000 hosts were `incomplete`, although seven servers answered promptly all the time.

**Cause.** Each job asks a server that is not ready for its statement again and again. Every repetition counted towards the bytes that a server may send beyond the others, and then it was no longer asked.

**Fix.** The first 4 KiB of a repeated statement are not counted. The rest of the answer still is, so a liar cannot use a repetition to fill the link.

**Cost.** A liar that says that it is catching up can send 4 KiB for each question that the rebuild chooses to repeat.

**Test.** `TestAServerThatIsCatchingUpCountsThroughoutARun` in `internal/investigate/gather`, under the build tag `slow`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
