# proxy-170: Polls of a lagging image revert a trip at a SCADA that has reconnected

**Fixed.** `RecentEvents` belongs to the connection to the RTU, and withholds every other status value in its first `maxCacheAgeMs`. The test below now passes.

- **Found by:** The model-run test of the field path.
- **Symptom:** A breaker closed, and tripped 3 s later. The RTU answered interrogations from a cache that lagged by 5 s. A SCADA that reconnected 1 s after
  the trip got CLOSED as background data, and OPEN again 3 s later.
- **Cause:** `UnsentValues` withholds a value that a recent event has replaced ([proxy-150](proxy-150-cached-reply-reverts-trip.md)), but each SCADA
  connection has its own. A new connection does not know the events that the previous one acknowledged.
- **Fix:** None was attempted, for lack of time. The recent events belong to the station's connection, and would have to be shared between SCADA
  connections, while the sent values stay separate.
- **Test:** `ProxyTransparencyTest.cachedReplyDoesNotRevertAnEventThatPrecedesAReconnection` was the expected failure. It also checks that the SCADA ends
  with the right value, and has a control without a reconnection.
