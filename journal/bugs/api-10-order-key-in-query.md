# api-10: An order rejected `requestId` in the query

- **Found by:** The model-run test of the API.
- **Symptom:** Status 400, unlike every other logged route.
- **Cause:** The route did not declare the parameter.
- **Fix:** It does.
- **Cost:** None.
- **Test:** `RequestValidationTest.acceptsTheKeyOfAnOrderInTheQuery` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
