# orders-17: Three gaps in the journal

- **Found by:** The model-run test of orders and plans.
- **Symptom:** A search by line or load lacked its alarms, a dependent order was cancelled by nobody, and a resumed order had no COMPLETED
  record.
- **Cause:** The records omitted the elements of alarms and `cancelledBy`, and a reply had only one record.
- **Fix:** Records are derived on reading, so old archives get all three. The equipment of a tag comes from the entry that created it.
- **Cost:** A search by a line, node or load reads all alarms of its period, because old indexes lack them. An old cancellation of a
  dependent order is not found by a search for its user alone.
- **Test:** Three tests of `JournalTest`, from `findsTheAlarmsOfALoadAndOfAHeldSectionByTheirEquipment` on, failed without the fix, and pass
  with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
