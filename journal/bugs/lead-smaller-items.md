# Known bug 33: five smaller items

**Found by** earlier model-run reviews. No code changed.

| Item | Verdict |
| --- | --- |
| `init` cannot configure IEC 104 stations or proxies | A missing feature. The manual describes the gateway's configuration |
| The client of 1.0.0 fails on `BYPASS_REMOVAL`, and its followers log false mismatches | Both are in released programs, which this release cannot change |
| A cluster of one station reports ages up to 0.5 s too low | `ageMs` is the age at the version that was read, and an idle cluster logs an entry every 0.5 s. Decisions use their own log time. Adding the state's age would make it disagree with the `status` of that version. **Open:** `LinkAgeTest` is expected to fail, with errors up to 466 ms |
| A follower once reported two permits as unproven | Not reproduced, so it has no test. All 2,588 permits and dispatches of a restoration with paused gateways passed `DecisionVerifier` on a new copy of the state each. That a result at the work limit depends on caches is known bug 30, which has one |
| Two busbar sections overlap in the diagram of VLEJU | Their horizontal ranges overlap, so `BusbarLayout.assignRows` gives them different rows. That costs space, and shows nothing untrue |

The first, second and last item have no test: they are no wrong behavior of this release.
