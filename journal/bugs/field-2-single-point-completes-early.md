# field-2: a command to a single point ended at the start of its travel

**Found.** By the model-run test of the field. An earthing switch closed beside a disconnector that was still opening.

**Cause.** The one contact shows the target as soon as the blade leaves, and `SwitchOperation.applyPoll` ended the command there.

**Fix.** Such a command stays pending for its operating time. ACTTERM ends it only for a breaker, because the station has only the
same contact. `orders run` waits while the completed step blocks the next one.

**Cost.** Dependent commands are refused for 30 s after such a command to a motor drive. Runs of orders and schedules
[wait for that](api-42-run-stops-at-own-drive.md).

**Test.** `Iec104PendingCommandTest.keepsACommandToASinglePointPendingForTheOperatingTime`. `SinglePointStepsTest` covers the wait.

**Rerun.** field-2 held. On a real cluster, `orders run` opened a `single` disconnector and closed its earthing switch in 34 s.
