# trips-lost-without-owner: DNP3 trips are missing after a time without an owner (open)

- **Found by** the second run of [the independent check](../independent-check.md#with-a-log-only-voter-and-dnp3) on separate machines (a78cd68b). About 20 trips from second 174 to 199 are missing.
  Their owner had no power, and no leader could replace it.
- **A sufficient cause:** Without a grant, no gateway reads an `exclusive` RTU, whose queue then overflows. The simulator's holds about 5 s of the benchmark's updates.
- **Not shown:** That this caused the losses of that run. The gateways' logs name no overflow at that time, but they report only one that persists.
- **Option, not built:** A standby without a leader could start its connection, and save the events. That would evict an owner that is only cut off from it. The standby cannot tell the two apart: at a cut-off site it also reaches leaderless replicas and no peer, and any request that would show the RTU's queue evicts the owner. Every partition of a site would then cost a quarantine and hold back openings, to save history in a double fault.
- **Test:** `Dnp3SimulationTest.recordsATripWhileTheStationHasNoOwner` is expected to fail if 2,500 later events overflow the queue. With 100, the trip is recorded.
