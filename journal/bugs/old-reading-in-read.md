# A read shows a reading that is older than 2 s

- **Found by:** `TRUE_READINGS` of the client check, once in 6,834 cases, on 5ecd55e6 with five replicas on 12 overloaded cores.
- **Symptom:** A follower's read showed a breaker as `OPEN` 2.07 s after it had begun to close.
- **Cause:** A restarted replica won an election, and its state thread needed 1.3 s before it logged anything. Its consensus thread confirmed reads meanwhile.
  Only an entry makes a reading stale, and a replica serves reads until its last entry is 1 s old (`StatusTracker.MAX_STATE_AGE_MS`). By reading, previews and measurements have the same delay.
  A decision is logged with the leader's current log time, after the timers that are due, so it is not affected.
- **Option, not built:** Apply the timers that are due to the copy that a read uses. Its readings would then differ from those of its `networkVersion`.
- **Open:** `ScriptedExecutionTest.readShowsNoOutdatedReadingWhileTheLeaderLogsNothing` is the expected failure.
