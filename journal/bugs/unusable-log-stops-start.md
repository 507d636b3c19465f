# One unusable log kept the emitter from starting

Fixed.

**How it showed.** After `ln -sf /dev/null app.log`, every start exited with 1, so no other input was read either.

**Cause.** The follower refused anything but a regular file when it was made, and any input's error ends the start.

**Fix.** That check is gone. The follower makes it at each opening anyway, warns, and seals an `unreadable` note.

**Cost.** `--follow` with a pipe or a folder is now a warning and a finding, and no longer an error at the start. A port that is taken still ends the start.

**Test.** `TestOneUnusableLogDoesNotKeepTheOtherInputsFromStarting`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
