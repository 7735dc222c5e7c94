package io.interlock.faultharness.checker;

import static java.util.Objects.requireNonNull;

import io.interlock.faultharness.recording.RecordedExchange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that an override concerns only overridable rules, has two users, and covers one command. */
record OverrideCheck(RunHistory run, Report report) {
    private static final Set<String> OVERRIDABLE_RULES = Set.of(
            "EARTH_BOUNDARY_LOAD",
            "DISCONNECTOR_CHARGING",
            "LOAD_INTERRUPTION",
            "NETWORK_SPLIT",
            "BYPASS_REMOVAL",
            "WITHDRAWN_CIRCUIT",
            "BRANCH_OVERLOAD",
            "UNPROVEN_ISLAND");

    /** {@code approvalNs} is the time of the first attempt to approve by a user other than the requester. */
    private record Grant(RecordedDecision refusal, long approvalNs) {
        boolean coversCommand(TimedDecision use) {
            return approvalNs < use.latestNs()
                    && refusal.device().equals(use.decision().device())
                    && refusal.isClose() == use.decision().isClose();
        }
    }

    void checkOverrides() {
        Map<String, Grant> unusedGrants = checkGrants();
        for (PermitHistory permit : run.permits().values()) {
            RecordedDecision decision = permit.issue().decision();
            if (!decision.overrideId().isEmpty()) {
                Grant grant = unusedGrants.remove(decision.overrideId());
                report.addCase(
                        Promise.OVERRIDES,
                        grant != null && grant.coversCommand(permit.issue()),
                        () -> decision + " used override " + decision.overrideId()
                                + ", which was consumed, unapproved or for another command");
            }
        }
    }

    private Map<String, Grant> checkGrants() {
        Map<String, RecordedDecision> decisions = new HashMap<>();
        run.clients().getDecisions().forEach(decision -> decisions.put(decision.id(), decision));
        Map<String, List<RecordedExchange>> approvalsById =
                run.clients().groupExchangesById("POST", "/v1/overrides/.*/approve");
        Map<String, Grant> grants = new HashMap<>();
        for (RecordedExchange request : run.clients().listExchanges("POST", "/v1/overrides")) {
            if (!request.hasSucceeded()) {
                continue;
            }
            String id = request.reply().path("id").asText();
            RecordedDecision refusal = requireNonNull(
                    decisions.get(request.request().path("decisionId").asText()));
            report.addCase(
                    Promise.OVERRIDES,
                    OVERRIDABLE_RULES.containsAll(refusal.reasonCodes()),
                    () -> "override " + id + " covers " + refusal.reasonCodes());
            long approvalNs = Long.MAX_VALUE;
            for (RecordedExchange approval : approvalsById.getOrDefault(id, List.of())) {
                if (approval.user().equals(request.user())) {
                    report.addCase(
                            Promise.OVERRIDES,
                            !approval.hasSucceeded(),
                            () -> request.user() + " both requested and approved override " + id);
                } else {
                    approvalNs = Math.min(approvalNs, approval.sendNs());
                }
            }
            grants.put(id, new Grant(refusal, approvalNs));
        }
        return grants;
    }
}
