# late-event-after-clock-step: A late event is ordered before the events of an earlier clock (partly open)

[The 200-fault run](../fault-harness.md#checks-with-both-protocols) had four such false trips. A late event is now ordered only among the events since the clock's last step back.
If no event has shown that step, it looks like the upload of a gateway that was down for long, whose trip and reclose must be recorded.
`OwnedStreamTest.firstEventAfterAClockStepIsRecordedOnceIfItIsLate` is expected to fail.
