# `make promises` failed for anyone but root

Fixed.

**How it showed.** The scenario `power-cuts` needs root and loop devices. Without them it ended as a failure of the harness, and so did every full run.

**Cause.** A machine that cannot give a scenario its disks was not told apart from a harness that breaks.

**Fix.** Such a scenario is left out, and the last lines say which and why. The exit code is still 2 if it was asked for by name.

**Cost.** A full run can exit with 0 without having cut any power.

**Test.** None in CI, which does not run the promise check. It was tried by hand, as root and as another user.

**Found by** a tester who attacked the scenario `power-cuts`.
