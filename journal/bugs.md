# Bugs that tests and attacks have found

## A version given out twice

Found by failing each step of an amendment in turn, repeating the command, and then cutting the power. If the authority
died between renaming the new cluster file and syncing its folder, the repeated command saw nothing to change and reported
success without a sync. After the power cut the old file was back, and the next amendment signed a second version 2. Every
operation now syncs the folder before it reads it. (`TestNoCrashGivesAVersionTwice`)

## `init` could empty the register

Found by a test written on rereading `NewCluster`. With the cluster file gone and the register damaged, `init` wrote an empty
register and a new version 1 under the same cluster ID. It now refuses any folder in which either has contents.

## A returning server voted under an old cluster file

Found by `status.txtar`: a server that had been down during `publish` reported `ready` with the old version. It had already
been sent the new one, but adopted it only at its next heartbeat, so for up to 250 ms it acknowledged revoked hosts. It now
adopts the file before it leaves `starting`. While it is starting, it still serves reads under the file that it has; the
runbook says so.

## The emitter did not say why nothing was saved

Found with a full disk under one of exactly seven servers: `emit` gave up with "7 servers are connected, and seven must
acknowledge", because it never logged a refusal that meant "later". It now logs one that holds up an unsaved batch.
