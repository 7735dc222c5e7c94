# A follower expects a further preemption

**Found by** the followers' verification in two of three large restorations on separate machines. **Not reproduced; possibly fixed.**

**Symptom.** An opening was logged without preempting an issued permit that a follower's check preempted. That permit's dispatch is checked again in any case.

**Cause.** Not traced. [One possibility](../cluster-checks.md#a-follower-that-expects-a-further-preemption) is a needless conflict on the follower. A wrong skip on the leader is not ruled out.

**Test.** None, because the data of those runs was not kept, and no replay shows it.
