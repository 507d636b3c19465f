# A hundred thieves left an honest host no room to wait for agreement

Fixed.

**How it showed.** Beside a hundred stolen hosts with batches of 2 MiB, a server of 512 MiB put off an honest host's batch of 300 bytes. That happened in one run of CI, on a busy machine. Nothing was lost, since an emitter offers again.

**Cause.** A life could take an eighth of the free room, which was meant to leave some for everyone. But its first offer could take all that was free, and offers that were entered side by side saw the same free room.
The room was 32 MiB, and so 64 of those shares. Even without that, a hundred eighths in turn leave only bytes.

**Fix.** An eighth of the room is reserved for the first 8 KiB of each life, and is counted by itself. So no size of a thief's offers, and no race between them, takes more of it.

**What followed.** The reserve covered neither larger batches nor very many thieves. It has given way to [a rule that does](thieves-put-off-larger-batches.md).

**Tests.** `TestAQuietHostHasRoomToWaitOnceThievesHaveTakenAllThatTheyCan`, `TestLargeBatchesAtTheDefaultAllowanceGetNoHonestHostRefused`.

**Found by** the second of those tests.
