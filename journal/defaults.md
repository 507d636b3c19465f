# Defaults that only a note guards

**Part.** Keeping.

**Subject.** Which of the operator's defaults were made safe, and why the others stay.

**Status.** Stands.

A review read the manual for defaults that are safe only if someone reads a warning. Those of the inputs, the readers and the images are with their bugs. These are the operator's. We judged them by reading, and tried none but the first.

| Default | Decision | Why |
|---|---|---|
| A plain build keeps used keys. | [It now wipes its stack](erasing-in-a-plain-build.md), and still warns. | The rest is out of a program's reach. |
| `status --wait` succeeds with disks unread. | It stays. | It answers whether a server may be restarted, which destroys nothing. To wait for the reading would make a rolling reboot take 18 days. Its table still says to wipe no disk, and `status` without the wait exits with 3. |
| Revoking a host strands its spool. | It stays. | After a revocation, what the host's keys sign may be the thief's, and nothing tells the two apart. A grace would be a time in which the thief writes. `salvage` still reads the spool, as unproven, and the runbook's first step is to save it. |
| A hold is public unless it is `--quiet`. | It stays. | A public hold is the safer one for the entries: every server and every restored authority learns of it from the cluster file. A quiet one stops the expiry of other hosts' earlier cuts, and a restore can forget it. The runbook for a break-in uses `--quiet`. |
| A narrow grant takes back no wider one. | It stays. | Grants are offline documents, and a server need never have seen the wider. To revoke it in silence would also end a colleague's case on the same keys. Nothing is opened that the authority has not signed. |
| A feed's key reads the whole retention. | It stays. | A feed that is down for a week has to read that week, and a grant has fixed dates. `--since` and a short grant narrow it. |
| Evidence discloses whole epochs. | It stays. | An epoch has one secret, which is what keeps a share small. Each bundle says how many entries it discloses, and an exhibit is the form for handing over. |
| A scripted `keygen authority` writes no passphrase. | It stays. | A script has nowhere to get one, and one that we made up would lie beside the key. To refuse would break every script that follows the manual, for a key that lives offline. A person at a terminal is asked. |
| One stolen host may write 450 GB a day. | It stays. | A lower allowance would refuse the lines of an honest host in an incident, which cannot be had again. The thief's bytes can be purged, and a server holds the loudest lives back before its disk is full, so that he costs others nothing. |
| An authority that is put back with its whole disk cannot notice that. | It cannot be known. | An offline machine has nothing but that disk. The servers notice instead: they refuse its next file as another branch, and `publish` then says to join. A forgotten quiet hold comes back with the servers' answers. |

## Contradictions in the manual

The same review found pages that disagreed. In these three the code cannot keep the stronger words, so the promise or the summary was corrected.

| The stronger words | Why no code can keep them |
|---|---|
| A thief cannot read or displace anything that was sealed (promise 31). | What is not saved is only on the host, so whoever has the host can destroy it. The batch that is being filled is not encrypted yet, since a batch has one key. |
| An entry takes at most four times its size (promise 55). | Each batch has a header and a signature on each of ten disks. A host with one short entry in a batch pays that alone, unless its entry waits for others, which the time to saved forbids. The target was always for 50 entries a second. |
| Any four honest servers rebuild an entry (the README). | For epochs from before agreement, [four cannot rule out a rival](../docs/protocol/unmarked.md#only-seven-servers-make-an-unmarked-entry-valid). They give the entry, apart. |
