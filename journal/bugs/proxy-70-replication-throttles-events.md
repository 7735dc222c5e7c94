# proxy-70: Event replication made a station stale in a storm

**Removed** by [the owner path](../scada-proxy.md#the-proxy-on-the-owner-path), which acknowledges from the gateway's disk if the RTU would otherwise wait. `EventThroughputTest` remains, and the classes below are gone. The rest describes the path of 4.0.0.

- **Found by:** The model-run test of the proxy's fixes. No release had it.
- **Symptom:** With 20 ms between gateway and leader and 357 measurement events a second, polls waited behind the RTU's queued events. The
  station turned stale, and safe closes got `POSITION_UNKNOWN`.
- **Cause:** An event's acknowledgement waited for the leader. Both `EventReplicator` and `EventLogClient` kept one update in flight, so that
  took two round trips, the SCADA's acknowledgement did not end the wait, and nothing bounded the resulting backlog.
- **Fix:** Updates are pipelined in batches of 2 ms. The standby's receipt releases an event too. So does the SCADA's acknowledgement, unless the leader may hold an
  earlier status of the same object, which a successor would repeat without the later one (`SupersededEvents`).
- **Failed attempt:** A detector suspended the withholding for 10 s once a poll had waited 500 ms behind withheld frames. That lost events, and it
  [misjudged backlogs](proxy-101-backlog-detection.md) in both directions.
- **Cost:** After a takeover, a repeated measurement can be older than the SCADA's last one until polls correct it.
- **Test:** `EventThroughputTest`. Five of its first seven cases failed without the fix.
- **Rerun:** With 357 events a second at 20, 40 and 100 ms, every sample was fresh and the SCADA got all events. The control held too, on a real cluster.
