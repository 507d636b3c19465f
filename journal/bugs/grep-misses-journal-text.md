# One control character hid a journal message from grep

Fixed.

**Found by** a trial with real programs, as an operator would use them.

**How it showed.** A message with a carriage return, a colour code or one Latin-1 byte was sealed as an array of numbers, as `journalctl` prints it. `grep` found a planted address in one record of four.

**Fix.** All UTF-8 is a string, with escapes. Other values keep their exact bytes, and get a readable copy in `__TEXT`.

**Cost.** An escape takes six bytes and a number at most four. A record that would pass 1 MiB for that is written in the old way, so a message of over 170 kB can still be hidden. To refuse it would lose it.

**Tests.** `TestInputsWithARealJournald/grep` and `TestWhatAnEntrySaysOfEachKindOfValue`.
