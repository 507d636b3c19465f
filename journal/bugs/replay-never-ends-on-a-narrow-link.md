# On a narrow link a relay sent the same backlog again and again

Fixed.

**Found by** an independent tester.

**How it showed.** Two relays shared 600 kB a second, and had 12 MB for a server. After 111 s they had sent 42 MB and still held all 12, and live saves waited behind that.

**Cause.** The server allowed 5 s for the rest of a portion of 4 MiB once it had asked for all of it, and so hung up while bytes were arriving. The relay then began its file again. Its own five minutes were for a whole portion too.

**Fix.** Each piece is due after those before it, at 4 KiB a second, and the relay's patience begins anew with each pull. The same backlog now goes in 32 s, with 13 MB sent for 11, and no replay ends early.

**Cost.** A relay that trickles can keep the memory for one portion for 17 minutes. No repair waits for that.

**Test.** `TestABacklogGoesOnceThroughANarrowLink` in `internal/relay/backlog`.
