# operations-12: No `LINK_LOST` after a restore

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** A station that did not return raised no alarm.
- **Cause:** A restore makes every link NEVER_REPORTED.
- **Fix:** A station with stored gateways counts as having reported.
- **Cost:** None.
- **Test:** `AlarmEvidenceTest.raisesTheLinkAlarmOfAStationThatIsLostDuringARestore` failed without the fix, and passes with it.
- **Rerun:** The case held on a real cluster. Its control was not run again.
