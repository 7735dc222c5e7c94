# new-24: An override stayed APPROVED after its signer had lost authority

- **Found by:** A model-run test of 4.0.0.
- **Symptom:** It could also still be approved. An order whose approver had lost authority was missing under "awaiting approval".
- **Cause:** Authority was checked only at the use.
- **Fix:** From format level 5, the update of a user voids such overrides. An order keeps its stored state;
  `GET /v1/orders?awaiting=APPROVAL` lists it, and the console's order list polls that every 5 s.
- **Test:** `OverrideTest.endsWhenASignerLosesAuthority` failed before. `ConsoleTest.listsAnOrderAsAwaitingApprovalOnceItsApproverHasLostAuthority` covers the list.
