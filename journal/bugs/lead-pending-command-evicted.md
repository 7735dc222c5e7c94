# A pending command never ended after 1,024 further ones

**Found by** a model-run reading of `CommandSequencer`.

**Symptom.** In the gateway's simulation, 1,100 commands followed a synchronizing close on one connection. The breaker then closed and the station terminated the command,
but the gateway kept reporting it as pending, which reserves the breaker until the connection ends.

**Cause.** The full table evicted its oldest operation, whatever its phase. The stream kept its last status.

**Fix.** It evicts the oldest one that can no longer act.

**Cost.** While 1,024 commands of one connection can still act, a further one fails unsent.

**Test.** `Iec104PendingCommandTest.endsAPendingCommandThatMoreCommandsThanTheTableHoldsHaveFollowed` failed without the fix.

**Rerun.** It was not run on a real cluster.
