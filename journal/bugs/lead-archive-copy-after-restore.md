# No bug: a replica serves its archive while it copies it

**Found by** a model-run review of the code.

**Lead.** A replica serves archive entries beyond its state only once it has applied the latest restore. It skips that check while it
copies its archive.

**Verdict.** The check protects entries beyond the snapshot, which a restore may have replaced. A copy runs only while the archive ends
before the snapshot, after `installSnapshot` has removed the entries that the snapshot's restores replaced, and neither peers nor
`ArchiveSalvager` supply entries beyond it. This is by reading; no test was added.
