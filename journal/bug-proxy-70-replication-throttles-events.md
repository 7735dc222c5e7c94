# proxy-70: Event replication made a station stale in a storm

- **Found by:** The model-run test of the proxy's fixes. No release had it.
- **Symptom:** With 20 ms between gateway and leader and 357 measurement events a second, polls waited behind the RTU's queued events. The
  station turned stale, and safe closes got `POSITION_UNKNOWN`.
- **Cause:** An event's acknowledgement waited for the leader. Both `EventReplicator` and `EventLogClient` kept one update in flight, so that
  took two round trips, the SCADA's acknowledgement did not end the wait, and nothing bounded the resulting backlog.
- **Fix:** Updates are pipelined in batches of 2 ms. The SCADA's acknowledgement releases a measurement. If a poll or select still waits
  500 ms behind withheld frames, `BacklogDetector` suspends the withholding for 10 s, while replication continues.
- **Rejected:** Releasing a status event at the SCADA's acknowledgement. The leader may hold an earlier value of its point, which a
  successor would repeat without the later one. Without `BacklogDetector`, four cases above k frames for each round trip stayed stale.
- **Cost:** A gateway that fails during a suspension loses the events of the last 100 ms and round trip that the SCADA lacks. Changes of listed
  points keep their own protection. After a takeover, a repeated measurement can be older than the SCADA's last one until polls correct it.
- **Test:** `EventThroughputTest`. Five of its first seven cases failed without the fix. `losesTheLastEventsOfABacklogWithItsGateway` shows the cost,
  and is expected to fail.
- **Rerun:** With 357 events a second at 20, 40 and 100 ms, every sample was fresh and the SCADA got all events. The control held too, on a real cluster.
