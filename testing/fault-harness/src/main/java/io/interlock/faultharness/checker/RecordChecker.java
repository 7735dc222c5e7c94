package io.interlock.faultharness.checker;

import io.interlock.faultharness.recording.RecordDirectory;

/** Runs every check on the record of a run. */
public final class RecordChecker {
    private RecordChecker() {}

    public static Report checkRecord(RecordDirectory directory) {
        RunHistory run = RunHistory.readDirectory(directory);
        Report report = new Report();
        new LogCheck(run.clients(), report).checkLog();
        new SafetyCheck(run, report).checkDecisions();
        new OpeningCheck(run, report).checkOpenings();
        new OpeningRefusalCheck(run, report).checkRefusals();
        new OpeningHazardCheck(run, report).checkOpenings();
        new PermitCheck(run, report).checkPermits();
        new OverrideCheck(run, report).checkOverrides();
        new OverridableRuleCheck(run, report).checkDecisions();
        new TagLocationCheck(run.clients(), report).checkTags();
        new OrderRecordCheck(run.clients(), report).checkOrders();
        new OrderStopCheck(run, report).checkSteps();
        new ExecutionCheck(run, report).checkMovements();
        new TripRecordCheck(run, report).checkTrips();
        new ScadaCheck(run, report).checkCommands();
        new AvailabilityCheck(run, report).checkAvailability();
        new AnswerTimeCheck(run.clients(), report).checkAnswerTimes();
        return report;
    }
}
