package io.interlock.workload.demo;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static io.interlock.workload.demo.DemoFailedException.requireOutcome;
import static io.interlock.workload.demo.OperatorActions.FIRST_OPERATOR;
import static io.interlock.workload.demo.OperatorActions.SECOND_OPERATOR;
import static io.interlock.workload.demo.OperatorActions.waitUntil;

import io.interlock.client.ApiException;
import io.interlock.client.ClusterFile;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.StationLink;
import io.interlock.protocol.simulator.ControlMessages.Settings;
import io.interlock.protocol.simulator.ControlMessages.StationUpdate;
import io.interlock.workload.SimulatorClient;
import io.interlock.workload.demo.OperatorActions.Answer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The script of the demo. It needs a generated grid in its normal state, and relies on that grid's L1 and TIE1. */
public final class Demo {
    private static final int FAST_TRAVEL_TIME_PERCENT = 15;
    private static final String LAGGING_STATION = "S3";
    private static final String SILENT_STATION = "S1";
    private static final int LAG_MS = 3000;

    private final SimulatorClient simulator;
    private final Narrator narrator;
    private final OperatorActions actions;
    private final ScadaScene scadaScene;
    private final StormScene stormScene;
    private final List<String> tieBreakers;

    public Demo(ClusterFile cluster, InterlockClient client, SimulatorClient simulator, Narrator narrator) {
        this.simulator = simulator;
        this.narrator = narrator;
        var model = simulator.getModel();
        actions = new OperatorActions(cluster, client, model, narrator);
        scadaScene = new ScadaScene(cluster, client, model, actions, narrator);
        stormScene = new StormScene(cluster, client, simulator, narrator);
        tieBreakers = model.lines().stream()
                .filter(line -> line.id().equals("TIE1"))
                .flatMap(line -> line.nodes().stream())
                .map(node -> node + ".Q0")
                .toList();
    }

    /** Runs every scene, and returns whether each outcome was the expected one. The leader is killed in the last. */
    public boolean runScenes() throws InterruptedException {
        try {
            simulator.updateSettings(new Settings(null, FAST_TRAVEL_TIME_PERCENT));
            showTappedLine();
            showRacingTies();
            showLaggingLink();
            showOpeningException();
            showPreemption();
            showOverride();
            scadaScene.showProxy();
            stormScene.showLeaderKill();
            requireOutcome(simulator.getAccidents().count() == 0, "no accident in the field");
        } catch (DemoFailedException | CompletionException error) {
            narrator.printVerdict(false, "The demo failed: " + error.getMessage());
            return false;
        }
        narrator.printVerdict(true, "Every outcome was as expected, and the field had no accident.");
        return true;
    }

    private void showTappedLine() {
        narrator.startScene("Earthing a tapped line");
        narrator.printText("Line L1 joins %s, %s and %s. A crew needs it earthed, but it is live."
                .formatted(actions.getStationName("S1"), actions.getStationName("S2"), actions.getStationName("S3")));
        actions.expectRefusal(CLOSE, "S1.132.L1.Q8", ReasonCode.EARTH_ENERGIZED);
        narrator.printText("The operator opens all three breakers, but only two of the three disconnectors.");
        actions.operateDevices(OPEN, "S1.132.L1.Q0", "S2.132.L1.Q0", "S3.132.L1.Q0");
        waitForCurrentReadings();
        actions.operateDevices(OPEN, "S1.132.L1.Q9", "S2.132.L1.Q9");
        narrator.printText("The line is dead, and the local bay looks safe. The danger is in another station.");
        actions.expectRefusal(CLOSE, "S1.132.L1.Q8", ReasonCode.EARTH_NOT_ISOLATED);
        narrator.printText("With the third end isolated, the same command is permitted.");
        actions.operateDevices(OPEN, "S3.132.L1.Q9");
        actions.operateDevices(CLOSE, "S1.132.L1.Q8");
    }

    private void showRacingTies() {
        narrator.startScene("Two operators close two tie breakers at the same moment");
        narrator.printText("Each close is safe alone. Together they would parallel two unsynchronized networks.");
        CompletableFuture<Answer> first = actions.submitCommand(FIRST_OPERATOR, CLOSE, tieBreakers.getFirst(), null);
        CompletableFuture<Answer> second = actions.submitCommand(SECOND_OPERATOR, CLOSE, tieBreakers.getLast(), null);
        boolean isFirstPermitted = first.join().decision().outcome() == Outcome.PERMITTED;
        Answer permitted = (isFirstPermitted ? first : second).join();
        String permitId = actions.expectPermit(permitted);
        actions.expectRefusal((isFirstPermitted ? second : first).join(), ReasonCode.UNSYNCHRONIZED_PARALLEL);
        actions.getSession(permitted.decision().user()).cancelPermit(permitId).join();
        narrator.printText("Neither breaker had moved yet: the first permit alone blocked the second command.");
    }

    private void showLaggingLink() {
        narrator.startScene("A station link falls 3 s behind");
        simulator.updateStation(LAGGING_STATION, new StationUpdate(null, LAG_MS));
        narrator.printText(actions.getStationName(LAGGING_STATION)
                + " still sends a steady stream, and it says that its end of L1 is open. But the readings are"
                + " older than 2 s, so a second earth on L1 cannot rely on them.");
        waitUntilLinkIsLate(LAGGING_STATION);
        actions.expectRefusal(CLOSE, "S2.132.L1.Q8", ReasonCode.EARTH_NOT_ISOLATED);
    }

