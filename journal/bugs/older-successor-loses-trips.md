# A takeover by a gateway of 3.1.0 loses trips during an upgrade

- **Found by:** A model-run test of the upgrade, once, and then repeated on a real cluster.
- **Symptom:** Each of 16 proxied stations had a trip and a reclose 0.3 s later, at its own offset of -2 s to 0.8 s to the SIGTERM of the active gateway. Each row is one run.

| Replicas | Active gateway | Standby | Unrecorded trips | Their offsets |
| --- | --- | --- | --- | --- |
| 3.1.0 | 3.1.0 | 3.1.0 | 4 | 0.02 to 0.2 s |
| New | 3.1.0 | 3.1.0 | 6 | -0.02 to 0.2 s |
| New | 3.1.0 | New | 0 | |
| New | New | New | 0 | |

- **Cause:** The loss depends on the successor. One of 3.1.0 does not report the movements in a new connection's backlog ([known bug 31](known-bug-31-trips-in-a-backlog.md)), so no replica can record them.
- **Fix:** None is possible in this release. Upgrading the standby first avoids it for the stations whose active gateway is the other one.
- **Test:** None, because the fault is in the released program.
