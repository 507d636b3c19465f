# A search of a stopped host exited with 0, unless another host was running

Fixed.

**Found by** an independent tester.

**How it showed.** An emitter was stopped, and a line was logged. 85 s later `search --hosts web-1 --since T`, with T after the stop, was `intact` with no hit. Beside a running host, the same host was `open`.

**Cause.** If no host runs, the search chooses no end for its window. A rebuild without an end has no edge to prove, so a clean stop was a blind spot with exit code 0.

**Fix.** In a window with only a beginning, a host is `open` if it was stopped before the window, or has been stopped for over 90 s.

**Cost.** A search with `--since` alone of hosts that were shut down for good exits with 5. Give `--until`, or no window.

**Wrong guesses.** The tester proposed to give every stopped host the present as its end. Then `emit < file` and a search just after it would be `open` too, although the guide gives a last stop 90 s before it is a blind spot.

**Tests.** `TestAHostThatStaysStoppedIsOpenEvenIfItIsSearchedAlone` and `TestAHostThatWasStoppedInsideAWindowWithoutEndIsNotCovered`.
