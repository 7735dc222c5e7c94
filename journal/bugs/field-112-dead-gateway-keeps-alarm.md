# field-112: `COMMON_ADDRESS_LOST` outlasted its gateway

- **Found by:** The model-run test of the field's fixes. No release had it.
- **Symptom:** The gateway that had raised the alarm was killed, and the alarm was still active 70 s after the address had returned.
- **Cause:** Only that gateway's next report withdrew it.
- **Fix:** Every 3 s, the leader withdraws it for each disconnected gateway, if the station is fresh through another one. That one raises it if the address is still lost.
- **Cost:** The alarm can end and return during such a takeover.
- **Test:** `LostAddressAlarmTest` failed without the fix.
- **Rerun:** The case held on a real cluster. The control was not run.
