# Setting up a host

**Part.** Saving.

**Subject.** One command gives a host its keys, and brings it back when its life cannot go on.

**Status.** Stands.

An emitter without a usable life failed, and systemd started it again every two seconds. Someone then had to move its folder aside by hand.

| Option | Outcome |
|---|---|
| A condition or a path unit in systemd | It covers only the first enrollment, and `/readyz` says nothing meanwhile. |
| The emitter makes new keys by itself. | A spool's disk that is mounted late would cost a life, and what that spool had not saved. |
| The emitter accepts entries while it waits. | They could not be sealed, since a checkpoint names its enrollment. So they would lie on the disk in the clear. |
| **The emitter notes why it cannot go on, and waits. `setup host` acts on the note.** | Chosen. The emitter tries again each minute, and removes the note if the fault has passed. |

Nothing is deleted. The old keys and spool move into folders inside their own, since either may be a mount point. If the spool turns up after all, `emit --identity OLD --spool FOUND` still saves it, and the test does that.

What a **damaged** spool had not saved can only be salvaged. The batches before the damage could be offered again in principle, but the emitter has no way to send without sealing.
A new life has no positions, so it may repeat lines of followed files.

A revoked host leaves no note. Configuration management would otherwise enroll a stolen machine again within minutes.
