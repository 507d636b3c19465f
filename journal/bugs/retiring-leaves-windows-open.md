# Two rare cases keep a registrar's host `open`

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** A host's verdict can stay `open` if a registrar has used up a life's number for nothing, or if under four servers hold a checkpoint that is later than its retirement.

**Shown by.** An attack for the first case, and reading for the second. It has no marked test yet.

**How it shows.** In the second case `registrar retire` does not notice that checkpoint, so repeating it does not help.

**Found by** attacks on registrars and retirement.
