# 256 HTTP clients that kept their connections shut out the next

Fixed.

**How it showed.** Each posted a line every five seconds. One more client got no answer in 75 s.

**Cause.** A listener has 256 connections, and gave one back only after a minute without a request.

**Fix.** While a client waits, each answer has `Connection: close`. Closing idle connections at once would be quicker, but could cut off a request that is just being sent. So a newcomer still waits up to that minute if all 256 are silent.

**Cost.** Beyond 256 clients, some have to connect again.

**Test.** `TestClientsThatLeaveOrStay`.

**Found by** an independent tester.
