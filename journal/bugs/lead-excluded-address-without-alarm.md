# A dead common address raised no alarm

**Found by** a model-run reading of `StationWatermark`.

**Symptom.** One of a station's two common addresses stopped answering. After 25 s its points had bad quality, the station was FRESH, and no alarm was listed. 3.1.0 raised `LINK_LOST`.

**Cause.** A lagging address no longer ages its station, and `LINK_LOST` depends on that age.

**Fix.** The gateway reports `COMMON_ADDRESS_LOST` with the excluded points of the model after 5 s. Reusing `LINK_LOST` would hide a later loss of the whole
station, because each code has one alarm per station.

**Cost.** A new alarm code at format level 4; below it, there is no alarm. Like the other alarms of links, `/v1/alarms` omits it.

**Tests.** `Iec104AddressingTest.raisesAnAlarmWhileACommonAddressOfTheModelIsExcluded` failed without the report. `GatewayAlarmReportsTest` covers the leader and the lower levels.

**Rerun.** On a real cluster with a scripted RTU, in one run, the alarm named both points, and ended when the address answered again.
