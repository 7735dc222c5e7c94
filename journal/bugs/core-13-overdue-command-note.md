# core-13: An opening passed an overdue command next door without a note

**Found by** the model-run test of the decision core.

**Symptom.** A transformer breaker's opening was refused for a close in the adjacent station, and passed silently after that close's window.

**Cause.** `CommandNotes` followed only the lines of the opened breaker's switchyard. It also dropped every command after the eighth.

**Fix.** It follows all lines of the station, and starts with the station itself. One further note lists up to 64 more permits, and counts the rest.
It does not sort endangered permits first, since that would add a proof search for each to an emergency opening.

**Cost.** One pass over the station's nodes for each opening while any command is overdue; not measured.

**Test.** `OpeningTest.namesEveryOverdueCommandInAStationThatIsAdjacentAtAnotherVoltageLevel`.

**Rerun.** `overdue_command_without_note.py` and its control held.
