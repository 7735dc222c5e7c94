# core-151, new-5: A commanded opening was recorded as a trip if its gateway had the slower link

**Removed** by [the owner path](../field-path.md), on which no gateway adopts another's events. The two tests in `MovementCauseSimulationTest` remain; that in `Iec104PendingCommandTest` was deleted. The rest describes the path of 4.0.0.

- **Symptom:** With one link 60 ms slower, every commanded opening was a trip. With equal links 2 of 140 were, and `FaultRunTest` failed
  `COMMAND_RECORDS` on a busy machine.
- **Cause:** The other gateway's event of the movement reached the commanding gateway through the leader before the RTU's confirmation did.
  `MovementEvidence` took it for a movement that preceded the command.
- **Fix:** Only the commanding connection orders a movement and a confirmation. An adopted event that arrives before the request is sent still
  proves an earlier movement. One that arrives later is left out, if the RTU sends each event to every connection (`eventQueue`). At any other RTU,
  the connection's own event must then follow the confirmation, and precede the reply that shows the target.
- **Why not the [earlier attempt](false-trip-commanded-opening.md):** It needed an idle connection, which the stations of the fault check never have.
- **Cost:** An RTU can queue the event of a trip behind the confirmation. If the trip precedes the command by less than the other gateway's report
  takes, it is credited to the command. That was already so with equal links, and with a single active connection.
- **Tests:** `MovementCauseSimulationTest.attributesAnOpeningIfItsGatewayHasTheSlowerLink` and
  `Iec104PendingCommandTest.explainsAnEventOfTheOtherGatewayOnlyIfItsOwnFollowsTheConfirmation` failed before.
  `recordsATripJustBeforeAnOpeningIfItsGatewayHasTheSlowerLink` holds that a trip 1 ms before the dispatch stays one.
