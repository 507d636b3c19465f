# `passphrase` leaves the key in the clear if its file is a link

Fixed.

**Found by** an independent tester.

**How it showed.** With `keys.json` a symbolic link, the command replaced the link and said "Encrypted". The file that the link had led to stayed in the clear. By reading, `keygen --rekey` likewise put a server's keys outside its vault.

**Cause.** A file is replaced by a rename, which replaces a link and not its target.

**Fix.** Every write of a file of keys follows the link first.

**Cost.** The target's folder has to be writable.

**Tests.** `passphrase.txtar`.
