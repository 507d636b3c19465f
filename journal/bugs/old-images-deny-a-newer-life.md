# Seven old images hide a registrar's life that three new ones hold

Fixed.

**How it showed.** Seven images were old and three new. The new ones held a later host and a second life, both enrolled by a registrar. `hosts` left both out, and `search` and `rebuild` said `intact`, all with exit code 0.

**Cause.** Seven servers that deny a registrar's life show that it was never saved (R51), since a running server has caught up. Seven images may simply be older than it.

**Fix.** A denial by images proves nothing. The life is still not admitted, but the answer is `incomplete`, and a warning names the life and the images that hold it.

**Cost.** A forged image together with a stolen registrar's key now withholds a verdict, until that image is left out. So does a life whose first epoch had reached under four servers when they stopped. The images cannot tell these from seven old ones.

**What was not chosen.** Counting a denial by images that end later than the life began. A thief chooses the life's dates, and a forged image its own end, so the same attack remained, with one more clock to reason about.

**Test.** `TestOldImagesDoNotDenyARegistrarsLaterLife` in `test/operator`.

**Found by** an independent tester.
