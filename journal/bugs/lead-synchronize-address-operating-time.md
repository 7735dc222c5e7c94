# A SCADA's close at the synchronize address could outlast its protection

**Found by** a model-run review of the code.

**Symptom.** At a breaker without `synchroCheck`, the permit was IN_DOUBT and its operating window ended after 10 s of operating time,
although the RTU may wait for synchronism.

**Cause.** The command is checked as a plain close, and its delivery took `synchronize` from that check instead of the address.

**Fix.** From format level 4 on, the delivery of such a close has `synchronize` and its 610 s. The gateway therefore keeps it pending
until ACTTERM, and the address check waits as long. The permit and its rules stay those of a plain close, so `UNSYNCHRONIZED_PARALLEL`
applies, and `DISCONNECTOR_IN_TRAVEL` trusts live sensors at the dispatch.

**Cost.** While the RTU holds such a close, it can block an opening for as long as any synchronizing close.

**Test.** `ProxyOperatingTimeTest` failed before.

**Rerun.** The script of proxy-2 held, also without `synchroCheck`. No real process held a close for minutes.
