# A list of indicators from a spreadsheet or a report found nothing

Fixed.

**Found by** an independent tester.

**How it showed.** `search -f` exited with 0 and no hit for quoted cells, trailing commas, a second column, Windows-1252, decomposed accents, a no-break space, an invisible mark and a `/24`. Defanged indicators got only a warning.

**Cause.** Each line was searched for as it stood.

**Fix.** [A line is read as it was meant, or refused with its number](../lists-of-indicators.md).

**Cost.** A list of literal text that looks like a table now needs `-F`.

**Tests.** `TestALineIsReadAsItWasMeant`, `TestALineThatCouldMeanSeveralThingsIsRefusedByItsNumber` and `TestSearchFindsWhatItsUserMeant`.
