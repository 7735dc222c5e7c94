# A restart renamed every replica's archive

**Found by** the model-run test of replication and storage, as a lead.

**How it showed.** With a different block damaged on each of three simulated replicas with RocksDB archives, none became ready
again.

**Cause.** A corrupt archive was discarded whole, and a replica that was copying its archive served no peer.

**Fix.** `ArchiveSalvager` takes from the renamed archives every entry whose hash continues the new archive, except those that a
forced recovery replaced. Peers fill the gaps, and serve their part while they are still copying.

**Cost.** None in normal operation. An entry that is damaged in every copy still needs a restore. A copy whose manifest is
unreadable contributes nothing.

**Test.** `ArchiveSalvageTest`; without salvage, its replicas never become ready.

**Rerun.** The lead has no script.
