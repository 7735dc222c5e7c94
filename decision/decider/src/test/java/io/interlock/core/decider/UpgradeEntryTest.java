package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.OpenSwitch;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.Reading;
import io.interlock.core.api.Receipt;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.format.FormatLevelException;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.log.EntryContent;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeEntryTest {
    private final TestNetworkBuilder network =
            new TestNetworkBuilder().addSource("G", "bus").addBreaker("Q0", "bus", "bay", Position.CLOSED);

    @Test
    void recordsTripsOfAModelThatWasActivatedAtLevel1() {
        TestInterlock interlock = new TestInterlock(network.buildDefinition(), RuleModes.DEFAULTS, FormatLevel.OLDEST);
        IntStream.rangeClosed(1, 300)
                .forEach(index -> network.addBreaker("Q" + index, "bus", "bay" + index, Position.CLOSED));
        interlock.approveChange(interlock.proposeModel(network.buildDefinition()));
        interlock.reloadFollower();
        interlock.getDecider().decideUpgrade(FormatLevel.NEWEST);
        interlock.connectStations();

        interlock.changePoint("Q300", PointValue.OPEN);

        assertThat(interlock.getState().getAlarms())
                .singleElement()
                .satisfies(alarm -> assertThat(alarm.points()).containsExactly("Q300"));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void raisesAnOlderLevelBeforeItRestores(int formatLevel) {
        TestInterlock interlock = createCluster(formatLevel);
        interlock.executeInField(interlock.requestAndDispatch("Q0", Action.OPEN));
        createClosingOrder(interlock);

        interlock.startTerm(0);
        interlock.getDecider().decideRestore(new EntryContent.Restore(2, "test"));

        assertThat(interlock.getState().getFormatLevel()).isEqualTo(FormatLevel.OLDEST_WRITTEN);
        assertThat(interlock.getState().findOpenSwitch(0).withdrawal()).isNotNull();
    }

    /** Release 4.0.0 logged such a withdrawal under a fixed request id, because level 2 cannot store it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesTheWithdrawalOfARestoreAtLevel2UnlessItWasReleased(boolean isReleased) {
        TestInterlock interlock = createCluster(2);
        interlock.executeInField(interlock.requestAndDispatch("Q0", Action.OPEN));
        long version = interlock.getState().getVersion();
        interlock.getDecider().decideReport(new EntryContent.Restore(2, "test"));
        interlock
                .getDecider()
                .decideReport(new EntryContent.Answer(
                        new Receipt(
                                new Submission(
                                        SwitchRelease.RESTORE_USER,
                                        new Request.ReleaseSwitches("restore-2", List.of("Q0"), true, version, "lost")),
                                new SwitchRelease(SwitchRelease.RESTORE_USER, true, List.of("Q0"), List.of())),
                        null));
        if (isReleased) {
            releaseBreaker(interlock);
        }
        interlock.reloadFollower();

        interlock.startTerm(0);

        assertThat(interlock.getState().findOpenSwitch(0).withdrawal() == null).isEqualTo(isReleased);
    }

    @Test
    void withdrawsAfterARestoreThatALeaderOfFormatLevel2HasLogged() {
        TestInterlock interlock = createCluster(2);
        interlock.executeInField(interlock.requestAndDispatch("Q0", Action.OPEN));
        releaseBreaker(interlock);
        createClosingOrder(interlock);
        interlock.getDecider().decideReport(new EntryContent.Restore(2, "test"));

        interlock.getDecider().decideUpgrade(FormatLevel.NEWEST);

        OpenSwitch opening = interlock.getState().findOpenSwitch(0);
        assertThat(opening).isNotNull();
        assertThat(opening.withdrawal()).isNotNull();
    }

    @Test
    void withdrawsNothingForAnOrderThatWasCreatedAfterTheRestore() {
        TestInterlock interlock = createCluster(2);
        interlock.executeInField(interlock.requestAndDispatch("Q0", Action.OPEN));
        interlock.getDecider().decideRestore(new EntryContent.Restore(2, "test"));
        createClosingOrder(interlock);

        interlock.getDecider().decideUpgrade(FormatLevel.NEWEST);

        assertThat(interlock.getState().findOpenSwitch(0).withdrawal()).isNull();
    }

    private static void releaseBreaker(TestInterlock interlock) {
        interlock.submitRequest("alice", new Request.ReleaseSwitches(null, List.of("Q0"), false, null, "checked"));
    }

    private TestInterlock createCluster(int formatLevel) {
        TestInterlock interlock = new TestInterlock(network.buildDefinition(), RuleModes.DEFAULTS, formatLevel);
        interlock.connectStations();
        return interlock;
    }

    private static String createClosingOrder(TestInterlock interlock) {
        SwitchingOrder order = (SwitchingOrder) interlock.submitRequest(
                "alice",
                new Request.OrderRequest.CreateOrder(
                        null, "Return", List.of(new OrderStep("Q0", Action.CLOSE, false, null)), false, List.of()));
        return order.id();
    }

    @Test
    void writesUpgradesAndSnapshotsThatLevel3CannotDecode() {
        TestInterlock upgraded = new TestInterlock(network.buildDefinition(), RuleModes.DEFAULTS, 3);
        upgraded.getDecider().decideUpgrade(FormatLevel.NEWEST);
        StateSnapshot initial =
                new TestInterlock(network.buildDefinition()).getState().createSnapshot();

        assertThatThrownBy(() -> FormatConverter.requireLevel(upgraded.getLastEntry(), 3))
                .isInstanceOf(FormatLevelException.class);
        assertThat(initial.modelVersion()).isPositive();
    }

    @Test
    void stopsAtAnUnsupportedLevel() {
        TestInterlock interlock = new TestInterlock(network.buildDefinition());

        assertThatThrownBy(() -> interlock.getDecider().decideUpgrade(FormatLevel.NEWEST + 1))
                .hasMessageContaining("needs a newer release");
    }

    @Test
    void keepsProposalsAndReadingsOfLevel3() {
        TestInterlock interlock = new TestInterlock(network.buildDefinition(), RuleModes.DEFAULTS, 3);
        interlock.connectStations();
        AdminChange proposal = interlock.proposeModel(network.addNodes("spare").buildDefinition());

        interlock.getDecider().decideUpgrade(FormatLevel.NEWEST);

        assertThat(interlock.getState().getProposedChanges()).containsExactly(proposal);
        assertThat(interlock.getReading("Q0")).isEqualTo(Reading.CLOSED);
    }
}
