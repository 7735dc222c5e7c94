# refused-second-socket: An RTU that refuses a second connection blocks the takeover from a paused owner (open)

- **Symptom:** The DNP3 station stays unknown, and no gateway can deliver an opening.
- **Cause:** The paused owner's connection stays open, and the RTU closes each one that the standby dials. The kernel of a paused process still answers TCP keepalives, so only
  a keepalive of the DNP3 link layer ends that connection. The standby has no means to close it.
- **Test:** `Dnp3SimulationTest.standbyTakesOverAtAnRtuThatRefusesASecondSocket` is expected to fail 30 s into a pause, at a simulated RTU without a keepalive. The standby takes over once the owner is killed.
  No real outstation was tried with a paused owner.
