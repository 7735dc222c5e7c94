package io.interlock.faultharness.checker;

import static io.interlock.faultharness.checker.ScriptedRecord.toNanos;

import io.interlock.faultharness.recording.RecordedObservation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each violation, beside the most similar legal history. {@link ScriptedRecord} has the diagram. */
class OrderAndTagCheckTest {
    private static final String PENDING_STEP = "{'device': 'A.Q0', 'action': 'CLOSE'}";
    private static final String DONE_STEP = "{'device': 'A.Q0', 'action': 'CLOSE', 'completion': {}}";

    private final ScriptedRecord run = new ScriptedRecord();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "false, a2,",
        "true, b0,",
        "true, a2, TAG_LOCATION",
        "false, b0, TAG_LOCATION",
        "false, '', TAG_LOCATION"
    })
    void findsHoldThatAModelMovedOrRemoved(boolean isActivated, String nodeAtRemoval, Promise expected)
            throws IOException {
        run.createResource(3, "operator1", "/v1/tags", Map.of("kind", "HOLD", "node", "a2"), "t1");
        run.addObservation(new RecordedObservation.IdExchange("a2", "b0", isActivated, toNanos(4), toNanos(5)));
        run.addExchange(
                6,
                "DELETE /v1/tags/t1",
                "{}",
                nodeAtRemoval.isEmpty() ? 404 : 200,
                "{'node': '" + nodeAtRemoval + "'}");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({
        "nothing, PENDING,",
        "nothing, MISSING, ORDER_RECORDS",
        "order, DONE,",
        "order, PENDING, ORDER_RECORDS",
        "permit, DONE,",
        "permit, PENDING, ORDER_RECORDS"
    })
    void findsShortenedOrder(String earlierRead, String step, Promise expected) throws IOException {
        run.addExchange(3, "POST /v1/orders", "{'steps': [" + PENDING_STEP + "]}", 200, "{'id': 'o1'}");
        if (earlierRead.equals("order")) {
            run.addExchange(
                    4, "GET /v1/orders/o1", "{}", 200, "{'completedStepCount': 1, 'steps': [" + DONE_STEP + "]}");
        } else if (earlierRead.equals("permit")) {
            run.addExchange(
                    4,
                    "GET /v1/permits/p1",
                    "{}",
                    200,
                    "{'state': 'COMPLETED', 'orderStep': {'orderId': 'o1', 'number': 1}}");
        }
        String steps = Map.of("PENDING", PENDING_STEP, "DONE", DONE_STEP).getOrDefault(step, "");
        run.addExchange(5, "GET /v1/orders/o1", "{}", 200, "{'steps': [" + steps + "]}");
        run.assertViolation(directory, expected);
    }

    /** The breaker trips at 5 s, and the step follows at 10 s. */
    @ParameterizedTest
    @CsvSource({
        "REFUSED, 20, 21,",
        "PERMITTED, 20, 21, ORDER_STOPS",
        "PERMITTED, 8, 21,",
        "PERMITTED, 8, 9, ORDER_STOPS",
        "PERMITTED, 9, 8,",
        "PERMITTED, 4, 21, ORDER_STOPS"
    })
    void findsStepThatReclosesAnUnreleasedTrip(String outcome, int releaseTime, int withdrawalTime, Promise expected)
            throws IOException {
        run.closeAtStart("A.Q0");
        run.reportPosition(5, "A.Q0", "OPEN");
        run.addObservation(new RecordedObservation.Trip("A.Q0", toNanos(4.9), toNanos(5.1)));
        run.addExchange(releaseTime, "POST /v1/switch-releases", "{'requestId': 'r', 'devices': ['A.Q0']}", 200, "{}");
        run.addExchange(
                withdrawalTime,
                "POST /v1/switch-releases",
                "{'requestId': 'w', 'devices': ['A.Q0'], 'withdraw': true}",
                200,
                "{}");
        run.logAndAnswer(10, run.createDecision(outcome, "A.Q0", "p1").put("orderId", "o1"));
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"6,", "4, ORDER_STOPS"})
    void findsDispatchAfterTheCancellationOfItsOrder(int cancellationTime, Promise expected) throws IOException {
        run.logAndAnswer(3, run.createDecision("PERMITTED", "A.Q0", "p1").put("orderId", "o1"));
        run.addExchange(cancellationTime, "DELETE /v1/orders/o1", "{}", 200, "{}");
        run.decideClose(5, "DISPATCHED", "A.Q0", "p1");
        run.assertViolation(directory, expected);
    }

    @ParameterizedTest
    @CsvSource({"A.QC,", "A.Q0, NO_ACCIDENTS"})
    void excusesOutsideAStormOnlyTheTripsOfTheHarness(String trippedDevice, Promise expected) throws IOException {
        run.closeAtStart("A.QC");
        run.decideClose(5, "DISPATCHED", "A.Q2", "p1");
        run.reportPosition(5.5, "A.QC", "OPEN");
        run.addObservation(new RecordedObservation.Trip(trippedDevice, toNanos(5.4), toNanos(5.6)));
        run.startClosing(6, "p1", "A.Q2");
        run.assertViolation(directory, expected);
    }
}
