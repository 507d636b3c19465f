# A server does not start on a file system that has turned read-only

Fixed.

**How it showed.** The start failed with the file system's error, so the server served nothing of what it holds.

**Cause.** A start syncs every log, and writes the last one again, before it shows anything. A file system turns read-only after a failed write, which is just when what can be read may not be on the disk.

**Fix.** A start that meets that error begins again, and takes the disk for one with no room at all, which the store could already serve from. It syncs and removes nothing.
The server then takes no checkpoint, so it signs no receipt or word, and it does not tell `status` that it is ready.

**Cost.** None. It takes a restart to write again. A catalogue that is damaged too is made in memory.

**Test.** `TestAStoreOnAReadOnlyFileSystemStartsAndServes` and `TestAStoreOnAReadOnlyFileSystemServesWithADamagedCatalogueAndChangesNothing` in `internal/server/store`, and
`TestAServerOnAReadOnlyFileSystemServesAndAcknowledgesNothing` in `internal/server`. Their disks are made up. By hand, a real server also started on an ext4 image that was remounted read-only, refused writes, and was one of the four of a rebuild.

**Found by** someone whom this entry did not record when it was written.
