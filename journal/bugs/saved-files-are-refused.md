# A cluster file or a credential was refused as people save it

Fixed.

**Found by** a review.

**How it showed.** A cluster file without its last newline was called tampered. A credential with a byte order mark, or an indented one, was called one for other keys.

**Cause.** The signature covers that newline, and the decoder of PEM passes over a block that does not begin its line.

**Fix.** A cluster file that a user gives is first brought back to the authority's spelling, in its byte order mark, its line ends and its end. The signature is checked on the result. Both verifiers do so. A file from the network, or inside evidence, must still be exact.
Credentials may have such a mark and any indentation, and requests may have the mark. A file with no readable credential is called that.

**Cost.** None.

**Test.** `TestAClusterFileIsReadAsPeopleSaveIt` and `TestACredentialIsReadAsPeopleSaveIt` in `internal/identity`.
