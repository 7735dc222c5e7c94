# Refusal texts

Storm refusals were unusable at night. The corpus is every reason of five recorded traces (all but `tenfold`): 6,703 refusals.

| | Before | One named cause (first version) |
| --- | --- | --- |
| Reasons | 9,078 | 8,411 |
| First sentences over 40 words | 3,865 (longest 67) | 0 |
| With "and N more" | 2,730 | 0 |
| With a raw rule code | 651 | 0 |
| Characters a reason | 227 | 198 |
| Words of the longest refusal, all reasons | 659 | 375 |

## Choices

- **Name one uncertain point, the most persistent.** The old text named the first two of a witness, often permits, and advised
  waiting although a third was in a silent station. `Uncertainty` ranks the causes, and only those that end by themselves advise a
  retry. If the violation needs a permit's movement, waiting makes it certain, so the advice is to coordinate.
- **One reason for an uncertain hold, not eight.** It saves path searches: the mean steps of a check fell by 1.6% on `half-silent`,
  and by 0.3% or less on the other traces. The CPU time of the texts alone was not measured.
- **The limit holds by construction,** because real names contain spaces. A first version replaced the whole cause of a long
  sentence by a generic hazard. That left 373 reasons that advised on "that permit" without naming it. Now the finding is shortened
  first, and the cause only if that is not enough. Of 10,758 reasons from a cluster with half of its stations silent, 213 needed the
  first step and none the second.
- **References are logged; lists of names are not.** A reason names a few elements, but may list every load of a region.
  `POST /v1/element-names` names those on a query thread.

## The French grid

Of 200 random lines (`OutagePlanBenchmark MODEL 200 2`), 104 get an isolation plan. With the one overlay row
`keep,,closed_link,yes`, 199 do. That row was one of 28,680 in the starter overlay, which now has only its 8 class rows. The model
does not record which switches the import merged, so the obstacle can only say that the overlay may help.

Of 57 variants of an overlay, as spreadsheets save them, 7 with a malformed `terminal` in a class row silently added nothing. That is
now an error.
