# trips-lost-during-faults: Some trips and recloses during faults are not recorded (open)

- **Found by:** [`FieldPathComparison`](../field-path.md#measurements), with 834 trips and recloses for each kind of RTU during continuous random faults.
- **Symptom:** 57 were missing with `perConnection`, 50 with `exclusive` and 66 with a shared queue. No reading was wrong.
- **Cause:** Not traced. The faults include restarts of the RTU, which empty its queue, so some of these trips can have reached no gateway.
- **No expected-to-fail test:** The comparison only counts. No loss has been reduced to a case in which the service could have had the event.