    private void showOpeningException() {
        narrator.startScene("The one exception: opening a breaker");
        narrator.printText("Nothing can be closed at the lagging station. A breaker there can still be opened.");
        actions.expectRefusal(CLOSE, "S3.132.L1.Q0", ReasonCode.POSITION_UNKNOWN);
        String breaker = actions.findBreaker(LAGGING_STATION + ".132.T", List.of());
        String permitId = actions.dispatchCommand(OPEN, breaker, null);
        waitUntil(() -> !simulator.getDeviceState(breaker).closed(), breaker + " to open in the field");
        narrator.printText(
                "The breaker has opened in the field. The link recovers, and the second earth is permitted.");
        simulator.updateStation(LAGGING_STATION, new StationUpdate(null, 0));
        actions.waitUntilCompleted(permitId);
        waitForCurrentReadings();
        actions.operateDevices(CLOSE, "S2.132.L1.Q8");
    }

    private void showPreemption() {
        narrator.startScene("An opening outranks a permit at a silent station");
        narrator.printText(
                "An operator gets a permit to move a bay at %s to the other busbar. That is safe only while the bus coupler is closed."
                        .formatted(actions.getStationName(SILENT_STATION)));
        String bay = SILENT_STATION + ".132.L1";
        String disconnector = bay + (simulator.getDeviceState(bay + ".Q1").closed() ? ".Q2" : ".Q1");
        String permitId = actions.expectPermit(actions.submitCommand(SECOND_OPERATOR, CLOSE, disconnector, null)
                .join());

        simulator.updateStation(SILENT_STATION, new StationUpdate(true, null));
        waitUntilLinkIsLate(SILENT_STATION);
        narrator.printText(
                "The station falls silent, and another operator must open that coupler now. The opening does not wait for the permit: it voids it.");
        String coupler = SILENT_STATION + ".132.BC.Q0";
        String openingPermitId = actions.dispatchCommand(OPEN, coupler, null);
        actions.expectRefusal(actions.dispatchPermit(SECOND_OPERATOR, permitId), ReasonCode.PERMIT_PREEMPTED);

        narrator.printText("The station reports again, and confirms the opening.");
        simulator.updateStation(SILENT_STATION, new StationUpdate(false, null));
        actions.waitUntilCompleted(openingPermitId);
        waitForCurrentReadings();
    }

    private void showOverride() {
        narrator.startScene("An override needs two people");
        narrator.printText("The fire service asks for a feeder to be switched off, although it supplies customers.");
        String breaker = actions.findBreaker("S", List.of(ReasonCode.LOAD_INTERRUPTION));
        Decision refusal = actions.expectRefusal(OPEN, breaker, ReasonCode.LOAD_INTERRUPTION);
        Session requester = actions.getSession(FIRST_OPERATOR);
        RuleOverride override = requester
                .requestOverride(refusal.decisionId(), "Fire next to the cable")
                .join();
        narrator.printAnswer(
                FIRST_OPERATOR, "request an override", override.state().name(), true, override.justification());

        int status = requester
                .approveOverride(override.id())
                .handle((approved, error) ->
                        error != null && error.getCause() instanceof ApiException cause ? cause.getStatus() : 200)
                .join();
        requireOutcome(status / 100 == 4, "a 4xx status for approving one's own override, but got " + status);
        narrator.printAnswer(FIRST_OPERATOR, "approve the same override", "REJECTED", false, "HTTP " + status);

        RuleOverride approved = actions.getSession(SECOND_OPERATOR)
                .approveOverride(override.id())
                .join();
        narrator.printAnswer(
                SECOND_OPERATOR, "approve the override", approved.state().name(), true, "for one command");
        actions.waitUntilCompleted(actions.dispatchCommand(OPEN, breaker, override.id()));
    }

    private void waitUntilLinkIsLate(String station) {
        waitUntil(
                () -> listLinks().stream()
                        .anyMatch(link -> link.station().equals(station) && isOlderThan(link, LAG_MS)),
                "the link of " + station + " to fall behind");
    }

    /** Waits until every station has proven its readings after this call, so that no change is still on its way. */
    private void waitForCurrentReadings() {
        long startLogTimeMs = getLogTimeMs();
        waitUntil(
                () -> {
                    long elapsedMs = getLogTimeMs() - startLogTimeMs;
                    return listLinks().stream()
                            .allMatch(
                                    link -> link.status() == StationLink.Status.FRESH && !isOlderThan(link, elapsedMs));
                },
                "every station to be fresh");
    }

    private long getLogTimeMs() {
        return actions.getSession(FIRST_OPERATOR).getStatus().join().logTimeMs();
    }

    private List<StationLink> listLinks() {
        return actions.getSession(FIRST_OPERATOR).listLinks().join();
    }

    private static boolean isOlderThan(StationLink link, long ageMs) {
        return link.ageMs() == null || link.ageMs() > ageMs;
    }
}
