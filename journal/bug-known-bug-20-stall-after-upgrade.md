# Known bug 20: No answer for 5.1 s after an upgrade

**Found by** `scripts/upgrade-check 8ea9b08`, replicas first, on c9d2e1ab: 29 of 20,580 requests failed while I/O wait rose from 1 to 9%. See [the format level](format-level.md).

**Open.** There was no time to repeat the run, and nothing was measured. A stalled disk is suspected and unconfirmed, so there is no expected-to-fail test.
All replicas of that check share one disk, whose stall would stop a majority. The next run should record each replica's sync times.
