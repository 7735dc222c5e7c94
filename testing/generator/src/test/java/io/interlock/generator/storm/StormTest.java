package io.interlock.generator.storm;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.generator.GridGenerator;
import io.interlock.generator.physics.PhysicalGrid;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StormTest {
    private static final ModelDefinition MODEL = GridGenerator.generate(200, 3);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void leavesIslandsAndBlackoutWithoutLiveEarth(long seed) {
        Storm storm = Storm.generate(MODEL, 20, seed);
        Map<String, Position> positions = storm.getChangedPositions();
        PhysicalGrid physics = new PhysicalGrid(MODEL, index -> {
            ModelDefinition.Switch device = MODEL.switches().get(index);
            return positions.getOrDefault(device.id(), device.normalPosition()) == Position.CLOSED;
        });

        long deadLoadCount = MODEL.loads().stream()
                .filter(load -> !physics.isLive(load.node()))
                .count();
        assertThat((double) deadLoadCount / MODEL.loads().size()).isBetween(0.3, 0.65);
        assertThat(physics.findIslands()).hasSizeGreaterThanOrEqualTo(6);
        assertThat(MODEL.switches())
                .filteredOn(device -> storm.closedEarths().contains(device.id()))
                .isNotEmpty()
                .noneMatch(earth -> physics.isLive(earth.node1()));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20, 90, 100})
    void silentShareChangesOnlySilentStations(int silentPercent) {
        Storm storm = Storm.generate(MODEL, silentPercent, 7);

        assertThat(storm.getSilentStations()).doesNotHaveDuplicates().hasSize(2 * silentPercent);
        assertThat(storm.silentArea()).hasSize(silentPercent);
        Storm reference = Storm.generate(MODEL, 50, 7);
        assertThat(storm.getChangedPositions()).isEqualTo(reference.getChangedPositions());
        assertThat(storm.holdNodes()).isEqualTo(reference.holdNodes());
    }
}
