package io.interlock.core.decider;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.telemetry.CommandStatus;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.generator.GridGenerator;
import java.util.Collections;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Measures how often a change voids a permit that it cannot affect. */
class VoidingRateTest {
    private static final int PERMIT_COUNT = 2_000;
    private static final int CHANGES_PER_PERMIT = 20;

    private final ModelDefinition definition = GridGenerator.generate(420, 21);
    private final TestInterlock interlock = new TestInterlock(definition);
    private final Random random = new Random(22);

    /**
     * Between each permit and its dispatch, other switches turn unknown and back, and a gateway repeats a snapshot. A
     * change counts as able to affect the command if it is in the same station, or in one that a line joins to it.
     */
    @Test
    void voidsAtMostOnePercentOfPermitsByUnrelatedChanges() {
        int voidedCount = 0;
        int unrelatedCount = 0;
        for (int index = 0; index < PERMIT_COUNT; index++) {
            Decision permit = requestRandomPermit();
            Set<String> changedStations = new HashSet<>();
            for (int change = 0; change < CHANGES_PER_PERMIT; change++) {
                ModelDefinition.Switch device = selectSwitch();
                interlock.changePoint(device.id(), PointValue.BAD_QUALITY, interlock.getFieldValue(device.id()));
                changedStations.add(device.station());
            }
            interlock.sendReports("g2", interlock.createSnapshotReport(permit.station()));
            if (interlock.dispatchPermit(permit).outcome() == Outcome.REFUSED) {
                voidedCount++;
                unrelatedCount += Collections.disjoint(changedStations, findAdjacentStations(permit.station())) ? 1 : 0;
            } else {
                interlock.reportStatus(permit.station(), permit.permitId(), CommandStatus.NOT_EXECUTED);
            }
        }
        System.out.printf(
                "%d permits, %d voided, %d by an unrelated change%n", PERMIT_COUNT, voidedCount, unrelatedCount);
        assertThat(voidedCount).isBetween(1, PERMIT_COUNT / 50);
        assertThat(unrelatedCount).isLessThanOrEqualTo(PERMIT_COUNT / 100);
    }

    private Decision requestRandomPermit() {
        while (true) {
            ModelDefinition.Switch device = selectSwitch();
            Decision decision = interlock.requestPermit(
                    "alice", device.id(), device.normalPosition() == Position.OPEN ? Action.CLOSE : Action.OPEN);
            if (decision.outcome() == Outcome.PERMITTED) {
                return decision;
            }
        }
    }

    private Set<String> findAdjacentStations(String station) {
        GridModel model = interlock.getState().getModel();
        return model.getStationNodes(model.getStations().requireIndex(station))
                .intStream()
                .flatMap(node ->
                        model.getSectionNodes(model.getNodeSection(node)).intStream())
                .mapToObj(node -> model.getNode(node).station())
                .collect(Collectors.toSet());
    }

    private ModelDefinition.Switch selectSwitch() {
        return definition.switches().get(random.nextInt(definition.switches().size()));
    }
}
