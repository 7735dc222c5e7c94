# models-3: A node's name removed a live conductor

**Found by** the model-run test of models and imports.

**Symptom.** The closed disconnectors at "Blue Earth 132" became earthing switches, and the line behind them could be earthed while live.

**Cause.** `EarthDetector` took the name as sufficient, with any number of switches, and before it tested whether the node was live.

**Fix.** The switches of a named node stay in series and unconfirmed if the node is live, or if it has several and no declared earthing switch proves it the earth. That alone would lose the earth of a real shared earth node, so a node that is not live also gets a direct earth until the overlay answers.

**Cost.** A shared earth node needs `kind` rows by id.

**Test.** `LossyExportTest.keepsConductorOfLiveNodeNamedLikeEarth` and `keepsConductorAndEarthOfAmbiguousNode`.

**Rerun.** `live_node_named_like_earth.py` and its control held.
