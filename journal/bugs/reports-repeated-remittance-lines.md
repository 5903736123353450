# A transfer with several lines of remittance text is refused

Status: fixed. Rank 2.

**Found by** a model that compared other projects' bug reports with this program.

**How it showed.** A valid pain.001 transfer with two `Ustrd` elements was refused as a contradiction.

**Cause.** Each element set the field `reference` once.

**Fix.** The lines are joined with a space, and the scheme then limits the length. A line that repeats the whole text adds nothing, as before, so a signed file keeps its messages.

**Test.** `TestOptionalFormsOfAnInitiationAreRead`.
