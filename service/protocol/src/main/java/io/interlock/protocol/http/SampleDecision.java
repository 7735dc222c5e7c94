package io.interlock.protocol.http;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.model.Action;
import java.util.List;

/** A constant reply with a permit and a reason, with which servers and clients warm up their codecs. */
public final class SampleDecision {
    private static final String TEXT = "warm-up";

    private SampleDecision() {}

    public static Decision createDecision() {
        Permit permit = new Permit(
                TEXT,
                PermitState.ISSUED,
                TEXT,
                TEXT,
                TEXT,
                TEXT,
                Action.OPEN,
                false,
                null,
                0,
                0,
                0,
                TEXT,
                List.of(),
                null,
                null);
        List<Reason> reasons = List.of(Reason.of(ReasonCode.TAGGED, TEXT));
        return new Decision(
                TEXT,
                Outcome.REFUSED,
                0,
                permit,
                reasons,
                List.of(),
                false,
                0,
                TEXT,
                TEXT,
                TEXT,
                TEXT,
                Action.OPEN,
                false,
                null,
                List.of(),
                null,
                null);
    }
}
