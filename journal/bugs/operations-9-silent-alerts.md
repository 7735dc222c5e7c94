# operations-9: The alerts for a slow decision and for status 429 stayed silent

- **Found by:** The model-run test of the operator's tools.
- **Symptom:** Prometheus fired neither for the first slow command of a replica, nor for rejected event streams.
- **Cause:** A series that begins with its first event has no increase, and only the replica counted shed requests.
- **Fix:** The HTTP server has counters for both from its start, and the alert rules use them.
- **Cost:** Administrators load the new `alerts.yml`.
- **Test:** `HttpMetricsTest` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
