# api-11: A leadership transfer ignored its body

- **Found by:** The model-run test of the API.
- **Symptom:** `{"target": "r1"}` moved the leadership to r2.
- **Cause:** The body of a route that declares none was discarded.
- **Fix:** Except for GET, such a body must be empty or `{}`.
- **Cost:** A client that sent an ignored body gets status 400.
- **Test:** `RequestValidationTest.rejectsABodyThatARouteWouldIgnore` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
