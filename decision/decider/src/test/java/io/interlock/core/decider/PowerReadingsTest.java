package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.telemetry.PowerReport;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelBuilder;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.PowerReadings;
import io.interlock.core.model.PowerReadings.Quality;
import io.interlock.core.model.SwitchKind;
import io.interlock.core.state.StateVersion;
import io.interlock.core.state.log.EntryContent;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * <pre>
 * G - A.bus -Q0- A.end ===L=== B.end - D
 *        |-Q1- A.spare
 * </pre>
 */
class PowerReadingsTest {
    /** The points of A are the line and the source, and those of B the line and the load. */
    private static final double[] FLOWS_MW = {40, -40, -39.5, 39.5};

    private final TestInterlock interlock = new TestInterlock(createModel(100.0, "D"));

    private static ModelDefinition createModel(Double ratingMw, String... loads) {
        ModelBuilder model = new ModelBuilder();
        List.of("A", "B").forEach(id -> model.addStation(new ModelDefinition.Station(id, null)));
        List.of("B.end", "A.bus", "A.end", "A.spare")
                .forEach(id -> model.addNode(new ModelDefinition.Node(id, null, id.substring(0, 1), 132)));
        model.addSwitch(new ModelDefinition.Switch(
                "Q0", null, "A", SwitchKind.BREAKER, "A.bus", "A.end", Position.CLOSED, false));
        model.addSwitch(new ModelDefinition.Switch(
                "Q1", null, "A", SwitchKind.BREAKER, "A.bus", "A.spare", Position.OPEN, false));
        model.addLine(new ModelDefinition.Branch("L", null, List.of("B.end", "A.end"), 10.0, ratingMw, null));
        model.addSource(new ModelDefinition.Source("G", null, "A.bus", null));
        List.of(loads).forEach(id -> model.addLoad(new ModelDefinition.Load(id, null, "B.end", false, 40.0, null)));
        return model.build();
    }

    private PowerReadings getReadings() {
        return interlock.getState().getPowerReadings();
    }

    private List<Quality> listQualities() {
        return IntStream.range(
                        0, interlock.getState().getModel().getPowerPoints().size())
                .mapToObj(getReadings()::getQuality)
                .toList();
    }

    private void sendReport(String gateway, double powerMw, long ageMs) {
        interlock
                .getDecider()
                .decidePower(
                        gateway, List.of(interlock.createPowerReport("A", new double[] {powerMw, -powerMw}, ageMs)));
    }

    @Test
    void derivesPointsOnlyFromARatedModel() {
        PowerPoints points = interlock.getState().getModel().getPowerPoints();

        assertThat(IntStream.range(0, points.size()).mapToObj(points.getIds()::getId))
                .containsExactly("line:L@A.end", "source:G", "line:L@B.end", "load:D");
        assertThat(List.of(
                        points.getLinePoint(0, 1),
                        points.getSourcePoint(0),
                        points.getLinePoint(0, 0),
                        points.getLoadPoint(0)))
                .containsExactly(0, 1, 2, 3);
        assertThat(points.getDeadbandMw(0)).isEqualTo(0.5);
        assertThat(GridModel.compile(createModel(null, "D")).getPowerPoints().size())
                .isZero();
        assertThat(getReadings().isConfigured()).isFalse();
        assertThat(listQualities()).containsOnly(Quality.NOT_CONFIGURED);
    }

    @Test
    void keepsEachVersionAndLeavesPermitsAndEventsAlone() {
        Decision decision = interlock.requestPermit("alice", "Q1", Action.CLOSE);
        interlock.reportPower(FLOWS_MW);
        StateVersion earlier = interlock.getState().publishVersion();
        interlock.reportPower(new double[] {41, -40, -39.5, Double.NaN});

        assertThat(((EntryContent.Power) interlock.getLastEntry().content()).valuesKw())
                .containsExactly(41_000, PowerReport.BAD_QUALITY);
        assertThat(interlock.getLastEffects().events()).isEmpty();
        assertThat(getReadings().getPowerMw(0)).isEqualTo(41);
        assertThat(getReadings().getPowerMw(3)).isNaN();
        assertThat(getReadings().getQuality(3)).isEqualTo(Quality.BAD_QUALITY);
        assertThat(earlier.openState().getPowerReadings().getPowerMw(3)).isEqualTo(39.5);
        interlock.reloadFollower();
        interlock.reportPower(FLOWS_MW);
        assertThat(interlock.dispatchPermit(decision).outcome()).isEqualTo(Outcome.DISPATCHED);
    }

