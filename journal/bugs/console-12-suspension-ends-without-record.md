# console-12: A suspension ended without a record

- **Found by:** The model-run test of the console.
- **Symptom:** After its expiry or a restart of all replicas, the last record said that the sensor was out of service. Proposals turned
  EXPIRED without a reason.
- **Cause:** The timer emitted no event, and an EXPIRED proposal had no cause.
- **Fix:** A suspension that ends by its time, an unknown elapsed time, a restore or a model update emits `SuspensionExpiry`, which the
  journal shows as `SUSPENSION_ENDED`. A proposal has an `expiryCause`.
- **Cost:** A new resource and field at format level 4. Ends below that level stay unrecorded.
- **Test:** `JournalTest.recordsWhyASuspensionAndAProposalEnded` and `JournalTest.recordsASuspensionThatAModelUpdateEnds` failed without the
  fix, and pass with it.
- **Rerun:** The find has no script. The test repeats it on the state machine, without a browser.
