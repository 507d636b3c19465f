# Small OTLP records were refused under a 200

Fixed.

**How it showed.** One default batch of the Collector, 8,192 records with a resource of 10 KB, lost 1,602 of them. The answer was 200 with `partial_success`, which no client repeats.

**Cause.** Each entry repeats its resource. All entries of a request were made before the first was sealed, so they needed a bound, and those beyond 64 MiB were refused.

**Fix.** Each entry is sealed before the next is made, and the bound is gone. A rejected request must add nothing, so a first pass checks the request's structure. It does not decode the records, which cannot fail.

**Cost.** That pass. A small request can now stand for gigabytes of entries, which keep its listener busy. The host's allowance and the input's rate hold them back like any other flood.

**Test.** `TestWhatIsSealedIsWhatWasPosted` and `TestOTLPExpansionIsBounded`.

**Found by** an independent tester, with OpenTelemetry's Collector.
