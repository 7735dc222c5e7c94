# models-13: An idle asynchronous generator was a load in converted IIDM

**Found by** the model-run test of the field interfaces and imports.

**Symptom.** Its breaker could be closed without synchronization, and the import did not ask.

**Cause.** PowSyBl converts the machine to a load, and `IidmReader` judged by its power alone.

**Fix.** A load that was an AsynchronousMachine is a source until the overlay sets `infeed` to no.

**Cost.** Each such motor needs an answer.

**Test.** `OperatingStateTest.asksAboutIidmLoadThatWasAnAsynchronousMachine`.

**Rerun.** `iidm_idle_asynchronous_generator.py` and its control held.
