# console-14: A repeated token proposal was stored twice

- **Found by:** The model-run test of the console.
- **Symptom:** After a lost reply, the same values made a second proposal, and the first one's share was never shown.
- **Cause:** Each dialog generated a secret, so the two requests differed.
- **Fix:** A secret stays in the tab's storage until it is shown, and the same values use it again. This also covers approvals and one's own
  tokens.
- **Cost:** The share is in `sessionStorage`, beside the user's token, until it is shown or the user signs out.
- **Test:** `RequestOutcomeCases.proposesOneTokenWhenTheDialogIsFilledAgainAfterALostReply` failed without the fix, and passes with it.
- **Rerun:** The find has no script. The test repeats its steps in Chromium on a real cluster.
