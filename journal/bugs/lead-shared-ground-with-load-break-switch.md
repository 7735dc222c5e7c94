# A shared Ground with a load-break switch was imported without a question

- **Found by:** Reading, in the model-run test of the operators' tools; then shown by a unit test.
- **Symptom:** The import accepted the form that models-80 rejects, if one switch on the Ground was a LoadBreakSwitch.
- **Cause:** Any load-breaking switch made the node a certain conductor, so none of its switches had an unconfirmed kind.
- **Fix:** A node with a Ground, only switches and no breaker may be the earth. The import fails if a source can reach it.
- **Cost:** Such switches need overlay rows.
- **Limit:** A Ground on a node with a Breaker remains a direct earth on a conductor, which is the usual form of an earthed bay.
- **Test:** `BoundarySourceTest.rejectsUnconfirmedSharedGroundWithALoadBreakSwitch` failed without the fix.
- **Rerun:** There is no script; it was not run on a real cluster.
