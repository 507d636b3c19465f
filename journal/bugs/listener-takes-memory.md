# A local user can make `emit` hold hundreds of MiB for each listener

Fixed.

**How it showed.** With a large unfinished message on each of 256 connections, `emit` held 335 MiB. Small zipped OTLP posts took 300.

**Cause.** Each connection's buffer could grow to hold the largest entry, and beyond. An OTLP request in JSON was copied twice at each of its levels.

**Fix.** At most 24 connections of a listener have a buffer of over 64 KiB, and two requests a body of over 1 MiB. The others are not read meanwhile, which is sealed if it lasts. OTLP/JSON is cut in place.

With the worst that we found for each listener, all of `emit` then took 77 MiB for unfinished RELP messages, 130 for unread RELP answers, 105 for unfinished posts, and 177 for OTLP posts that grow to the limit of 64 MiB.

**Cost.** Whoever holds those places delays other senders' large messages, and what follows them on their connections. It took 256 connections, or eight posts, to do that before.

**Test.** `TestUnfinishedMessagesCannotTakeHundredsOfMiB`, and the cases `large` and `unpacking` of `TestNetworkInputs`.

**Found by** someone whom this entry did not record when it was written.
