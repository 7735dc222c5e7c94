# core-3: A suspended sensor lifted `VOLTAGE_PRESENT` without a note

**Found by** the model-run test of the decision core.

**Symptom.** A live tie line was earthed under an override, and no decision named its suspended sensor.

**Cause.** `CommandNotes` looked for suspended sensors only where no source is certainly reached. A sensor forbids earthing whatever the sources are.

**Fix.** For earthing, and for a refusal that a live sensor could lift, it also searches where no other live sensor is certainly reached.
A portable earth had no such note at all. Its `liveWarning` now names up to four ignored sensors.

**Cost.** One more search for those commands while a sensor is suspended; not measured. No format changes.

**Tests.** `CommandEvaluatorTest.namesASuspendedSensorThatAloneForbadeEarthingASource` and `TagTest.namesASuspendedSensorThatAloneForbadeAPortableEarth`.

**Rerun.** `suspended_sensor_without_note.py` and its control held.
