# Failures during a change of members

**Problem.** Replacing C's disk in {A, B, C} takes three entries: add the learner L, remove C, promote L. Call the last one P. The
leader used to commit P only with a majority of the previous voters too, that is with both A and B. If A died after sending P, B and L
elected a leader that could never commit. Seed 8023 of the IEC 104 simulation showed it, and so did 9 of 12 trials on real processes.
Growing from four to five voters had the same fault.

**Why the rule existed.** Let A and L commit P and further entries while B is down. Then A's disk is rolled back to before P. A and B
restart, both believe that the voters are {A, B}, and so form a [recovery quorum](recovery.md) that lacks those entries.

Only two voters have this gap. From 2k voters to 2k + 1, a new majority holds at least k old voters, and an old recovery quorum k + 2
of the 2k, so they share two. For k = 1 the recovery quorum is capped at two, and shares one. From an odd number, every new majority
contains an old one.

| Option | Verdict |
| --- | --- |
| Drop the rule, and document the gap | Loses committed entries with a single bad disk while growing from two to three |
| Sync P on its author before sending it, and let B commit with L | A and L still cannot commit when B dies |
| Swap C for L in one entry | {A, L} and {B, C} are disjoint, so a C that was left running splits the cluster. Joint consensus needs both A and B again |
| **Commit with any majority of the new voters, and make the recovery of two voters ask their learners** | Chosen |

## Rules

1. An acknowledgement counts only if it includes the leader's newest configuration (`LogShipper.computeCountedIndex`).
2. A recovery quorum of two voters includes every learner, as a *witness*, for votes and for acknowledgements (`Quorums.listWitnesses`). A
   learner that is back with a new disk is the one bad disk, and is not asked.
3. A replica that is no voter in its newest or its committed configuration compares a candidate's log only with its committed
   entries (`RaftCore.adaptToLearner`). It still stores the term and its vote.

## Safety

Assume at most one bad disk, and let an entry E be committed under P = {A, B, L}. No later leader may lack E.

- A candidate whose configuration is P or newer needs a quorum of P, and the argument in [recovery](recovery.md) applies. A majority of
  voters that are not suspect is plain Raft with single changes, whichever configuration it uses.
- The configuration before P has two voters and the learner L, and both voters stored it before P was appended. One of them has a good
  disk, and refuses any candidate with a still older one.
- That leaves a recovery under {A, B} with the learner L. By rule 1, two of A, B and L stored both P and E. One of them has a good
  disk, and by rule 2 it is asked. A voter compares logs, and refuses. L is a voter according to its own log, so rule 3 does not
  apply, and it refuses too. If L is not asked, its disk is the bad one, and A or B holds E.
- If that replica votes before it stores E, its term has risen, and it rejects E from the older leader.

Rule 3 hides no commit. By rule 1, a replica's acknowledgements count only while its own log makes it a voter. If it has been
removed since, the removal is among its committed entries, and so is everything before it.

## Liveness

- Once P has reached any live member, that member has the longest log or follows one that holds P. It needs only a majority of P.
  A promoted replica that has not received P still votes.
- Before P reaches a survivor, the cluster tolerates exactly the failures that it tolerated before the change. With C's disk lost, the
  death of A is the second failure of three. No protocol avoids that: B alone may lack entries that A and C committed. Until P is
  committed, every replica that knows of the change or of the new disk therefore shows a `detail`. It stays ready, because the copy of an
  archive can take minutes and a load balancer would have no replica left.
- Without rule 3, a learner that alone had stored the last entries before a power cut would refuse both voters, and could not lead itself.
  A learner that never compared logs would be unsafe: one that was removed and added again could elect a replica two configurations behind.

The repetition of the configuration after a promotion and in each term served only the old rule, and is gone.

**Cost.** If one of two voters restarts while a learner is joining, service needs that learner too, as it would a moment later.
While replicas of 2.0.0 remain, they recover without witnesses, so do not grow a cluster of two in the middle of an upgrade.

## Tests

`MembershipFailureTest` takes seven changes through every step at which a configuration reaches a disk. At each step it fails each
largest minority of consecutive ids, or cuts all power. Scripted tests cover the rollback above, and the learner with the longest log. Removing rule 2 or rule 3 fails one of them each.

## On real processes

Twelve trials wiped a follower, and killed the leader 0 to 3 ms after it printed the promotion. In eleven, the other two committed within 0.2 s.
In one, with no delay, they elected nobody for 15 s, as expected if P had not left the leader. Service resumed when that leader restarted,
without a forced recovery.
