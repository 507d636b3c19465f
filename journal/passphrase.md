# A passphrase for the authority's key

**Part.** Keeping.

**Subject.** How the one key that can read every host is kept on its disk.

**Status.** Stands.

## The problem, and how we knew

A trial as a new user found the authority to be one clear file. It comes out of its safe every week for expiry, and each of its backups can read every host.

## The options

| Choice | Taken | Left |
|---|---|---|
| The cipher | age's scrypt recipient at its default cost, which is about a second and 256 MiB. The `age` program can open the file without ours. | A format of our own would need its own review. |
| The file | The same name, so one rename changes the passphrase. | With a second name, a crash between the write and the removal leaves the clear key behind. |
| Scripts | A file, which may be a pipe. | A flag or a variable with the passphrase itself shows in the list of processes and in histories. |
| A script that names no file | It gets a key in the clear and is told so, since scripts of earlier releases have to go on working. | To refuse would be safer, and would break them. |
| An empty file | It is refused, since a store of secrets that fails leaves one. | ssh-keygen takes an empty passphrase for none. We do so only when it is typed into `keygen`. |

## What it does not do

The old file is replaced and not overwritten, since a hard link to it may be somebody's backup. So its blocks, and every earlier copy, still have the key as it was.
Whoever needs more has to make the key with a passphrase in the first place. The key itself cannot be replaced.

Only an authority's key can have one. The other programs have to start with nobody there.
