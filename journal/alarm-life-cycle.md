# Alarm life cycle

In 2.0.0 an acknowledgement removed an alarm from the list while its condition lasted, and restored loads stayed active. Condition and
acknowledgement are now independent, as in IEC 62682.

- Links, gateways, loads and holds are scanned on a copy of the state, and only changes are logged. The linked gateways are
  replicated, or one that fails just before the leader would be missed.
- A station on its last link looked healthy, so `LINK_DEGRADED` was added. A lost gateway raises one alarm, not one for each station.
- A breaker beyond the movement limits does not renew its alarm. After 101 toggles in 7 s, the alarm's time was 5 s before the last
  trip, and the movement history ended on the right position with 70 omitted. Renewing it would let chatter fill the archive.

On a 20-station cluster, a paused gateway, a paused replica and a silent station each raised their alarm within 8 s, stayed listed after
the acknowledgement, and returned to normal when resumed.
