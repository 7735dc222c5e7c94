# An overlay's terminal in a spreadsheet's number format had no effect

**Found by** a model-run review of the code.

**Symptom.** A row for an id whose `terminal` was `2E+00` or `2.00` added no device. It was only listed as unmatched.

**Cause.** The cell was compared with the texts `2` and `2.0`.

**Fix.** `OverlayRow.getTerminalNumber` accepts one or two zero decimals and a zero exponent. `1,000` stays unmatched, because it is
ambiguous.

**Cost.** None.

**Test.** `OverlayTest.readsATerminalNumberInTheFormatsOfSpreadsheets` failed before in four of its five cases.
