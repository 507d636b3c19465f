# Datagrams vanished uncounted while a slow client held up a stop

Fixed.

**How it showed.** SIGTERM came during a slow upload, or while a RELP answer waited out an outage. Up to 391 datagrams from before the recorded stop were missing, and a window of that time was `intact` with no finding.

**Cause.** The sockets were shut at the signal, and their drops were counted for the last time then. The stop was dated when the slowest input had ended, up to nine seconds later.

**Fix.** Datagrams are read until all other inputs have ended. A port for syslog over TCP is still closed at the signal, since its own senders need time to finish.
It gets an `unreadable` note if the others outlast it by more than a second and a half, which is what a usual stop may take. Its senders see their connections refused meanwhile.

To count the drops once more before the stop would have been honest too, but would have lost datagrams that can be saved.

**Test.** `TestTheEndOfAnInputLosesNothingUnseen`, in its case `slow-client`.

**Found by** an independent tester.
