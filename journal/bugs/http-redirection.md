# A POST to an unclean path was neither saved nor refused

Fixed.

**How it showed.** A POST to `//ingest` got 307, on which `curl --fail-with-body` exits with 0.

**Cause.** `http.ServeMux` redirects such paths.

**Fix.** The path is cleaned before the mux sees it.

**Cost.** None.

**Test.** `TestAPostToAnUncleanPathIsSavedOrFails`.

**Found by** the independent review of 258f806, as far as its tests show: it wrote at least one of them.
