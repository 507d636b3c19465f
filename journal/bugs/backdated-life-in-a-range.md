# A range of numbers does not show that a registrar's life is dated back

Open.

**Kind.** A verdict can mislead, or say less than it could.

**Effect.** If a stolen registrar's life claims old times, `rebuild --life --from --to` gives its entries without a `clock` finding. A window of time is not affected.

**Shown by.** An attack with real programs. It has no marked test yet.

**How it shows.** `--life 2 --from 1 --to 1` returned the backdated line, and no finding spoke of its time.

**Found by** an attack on the verdicts for registrars' lives.
