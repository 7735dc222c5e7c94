# core-7 = field-19: a command counted as ended while it was pending

**Found.** By the model-run tests of the core and the field. An auto-reclose and trip completed a synchronizing close. A
disconnector then opened under load, and a tagged breaker closed.

**Cause.** ACCEPTED and FINISHED were one status, so any reading of the target removed the permit. A release did the same, also 4
s after the dispatch of an IEC 104 execute that could still arrive.

**Fix.** `CommandReport.isPending` is logged. A COMPLETED or RELEASED permit stays in `PermitTable` until its epoch reports the
end, or, without an acknowledgement or that epoch, until its operating window ends. Over IEC 104 a synchronizing close ends with
an ACTTERM that no poll refutes. Any other switch that leaves its target before ACTTERM is reported as pending again.

**Cost.** Format level 4. COMPLETED waits up to 2 s for the end. Without ACTTERM, or after a gateway's failure, a synchronizing
close blocks closes and tags on its breaker for about 610 s. A released command that a station still reports as ACCEPTED blocks
until the station ends it. Gateways of 3.1.0 report no pending state, and keep the old behavior.

**Test.** `PendingCommandTest`, `Iec104PendingCommandTest`.

**Rerun.** core-7 (both protocols) and field-19 held.
