# early-termination: An auto-reclose ended a synchronizing close whose synchronizer still waited

**Found by** a model-run second reading of [an earlier fix](lead-earlier-movement-ends-command.md).

**Symptom.** A breaker tripped, and an operator dispatched a synchronizing close. The RTU terminated it with its output pulse, and the breaker
reclosed by itself directly before or after that ACTTERM. After a second trip, the opening of its disconnector was permitted, although the synchronizer could still close.

**Cause.** The frames equal those of the command's own close, and the replicas believed the end that the gateway derived from them.

**Fix.** The difference is in the breaker's history: an auto-reclose needs a trip. At an IEC 104 station, a synchronizing close now counts as dispatched for its
whole operating window (`CommandProgress.mayAutoReclose`) if the breaker's last movement is a trip of at most 180 s before the dispatch, or if it trips before
the command has moved it. The permit is still COMPLETED at once, and `NOT_EXECUTED` still ends it.

**Why in the replicas.** A gateway has no history after a restart or as a standby, so it would have to distrust every synchronizing close in its first
3 minutes. The log has the trips from both gateways and across outages, knows which openings were commanded, and also covers gateways of 3.1.0.

**Assumptions.** The manual lists them. A reclose later than 180 s of log time after the trip, a trip that no gateway could record, and a local close
beside the ACTTERM still look like the command's own close.

**Cost.** Such a close reserves its breaker for about 10.5 minutes at every IEC 104 station, also at one that terminates correctly. Other checks assume both positions for that time, it
can block an opening that endangers it, and an order waits for its end. Closes without `synchronize`, after a commanded opening, or on the station link are unchanged. One more component at format level 4.

**Tests.** Five cases of `AutoRecloseTest` failed without the fix; the other eight guard its limits. It replaces the gateway's expected failure, whose frames the gateway still cannot tell apart.

**Rerun.** On a real cluster with scripted RTUs, one run each: before the fix the disconnector's opening was permitted for both orders of reclose and ACTTERM.
With it, both got `DISCONNECTOR_UNDER_LOAD`. The control without a trip was permitted in both builds.
