# journal-rate-limit: The journal omitted movements beyond its rate limits

- **Found by:** The model-run test of the manual's promises ([contradiction 5](lead-contradicting-statements.md)).
- **Symptom:** Of 40 uncommanded movements of one switch in quick succession, some appeared only in an `omittedCount`, without their times.
- **Cause:** `MovementLimits` keeps a chattering contact from filling the archive, which never expires.
- **Fix:** The next archived movement carries the times, and its journal record lists them. 100 times force a record. Relayed commands and
  movements found after a restore always get one. A record for every movement was rejected: it would also flood the event stream and the
  indexes. The journal has every observation that was made; the 20,000 that can wait for their check remain a stated limit of shadow mode.
- **Cost:** A field of level 4. A chattering contact now costs one timestamp for each movement and one record for 101, without an upper
  rate. A journal filter by time finds such movements at the time of their record.
- **Test:** `MovementTest.archivesTheTimeOfEveryMovementBeyondTheRateLimit` and
  `JournalTest.listsTheMovementsBeyondTheRateLimitWithTheirTimes` failed without the fix, and pass with it.
- **Rerun:** It has no script.

## The lists of times lengthened collector pauses

- **Found by:** `scripts/upgrade-check` from 3.1.0 at 5caa8d81 on 32 idle cores. Its two orders had 794 and 118 replies of status 429, and followers logged a silent leader 302 and 271 times.
- **Cause:** Each copy of the state copied a list of up to 100 boxed times for each of 150,000 movements a second. In a replay, applying took 11.9 s instead of 6.2, and young collections 10 to 13 ms instead of 3 to 6.
- **Fix:** `TimeList` shares chunks of primitive times with the list that it extends. The replay takes 7.0 s, with collections of 6 to 8 ms.
- **Test:** `TimeListTest.copiesNoEarlierChunkForAnOmittedMovement` counts allocated bytes.
- **Rerun:** See [known bug 21](known-bug-21-upgrade-from-2.0.0.md).
