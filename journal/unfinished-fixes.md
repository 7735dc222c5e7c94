# Fixes that were written but not verified

Not attempted:

- **proxy-22.** The specification ends `WRONG_DEVICE_MOVED` whenever the commanded switch arrives. Ending it only while the command can act would keep openings locked after a slow command.
- **core-19 and api-18.** A rejection logs no receipt. Binding its key needs a new kind of entry.
- **orders-31.** Requiring proof of a dead section for the baseline would lose the alarm of a section with a failed sensor.

Leads from reading: a tag's owner can remove it after losing the operator role; the disconnector of a tripped bypass can be opened during the reclose time;
a retry with a revoked token can still get its first reply; an overlay's class row can confirm a switch to a shared earth as a disconnector.
