# Loading

**Status.** The model has the attributes, and imports fill them. No station reports power yet, and no rule or plan uses them.

## Data

| Question | Choice | Rejected |
| --- | --- | --- |
| Three windings and tapped lines | One list `ends` with the legs of the star equivalent | A hidden star node: it would be a section without a station's telemetry |
| A segment with several clamps | No values, because it is a chain and no star | |
| A transformer with a limit and a rated power | The limit, which is the operator's decision | The lower of both |
| An invalid or contradicting value in CGMES | A warning, and no value for that equipment | An error: an export that 4.0.0 imported would fail |
| An export in volts | No powers | Assuming watts: plain CIM has them, but real exports mix the units |

The CGMES reader's values agree with those that pass through PowSyBl's conversion and our IIDM reader, on Svedala and both versions of MiniGrid (`ConformityModelsTest`):
to 1e-6, or to 20% for the reactance of a transformer that the two start at different ends, since its rated ratio is not the nominal one.
The first comparison differed by a factor of 400: in Svedala, a transformer's first terminal is often its second winding. Both values were right, for different first nodes.

## Next

- `activePowerMw` comes from the export's operating state, so each new import changes most loads in the model's review. The review should count such changes instead of listing them.
- An overlay cannot set `priority` or correct a rating. Generated grids have no values, and the auxiliary line of equipment with both ends on one node has no reactance.
