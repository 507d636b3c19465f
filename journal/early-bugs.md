# Bugs that tests and attacks have found

**Part.** Doubting.

**Subject.** Every bug that was found, and how.

**Status.** Record.

By area, and within each roughly in the order in which they were found. The tests that are named for floors, and for the times
that dated them, went when [cuts](cuts.md) took their place.

## The authority, keys and formats

### A version given out twice

Found by failing each step of an amendment in turn, repeating the command, and then cutting the power. If the authority
died between renaming the new cluster file and syncing its folder, the repeated command saw nothing to change and reported
success without a sync. After the power cut the old file was back, and the next amendment signed a second version 2. Every
operation now syncs the folder before it reads it. (`TestNoCrashGivesAVersionTwice`)

### `init` could empty the register

Found by a test written on rereading `NewCluster`. With the cluster file gone and the register damaged, `init` wrote an empty
register and a new version 1 under the same cluster ID. It now refuses any folder in which either has contents.

### The header key alone could move an earlier batch in time

Found by reading the formats. A header's times were neither in the encryption's associated data nor compared with its
entries' times, so a thief could sign the same ciphertext again with other times, and hide it from a search by time.
Both are checked now; see [two-layers.md](two-layers.md) and the vectors "other times" and "an entry outside its header's times".

### One server could have stopped all writes with its own key

Found by reading. The authority signed any 32 bytes as an unwrap key. HPKE refuses a point of small order, and an
emitter that cannot wrap all ten key shares opens no epoch. The cluster file now refuses such a key.

### Smaller ones in the formats

Found by reading. A statement could list one life several times, which invites counting one server's floor four times:
lives must now rise. With rivals, the quick path of `Outline.Add` could leave spans out of order.

### A cluster file could show one authority and use another

Found by writing the second verifier; `TestAClusterFileCannotShowOneAuthorityAndUseAnother`. `encoding/json` takes a name
in any case, and the last of two. Such names are refused now.

### A returning server voted under an old cluster file

Found by `status.txtar`: a server that had been down during `publish` reported `ready` with the old version. It had already
been sent the new one, but adopted it only at its next heartbeat, so for up to 250 ms it acknowledged revoked hosts. It now
adopts the file before it leaves `starting`. For what it serves while it is starting, see the next entry.

### A server that had missed a revocation gave its key share at once

Known from the threat model: with three liars, a revoked investigator only had to be first at a server that was starting.
Waiting for six peers would close that, and would break "any four can rebuild". Key shares now wait for the peers during a
server's first 3 s. A server that is cut off from them is still exposed. (`TestAServerThatMissedARevocationAsksItsPeersFirst`)

### An unsigned cluster file cost a gigabyte to refuse

Found by attack. The signature covered the values, so a file was parsed before it could be checked, and 4 MiB of empty
servers allocated 1.1 GiB. Any server or host could send one, again and again. The file is now signed as bytes behind a fixed
header; see [cluster-file.md](cluster-file.md). (`TestAFileThatTheAuthorityHasNotSignedIsNotParsed`)

### An ended grant read what was written after its end

Found by attack. A grant was checked when a question came. The investigator asked for a whole stream just in time, read the
answer slowly, and got the key shares of epochs that were opened long afterwards. It is now checked at each key share. It also
covers no epoch that came after its end, which matters when a server's clock is set back.
(`TestAGrantThatEndsDuringAFetchOpensNothingMore`, `TestAGrantCoversNoEpochThatCameAfterItsEnd`)

### A server that woke from a pause honoured a revoked grant

Found by attack. Only a start made key shares wait for the peers. Three paused servers each answered a question that had been left
in their sockets, and with one liar that made four. Whoever runs first after a pause now notices it, and the peers are asked
again. `publish` gave up on a server that was down at the first refusal, and now keeps trying.
(`TestAServerThatWakesFromAPauseHearsOfARevocationFirst`, `TestAServerThatWakesAloneDoesNotWaitForEver`)

### A revoked host kept the connections on which it carried others

Found by attack. Each offer was checked against its own host's enrollment, and the connection's own key never again. The same held
for an enrollment that had ended. (`TestARevokedHostThatCarriesOthersLosesItsConnections`,
`TestAHostWhoseEnrollmentHasEndedCarriesNoOthers`; `TestARevokedHostStopsAlone` shows that the carried hosts lose nothing)

### A typo could order 81 days deleted

Found by attack. `retain 9` signed at once, and so did a hold on a misspelt host, which kept nothing. `retain`, `hold` and
`release` now show their effect and ask. A hold that matches no enrolled host is refused even with `--yes`. (`authority.txtar`)

### `status` exited with 0 while writes were stopped

