package io.interlock.systemtests.promises;

import static io.interlock.core.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.model.Action;

/** Steps and assertions that the promise tests share. */
final class Commands {
    private Commands() {}

    /** Returns the id of a new permit. */
    static String obtainPermit(Session session, String device, Action action) {
        Decision decision = session.requestPermit(device, action).join();
        assertOutcome(decision, Outcome.PERMITTED);
        return decision.permit().id();
    }

    static void waitForPreview(Session session, String device, Action action, Outcome expected) {
        waitUntil(
                () -> session.previewCommand(new WhatIfRequest(device, action, false, null, false))
                        .join(),
                result -> result.outcome() == expected);
    }

    static void assertOutcome(Decision decision, Outcome expected) {
        assertThat(decision.outcome()).as("%s", decision).isEqualTo(expected);
    }

    static void assertRefused(Decision decision, ReasonCode expected) {
        assertOutcome(decision, Outcome.REFUSED);
        assertThat(decision.reasons()).as("%s", decision).map(Reason::code).contains(expected);
    }
}
