# A relayed command was forgotten too early, or counted for too long

- **Found by:** A model-run reading of the fix of proxy-5.
- **Symptom:** In shadow mode, a commanded opening was a trip if the station had omitted its confirmation and rejected a repetition, or if
  an opposite command had followed. A real trip up to 60 s after a command without effect raised no alarm.
- **Cause:** Each execute replaced the awaited command of its device, and explained any arrival until a fixed deadline.
- **Fix:** At format level 4 an execute replaces no earlier one, and a rejection removes only its own (`RelayedExecutes`). It explains an
  opening of a breaker within its operating window, and another movement that begins at most 15 s later (`CommandWindows`). At a station
  with a long `maxCommandDelayMs`, every command is awaited beyond 60 s; that part has no test.
- **Cost:** A station holds at most two awaited commands for each device, action and address. Two new snapshot components.
- **Test:** `CommissioningTest.relayedExecuteExplainsAnOpeningExactlyWhileItCanAct`: five of its seven cases failed without the fix, and all
  pass with it.
- **Rerun:** There is no script for a real cluster.
