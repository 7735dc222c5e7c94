package io.interlock.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Reading;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.format.FormatConverter;
import io.interlock.core.format.FormatLevel;
import io.interlock.core.format.FormatLevelException;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
