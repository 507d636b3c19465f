# Holds that tell an intruder nothing

**Part.** Keeping.

A hold stood in the cluster file with its name, its pattern and its period. Every host gets that file, so the first step of an inquiry told the intruder which hosts were suspected, and under which case. Every bundle of evidence carried it too.

| Option | |
|---|---|
| Hash the pattern | A host can test its own name. |
| A cluster file for servers only | Three liars would pass it on, and there would be two lines of files to keep in step. |
| **A quiet hold stays in the authority's folder** | Chosen. Only the authority orders deletion, so it can keep a hold alone. |

A quiet hold leaves its hosts out of every cut, whatever its period, since only the servers know where a period begins in a life. It is off by default: an older backup forgets it, while the servers keep a published one.
`expire sign` warns of that if the folder is a copy. The guides for a break-in use it.

A published hold has an alias. A random one would need a note in the folder, without which a restored authority could not release it by name. So the alias is a keyed hash of the name, under the authority's key.

A review found that a join would take in another branch's purge of a host under a quiet hold. It now refuses until that hold is published, which suspends the purge.
