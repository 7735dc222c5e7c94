# api-9: Without a locale, the CLI stored destroyed text

- **Found by:** The model-run test of the API.
- **Symptom:** Each non-ASCII byte of a note became U+FFFD.
- **Cause:** Java decodes arguments as ASCII in the POSIX locale.
- **Fix:** The launcher selects `C.UTF-8` there, and an argument with U+FFFD is rejected.
- **Cost:** None.
- **Test:** `ClientCommandsTest.keepsTextInThePosixLocaleAndRejectsInvalidBytes` failed without the fix, and passes with it.
- **Rerun:** The case and its control held on a real cluster, in one run each.
