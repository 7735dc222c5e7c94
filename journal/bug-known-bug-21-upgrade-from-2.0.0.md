# Known bug 21: The rolling upgrade from 2.0.0 fails its check

**Found by** `scripts/upgrade-check 8ea9b08`, gateways first: 159 of 20,527 requests failed under saturated leaders of 2.0.0. See [the format level](format-level.md).

**Open.** There was no time to repeat the run, and nothing was measured or changed. There is no expected-to-fail test: the saturation is CPU time of
a released program, which the simulation does not run.
