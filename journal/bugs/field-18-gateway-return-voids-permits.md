# A gateway's return voided permits behind a slow link

Found by the model-run test of the field. With a delay of 1 s on the other link, dispatches got `SECTION_CHANGED` after a gateway's restart.

**Cause.** A gap was left to the other gateway only up to an age of 750 ms.

**Fix.** It is also left while the station is fresh and the logged watermark has advanced within 500 ms.

**Cost.** If the slow link fails just then, the gap is bridged up to 500 ms later.

**Tests.** `SharedStreamGapTest.waitsForASlowGatewayWhileItsWatermarkAdvances`. The script and its control hold: 0 of 10.
