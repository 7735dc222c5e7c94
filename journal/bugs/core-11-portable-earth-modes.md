# core-11: A portable earth had the rule modes of one arbitrary line end

**Found by** the model-run test of the decision core.

**Symptom.** With `EARTH_NOT_ISOLATED` unchecked in station A only, a portable earth was accepted on a line that only a breaker separated from B's live busbar.

**Cause.** `Rules.getMode` took the station of the tag's node, which for a line is the end that the model lists first.

**Fix.** It takes the strictest mode among the section's stations and earthing switches, whichever node the tag names.

**Cost.** A relaxed mode applies to a portable earth only if it is set for the whole section.

**Test.** `TagTest.judgesAPortableEarthByTheStrictestModeOfItsSection`.

**Rerun.** `portable_earth_uses_remote_modes.py` and its control held.
