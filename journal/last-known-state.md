# Reads without a quorum

**Problem.** Without a quorum every read got 503. Operators then could not see where crews were working, just when they had to switch without the interlock.

| Option | Verdict |
| --- | --- |
| A parameter on the existing routes | Their replies are bare lists, with no room for a version and an age, and a proxy or script could pass them on as current |
| Serve the log's uncommitted tail too | It can show a tag as removed that a later leader keeps |
| **One route of its own, with its own types** | Chosen. It has no known reading, and nothing derived from readings |

**After a restart.** Raft does not store its commit index, so a replica that restarted alone had only its snapshot, up to 50,000 entries old. It now overwrites a small file, `hints`, with a
committed position twice a second, and at its start applies the log up to there. The hint needs no ordering with the log: by log matching, any log that contains a committed position has only
committed entries before it. A record in the log was rejected, because 4.0.0 would take it for corruption. The hint also lets the replay of a [cold start](cold-start.md) begin before the election.

**Age.** It comes from the replica's bound on log time, which a restart loses. The age is then null, and not a difference of wall clocks.
