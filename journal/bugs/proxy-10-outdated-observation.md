# proxy-10: An observation had the verdict from when the quality turned bad

- **Found by:** The model-run test of the proxy.
- **Symptom:** Earthing a live feeder was observed as PERMITTED, because the feeder had been dead when the switch got the NT bit.
- **Cause:** `ShadowObserver` fixed the verdict at the first unknown reading of any kind.
- **Fix:** Only a report of travel fixes it. An unconfirmed or faulty reading holds it for 2 s until travel, or for the operating time until
  the arrival, and bad quality discards it. The first version did not discard it, and the real case still failed: an IEC 104 point is
  unconfirmed before it has bad quality.
- **Cost:** A switch that moves during bad quality is judged at its first good report, when other readings may already show its effect.
- **Test:** `CommissioningTest.observesAMovementAfterAnUnknownReadingAtItsFirstReport` failed without the fix and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
