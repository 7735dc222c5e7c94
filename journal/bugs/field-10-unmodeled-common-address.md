# field-10: A point list row that the model lacked took its station out of service

**Found by** the model-run test of the field path.

**Symptom.** A row for a future bay, on a common address that the RTU rejected, made the station UNREACHABLE.

**Cause.** The first watermark waited for a poll of every listed common address.

**Fix.** `StationWatermark` excludes an address without a point in the catalog. It is still polled, so it is ready for the model update.

**Not covered.** With `interrogationTermination` false or `readMissingPoints`, a poll still waits 1 s for such a row on a modeled address,
until the row is known to be missing.

**Test.** `Iec104AddressingTest.ignoresASilentCommonAddressWithoutAPointInTheModel`.

**Rerun.** `unmodeled_row_disables_station.py` and its control held.
