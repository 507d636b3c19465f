# A server with a damaged unwrap key counted towards the margins

Fixed.

**Found by** an independent tester.

**How it showed.** One bit of the unwrap key was wrong in a restored `keys.json`. The server started without a word, and refused every checkpoint. With three others down, writes had stopped, and the margin was 0.

**Cause.** A start compared only the signing key with the cluster file.

**Fix.** A server refuses to start unless it has the unwrap key that the cluster file lists for it. `show`, with which the guide checks a backup, compares that key with `request.json`.

**Test.** `TestAServerDoesNotStartWithADamagedUnwrapKey` in `internal/server`, and `TestShowRefusesADamagedUnwrapKey` in `internal/cli/keys`.
