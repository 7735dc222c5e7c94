# new-26: A voided permit named an internal node

- **Found by:** A model-run test of 4.0.0. A fifth of the dispatches in a storm are refused with `SECTION_CHANGED`.
- **Cause:** The state keeps only a version for each section, and not what changed it.
- **Fix:** `ChangeExplainer` looks for a switch at that section whose last movement is later than the permit, and names it with its user and age. Otherwise it names an
  unknown point, or the section's sensor with the nearest such switch within 512 nodes.
- **Rejected:** Storing the cause with each section, which would cost every reading a write for the sake of a message.
- **Test:** `namesTheSwitchThatVoidedAPermitAndWhenItMoved` and `namesTheUnknownPointOrTheSensorOfAChangedSection` in `IssuedPermitTest` failed before.
