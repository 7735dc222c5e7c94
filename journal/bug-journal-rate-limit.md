# journal-rate-limit: The journal omits movements and observations beyond its rate limits (open)

**Found by** the model-run listing of the promises, as [contradiction 5](bug-lead-contradicting-statements.md).

**How it shows.** Of 40 uncommanded movements of one switch in quick succession, fewer than 40 are archived. The others appear only in an
`omittedCount`, without their times.

**Cause.** `MovementLimits` and the shadow observer limit what enters the archive, which is kept forever.

**No fix was tried.** Without a limit, a chattering contact fills every replica's disk, which stops the cluster. A queue only defers
that, or is unbounded itself. A compact record of the omitted times would raise the limit, but needs a new format and cannot remove it.

**Test.** `MovementTest.archivesEveryMovementBeyondTheRateLimit` is the expected failure. It first checks that the counts add up to 40.
Omitted observations have no such test.
