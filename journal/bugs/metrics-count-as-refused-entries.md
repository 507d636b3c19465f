# Metrics and traces were sealed as refused log entries

Fixed.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** An SDK sends all three signals to one address. With 3 of 3 log records stored, the stream said that 12 were refused. And the finding for a gRPC request blamed a missing newline.

**Breaks.** 13.

**Shown by.** The case `signals` of `TestWhatIsSealedIsWhatWasPosted`.

**Found by** an independent tester.

**Cause.** Any path's body was counted as logs. One text stood for all notes without a count, and named one of their causes.

**Fix.** A request to the path of another signal gets 404, and is no loss. The finding says only what the note does, and points to the host's log.
