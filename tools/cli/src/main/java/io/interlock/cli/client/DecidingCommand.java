package io.interlock.cli.client;

import static java.util.Objects.requireNonNull;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The base of the commands that yield a logged decision. */
abstract class DecidingCommand extends ClientCommand {

    @Option(names = "--wait", description = "After a dispatch, wait for the result from the field.")
    private boolean waitForField;

    final int printDecision(Function<Session, CompletableFuture<Decision>> request) {
        return runWithSession(session -> {
            Decision decision = request.apply(session).join();
            Permit currentPermit = decision.replayed() && decision.permit() != null
                    ? session.getPermit(decision.permit().id()).join()
                    : decision.permit();
            int decisionCode = printResult(
                    decision,
                    value -> TextFormats.formatDecision(value, currentPermit),
                    decision.outcome() != Outcome.REFUSED);
            if (decision.outcome() == Outcome.REFUSED
                    && decision.reasons().stream().allMatch(Reason::allowsOverride)) {
                printHint("To override it: interlock override request " + decision.decisionId()
                        + " --justification TEXT");
            }
            if (decision.outcome() == Outcome.REFUSED
                    && decision.reasons().stream()
                            .anyMatch(reason -> reason.code().isRule() || reason.dependsOnUnknown())) {
                printHint(PlanTexts.formatRemedyHint(decision.action(), decision.device()));
            }
            if (!waitForField || decision.outcome() != Outcome.DISPATCHED) {
                return decisionCode;
            }
            Permit permit = session.awaitFieldResult(requireNonNull(decision.permitId()))
                    .join();
            return printResult(
                    permit,
                    result -> TextFormats.PERMITS.formatRows(List.of(result)),
                    permit.state() == PermitState.COMPLETED);
        });
    }
}
