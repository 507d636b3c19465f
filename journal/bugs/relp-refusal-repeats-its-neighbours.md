# An oversize RELP message doubled those after it

Limit.

**How it showed.** With `maxMessageSize` over 1 MiB, five large messages made 1,322 of 30,000 others come twice, with no finding.

**Cause.** rsyslog hangs up when it reads a 500, and sends everything after that message again. The emitter had gone on taking those.

**Fix.** After a session's first 500, the emitter takes nothing more until the client has had two seconds to hang up. If it does, the rest is left for it to send again.
Only a reset counts as hanging up. At first any close did, and an independent tester found that a client which closes only its sending side then lost the rest.

**What is left.** rsyslog reads answers only while it sends. If it falls quiet before the 500 comes, it hangs up at its next message, and repeats those that it had sent after the large one. That has a `dropped` note.
Until then it looks like a client that has read the 500 and waits for its other answers. If the emitter hung up first, a quiet rsyslog would keep those messages until its next, and lose them if it ended. Answering 200 would confirm what is not saved, and answers may not change their order.

**Weighed later, and not built.** To store the first MiB and answer 200 would end the repeats. But it would confirm a message of which the rest is lost, against promise 1, and an intruder could push his text past the cut.
To pass over a new session's first messages if they equal the old one's last would lose those of a client that truly logs them again. The repeats have their finding, so they stay.

**Cost.** A client that stays is held up for two seconds, once in each session.

**Test.** `TestClientsThatLeaveOrStay`.

**Found by** an independent tester, with rsyslog.