Found by attack. It also said that six more servers could be lost, where three liars leave three. See
[operating.md](operating.md#the-two-margins). (`status.txtar`, `TestMargins`)

### `publish` said that a revocation was in force when it was not

Found by an independent check. An authority that was restored from an old backup signed a second version 2. The servers ignored it,
and `publish` compared only numbers. A server's status now has its file's hash. A later version no longer counts as success
either, since it may descend from the other file. And `publish` and the servers refuse a higher version that has forgotten a revocation or a purge.
(`restored-authority.txtar`, `TestAHigherVersionDoesNotTakeARevocationBack`)

### A restored authority took back a re-keying, a hold and a purge

Found by an attack. A file with a higher version was taken unless it lacked a revocation or a purge. So a retired key came back into force and
opened new epochs, a retention was shortened unseen, and an investigator with that file heard that a purged stream was intact. A file now
[names all that it replaces](branches.md). (`TestARestoredAuthorityDoesNotTakeARekeyingBack`, `restored-authority.txtar`,
`TestARestoredAuthorityDoesNotHideAPurge`)

### An investigator could edit a purge out of a bundle

Found by the same attack. A bundle that was given an older cluster file, and signed again, verified as intact. Statements now name the
file's digest, and a bundle without that file is refused. (`TestAnInvestigatorCannotEditAPurgeOutOfABundle`)

### A folder stayed locked for a moment after it was released

Found by two tests that failed once each with "in use by another process". The lock was released by closing its descriptor, and a
child that another goroutine was just starting had a copy of that until its exec. That this is what struck those two is inferred. The
lock is now released explicitly. (`TestALockIsReleasedAlthoughAChildHasItsDescriptor`)

### A life's number that was given out twice got receipts for entries that were dropped

Found by restoring the authority after a life was purged. The next host got that number, and the servers signed for 2,000 entries and
hid them. *Cause:* a purge went by the number, and a revocation by the key. *Fix:* a purge closes its number and names its enrollment,
and a server takes one enrollment for a number. See [lives.md](lives.md). (`TestAPurgeClosesItsNumberToEveryEnrollment`,
`TestASecondEnrollmentOfANumberGetsNoReceipt`, `TestAPurgeOfATwinTakesNothingEvenFromAServerThatIsRefilled`)

### `revoke host` missed a life that the authority had forgotten

The order listed the keys that were in the register. It now names the host. (`TestRevokingAHostStopsEachForgottenLifeAndNoLaterOne`)

### A thief's requests made a host's past unreadable

`enroll` signed 4,096 requests that were left in one host's file, and a statement has room for no more lives than that. A known name now
needs `--new-life`, for one life at a time, and no enrollment beyond the bound is signed or read.
(`TestAKnownNameGetsOneNewLifeAndOnlyWhenToldTo`, `TestLivesHaveABound`)

### A restored authority's cuts deleted a host that was on hold

It signed answers from before a hold that it had forgotten, and all ten servers obeyed. A server cannot refuse a cut that its peers may have carried out.
So the file of cuts now names the authority's cluster file, and `expire publish` sends nothing if it finds another. Comparing only the holds would
take the old file too, and asking again is cheap. (`TestCutsOfAnAuthorityThatHasForgottenAHoldAreNotPublished`)

### `revoke investigator` missed a forgotten key in silence

It now lists the keys that it revokes and warns of others, which `revoke key` takes. Revoking by name would change signed formats. (`forgotten-grant.txtar`)

### `join` did not say that it revoked a live host

Two branches' revocations of one host add up, and so stop the life that began after one of them. The preview now names the host. (`joined-revocations.txtar`)

## The emitter and its inputs

### The emitter did not say why nothing was saved

Found with a full disk under one of exactly seven servers: `emit` gave up with "7 servers are connected, and seven must
acknowledge", because it never logged a refusal that meant "later". It now logs one that holds up an unsaved batch.

### Erased checkpoint keys could come back after a kill and a power cut

Found by reading, and shown by failing each step of a save in turn. Killed between writing the second slot of the key
file and syncing it, the emitter next found two equal slots in the page cache and took the erasure as done, while the
disk still had the old keys. Loading now always rewrites and syncs that slot.

### The journal input skipped earlier boots

Found by killing the emitter while journal files of several boots were written. `journalctl --follow` keeps to the latest
boot, even with a cursor and `--boot=all`, so whatever was logged between the emitter's stop and a reboot was never read.
It now runs with `--merge`.

### emit gave up with nothing to save

Found by `TestEmitWithoutAQuorum`. `--timeout` ran from SIGTERM, through the time that open connections get to finish, so a
short one gave exit code 75 on a working cluster. That time no longer counts unless something is unsaved.

### An emitter that failed to open could have emptied its spool

Found by reading the code minutes after it landed. Undoing a failed `Open` ran the same tidying as `Close`, before the
unsaved batches had been counted, so every file looked spare. Tidying now needs a finished recovery;
`TestWhatCloseCannotSaveIsSavedByTheNextRun` fails without that.

### A full disk could stop an emitter for good

`TestAFullDiskPushesBackAndFreesItself` hung. The batches that had queued up were retried as one group, which was larger
than the disk would ever have room for. After a refusal the group now shrinks.

### Pieces of entries stayed in the emitter's memory

`TestAThiefFindsNoKeyThatWasUsedAndNoEntry` found some hundred bytes of one entry, in the order of vector registers: we
take it that a signal had saved them after a copy. With the sealer's copies inside `seal.Erasing` four runs of ten still
failed; with the line scanner's search and copies too, none of twenty. Other inputs' parsers are not covered.

### A killed emitter's lock outlived it

`TestKillsLoseNothingSavedAndReuseNoNumber` was once told that the identity was in use, just after its last user had died.
The lock is held by a mapping, to spare a descriptor for each host, and the likely cause is that a mapping lasts while
someone reads the dead process in `/proc`. `Open` now tries for a second.

### Smaller ones in the emitter

Closing an epoch on a full spool passed the buffer by 768 bytes, as too little was kept for it. `WaitOpened` returned
no error when every host had been stopped. Both were found by the first run of the package's tests.

### An entry reported saved could end in a fork

Found by the first independent check, with a client of its own. *Cause:* the receipts of a checkpoint travel in the next
batch that is cut. A batch cut before they came was reported saved without them. If the host then died, an old copy of its
key file could sign a rival checkpoint, give it to three faulty servers and three that had been down, and leave nothing
to tell the two apart: the saved entry came back only as a branch of a fork. That breaks P1. *Fix:* a save is reported only
once a batch with those receipts is saved too, and one is cut at once if need be
(`TestAnEntryIsNotSavedBeforeItsCheckpointsReceiptsAre`). It costs a second round trip, for entries cut in the first round
trip of an epoch. `TestNothingOfAnEpochIsSentBeforeItsKeyIsErased` relied on the old behaviour in its set-up, and now
saves one entry first; what it asserts is the same.

### A clean stop could leave a server that had just returned without the last batches

Found by the re-keying runbook's test, once, on a loaded machine. *Cause, from its logs:* the emitter had not yet redialled
the server, `Close` waited only for those that were connected, and the test turned six others off before repair had run.
*Fix:* `Close` dials every server once more, and waits up to five seconds for those that keep answering.

### With a full disk, accepted entries were lost and said to be in the spool

*Cause:* room was reserved in the buffer and not on the disk, and `emit` printed its usual message whatever `Close` said. *Fix:*
the spool takes its blocks first ([host.md](host.md)). If a file system loses them all the same, the entries are counted and the
exit code is 1 (`TestWhatIsAcceptedHasItsRoomOnTheDisk`, `TestEntriesThatADiskLosesAfterAllAreCounted`, `disks/spool.txtar`). The
test also showed that a run which had saved everything failed if `receipts.pem` found no room.

### The spool confirmed guesses at saved text

*Cause:* a followed file's position had CRCs of its first KiB and of its last line, and a journal's cursor has a hash of its record.
*Fix:* positions count lines, and cursors lose the hash (`TestAPositionTellsNothingOfTheText`, `TestACursorLosesItsHash`).

### A log that was emptied left no trace in the stream

*Cause:* the emitter only warned, in a log that the intruder also had. *Fix:* source notes (R25, `TestTroubleWithAnInputIsAFinding`).

### Three servers could take 250 MB and three cores of an emitter

*Cause:* cluster files that were nothing new were read as fast as they came, at 4 MiB each. Refused offers were made again without
a limit, and every batch that a silent server lacked was remembered for as long as the spool had room. *Fix:* see
[host.md](host.md) (`TestThreeServersGetLittleOfAnEmitter`, `TestBatchesThatServersLackAreForgottenOldestFirst`).

### `saved_through` named entries that had been given up

*Cause:* it followed the position in the stream, which also passes batches whose epoch has expired. *Fix:* it moves only with
entries that are saved, in this run and the next, and `GivenUp` counts the others (`TestEntriesThatWereGivenUpAreNotCalledSaved`).

### An input that was held back passed for one with nothing to say

Found by an independent check. Any local user could fill the spool's disk, or hold a listener's 256 connections. A login in that time
was sealed late, or was cut off the log first, and the window around it was "intact, 0 entries". A freeze is sealed as a stop, but that does
not fit here, since other inputs may flow. The note cannot be sealed while the disk is full, so it says how far back it reaches, and
counts even beyond a window's end. (`TestAnInputThatIsPushedBackIsNotRecording`, `TestAListenerThatIsKeptBusyIsNotRecording`)

### A renamed log was never read again

Found by the same check: `mv auth.log auth.log.1`, a decoy in its place, and no signal to the daemon. The follower now keeps the files
that it has left. (`TestFollowedFiles/kept-open`)

### A listener could be taken out of the configuration without a note

Found by the same check. Only files and journals had a position, by which the next start missed them. Listeners now have one too.
(`TestTroubleWithAnInputIsAFinding/listener-taken-out`)

### A restart called entries saved whose checkpoint's receipts were lost

Found by reading. The caller was told of a batch only once its checkpoint's receipts were saved (R11), but the spool's state
passed it at once. The next run counted it in `saved_through`, and asked again only for the last checkpoint's receipts, so an
old key file could fork the epochs before. The state now waits with the caller. (`TestReceiptsThatAreOwedOutliveACrash`)

Waiting without exception stopped a host for good when an outage had filled its disk: the receipts needed the room of the
batches that waited for them (`TestReceiptsFindRoomOnADiskThatAnOutageFilled`). At first the state went ahead in that case, so a full
disk and a crash still lost them. Now [their room is kept](review.md#a-full-disk-and-a-crash-could-lose-a-checkpoints-receipts), and there is no exception.
(`TestReceiptsOutliveACrashOnAFullDisk`)

### A stop during an outage was dated at the outage's end

Found by an attack. `Close` waited for the servers before it sealed the stop, so an intruder who cut them off and sent SIGTERM had 28 s reported
as 1 s. The stop is now [dated when recording ended](not-recording.md#dating-a-stop). A RELP client that was owed an answer put off `Close`
itself in the same way, and that time is now sealed as a note. (`TestAStopDuringAnOutageIsDatedWhenRecordingEnded`, `TestInputsThatAreSlowToStopAreAFinding`)

### Short freezes could be repeated for ever

Found by an attack: eight seconds frozen and 0.3 s running left no trace. Stalls are now [added up](not-recording.md#freezing).
(`TestShortFreezesAddUp`, `TestWhichStallsAreSealed`)

### A crash between two epochs was intact

Found while teaching the simulator to demand an open end at each crash. A close and the next checkpoint are two records. If only the close reached
the disk, the next run's checkpoint followed it like any other. The entries that had died, and all the time until that start, had no finding.
Such a start now opens the lost epoch again and leaves it unclosed. Writing the two records as one was the other way, but they may lie in
different files, among other hosts' records. (`TestACrashBetweenTwoEpochsIsAnOpenEnd`)

### A second `Close` stopped the simulator's clock

Seed 160 hung in 3 of 32 runs on stock Go, and in none of 64 after the fix. A host met its clone's checkpoint while it was closing,
and the goroutine that watches for failure called `Close` too. That waited in a `sync.Once`, which is a mutex, for a first call that
was waiting for time to pass. With a real clock it would only have waited. The emitter, the server and the store now use a `gate.Once`.
(`TestLaterCallersWaitWhileTheFirstOneSleeps`)

The seed hung only sometimes because `make test` plays it on stock Go, where a seed fixes the plan but not who runs next. The build
that repeats could not have shown it at any seed: its runtime let the clock move past a mutex, unless it was built with a flag. That
difference between the two builds is gone.

### Twelve bytes in a message made a syslog connection deaf

Found by logging a user name with a newline and `999999999 <` in it. All that followed on that connection was skipped as one oversize
message, and a window over it was intact. *Cause:* each message chose its own framing. *Fix:* the first one chooses for the connection, and a
message that stays unfinished is sealed as a delay. (`TestNetworkInputs/count`, `TestNetworkInputs/unended`)

### OTLP records under an unknown name got 200, and were not saved

Found by sending `instrumentationLibraryLogs`, as older clients do. *Cause:* unknown members were kept only in the lines of the records
beside them, and there were none. *Fix:* a level without records gets a line of its own. (`TestOTLPKeepsWhatHasNoRecordsUnderIt`)

### A followed log was skipped whole, with no finding

Found by keeping a rotated file warm through a second rotation: 100 of 252 lines were missing from an intact stream. *Cause:* the follower
waited for the old file to stand still, and ordered files by their last change. A link to `/dev/null` under the log's name, a log that was
moved while still empty, one that was compressed or written to while the emitter was down, all passed in silence too. *Fix:* [moving
on](inputs.md#files-moving-on). (`TestRotationsThatCouldSkipALog`)

### Half a syslog message passed for a whole one

A sender that closed its connection in the middle of a line left an entry like any other. To refuse such a line would lose the last message of every sender that
puts newlines only between messages. It is kept, with a note. A connection's first message gets none, or a sender that connects for each would raise
an alarm with each. The note is of the kind that is added up, since anyone who can connect can cause it. (`TestNetworkInputs`)

## The store

### Files that were deleted under a running server went unnoticed

A deleted segment was still listed until the scrub came to it, and commits went on into a deleted log and were acknowledged.
The store now checks its files each second, and each commit checks its log ([lost-files.md](lost-files.md);
`TestAnySubsetOfFilesMayBeHarmedStoppedOrRunning`, `TestARunningServerRefillsItsDeletedDataFolder`).

### Running out of open files ended in "integer divide by zero"

Found with 16,000 emitters and a paused server. Pebble's `Open` starts its compaction scheduler, and does not stop it if a later
step fails. A tenth of a second later that scheduler started a compaction in the database that had been torn down. The catalogue now
gives Pebble a scheduler that waits until `Open` has succeeded. `TestAFailingDiskNeverPanicsAndAShortageIsNoDamage` lets
the failure begin at each call in turn, and gives this very panic with Pebble's own scheduler. It found two more bugs:

- A shortage while the catalogue was being opened again had it deleted and made again from every segment.
- `Open` never returned if it could not create its manifest, and held the catalogue's lock meanwhile. The fuse now hides that failure too.

### A restart forgot the rot in a waiting log

Found when `TestAnyFileMayBeFlippedCutOrDeleted` began to ask for stretches before reading. The log's saved index still promised the
damaged records. A damaged log now loses its index, so that a start scans it.

### A server without its owner file did not start on a full disk

Found by the soak. It now starts, and writes the file when there is room (`TestAServerStartsOnAFullDiskAndWritesItsOwnerLater`).

### A log cut inside a commit's padding lost records in silence

Found by `TestAnyFileMayBeFlippedCutOrDeleted`. The scan saw whole commits and then the end of the file, so it reported
nothing, and repair would not have looked. A log whose length is not a multiple of 4 KiB is now damaged.

### A full disk ended the server

Found by filling a real 64 MiB disk from outside (`test/operator`). The in-memory disk of the crash tests never showed it,
since Pebble does not run on that one. Pebble takes a failed manifest write as fatal, and cannot open without writing, so
the server stopped serving what it held and did not start again. Now a failed write only has the catalogue reopened, and
on a full disk it is read in place while its changes stay in memory (`overlay.go`).

### After a failed write, Pebble retried without a pause, or panicked

Found by the first schedule of the simulator, whose clock stood still. Pebble expects the process to end when its manifest
cannot be written. We keep it alive, and it then flushed again and again, on a whole core, until the catalogue was
reopened. A failed sync of its folder is a panic. Each opening now writes through a fuse (`fuse.go`), which hides those two
failures, lets no later change through, and slows the retries down (`TestTheCatalogueOutlastsADiskThatFailsAtAnyStep`).
A later schedule showed that an opening which failed also left a goroutine behind, and with it the whole database.

### A silent stream kept a whole log's index alive

Found by looking for the cause of a server's 2.5 GB on real machines. Each stream pointed to its part of the last log
that it was in, and through that to the index of all of that log, long after the log had been rewritten. Hosts that
stop at different times would each have kept another one. The pointer is now dropped with the log
(`TestARewrittenLogLeavesNothingInMemory`).

### After a crash, a start read the indexes of every segment

Found by `swlab history`: a cold start took 0.6 s with 90 days and 0.2 s with one, and the catalogue's folder held no table.
Pebble runs without a log, and was saved only by a clean stop or when 32 MB of rows had gathered, which a few hosts never
reach. So the start grew with the store. It is now saved when a segment is entered, at most every 10 s.

### The limit of 16 MiB an epoch was forgotten with the epoch

Found in review; `TestAnEpochStaysBoundedWhenItIsLoadedAgain`. A server counted only what it had taken since it loaded the
epoch, and unloads one that is idle. So a thief could swell the open epoch, which stores, repair and rebuilds all read in
one piece. What is on disk now counts too. A rebuild also took only 32 MiB of one epoch from a server before benching it,
and seven full rivals come to more; it takes 42 now (by arithmetic; no test builds that).

### One rival batch took that limit away again

Found by an attack on the running cluster; `TestAnEpochWithRivalsStaysBounded`. The store reads an epoch with rivals into
memory to sort it out, and the pieces that it made had no size. So the epoch counted as empty each time that it was loaded,
and a thief could add 16 MiB every few seconds. What an honest server can hold of one epoch is now written down too: ten
times the limit, since repair brings in what other servers took (R15).

### Segments that were deleted under a running server were never refilled
Found by the outside check: three servers at a time lost their segments, and each time all ten said "ready" again, until
none of 1,500 saved entries was left. The scrub opens a file afresh, and reported the loss. Repair's look-ups went through a
handle that was still open, found nothing missing, and called it healed. A report of damage now closes that handle first.
(`TestASegmentThatIsDeletedWhileOpenIsNoLongerListed`)

### A thief's old epoch raised a floor above the host's new ones

Found by the simulator; `TestAThiefsOldEpochDoesNotRaiseAFloorAboveTheHost`. The server then refused the host for ever, and
took none of its batches by repair. A floor now needs seven servers: see [floors.md](floors.md).

### A failed write of the floors lost an acknowledged checkpoint

Found by the simulator; `TestEpochsStayRefusedIfAFailedWriteMayHaveClosedThem`. The new file was renamed, and the sync of its
folder failed. The server went back to the old floor in memory and gave a receipt below the new one, which the next start read.
The epochs now stay refused from the moment that the write is tried.

### A store from another server's backup was taken as one's own

Found by an independent check, which put server 9's `store/` on seven servers in turn. Each said "ready", and all 4,000 saved entries
were lost. Only the `owner` file beside the store named the server, and stretches are the same on all ten. The owner is now in the
name of every log and segment, and inside the small files and the catalogue, since another cluster's floors would delete young data.
We chose to pass over such files and refill. Refusing to start would turn one wrong restore into a server that is down, and cannot
help one that is running. (`TestAnotherServersFilesAreNeitherUsedNorDeleted`, `TestAServerWithAnothersStoreRefillsItsOwnShares`)

### A new disk under a clock that was behind got old dates, and the runbook then deleted young data

Found by an independent check, which lost 4,000 of 5,000 saved entries with seven servers in turn. Repair lowered the peers' times to the server's
own, and live writes were dated by it too. A sealed time that is young now keeps a record, and only the authority orders deletion; see
[keeping-cuts.md](keeping-cuts.md). (`TestOnlyACutFreesTheDisk`, and the simulator's `new-disk-clock`)

### A new disk forgot the floor, and gave receipts below it

A floor was a server's own note, and its peers no longer showed what had expired. So a server with a new disk took a thief's checkpoint in an
expired position. Signed cuts have replaced floors, and a peer's silence counts only once the server has that peer's cuts
([keeping-cuts.md](keeping-cuts.md)). `TestAServerHasItsPeersCutsBeforeItsWordCounts`, `TestACutThatComesDuringCatchingUpEarnsARivalNoReceipt`.

### A server whose disk had no inodes left did not start

Found by an independent check. Every start made a new log, and the tests' full disks still had room for an empty file. The store now starts
without a log, and such a disk counts as full. (`TestAStoreThatCanMakeNoFileStartsAndServes`)

### A cut could take an epoch that was saved after the asking

Found by writing down why the rule is safe, and then shown on ten servers. They held old checkpoints at a number, but each another, so repair could not
restore them. Now the checkpoints must form one chain ([cuts.md](cuts.md)). (`TestCheckpointsThatRepairCannotRestoreBearNoCut`)

### A server whose bucket was gone stayed ready

Found by emptying six servers' buckets. Without its label a bucket counted as failing, not as empty, and a failing one changed nothing in the server's state.
A missing object is now a loss, and a server whose remote store fails is not ready ([remote-tier.md](remote-tier.md)).
`TestRealServersRefillWhatTheirBucketsHaveLost` and `TestAFailingRemoteIsAnErrorAndNeverAbsence` show the two.

### Objects that came back were never used again

The mark on a missing object was saved, and nothing took it off. An hour later the segment was mended to nothing and its object was deleted, even if that
was back by then. The listing now takes the mark off, and a rewrite stops when it meets a missing object
(`TestObjectsThatGoAreLostAndCountAgainWhenTheyComeBack`, `TestAnObjectThatIsAwayForAMomentLosesNothing`).

### A copied disk with holes was ready at once

Seven disks, each replaced by such a copy after `status --wait` had succeeded for the one before, lost saved entries. A server now reads a copy before it is
ready ([lost-files.md](lost-files.md#copies-with-holes); `TestACopiedDiskIsNotReadyUntilItsHolesAreFoundAndFilled`).

### A checkpoint was refused because a log was rewritten at that moment

On a busy machine, `TestEveryDiskCanBeReplacedInTurn` got the refusal "the file was replaced while it was being read". The two readers of a stream's
enrollments cannot use `walk`, which hides purged epochs, and so they lacked its second attempt. They now look up their files again
(`TestEnrollmentsAreReadFromALogThatIsRewrittenMeanwhile`).

## Verdicts and output

### A thief's checkpoint in an expired position was valid

Found by reasoning about floors; `TestARivalInAnExpiredPositionIsNotValid`. Below the floor, a checkpoint's own claim to be young
made it stand, and the true one was gone. Its entries came out as valid, and those that the host had saved since as inserted.
Three liars could do the second half with a signed header alone. It now takes receipts.

### Missing entries were called expired after young ones

Found in the same way; `TestNothingExpiresAfterAnEpochThatIsProvenYoung`. Under a floor at a thief's old epoch, all that was
missing before that epoch was reported as expired. An epoch that is proven young now ends expiry for its life.

### A host that was silenced, or had its clock set, was "intact"

Stop the emitter, act, empty the log and start it again: no finding, a green timeline, and "intact, 0 entries" for the window
around it. A clock put forward or back did the same, and so did SIGSTOP. The rebuild proved that nothing sealed was missing, and
never asked whether anything was being sealed. That is now R25; see [not-recording.md](not-recording.md).
`TestASilencedHostIsNeverJustIntact`, `TestAWrongClockLeavesAWindowOpen`, `TestAFrozenEmitterIsReportedAsStopped`.

### A faked crash could be dated out of a window

`TestACrashDatedBeforeAWindowLeavesItOpen`. A crash counted only if the next checkpoint claimed a time in the window, and the
thief signs that checkpoint. It now counts until the servers have seen a later checkpoint before the window began.

### An outage looked like a wrong clock

`TestAnOutageIsNoAlarm`. A checkpoint that was seen late, or an epoch that lasted long, gave a `clock` finding. Neither contradicts
the host's clock. Only a checkpoint that is seen early does, or a batch that is older than the receipts in it.

### One backdated checkpoint let four servers pass a cut off as expiry

`TestOneOldCheckpointDoesNotMakeExpiryIntact`. The sealed time at the floor was taken as proof, and a rebuild even dropped epochs
that honest servers still held. The receipts must now be old too, and no earlier checkpoint may be young.

### A copy of a host could displace what was saved after a crash

`TestACopyCannotDisplaceTheEpochAfterACrash`. The lower epoch always won, so one batch added to an epoch without a close turned the
next epoch's saved entries into an insertion. A saved checkpoint now overrules such a batch, and goes into the evidence with it.

### `hosts` was content with nothing

`TestAGrantThatCoversNoHostIsAnError`. It printed an empty table and exited with 0. `audit` and `rebuild --out` failed, but first said
"intact: 0 hosts" if every host named was unknown.

### The verifiers differed on a rebuild dated before the year 1

`TestRandomBundles`, at its seed 482 once the forger had more ways to move a clock. Go took a missing `expired_before` for the
year 1, which was then later than the horizon.

### A thief's entries passed as valid in a time window

Found by reading the rebuild as an intruder, and shown by `TestReusedNumbersInALaterWindow`: the verdict was "intact", with
the thief's 6-10. A window is read from the epoch before it, and the check that this epoch does not reuse older numbers
took its first number from the servers' outlines. The liars listed one signed checkpoint and served another. The check
now uses the checkpoint that the verdict is built on, and the walk starts earlier unless that is the only one and opens.

### Three liars could spoil a verdict with phantom epochs, or with a life 0

`TestPhantomEpochs`: listed epochs without a checkpoint were counted against a limit meant for four liars or more, and a
range with no proven right edge asks often enough for three to reach it: "incomplete" for a whole stream. Only the
fourth longest listing counts now. `TestThreeLiarsChangeNoAnswer`: one statement that named a life 0 made every verdict
"open", since a later life shows that all before it exist. Such a statement no longer decodes.

### Expiry passed for tampering when a host had been off

Foreseen while writing the fold, and shown by `TestExpiryOvertakesARebuild` on real stores: a host that wrote 100 days ago
and again today got `gap 1-18`. All its old epochs had expired, so the sealed time at the floor was young, and R14 forbids
believing such a floor. The store now keeps the newest epoch that is due.

### Ten servers could call a whole life expired, and a recent window was intact

Found while writing the verdict's algorithm down. With nothing sealed left, the fold took four statements' word that the
life was too old to concern the window. Its end is now always open. (`TestExpiry`)

### A hidden life, a small step back in time, and a false crash

Found by the attack tests' first run and by reading what they expect. A life that all ten servers hid was not mentioned
although a later one showed that it had existed. A clock that ran back by less than a second raised no finding. An epoch
that skipped numbers was reported as a crash as well as a gap.

### A fork turned saved entries into a gap while their holders were down

Found by the outside check. Of seven holders three had rolled back and three were down, and an old copy of the host gave
the rest a shorter rival: `fork 11-15`, `gap 16-20`. A fork emptied the hole, and with it what signed headers said was
awaited. That now outlives the fork, and is `unavailable`. (`TestAForkLosesNothingThatIsAwaited`)

### Receipts two epochs on did not settle a fork

Found by a test written for the emitter's rule that a checkpoint's receipts are saved before its batches count. A rebuild
took them only from the next epoch, so saved entries were a `fork`. Looking a fixed distance ahead was the first idea, but
after an outage they are as many epochs on as it lasted. An unsettled fork now has the life read on to its head, in any window,
and the notes kept for the forks after it. (`TestALaterNoteSettlesAFork`, `TestOneLaterBatchSettlesManyForks`)

### Truncation swallowed the open end

Found by the outside check. With a killed host's receipts, some seconds stale, the only finding was `truncated 1-5373`,
although 400 more had been saved. Damage at the tail is now followed by `open-end`, unless it reaches a clean stop that
receipts or headers show. (`TestDamageAtTheTailLeavesTheEndOpen`)

### Four servers could cut a stream, and it was intact

Found in review; `TestExpiryOnTheServersTimesAloneIsNotIntact`. Expiry was believed if the *witnessed* time was old, and
four servers can backdate receipts. With a floor they then had the rebuild drop epochs, even ones that the other six still
served. Only a sealed time lets it drop anything now, and expiry that rests on receipts alone leaves the verdict open.

### A longer retention turned expiry into a gap

Found by the first independent check. *Cause:* a rebuild judged a floor by the retention in force, not by the one under which the data
had gone. *Fix:* lengthening it records in the cluster file what may already have expired
(`TestALongerRetentionDoesNotTurnExpiryIntoAGap`).

### Two things that an exit code of 0 kept quiet

Found by the outside check, and by writing the second verifier. After one run with its clock a year ahead, a host's later
windows were intact and empty, with only a `clock` finding to say why. And that a bundle's key was revoked was only among a
report's caveats. Both are now warnings on standard error, and the next entry goes further. (`TestWarningsBesideTheVerdict`)

### A window was intact although entries that claim it were left out

The warning above was not enough: a script, or the summary of a fleet, goes by the verdict. Giving such entries as members
would let a thief write into a closed window, and receipts cannot tell a clock that was ahead from a thief who backdates,
since the thief can leave them out. So they stay apart, and the window has an `open-end` at the first of them, also when
only their signed header is to be had. (`TestAWindowIsNotIntactIfLaterEntriesClaimIt`)

### A clock that was put forward and left there ended a window without a word

Found while fixing that. The two clocks were compared only in epochs that stayed inside the window, so the jump that ended
it was never reported. It is now a `clock` finding. The verdict stays, since a window is asked for in the host's time, and a
host whose clock is always ahead would never be intact. (`TestAWindowThatEndsBeforeTheServersTimeSaysSo`)

### JSON lines were not the bytes that the specification fixes

Found by the independent check, which compared both verifiers on random entries. The product escaped every character that Go's
Unicode tables do not call graphic; the specification and the second verifier escaped only controls and line separators. The values
were equal, but a third party could not reproduce the report's hash, and a new Unicode version would have changed it. All three
now have one fixed list. (`TestHonestServers` in `test/verifier` gives both verifiers every character.)

### A thief could destroy notes, or whole epochs, that were not yet saved, and the stream was intact

Found by asking how a thief could get rid of a source note. *Cause:* a rebuild followed the hashes that chain one checkpoint to
the last, and never looked at their numbers. A thief who kept an epoch from the servers could delete it from the spool, and chain
the next to the clean end of the one before. With the header key, the same could be done to a batch that had notes and no entries.
*Fix:* passing over an epoch's number is an open end, and passing over a batch's is a gap, in both verifiers
(`TestASourceNoteCannotBeTakenOutWithoutAFinding`).
### A search of the JSON lines missed `<script>` and `0>&1`

Found by using the output as an investigator would; `TestPrintableTextCanBeSearchedFor`. `<`, `>` and `&` were escaped, so that
a line could be pasted into a web page. Nobody asked for that, and `grep` found nothing where the intruder's command was. Only
what JSON and a terminal need is escaped now, in both verifiers and in the reports. `"` and `\` still take a backslash, as JSON
demands: `--format raw` is the way to search for those.

### Evidence for one line disclosed 142,420, under the words "only entries from number 701"

Found by reading a bundle as its recipient would; `TestAReportSaysWhatItsEvidenceDiscloses`, `TestEvidenceSaysWhatItDiscloses`.
The page described the question, and a reader took that for the contents of the bundle. Both verifiers now count what the
bundle's secrets open, by the bundle and not by the verdict, and the commands and the reports say it.

### Retired keys made a rival look saved

Found by review, and then shown by a test. Receipts counted under every key since the version that a checkpoint names, and a thief
on the host names what they like. With keys stolen from seven servers over the years, all long retired, the thief could turn a saved
epoch into a fork, have their own entries pass as valid against one without receipts, and choose the witnessed time. Receipts are now
judged by the highest version that an accepted checkpoint of the life has named. (`TestRetiredKeysCannotMakeARivalLookSaved`)

Two other fixes were considered and not built. If the rival with the newer version simply won, later thefts of keys would turn a fork
into a false entry that is valid. If servers refused a version that goes back, an honest host that had lost its newest cluster file
could never save what it had already sealed.

### No order could get a full cluster writing again

Found by attack: revoking a host that had filled the disks freed nothing. See [purges.md](purges.md). (`TestTheRunbookForFullDisks`)

### Key shares that were withheld because of a grant were reported as a gap

Found by setting the servers' clocks 30 days ahead for a moment, and reading with a grant of 14 days. The verdict was "damaged", with
nothing lost. *Cause:* a server that would not open its key share answered just as one that has none. *Fix:* it says why, and then counts as
silent. Calling every checkpoint without a key share awaited would have hidden key shares that really do not open. (`TestEntriesOutsideAGrantAreNoGap`)

### Summaries left out refusals and expiry, and a folder kept "intact" after a purge

Found by padding an intruder's line past 1 MiB: a rebuild of that host said that it had refused entries, and `audit` and `rebuild --out` said only
"intact". *Cause:* the summary had a list of reservations of its own, and no header showed a refusal. A folder that was resumed asked the servers
nothing about the hosts that it kept. *Fix:* the summary counts each report's own reservations, and a refusal sets the header's `troubled` flag. A second
flag would let an audit tell the two apart, but would tell the servers too. A kept host is rebuilt if the servers show a new purge.
(`TestRefusalsAreInEverySummary`, `TestARoundSaysWhatHasExpired`, `TestAFolderThatIsResumedLearnsOfAPurge`)

### An honest running host was called damaged

Found by rebuilding a running host whose relays drop batches. *Cause:* a later batch reached the servers before an earlier one, and R20 called every
hole before something proven a gap. *Fix:* R35, which [has its own page](lost-or-on-its-way.md). (`TestRelaysCannotMakeARunningHostDamaged`)

### A cluster file from before a re-keying made a rebuild incomplete

With three other servers down, the re-keyed one was needed. *Cause:* it was called under the old file, taken for an impostor, and tried again only if another
server's newer file had happened to come first. *Fix:* the client that all commands share asks the others for their files when a server shows an unknown key, once
under each file. (`TestAFileFromBeforeARekeyingIsEnough`)

### An audit called every later window open for a life that had crashed and was revoked

*Cause:* only sealed receipts show since when the servers have had the revocation, and an audit opens nothing. *Fix:* for such a host alone, the audit takes that
one number from a rebuild of the period's first moment. The next life's checkpoints name a version too, but that is the host's file, which the servers may never have
had: an audit that went by it would be intact where a rebuild is open. (`TestAnAuditKnowsSinceWhenACrashedLifeWasRevoked`)

### With many wipes after an expiry, a rebuild gave a false gap, or a thief's entry as valid

The floor was a memory that servers voted on, so it was lost with their disks. A rebuild now goes by one signed cut, whoever shows it,
and the cut names the checkpoint and the number at which the life goes on: see [reading-after-cuts.md](reading-after-cuts.md). Tests:
`TestOneCopyOfACutIsEnough`, `TestARivalInAnExpiredPositionIsNotValid`, and the simulator's `many-wipes`.

### A cut of epochs without entries made a window in a stop intact, with no finding

Found by the independent check. *Cause:* `expired` was reported only for numbers, but a cut also takes the proof of when the host was recording.
*Fix:* the finding is a place if the cut took no entry of the window. The verdict is `intact`, as for any other window that has expired.
(`TestAWindowBeforeACutIsNeverIntactInSilence`)

### A life that had crashed left every later window open

Nothing showed from when on its revocation had been in force. Receipts now do. See [lives.md](lives.md#when-a-crashed-life-is-over).
(`TestACrashedLifeEndsWhereTheServersHadItsRevocation`, `TestAWindowInWhichARevokedLifeCouldStillSaveIsOpen`)

### "No server holds anything of it", while three did

Found in review, by emptying seven disks at once. A rebuild calls a host unknown on the word of seven servers, and its message spoke for
all ten. An investigator would then not have looked at the other three. It now says what is known (`TestRebuildAndVerifyCommands`).

### A copy of a host's memory could displace saved entries through an empty epoch

We had asked whether a rival of an epoch without entries can do harm. By reasoning it cannot: that is a fork with nothing in it, and the next checkpoint with
receipts ends it. The harm lay one epoch earlier. A thief adds a batch to an epoch that ended in a crash, and only the receipts of the very next checkpoint
overrule it. If that epoch was empty, a second crash could lose them. And even where they were sealed, a rebuild looked for them in that epoch alone, so
a restart during an outage was enough. The thief's entries then came back as valid, and the host's saved ones as an insertion.

Now the spool's state leaves no epoch behind whose receipts are not saved, and a rebuild reads on for them as it does for a fork.
(`TestTheReceiptsOfAnEmptyEpochOutliveACrash`, `TestLateReceiptsOfAnEmptyEpochOverruleACopy`)

### A window that ended inside a copy's batch could make that batch valid

Suspected from reading. A walk passed on an epoch that ended beyond the window without waiting for the next, whose checkpoint alone overrules a copy's batch.
Usually the statements had sent the walk one epoch further anyway. But a second batch, in an earlier epoch, that claims the window makes the walk go by steps, and a
step can end on the first. With ten honest servers, `--to` and `--until` then gave the thief's entries as valid. To wait only after an epoch without a close
would not do, since a thief can seal one. An epoch is now passed on early only if it begins beyond the window. The verifiers judge the evidence that they
are given, and needed no change. (`TestAWindowThatEndsInACopysBatchIsCheckedAgainstTheNextEpoch`)

### A rebuild that learned of a re-keying midway went on with the old keys

Found by reading. Epochs are proven under the first cluster file, where true receipts under the new keys count for nothing, and those of retired keys still count.
Either can decide a fork wrongly, and the verdict said nothing of it. It is now `incomplete` if a later file lists other keys. (`TestARekeyingThatComesLateMakesARebuildIncomplete`)

### Three summaries said more than was known

- `rebuild --out`, run again while the servers were away, kept an "intact" that a purge might have overtaken. Such a host now counts as incomplete, and its
  folder stays. (`TestAKeptVerdictThatTheServersCannotConfirmIsIncomplete`)
- A host whose only life was cut whole dropped out of `hosts`, and so out of every run over the fleet. The servers were sending its cut all along.
  (`TestALifeThatIsCutWholeIsReportedAndListed`)
- With the remote objects of seven servers away, a rebuild said "open, 0 entries". No four peers had anything to compare with, so all seven were ready, and denied
  the stream. Their local indexes still say what is missing, and their statements now say "starting". My first try, "catching up", changed nothing, since such a statement still counts among the seven. To mark every host while any object is missing would have been
  simpler, but a server that has refilled keeps those indexes for months. (`TestARebuildIsIncompleteWhileSevenServersObjectsAreAway`)
- That fix covered statements alone. The same seven servers still vouched for a list of hosts that lacked the host, and consented to cut the whole of a revoked life whose
  young end was in the missing objects. (`TestAListOfHostsDoesNotCountWhileAMissingObjectHidesOne`, `TestNothingIsCutOfALifeThatAwaitsAnObject`)

## Getting a rebuild done

### An old denial kept honest servers from being asked

Seed 109554; `TestAStaleListingDoesNotMakeARebuildWaitForALiar`. Liars listed epochs that the host had yet to write, and five honest servers denied
them. When the host had written them, those five were never asked, and each epoch waited for a liar's share: 5 of 100 entries after 66 minutes, on the test's
clock. Once a share is overdue, servers that listed none are now asked too.

### A liar that answered only the trivial question was waited for in every epoch

Seed 2265; `TestServersThatShowNothingAreNotWaitedForInEveryEpoch`. With three honest servers in reach, each epoch waited for a share from two liars that
trickled, and that passed the question which takes no work. A server that has stalled must now also give a statement, and back it, before it is waited for again.

### On a slow link a rebuild blamed the servers

`TestARebuildFinishesOnASlowLink`. Each answer had to bring 64 KiB a second, and dozens shared the link. When they were late, more servers were asked. At 8 Mbit/s the test
got 28,200 of 120,000 entries, and at 240 kbit/s none. The fetcher now measures each server against the others.

### Ten liars that trickled held a rebuild for ever

`TestTenHostileProcesses`, in the first version of that measure: if all ten send a byte a second, each keeps up with the others. There is a floor now.

### Liars had a fresh allowance for every host

`TestLiarsDelayARunByABoundedTime`. With three more servers down, 200 hosts at four at a time took 3 to 15 minutes, in proportion to their number. See
[many hosts at once](many-hosts-at-once.md).

### Three liars could fill the memory of a rebuild, and of repair

`TestJunkTakesBoundedMemory`, with 40 questions open at once. Frames of 12 MB that never finish took 1,820 MiB in a rebuild,
whose budget only counted whole frames; endless shares took 3,185 MiB in repair, which left room for ten rivals in every
answer. A client now takes in two large frames a server at a time, and one repair worker at a time has room for rivals:
90 and 470 MiB (one run each, the liars' own memory included).

### A thief could make a rebuild stop asking honest servers

Found in review; `TestThiefCannotFrameHonestServers`. A server that offered 65,536 unsigned headers was not asked again.
But honest servers take headers on a ticket, so a thief can fill them with such. The saved entries of the host's next life
were then unavailable, at every try. Only headers under no signed checkpoint count against a server now.

### A thief could have honest statements struck, and a window came back empty

Found in review; `TestThiefCannotDiscreditHonestStatements`. Unsigned headers with old times made honest servers state that
epochs touch a window. The rebuild struck each for failing to prove it, and with three servers silent had none left. If
striking leaves fewer than seven, it now follows every claim instead.

### One grant on sixteen machines got "incomplete"

Found by rebuilding 40,000 hosts on real machines: 190 of them were called incomplete, although every entry came back.
*Cause:* a server allowed one key 512 connections, and with three liars its refusal left six statements. *Fix:*
investigators get 4,096. The same run then had no violation.

### The last two minutes of one host were "unavailable" from exactly four honest servers

Found by the ten-minute stall, whose rebuild has three liars and three servers down: 7,789 of 24 million saved entries did
not come back, all of one host, from one point to the end, wherever the liars withheld their shares. The verdict was
`incomplete`, so nothing false was said, but P1 promises them. The run kept no logs, so **the cause is inferred**: a server
that ran out of time once was not asked again for a minute, even when nothing could be proven without it.
`TestOneStallOfANeededServerLosesNothing` gives the same picture on the old code. *Fix:* one stall of a server that has
delivered before is excused, a failed fetch is tried up to three times, and a server logs every question that it cannot answer. The same
workload then rebuilt every entry, although one connection to a needed server timed out.

### On a starved machine, rebuilds gave up on healthy servers

Found by the emitter's tests at a load average of 500, where nine ran out of time, one of them on a two-second limit for
connecting. Investigators now get twenty. The other limits were left as they are.

### Liars could hold up a rebuild for hours

Found by the outside check: with one `garbage` liar, two others, and three servers down, small rebuilds took 75 s and more on
a busy machine. *Cause:* any bytes earned an answer more time, also the same ones again and again; and only a timeout was
ever held against a server. One that failed, flooded or had nothing to show just in time was asked again for every chunk.
*Fix:* repeats end an answer, and each server has a budget of wasted time for the whole rebuild: see [waiting for liars](waiting-for-liars.md).
The list of hosts had the same flaw, found by reading: a liar could name one stream half a million times. It now counts once.

### An expired life could cost a host all its later ones

Found by review. When nothing signed turned up in a life, every server that had named it was charged the whole search, and
at 60 s counted as down. Honest servers name lives that have expired, and three liars with a fourth server down choose how
long the search takes: the next life then came back with 0 of 3 entries. Slow servers with eight expired lives did it
without a liar. Now only those pay who claimed to hold epochs, for their own answers or at most 10 s of the search.
(`TestAnEmptyLifeIsNotHeldAgainstHonestServers`)

### A swollen epoch, or lives that were never saved, cost a host all that came after

Found by an attack on the running cluster, and by review; `TestNoEpochCostsAnotherItsEntries`,
`TestLivesThatWereNeverSavedCostNoLaterOne`, `TestAServerThatComesBackIsUsedAgain`. A rebuild stopped asking a server that had sent
too much, run out of time, or wasted a minute. A thief could bring each of these about on honest servers, and 0 to 3 of 8
entries came back. This was the fourth bug of its kind, so the punishment went, and not just the case: see
[no epoch costs another](no-epoch-costs-another.md).

### With a fourth server down, liars had a whole life read for a window, and their junk checked in every epoch

Found by review; `TestLiarsCannotHaveAWholeLifeReadForAWindow` (448 epochs for one), `TestQuickJunkIsNotAskedForInEveryEpoch`.
Only the time that an answer took to come was counted, and junk comes quickly. The second test then found that a doubted
server was asked after all whenever the others were late.

### A rebuild waited for liars whose claim no longer mattered

Found by a fall in `rebuilt_per_s` at the same processor time, and placed by sampling the goroutines;
`TestNobodyWaitsForLiarsOnceSevenDenyTheirInvention`. Three liars invent a life. While one honest statement is still on its way,
that life might have been saved, so the liars are asked to show its checkpoint. The rebuild then waited for their answer, which
they can put off for three times the patience, although the seventh denial came a moment later. Among 2,000 hosts a few always
met this, and they set the time of the whole. The wait now also ends when seven statements deny the life.

All figures are single runs on a busy machine. With `peak` cut to 8 s, the slowest host went from 15.2 s to 2.0 s, and the rate from
32,000 entries a second (load 110) to 211,000 (load 33), against 241,000 at d5a6eaf (load 35). The whole of `peak` gave 311,000 at a
load of 230, and 666,000 at d5a6eaf at a load of 120, in the same processor time. Those two cannot be compared, so it is not yet shown
that all of the fall is mended.

### One rival in each epoch made a server read a whole chapter for any question

Found by reading; `TestRivalsAreSortedOutOneEpochAtATime`. The store sorted out the rivals of up to 256 epochs before it gave
its first answer: 97 MB for 40 epochs of 1 MB, also for a statement. A thief could so have kept honest servers silent for longer
than a rebuild waits. It now takes one epoch at a time, and none for a statement.

## The lab and the tests

### Three decoders allocated out of all proportion

Found once every fuzzer had a limit on what it allocates, and by inputs made of the smallest element, repeated. Five bytes of
evidence made `verify` allocate 32 MiB: a length is now believed only as far as earlier records have borne it out. An OTLP record
of 1 MiB, all empty attributes, took 143 MB in the emitter: such a record is now saved as its bytes, undecoded. A journal
field that is an array took 44 times its size, and is no longer decoded. (`FuzzEvidenceReader`,
`TestADenseOTLPRecordIsNotDecoded`, `FuzzSmallDecoders`) The limit has one wide exception. Splitting an OTLP request still
makes up to 630 bytes of garbage for each byte, if its records are empty, though it holds only one record's at a time.

### The lab started a server before the killed one was gone

Found by the soak (seed 16): a server ended with "in use by another process". `swlab stop` waited until every thread listed
in `/proc/PID/task` was a zombie, but that listing ends early when a thread exits under it, so a thread that still held the
lock and the port was missed. A probe that polled without sleeping saw the folder still locked after 82 of 1,000 kills. The
lab now also compares with the process's own count of threads: 0 of 1,000.

### The lab's proxies went deaf

Found by the soak (seeds 56 and 67): rebuilds said `incomplete` although all servers were ready, and six of them had never
seen the investigator. Six runs shared one process, whose proxies carry two files for each connection between servers;
it held over 13,000 when we looked, and a proxy stopped accepting for good at its first error. Each run now has its own
process, and proxies that run out of files end the run with an error, not with a verdict on the product.

### Ten servers that talk garbage sometimes gave the whole stream

`TestTenHostileProcesses/garbage` failed in 2 of 21 runs with the review's fixes, and in none of 21 without; the one message
that was kept is "the liars took nothing away". The verdict and the output were right. One manner of that lie repeats the
*true* answer for ever, and four of those decode. What it repeats now lacks some batches; the test is unchanged.

### Three tests had been loosened

Found by the outside check, which read each change to a landed test. Expiry was allowed to leave 60% of the bytes instead of
half, though it leaves 47%. A status with servers paused could be asked for until it was right. Both are as they were.
The checker's independence was a search for two strings, while it shared the product's cluster id and names of findings.
Now one file of it knows the product, and `TestTheCheckerStandsApart` lists what that file may take.

### Three more tests had been shrunk, and one of them could not fail

Commit 586a1b1 cut the sizes of three emitter tests without saying so. They are back. `TestDeafServersDoNotHoldUpAStream` passed even
with `Emitter.mu` held over the last flush of a round, since the kernel took all that was written. It now also runs over connections
whose writes wait for ever, and fails with that change.

### A test put the liars first by 50 ms

On a loaded machine a rebuild was right but reported no rejected share, which the test demanded. A rebuild does not look at shares
that it no longer needs, and stalling the liars gave the same failure 12 times in 12. The honest servers now wait for the liars.
Someone else checked that the new test catches the same six mutations as the old. A last 50 ms still rests on timing.

### One stall of a process made a server look unreachable

An attack test failed once, with the race detector, on the 2 s limit for connecting. The cause is inferred: in the next run that process
stalled for up to 1.1 s, and no accept queue overflowed. We first made the test dial again, and then undid that, since a closing emitter
also gives up on a server after one failed attempt. *Fix:* `Dial` tries once more after a timeout. (`TestAStallWhileConnectingIsNotTakenForADeadServer`)

### The liars forged every list anew, and starved the attack tests

Found by the first full run with the race detector after peers began to list everything each second. A liar read and forged each
stream for each of nine peers each time, and the attack tests keep hundreds of hosts on one cluster. Two tests ran out of time, and
the package had not ended after ten minutes. A liar now tells the same again while its story and its data are the same.

### The history demanded "open" of an hour that can be intact

`TestADayOfHistoryComesBack` failed once, because its last hour came back intact, with the right bytes. That hour is open only if the
rebuild begins in the middle of the life. This rebuild took longer than one of the whole day, so it had probably gone back to the
start, past epochs that carry no receipts; that was not reproduced. My first guess, the second at which the run began, was wrong: five runs that ended ten minutes
earlier were all open. For a while the hour was then allowed to be either, which let a wrong "intact" pass. Now each window has one right verdict,
by construction. The writer waits until each epoch of the first hour has its receipts, so a window that begins in the middle of that hour must be open.
The servers' clocks follow the host's through the last hour, which must therefore be intact.

### Two more tests had been loosened

The simulator's test no longer demanded an incomplete rebuild amid faults, since only 6 of 177 were. One schedule in ten now has a rebuild that can reach
only six servers, and the demand is back. The attack with unfinished grants was taken to have met its limit once it had been made to wait, which says
nothing of memory. It must now have had connections evicted, which with files to spare only a lack of memory causes.

### The rule of cuts was tested, and what the store gave it was not

Found in review, by planting bugs. The tests of floors had run on a real store. Those of cuts give the rule its times by hand, and the
store's own test takes them from the very function that it should check. So a store that reported only an epoch's first time of receipt, or none of its
sealed times, passed the tests of cuts in the store and the server, and would have let young entries be cut. `TestAnEpochIsKeptForAnyOneOfItsTimes` fails for each.
Nor did the store's tests of purges notice a hole that was punched one epoch too early (`TestAPurgePunchesNothingOfTheLastEpochThatStays`).
And nothing showed any longer that a replayed cluster file is refused without being parsed (`TestAFileThatIsKnownIsNotParsedAgain`).

### The test of a rival far below the head raced with repair

`TestAHoleAndARivalFarBelowTheHeadAreFound` wrote the two branches of a fork to running servers, which could repair the first onto those that were
meant to get the second. It now writes them to the disks before any server starts.

### A puppet that was stopped could still answer

`TestAReturningServerGetsLiveOffersAndThenWhatItMissed` failed once. Its stopped server's connections were closed in the background,
which is the likely cause and was not reproduced. They are now closed before `stop` returns.

### The checker did not know of the epoch that carries late receipts

Two of 36 soak runs called a `stopped` finding a false alarm. In each, a host had waited for over five seconds to stop, so one more epoch carried its
receipts, as R25 says. The checker now allows that finding after a host's last entry, and only if its record shows such a wait. (`TestHostsThatWaitLongToStop`)

### A hostile relay's refusals were lost

`status` called a hostile relay unreachable. The real relay behind it wrote its refusal in the background and then hung up, which on a pipe drops it.
It now stops waiting for its writes only once a host is admitted.

### Tests of rivals and of cuts took it for granted that servers had caught up

`TestAnEpochInBetweenDoesNotHideARival` offered four servers a checkpoint that is a rival of what server 0 holds. One that had not yet heard its peers
asked them, and rightly refused (R16). With that forced, the test failed three times of three. The checkpoint is now written to their disks.

The tests of what may be cut waited once for the servers to be ready. With several copies on two cores, five servers then lost touch with their peers,
went back to catching up, and rightly consented to nothing. An asking now counts only if no server has left the state "ready" during it.

## Repair, and sharing a server

### One bad host held up all others on its connection

Found by sending one server what a relay would: 2,000 hosts, of which one made invalid shares. Its fines were the connection's, and the others' p99 went from 17 to 428 ms
within 16 s, and kept rising. A rival whose batch was not yet on the disk held them up too. Each stream now waits [by itself](one-stream-one-queue.md)
(`TestOneStreamsJunkDoesNotHoldUpTheOthersOnItsConnection`, `TestAStreamThatWaitsForTheDiskDoesNotHoldUpTheOthers`).

### A batch in an older epoch was compared with hundreds of others for nothing

Found in a siege on real machines. A batch that is not in one of its stream's two newest epochs is compared with the summary
of all later ones, which had no price. Thieves who kept hundreds of epochs open took 1.6 cores that way, made the collector
run eight times a second, and took the other hosts' p99 from 107 to 692 ms. The summary is now charged by its length. A charge
alone would have come too late, since 2,900 of their connections were already queueing for a commit, and had paid in advance.
Those now wait for the debt too (`TestThoseWhoQueueForACommitWaitForADebtThatCameMeanwhile`).

### A flood found a quiet server on one core, and kept it there

A quiet process gives up all cores but one. To see whether it needs more, its watcher went to the back of the queue and
timed its turn. At the start of a siege that queue had thousands of handshakes, and a trace showed honest connections
waiting 174 ms while seven cores were idle. A timer now ends the watcher's wait (`TestACrowdIsNoticedBeforeItHasHadItsTurn`).

### An attacker had a server tell honest hosts to wait twice as long

Found in a siege on real machines, where the p99 rose from 108 to 170 ms although no commit was slow. Each collection of
the attacker's garbage took the server over its share of the processors. It then asked emitters for the longest linger,
which relieves only the work that goes by the batch. Busy processors now count only as far as the batches can explain them
(`TestBusyProcessorsLengthenTheLingerOnlyIfBatchesAreTheCause`).

### An allowance bought all of a server's processors

A key got back all that it had paid for a first copy, since the life's allowance pays for those. But the default burst
is three million of the smallest batches, and nothing bounded how fast they came. A hundred thieves stored 1.2 million
on one server without once waiting in a line. A life now covers 250 live batches a second, and its key pays for the rest
(`TestALifeCoversEveryBatchOfAHostThatFlushesAndFewOfAThiefs`).
### A server that hung up after each handshake got 64 of them for one question

Found in a profile of the emitter's tests under the race detector, whose scripted servers hang up on peers. A client tries again
when it is hung up on before Welcome, since a flooded server does that. So each liar could have each honest server do dozens of whole
handshakes a second, for ever. Tries that fail after the server has shown its key now end at eight
(`TestAServerThatHangsUpAfterItsHandshakesGetsFewOfThem`). A liar that hangs up earlier still gets 64, each without the signature checks.

### A server with a full disk could not be stopped

Found by the simulator. To show a rival, a server waits until what it holds has been written. `Serve` waited for that
caller, and the commit gave up only at `Close`, which came after `Serve`. So SIGTERM did nothing until someone made room.
The end of `Serve`'s context now stops the server (`TestAServerStopsAlthoughARefusalWaitsForAFullDisk`).

### One refusal on a full disk held up a server's lists and its housekeeping

Found by reading. To show a rival, a server waited for a commit with the stream's lock held. On a full disk that has no end.
`hosts` and `audit` then got no list from that server, and the loop that reads a changed cluster file stood at the same lock. The
rival is now read without the lock (`TestARefusalThatWaitsForAFullDiskHoldsUpNobodyElse`). See [one-test-for-rivals.md](one-test-for-rivals.md).

### Two entries could both be saved under one number

Found by the simulator, with a thief, in 4 of its first 230 schedules. A server looked for another epoch that has an offer's
sequence numbers only if the offer was new to it. But repair stores whatever four peers serve, and an offer is stored
before its peer check. Offered again, it counted as a duplicate and got its receipt. So a batch and the checkpoint that it
runs into could each get seven, against R9, and the lower epoch then displaced saved entries of the higher. The test is
now made for every receipt (`TestRepairDoesNotEarnAReceiptForNumbersThatAreTaken`).

One schedule in the next thousand showed that only the nearest epoch was looked at, so a thief's epoch in between hid a
rival. That could not touch what an emitter reports as saved, but R9 promises more. A server now looks at up to eight
epochs on either side, where its stretches say that it is worth it (`TestAnEpochInBetweenDoesNotHideARival`).
### Idle connections kept everyone out, and an honest crowd took the store's files
A server stopped accepting while 4,096 handshakes were open, and admitted callers until it had no file left. 9,000 silent
connections stopped all saves, and 16,000 emitters crashed a server that woke from a pause. It now evicts from the greediest
caller, and keeps reserves ([budgets.md](budgets.md)). `TestMoreCallersThanOpenFiles`, and the attack "silence" in `test/callers`.

### Whatever a server refused was free
Badly signed checkpoints, duplicates and refused questions were charged to nobody, and duplicates used up the time that all
backfill shares. The key that sends them now pays first. `TestNoAttackStopsAServerOrTakesItPastItsMemory`.

### Batches that chained to nothing cost the square of their number
Each began a span, and each later one looked through all spans: 36 MB cost 488 s. Such a batch is now refused, and an epoch
gets at most 64 spans from offers. `TestABatchThatContradictsItsNeighbourIsRefused`, `TestHolesInAnEpochAreBoundedAndEveryOrderEndsWhole`.

### One host could fill all ten disks
Its limit was more than the whole fleet writes, and a full disk refused everyone alike. Hosts now have allowances, and those
that write most are held back first. `TestOneFloodCannotTakeTheLastRoomOfASmallDisk`.

### A thief could keep any number of epochs in a server's memory
Offering one again kept it loaded. Found by reading. `TestAThiefCannotKeepAnyNumberOfEpochsInMemory`.

### Liars could keep a server behind by stalling

`TestLiarsCannotSpoilRepair` was not ready after 40 s, in two ways. A liar claimed a rival in an epoch and never sent it,
and the worker that waited held that epoch's lock for a minute, again and again. And when the liars were among the first
six to answer, a worker waited a minute for them and never asked the honest holders that answered late. The lock now goes
at the first hedge, and the late peers are asked then too.

### A liar's endless list kept a server from stopping

`TestLiarsCannotSpoilRepair` hung in its clean-up. Repair's workers went through all the holes that they had been handed,
up to 131,072 from one liar, without looking whether the server was closing. They look now.

### A server called itself ready when holders were merely slow

Found by the attack tests on an overloaded machine. *Cause:* a hole counted as "repair has failed" after three tries, even
if those had only timed out. *Fix:* while a peer that is up has not answered, the hole keeps the server behind for 20 s, and
after that it shows as unrepaired. It cannot be for ever, since the slow peers may be the liars.

### Servers chased a liar's inventions long after it had gone

Found by soak seed 88271020, where the lab's proxy ran out of files; no promise was broken. *Cause:* an endless list left up
to 131,072 invented holes for each liar, and every one was put to all nine peers, for a quarter of an hour. *Fix:* holes from a
list that is not whole are dropped once a thousand more have failed than were filled. The mark stays, so true ones come again.
A liar that ends its list properly can still have it all tried, at 120 holes a second.

### Resending made a returning server ask its peers about live writes

Found by reading, after a run on real machines in which saving nearly stopped for 15 s: a site was cut off while two other
servers were catching up, and their queues of positions to be vetted were full. Resent batches bring their checkpoint again,
and each time that undid its vetting, so live shares under it were vetted too. It no longer does. **Whether that was the whole
cause is not known: the run was not repeated.**

### Repair could pass over holes that it had never tried

Found by review. A very long list is tried in parts, and a part is dropped when 64 more tries have failed than succeeded. That
was worked out again after the tries under way had ended. If those succeeded the pass went on, moved its mark and counted
as level, without the dropped holes: "ready" with a hole (R16). The decision now stands. (`TestAPassThatHasLeftHolesUntriedEnds`)

### Liars could take nearly all of a busy server's time for reading

Found by review. All work but live writes waits in one line, and a question was paid for in one piece. The true cluster
file, padded to 4 MiB, counts as 64 MiB. With three callers sending that, an investigator got 47 kB/s of the least rate's
32 MB/s, which a rebuild takes for a stall. A turn is now 512 KiB at most. (`TestLiarsCannotTakeLongTurnsWithThePacer`)

### A stolen host could stop all backfill for long after it had gone

Found by review. Backfill is refused, and repair steps back, while earlier backfill is still being paid for. Duplicates are
never refused, and the new pacer had lost the old one's limit on that debt. It is now 2 s at most.
(`TestAFloodOfBackfillIsForgottenSoonAfterItEnds`)

### Repair kept a returning server from the emitters that would have filled it

Found by a trace of the disk while three servers came back under 125,000 entries/s. Repair stepped back only once resent shares
arrived, and its own reads held up the checkpoints that come before them. It now steps back for those too. It cost seconds, and no
data: see [the emitter's cost](emitter-cost.md).

### Liars slowed writes by filling the disk's queue

Found by comparing hostile servers with killed ones: a p99 of 300 to 800 ms against 97. *Cause:* a peer's reads were paced,
but any number could be under way at once. *Fix:* four fetches at once for each peer. See [liars and writes](liars-and-writes.md).

### A server that lost its store, and kept its marks, said "ready" for ever

Found by deleting parts of a data folder, where the tests had only ever deleted all of it. The marks said how far each
peer's list had been read, in a file of their own. With the store gone and that file left, nothing was compared again.
After seven servers in turn, every saved entry was gone. The marks were also times, so whatever peers wrote while their
clocks were behind lay before the mark and was never listed. There are no marks now: see
[ready-is-a-comparison.md](ready-is-a-comparison.md). (`TestAServerThatLosesOnlyItsStoreRefills`,
`TestWhatWasWrittenUnderWrongClocksIsRepaired`)

### A full disk counted as a failure of the peers

A fetch that could not be stored was retried ever more rarely, up to five minutes apart, and counted as beyond repair.
A fault of the server's own now counts for nothing, and is tried again each second. (`TestAFullDiskIsNoReasonToGiveUpOrToWaitLong`)

### A server that lost files while it ran could sign for a rival

Found by reading. The peers were asked for rivals only after a start. A loss now withdraws "ready" and makes every receipt
wait for the peers, from the moment that the store counts it. (`TestNothingHeardBeforeAPauseOrALossCounts`)

### Six servers stopped being ready the moment that four others were killed

Found by `TestFleet`, soon after the marks were replaced. One refused connection counted as the loss of a peer, so the six
began to compare anew, and were not yet done when the four had restarted. A rebuild at that moment was incomplete. A peer
now has to be out of reach for five seconds, as before.

### A thief could bury saved entries, and wiped servers said "ready" without having tried them

Found by an independent check, an hour after the marks were replaced. See the wrong guesses in
[ready-is-a-comparison.md](ready-is-a-comparison.md). My first test of it passed on the faulty code, because five peers
without the thief's epochs answered first. (`TestAThiefCannotBuryWhatWasSaved`)

### A flood that was held back kept small servers from ever being ready

Found by the same check. Repair took "this life may not have more of the disk" for a full disk, which never counts as a try.
(`TestAStreamThatIsHeldBackLeavesItReadyAndBehind`)

### Four stolen hosts stopped all receipts of a server that had restarted

Found by the same check, with three servers silent. The offers that wait for a peer check stood in one line, and a
repeated offer cost its sender 3 µs. An honest host saved 68 entries in a minute. Each stream now has a line of its own,
and those with a proven rival share a slow lane. (`TestStolenHostsCannotCrowdOutAnotherHostsPeerCheck`)

### Three liars that answered first made a wiped server say "ready" with nothing

Found by the same check, with the lab's ordinary liars and a stream of 1,500 epochs. An exam began as soon as four lists
were in, and kept to those four: three liars and one honest peer. Three pages failed, and the stream counted as tried. Every
test's streams had fitted into fewer than three pages. Later claims now join an exam and clear its failures, nothing counts
as tried while lists are awaited, and a page that fails for want of answers is repeated with all peers.
(`TestFailuresDoNotCountUntilAllWhoClaimTheStreamAreAsked`, `TestLiarsThatAnswerFirstCannotSpoilALongRefill`)

### Three liars could raise a false alarm, and so hide a true one

Found by the same check, once the last was fixed. The liars listed what an honest peer listed, and then said that they had
none of it. The exam of those four found nothing to fetch, and the epochs were left alone for a minute, even when five more
honest peers claimed them. A false alarm now holds only for the peers that raised it, and never in the frontier.
(`TestAFalseAlarmHoldsOnlyForThePeersThatRaisedIt`)

That made three ways in one hour to get "ready" out of a server that lacked saved entries, all through "tried and failed".
So an operator no longer depends on that judgement alone. A server also reports how many streams are still in its frontier,
which only a comparison can lower, and `status --wait` and its margin want none.

### A server without its old keys counted as whole

Found by the same check. An epoch whose key share did not open was taken for a thief's junk, so `status` gave a full margin
for a server that held nothing from before its new keys. (`TestAServerThatHasLostItsOldKeysDoesNotCountAsWhole`)

### A refill was held back as if it were new writing

On disks that were 80% full of other files, a wiped server stopped at 24 of 40 MB and stayed there. What repair stored counted as what the host
had lately written (R27). A refill now has a count of its own, with a much lower bar. (`TestARefillIsNotHeldBackAsNewWriting`)

### The count of entries behind grew while nothing was missed

An epoch with a hole counted for half its size, and the host went on making it larger. The count now comes from the server's own outlines.
(`TestTheCountOfEntriesDoesNotGrowWhileNothingIsMissed`, `TestAServerCountsTheEntriesThatItLacks`) It also fell to zero after a pause, until the
peers had been heard again. (`TestAPauseDoesNotMakeItBehindInNothing`)

### A second fault made every stream look like a thief's

Found by reading, after servers were not level 170 s after a run on real machines. Streams that had failed three times shared four places, and
stayed there when their holders came back. **That run has not been repeated.** See [sweep.md](sweep.md). (`TestASecondFaultDoesNotMakeEveryStreamAThiefs`)

### A server that was slow to start hung up on its emitters every five seconds

Found by several tests that write before their servers are ready, and got EOF on an overloaded machine. Each hang-up cost
the starting server another handshake with every emitter. Offers now wait for a minute.

### The budgets hurt honest hosts

Found by running honest fleets at default settings, and attacks from many addresses. [budgets-and-honest-hosts.md](budgets-and-honest-hosts.md) has the figures.

- The default allowance would have slowed the loudest hosts of our own fleet, and nothing but a metric said so.
  (`TestTheLoudestHostOfTheFleetFitsTheDefaultAllowanceWithoutItsBurst`, `TestEmitIsSlowedToItsAllowance`)
- After one busy moment, a full server shut out every loud host for good. (`TestAFullServerOfQuietHostsHasRoomForALoudOne`,
  `TestAConnectionGivesItsLargeBuffersBackBeforeItWaits`)
- Over a slow link, a short flood of one input delayed the others by 43 s. (`TestAFloodOverASlowLinkLeavesOnlyAShortBacklog`)
- Silent callers from many addresses had every honest handshake evicted. (`TestSilentCallersFromManyAddressesEvictOnlyEachOther`)
- The metrics port took any number of files, and small gzipped posts took gigabytes. (`TestTheMetricsPortHangsUpOnACrowdAndStillAnswers`, `TestNetworkInputs/unpacking`)

### After a stall, a server left passes unread

Found when `TestNoAttackStopsAServerOrTakesItPastItsMemory/reconnecting` failed on an overloaded machine: a rebuild ended incomplete. Passes were checked only
while the strangers' line was booked ahead, and it empties whenever the server is kept from running. Whoever came just then waited behind all others at its address, which had
one turn in a hundred. With the server stopped for 300 of every 340 ms, that test failed in two runs of three. Passes are now also checked while anyone waits, and
it passed three of three. (`TestAPassIsCheckedWhileAnyoneWaitsAlsoAfterAStall`)

### On a starved machine, catching up took a question for every few hosts

Under the race detector on a busy machine, `TestCatchingUpAsksEachPeerOneQuestionForFiftyHosts` counted 92 to 640 questions to a peer, where 50 are allowed.
We blamed the linger, and had repair hold a question back while its visits still have work to do. That alone gave 97 to 832. Most of those questions were parts that
the peers had handed back: each took about 25 ms of the clock there, so a full question was soon hurried, and then 20 ms was too little.

A question is now hurried only while it is four seconds behind a pace of 20 ms a part, which leaves a thief the same total as before. That gave 9 to 72.
A part's time is now also counted in looks, so that waiting for a processor does not use it up, and fetches are held while four peers are still listing.
A hold lasts for at most 50 lingers, or ten seconds, and does not count against the peer. (`internal/fetch/hold_test.go`)

### Three liars could keep a life from being cut

A host died with a batch that had reached three liars and one honest server. The other six tried to repair it for ever, and a server consented to
no cut of a life in which it was behind or unsettled. We first looked for a proof that the batch was never saved. There is none: only six servers deny it,
and three of those could be the liars, with the three slow holders honest. *Fix:* the condition is gone, since the argument for cuts never needed it. Four honest servers
hold whatever was saved, and any seven include one. A server still has to be ready, which no liar can prevent.
That argument was [wrong](#answers-from-different-moments-could-cut-what-was-young) until the answers were made to be [of one moment](cuts.md#seven-answers-of-one-moment).

### Looking again at what was cleared made a stream behind, and a refill ended with its first pass

Every ten minutes a peer's list is believed afresh, in case it denied something while it had lost it. Those doubts now cause a visit, and count only if that
fails. A refill was a property of a pass, so whatever ended the pass ended it. It is now one of epochs: those that four peers have put in doubt ever since their
first lists. `TestHoldingMoreThanThePeersIsNotBeingBehind`, `TestARefillOutlastsFailuresAndEndsOnceItIsFilled`.

### `expire publish` took the word of a server with an old disk

Found in review. The command wants seven servers to show no newer cluster file, since that may have a legal hold. It counted any that answered, so one that had
come back with an old disk made seven with three liars and three that had never got the hold. It now counts only servers that are ready, and whose
status names the very file under which the cuts were signed. (`TestOnlyReadyServersRuleOutANewHold`)

### Answers from different moments could cut what was young

For a while a server consented to a cut as soon as it was ready, because four honest servers hold whatever was saved and any seven include one. That is true at each
moment, but an answer keeps, and nobody trusts the asker. Take a young epoch of a revoked life, saved on two liars and five honest servers. One of the five comes back with an old disk
and cannot reach three of the others, so it is ready with that life unsettled, and consents to cutting it whole. It is refilled, and the same happens to a second. With the liars and the three
that missed the epoch that makes seven answers, and there were never more than three faults. A review found it by reading.

*Fix:* at first a server consented to no cut of a life that was unsettled, which gave the liars their veto back. Now the answers prove that they are
[of one moment](cuts.md#seven-answers-of-one-moment), and that condition is gone. `TestAnswersFromHoldersInTurnMakeNoCut`, `TestLiarsWhoMayHoldAnUnsavedBatchHaveNoVeto`.

### A rival below a hole hid a saved batch from repair

An independent check found this, and it lost data without any lying server. If a peer's span had an index at which a server held nothing, the comparison reported only
such indexes. It counted on comparing the rest once they were filled. A thief who took a host after batch 1 was saved gave each server another batch 2, which therefore could
never be filled, and offered a rival of batch 1 to each server that came back with a new disk. That server never asked for the saved batch, took the epoch for junk, and said
that it was ready and settled. After seven replacements three holders were left.

*Fix:* a span is held only if the server's own chain proves it, and otherwise all of it is possibly lacking. The vacant indexes only decide what is fetched first.
`TestARivalBelowAHoleDoesNotHideASavedBatch`. `TestComparingMissesNothingOnAnyPairOfDisks` had asked only whether the epoch was found lacking, and now asks that of each index.

### Ten rivals crowded a saved batch out, and the server passed for whole

Found by reading, and then reproduced with planted disks. A server keeps at most ten candidates for a position, and repair dropped any more without a word.
Every peer had answered and the epoch was still lacking, so it was taken for junk. The server said that it was ready with nothing unsettled, and the
operator would have gone on to the next disk. The same held for checkpoints.

*Fix:* the ledger says when it had no place for something, and that failure is not conclusive, like one for a lost key. The stream stays unsettled.
`TestAServerWithNoPlaceForASavedRecordStaysUnsettled`, which also shows that the tenth place is still filled.

*Not built:* keeping the saved batch itself. To prefer what most peers serve is not sound: the saved batch may have only four honest holders, while a rival has spread to all nine.
A higher limit would only move the problem, and every reader of an epoch has to allow for it. So the server stays unsettled, which [known-issues.md](../docs/known-issues.md) lists.
Since then, [ticket keys are erased](ticket-ratchet.md), and this can befall only a batch that was signed after the theft.

### An answer that was cut short counted as a whole one

Found by reading, and then reproduced with a liar whose answers never fit. Repair had 24 fetches for an epoch, and began each at the lowest index at which any
answer had been cut. So the liar could use them all up, an index at a time, and the saved batches further on were never asked for. Since everybody had answered, what was lacking
passed for junk. The index was wrong too. It was the highest that had come, although runs come by their first indexes, and a rival's run that began lower could still be missing.

*Fix:* the limit on fetches is gone. An epoch that does not fit is read in slices, and each is put down to the peer that has ended it, as in a rebuild. A peer that has sent
more than an honest one can hold is dropped, and counts as not having answered. Three liars can cause 75 slices in one try.
`TestALiarWhoseAnswersNeverFitCannotKeepASwollenEpochFromRepair`, `TestAnAnswerThatNeverFitsLeavesItsStreamUnsettled`.

### Peers that could not fill a hole were asked for the whole epoch

Found by reading. Repair fetches the holes first, and then all that is still not proven. It took that second step even if the first had failed for want of answers.
It now leaves that to the next try if more than three peers have failed. Three are not enough, or silent liars could keep a rival below a hole from ever being looked at.
`TestPeersThatFailToFillAHoleAreNotAskedForTheWholeEpoch`.
