# slow-dnp3-station: A busy DNP3 station can be too slow for a round trip of 20 ms (open)

Both cases come from [the last independent check](../independent-check.md#with-loading-on-the-last-commit), with about 350 updates a second for each station, and power measurements.

- **A station never became fresh.** It had 262 points and confirmed each link frame. Its polls took over 1 s, and its event buffer overflowed for four minutes. The gateway's diagnosis said so. It became fresh without link confirmations.
- **A commanded opening was recorded as a trip,** with a `commandInDoubt`, between faults. The station had small fragments and direct operate, and got the command 1.07 s after its dispatch.
  The probable cause is that its slow responses bounded the event's time too loosely to prove that the opening followed the operate.
- **No test:** A delay of 400 ms at a busy simulated station did not reproduce the second case. The first was not tried in the simulation.
