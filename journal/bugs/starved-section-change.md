# starved-section-change: A dispatch followed a change of its section (open)

- **Found by:** `FaultRunTest` on 6813e8ce and 507d4e50, at a load average above 100 on 32 cores, and by fault checks whose whole cluster had two cores
  (`--stations=12 --iec104-percent=50 --faults=0 --line-probes`). The median answer took 230 to 420 ms in the first two.
- **Symptom:** One `SECTION_CHANGE` violation in each of four runs. None of the first eight starved runs, four of them of 4.0.0, had one. The build of one of the four
  was not recorded; it was probably 4.0.0, for which [an earlier check](../checks-of-4.0.0.md) saw one under overload.
- **What is known:** One record was read in part, and then deleted by mistake. Its station spoke IEC 104 behind the proxy. The checker's window for the change was
  2.0 to 2.25 s before the dispatch was sent. The same starved runs [overflow the RTUs' queues](overflow-repeats-trip.md) every few seconds.
- **Hypothesis, not shown:** A change and its reversal wait in the RTU's backlog while replies overtake them, which `docs/stations.md` lists as an assumption. The checker may
  also take a point for known that stayed unknown. A reading of the new retention of events found no way for it to hide a change.
- **Test:** None, because the cause is unknown and the runs need starvation.
- **Next:** Repeat the starved runs with their records kept, and compare the point's samples with the logged telemetry between the issue and the dispatch.
