# Forced recovery selected the survivor with the shorter log

**Found by** the model-run test of the operator's tools.

**How it showed.** A recovery by the manual lost 20 decisions and a tag that the other survivor held.

**Cause.** The manual selected by `networkVersion`, which on a replica that restarted without a quorum is that of its snapshot.
Nothing showed the end of the log. The manual then had the other copy emptied.

**Fix.** `/v1/status` has `lastLogTerm` and `lastLogIndex`, `interlock status` shows them, and `recover --dry-run` prints them for
a stopped replica. The manual and the messages of `recover` select by them, and say to keep the other directories.

**Cost.** Two status fields and one column. `recover` sees one disk, so it cannot verify the selection.

**Test.** `StorageFailureTest.showsTheEndOfTheLogOfASurvivorThatHasAppliedOnlyItsSnapshot`; it fails if the status reports the
applied index.

**Rerun.** The unchanged script selects by `networkVersion` itself, and so still loses decisions. A copy that selects by the two
new fields lost 0 of 20, as did its control.
