# Run as root, `install` and `keygen` follow the links of the emitter's user

Fixed.

**How it showed.** The emitter's user made `credential.pem.tmp` a link to a file of root's, and the next `install` overwrote that file. With a hard link in the place of `checkpoint-keys` the user
was given the file, and with a link in the place of the identity `keygen` wrote into any folder. A renewal also gave a host's private keys to whoever owned the folder above them, and took them from the emitter.

**Cause.** Both commands wrote with root's rights into a folder that another user controls, and changed the owner afterwards.

**Fix.** They write with the rights of the identity's owner, and change no file's owner. A new identity belongs to the owner of the folder above it.

**Cost.** That user must be able to reach the folder by the name that is given. An identity that root has made elsewhere and moved in stays root's, until `chown` is run on it.

**Tests.** `TestALinkInAnIdentityGivesItsUserNoneOfRootsFiles`, `TestALinkForAnIdentityPutsNoKeysIntoRootsFolders` and `TestARenewalGivesNoKeysToTheOwnerOfTheFolderAbove` in `internal/cli`. They need root.

**Found by** someone whom this entry did not record when it was written.
