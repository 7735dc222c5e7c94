# A corrupt archive did not stop a running replica

**Found by** the model-run test of replication and storage.

**How it showed.** The leader answered 500 and stayed ready.

**Cause.** Each reader turned the exception into a failed request.

**Fix.** `RocksDbStore.markCorrupt` reports to `StoreWatchdog`, which stops the process, whichever caller met the damage in the
archive or the history.

**Cost.** A corrupt block now costs a restart, as the manual said.

**Test.** `StorageFailureTest.stopsAReplicaThatReadsACorruptArchiveAndRebuildsItAtTheNextStart`; it fails without the report.

**Rerun.** The script and its control held.
