# Openings after many trips stalled the leader

**Since 5.0.0,** [contracted searches](../contracted-searches.md) replace `EnclosureCache` and its tests, and [concurrent checks](../concurrent-checks.md) replace the hints.

- **Found by:** `scripts/upgrade-check` from 3.1.0 at 65bb495b, gateways first: six replies of status 429, and 173 late answers. Replicas first had 25 late ones.
  The reported answer of 10 s was one of the six, because `bench` counts a failure as the client's timeout.
- **Symptom:** All 45 decisions of over 50 ms, up to 189 ms, came after the upgrade had ended.
- **Cause:** The check's load trips and recloses every breaker. At format level 4, an opening takes them all as [unknown](known-1-opening-defeats-reclose.md) for each dispatched disconnector.
  One in another island needs eight proofs that two nodes are not connected. The prover knew the island, but the kernel traversed its 2,400 to 5,000 nodes for each proof, and twice with hints.
  `SearchGraph` also copied the 8,000 trips for each case, which no work limit counted.
- **Fix:** `EnclosureCache` also serves such proofs, from the twelfth long one with the same start. The loop over the trips ends once its mask is full.
- **Failed attempts:** Caching at the second, fourth, sixth or eighth traversal raised the work of recorded traces by up to 6%. At the twelfth, no figure of `WorkGateTest` rises.
- **Cost:** About 15 more trusted lines.
- **Test:** `EnclosureCacheTest.traversesAnIslandOnlyForItsFirstProofsOfSeparation` failed without the fix, and passes with it. The loop has no test.
- **Rerun:** In a replay of 3,912 requests of that run, the steps fell from 57 to 13 million, and those of the worst attempt on the state thread from 796,000 to under 56,000
  (measured with the eighth and the sixteenth traversal). For the check itself, see [known bug 21](known-bug-21-upgrade-from-2.0.0.md).
