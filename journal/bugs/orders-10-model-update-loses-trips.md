# A model update dropped movements

Found by the model-run test of orders. The journal had 264 to 306 of 400 trips while updates added or removed a sensor of their station.

**Cause.** A new catalog entry replaced the station's unsent and uncommitted changes by a snapshot.

**Fix.** `CatalogUpdate` keeps the changes of the points whose kind and threshold stay the same. They travel in one batch with the new
snapshot, because their range says nothing about the other points. The reports of a station whose link has ended meanwhile are dropped,
which is a gap.

**Cost.** None measured.

**Tests.** `StationLinkContinuityTest.keepsMovementsButNoVoltageClassAcrossANewThreshold`. The script and its control hold: 400 of 400
trips.
