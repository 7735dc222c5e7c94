# field-11 (= proxy-16): One silent common address blocked every opening at its station

**Found by** the model-run tests of the field path and of the proxy.

**Symptom.** Openings on a common address that answered every poll were `UNDELIVERABLE`, and the SCADA was disconnected every 8 s.

**Cause.** The connection closed unless all addresses of some station answered, and a new stream was reported only after a poll of each.

**Fix.** The connection stays while any address answers. `StationWatermark` excludes an address that lags by 8 s, or by 1 s on a new
stream. Its points get bad quality before the watermark advances, and return only with a poll that is no older than the watermark.

**Second reading.** It found no old value under a fresh watermark. But a position that only the reply of an excluded address showed was
never reported, which could hide a trip. It is now reported as a passed position.

**Cost.** The whole station is stale from 2 s to 8 s after the address turns silent, so that the other gateway can take over.

**Tests.** In `Iec104AddressingTest`: `reportsAnOverdueCommonAddressAsUnknownUntilItAnswers`, `reportsNoValueOfALateReplyUnderTheWatermarkOfAnotherAddress`
and `reportsAPositionThatOnlyALateReplyShowedAsPassed`. `OpeningDeliveryTest.opensBesideASilentCommonAddress`.

**Rerun.** `opening_with_silent_common_address.py`, `failed_common_address_blocks_station.py` (also with `--rejected`) and their controls held.
