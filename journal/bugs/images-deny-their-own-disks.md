# Images deny what lies on their own disks

Fixed.

**How it showed.** Ten data folders were older than their `--disk` folders. With all of them given, `rebuild --image` said `intact` with one entry of two, and `search` found nothing, both with exit code 0. Servers on the same folders gave every line. Deleting or cutting short the newest `.ondisk` files did the same.

**Cause.** A read-only store cannot write a stray's indexes, or take records back. It passed over strays so as not to wait for ever, and went on denying. It did the same with a segment or a log that was put back after its replacement had been made from a damaged copy, which no tester had tried.

**Fix.** A read-only store leaves no file outside its view. It keeps the indexes of objects in memory, and lists replaced files and strays beside those that share their numbers, since it never removes one. Readers already drop copies. What it cannot list keeps it from denying anything, as in any other store, and the command names that image.

**Cost.** A start reads each stray's indexes, and scans replaced logs. The indexes get twice the catalogue's cache, which is about 60 GB of objects. An image with more gives no verdict.

**What was not chosen.** A review proposed only to note the strays, and so to withdraw the image's word. But a busy server is nearly always moving a segment, so a power cut leaves a harmless stray on all ten, and no image would ever have testified. Comparing each stray instead would have mended that, and still not have given the entries.

**Test.** `TestAReadOnlyStoreShowsAllThatItsFoldersHold` and `TestAReadOnlyStoreDeniesNothingIfItCannotListAnObject` in `internal/server/store`, and `TestImagesGiveWhatLiesOnDisksThatAreNewerThanTheirDataFolders` in `test/images`.

**Found by** an independent tester.