    @Test
    void turnsStaleAfterTwoSecondsAlthoughThePositionsAreFresh() {
        sendReport("g1", 40, 500);
        assertThat(getReadings().getMeasuredLogTimeMs(0)).isEqualTo(interlock.getNowMs() - 500);
        interlock.advanceTime(1_500);
        interlock.reloadFollower();
        assertThat(listQualities())
                .containsExactly(Quality.GOOD, Quality.GOOD, Quality.NOT_CONFIGURED, Quality.NOT_CONFIGURED);

        interlock.advanceSilently(1);
        assertThat(getReadings().getQuality(0)).isEqualTo(Quality.STALE);
        assertThat(getReadings().isConfigured()).isTrue();
        interlock.reloadFollower();
    }

    @Test
    void isStaleWhileItsStationIsUnreachable() {
        interlock.reportPower(FLOWS_MW);
        interlock.disconnectStation("g1", "B");
        interlock.disconnectStation("g2", "B");

        assertThat(listQualities()).containsExactly(Quality.GOOD, Quality.GOOD, Quality.STALE, Quality.STALE);
    }

    @Test
    void ignoresOlderExpiredAndFutureReports() {
        sendReport("g1", 1, 2_001);
        sendReport("g1", 2, -1);
        assertThat(getReadings().isConfigured()).isFalse();

        sendReport("g1", 3, 100);
        sendReport("g1", 4, 100);
        sendReport("g1", 5, 300);
        assertThat(getReadings().getPowerMw(0)).isEqualTo(3);
    }

    @Test
    void followsOneGatewayUntilItFallsBehind() {
        sendReport("g1", 40, 0);
        interlock.advanceTime(600);
        sendReport("g2", 40.3, 0);
        assertThat(getReadings().getPowerMw(0)).isEqualTo(40);

        interlock.advanceTime(1);
        sendReport("g2", 40.3, 0);
        interlock.advanceTime(100);
        sendReport("g1", 40, 0);
        assertThat(getReadings().getPowerMw(0)).isEqualTo(40.3);
    }

    @Test
    void endsTheConfigurationWithAnEmptyReport() {
        sendReport("g1", 40, 100);
        List<PowerReport> reports = List.of(new PowerReport("A", 0, interlock.getNowMs(), new int[0]));
        interlock.getDecider().decidePower("g1", reports);
        assertThat(getReadings().isConfigured()).isFalse();

        long version = interlock.getState().getVersion();
        interlock.getDecider().decidePower("g1", reports);
        assertThat(interlock.getState().getVersion()).isEqualTo(version);
        interlock.reloadFollower();
    }

    @Test
    void migratesByIdAndRejectsTheOldLayout() {
        interlock.reportPower(FLOWS_MW);
        interlock.advanceTime(10);
        PowerReport outdated = interlock.createPowerReport("B", FLOWS_MW, 0);
        interlock.approveChange(interlock.proposeModel(createModel(100.0, "C", "D")));

        assertThat(listQualities())
                .containsExactly(Quality.GOOD, Quality.GOOD, Quality.STALE, Quality.NOT_CONFIGURED, Quality.STALE);
        assertThat(interlock.getState().getTables().power().getReportedKw(4)).isEqualTo(39_500);
        assertThat(interlock.getDecider().decidePower("g1", List.of(outdated)).toIntArray())
                .containsExactly(1);
        assertThat(getReadings().getQuality(2)).isEqualTo(Quality.STALE);
        interlock.reloadFollower();

        interlock.approveChange(interlock.proposeModel(createModel(null, "D")));
        assertThat(getReadings().isConfigured()).isFalse();
        interlock.reloadFollower();
    }

    @Test
    void staysConfiguredButStaleAfterARestore() {
        interlock.reportPower(FLOWS_MW);
        interlock.getDecider().decideRestore(new EntryContent.Restore(2, "test"));
        interlock.connectStations();

        assertThat(listQualities()).containsOnly(Quality.STALE);
    }
}
