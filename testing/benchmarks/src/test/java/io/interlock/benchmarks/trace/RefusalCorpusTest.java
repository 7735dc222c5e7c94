package io.interlock.benchmarks.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.benchmarks.check.Grids;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.model.GridModel;
import io.interlock.core.prover.topology.TopologyState;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the message of every refusal in recorded storms with silent stations, permits and holds. */
class RefusalCorpusTest {
    private static final Pattern FORBIDDEN_TEXT = Pattern.compile("and \\d+ more|[A-Z]{4,}|null|[{}]");
    private static final Pattern WAITING_ADVICE = Pattern.compile(";.*\\b(wait|retry|try again)");
    private static final Pattern DEVICE_NAME =
            Pattern.compile("(breaker|load-break switch|disconnector|earthing switch|voltage sensor) \\d\\S+ at \\w+");

    @ParameterizedTest
    @ValueSource(strings = {"restoration", "half-silent-crowded"})
    void everyRefusalLeadsWithAShortCauseAndRemedy(String traceName) {
        Trace trace = Trace.readFile(Path.of("traces", traceName + Trace.FILE_SUFFIX), null);
        TopologyState state = Grids.createNormalState(trace.model());
        CommandEvaluator evaluator = new CommandEvaluator(state, RuleModes.DEFAULTS, point -> 3_200);
        int reasonCount = 0;
        for (Trace.Event event : trace.events()) {
            if (event instanceof Trace.Change change) {
                change.action().accept(state);
            } else if (event instanceof Trace.Request request) {
                for (Reason reason : Grids.decideCommand(
                                evaluator, trace.model(), request.command(), request.permitId())
                        .reasons()) {
                    assertReadable(reason.message());
                    assertReferenced(trace.model(), reason);
                    if (WAITING_ADVICE.matcher(reason.message()).find()) {
                        assertTransient(state, request.command(), reason);
                    }
                    reasonCount++;
                }
            }
        }
        assertThat(reasonCount).isGreaterThan(500);
    }

    private static void assertReadable(String message) {
        String lead = message.split("\\. ", 2)[0];
        assertThat(lead).matches("Cannot .+: .+; .+");
        assertThat(lead.split(" ")).as(message).hasSizeLessThanOrEqualTo(40);
        assertThat(message).doesNotContainPattern(FORBIDDEN_TEXT);
    }

    private static void assertReferenced(GridModel model, Reason reason) {
        assertThat(reason.references()).isNotEmpty().allSatisfy(reference -> {
            assertThat(reason.message()).contains(reference.text());
            assertThat(reference.stationName())
                    .isEqualTo(model.getStations().getName(model.getStations().requireIndex(reference.station())));
        });
        List<String> referencedDevices = reason.references().stream()
                .mapToInt(reference -> model.getPoints().findIndex(reference.id()))
                .filter(point -> point >= 0)
                .mapToObj(model::describePoint)
                .toList();
        assertThat(DEVICE_NAME.matcher(reason.message()).results().map(MatchResult::group))
                .isNotEmpty()
                .isSubsetOf(referencedDevices);
    }

    private static void assertTransient(TopologyState state, Command command, Reason reason) {
        if (reason.code() != ReasonCode.PERMIT_CONFLICT && reason.code() != ReasonCode.DEVICE_RESERVED) {
            assertThat(reason.unknownDevices())
                    .as(reason.message())
                    .extracting(Reason.UnknownDevice::cause)
                    .isSubsetOf(Reading.INTERMEDIATE, Reading.UNCONFIRMED, Reading.LIVE);
            return;
        }
        int device = state.getModel().getPoints().requireIndex(reason.conflict().device());
        assertThat(state.getOutstanding(device))
                .as(reason.message())
                .anyMatch(permit -> permit.phase() == OutstandingCommand.Phase.DISPATCHED);
        // An opening waits at most for the operating window.
        if (command.isClose()
                || !state.getModel().getSwitchKind(command.device()).isLoadBreaking()) {
            assertThat(state.getReading(device))
                    .as(reason.message())
                    .isIn(Reading.OPEN, Reading.CLOSED, Reading.INTERMEDIATE);
        }
    }
}
