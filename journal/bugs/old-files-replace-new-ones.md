# Old files that are copied into a store delete its new records

Fixed.

**How it showed.** A store began anew, and the old disk's segments were then copied in. The next start deleted all 18 records that the new disk had acknowledged.

**Cause.** A start tells replaced files by their log numbers, and a store that began empty, or from a backup, used the same numbers again.

**Fix.** Each start skips a random stretch of up to 2^36 numbers. No merge covers a gap, so a segment replaces only files of its own run. An ID of the store's beginning would not have covered a restored backup.

**Cost.** Segments of different runs are never merged, so each restart leaves a few more files, and an empty one of 4 KiB once they have expired. The format is the same. Two runs that begin from the same files and last a year each share a number by a chance of one in 16,000. Files that were all written before this fix can still share numbers.

**Test.** `TestOldFilesThatAreCopiedInReplaceNothingNew` and `TestFilesFromAfterABackupReplaceNothingThatWasWrittenSinceItWasRestored` in `internal/server/store`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
