# `search` missed `bytes_value` in OTLP's JSON

Fixed.

**How it showed.** `--otlp` takes JSON that is spelled as in protobuf. `search` found nothing in such a value, and exited with 0.

**Cause.** It decoded base64 only under `bytesValue`.

**Fix.** It knows both spellings.

**Test.** The comparison with grep in `internal/investigate/search/match` has that form too.

**Found by** an independent tester.
