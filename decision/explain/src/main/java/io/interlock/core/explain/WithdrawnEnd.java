package io.interlock.core.explain;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Reference;
import io.interlock.core.api.RuleMode;
import io.interlock.core.model.GridModel;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * A switch with a withdrawn release, at an end of a circuit that a close may energize.
 *
 * @param statement the sentence that says who withdrew the release, and why
 * @param uncertainSwitches switches without a certain position that may decide the finding, or none if it is certain
 * @param needsClosedSwitches whether the finding needs those switches closed, and not open
 */
public record WithdrawnEnd(
        int device,
        String statement,
        IntList uncertainSwitches,
        boolean needsClosedSwitches,
        boolean dependsOnUnknown) {
    /** Returns whether {@code reason} is about this withdrawal, so that its override covers it. */
    public boolean isNamedBy(Reason reason, GridModel model) {
        return reason.code() == ReasonCode.WITHDRAWN_CIRCUIT
                && reason.path().getLast().id().equals(model.getPoints().getId(device))
                && reason.message().contains(statement);
    }

    Reason createReason(ReasonWriter writer, ReasonCode code, RuleMode mode) {
        GridModel model = writer.state().getModel();
        Reference end = Reference.ofPoint(model, device);
        ReasonClause finding = ViolationDetail.describeTargets(MessageTemplate.WITHDRAWN_CIRCUIT, List.of(end));
        Reason.PathElement element = new Reason.PathElement(
                Reason.ElementType.SWITCH, end.id(), model.getSwitch(device).station());
        return writer.createReason(
                code,
                mode,
                new Dependency(
                        uncertainSwitches.isEmpty() ? Certainty.CERTAIN : Certainty.POSSIBLE,
                        dependsOnUnknown,
                        uncertainSwitches,
                        needsClosedSwitches ? uncertainSwitches : IntList.of(),
                        false),
                new ViolationDetail(
                        new ReasonClause("", finding.clause(), " " + statement, finding.references()),
                        new EvidencePath.Evidence(List.of(element), IntList.of(), null),
                        List.of()));
    }
}
