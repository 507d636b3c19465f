# Holds that tell an intruder nothing

**Part.** Keeping.

**Status.** Stands.

A hold stood in the cluster file with its name, its pattern and its period. Every host gets that file, so the first step of an inquiry told the intruder which hosts were suspected, and under which case. Every bundle of evidence carried it too.

| Option | |
|---|---|
| Hash the pattern | A host can test its own name. |
| A cluster file for servers only | Three liars would pass it on, and there would be two lines of files to keep in step. |
| **A quiet hold stays in the authority's folder** | Chosen. Only the authority orders deletion, so it can keep a hold alone. |

A quiet hold leaves its hosts out of every cut, whatever its period, since only the servers know where a period begins in a life. It is off by default, since neither servers nor rebuilds can see whom it covers.
The guides for a break-in use it.

A published hold has an alias. A random one would need a note in the folder, without which a restored authority could not release it by name. So the alias is a keyed hash of the name, under the authority's key.

A review found that a join would take in another branch's purge of a host under a quiet hold. It now refuses until that hold is published, which suspends the purge.

## Sealed holds

That the authority can keep a hold alone was wrong in two ways. It cannot take back what it has signed, and it can forget. Five bugs came of that:
[old cuts](bugs/outdated-cuts-can-be-handed-in.md), [an old purge](bugs/quiet-hold-misses-a-signed-purge.md), [an empty version](bugs/quiet-hold-shows-as-a-version.md),
[a false alert](bugs/quiet-hold-keeps-expiry-overdue.md), and [a disk that is put back](bugs/disk-image-forgets-a-quiet-hold.md).

| Option | |
|---|---|
| Any newer cluster file contests all earlier cuts | It mends only the first. Nearly every cut would soon be contested, so each new disk would depend on that path. |
| Erase only at the authority's next visit | A week's more storage, which is 8%, and two visits to free full disks. |
| One note for the servers, with all quiet holds | An authority that has forgotten one would replace the note, and so release it. |
| **One sealed record for each hold, which servers merge** | Chosen. Only a signed release ends one, and that is final. |

A sealed hold contests cuts by their date and for all hosts, so neither a cut's format nor its signature changes, and it names nobody. The authority refuses to sign further cuts with such a date.

A lying server learns that there is a quiet hold, and which purges it suspends. After the next expiry it sees which lives were left uncut, as it always did.

We were wrong to drop the empty version. Sealed holds protect nothing if [their file is left behind](bugs/sealed-holds-left-behind.md), or on [servers of an earlier release](bugs/old-servers-ignore-a-quiet-hold.md).
So it is signed again, beside them: a loss is worse than that hint.
