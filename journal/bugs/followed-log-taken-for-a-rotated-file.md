# A followed log was also read as another's rotated file

Fixed.

**How it showed.** With `--follow web --follow web-2`, the lines of `web-2` were in the stream twice, with no finding.

**Cause.** `web-2` is named like a rotated file of `web`. If it was the older file, the follower of `web` kept it open and read what was added to it.

**Fix.** A name belongs to the longest followed path that it fits.

**Cost.** A spool in which one follower has a position in the other log gives one `lost` note after the upgrade. Two paths that reach one folder by different links needed [a further fix](followed-logs-behind-different-links.md).

**Test.** `TestALogThatIsNamedLikeARotatedFileOfAnotherIsReadOnce`.

**Found by** a tester of the clients and connectors.
