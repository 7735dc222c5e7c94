package io.interlock.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelDefinition.Switch;
import io.interlock.core.model.Position;
import io.interlock.core.model.SwitchKind;
import io.interlock.generator.physics.PhysicalGrid;
import java.util.List;
import org.junit.jupiter.api.Test;

class RadialGridGeneratorTest {
    @Test
    void feederHasOneSupplyAndCanBeRestoredFromItsNeighbor() {
        ModelDefinition model = RadialGridGenerator.generate(3, 7);
        List<Switch> switches = model.switches();
        List<String> ids = switches.stream().map(Switch::id).toList();
        PhysicalGrid physics =
                new PhysicalGrid(model, device -> switches.get(device).normalPosition() == Position.CLOSED);
        assertThat(model.loads()).allMatch(load -> physics.isLive(load.node()));

        physics.setClosed(ids.indexOf("P3.F2.Q0"), false, node -> {});
        assertThat(model.loads())
                .allMatch(load -> physics.isLive(load.node()) != load.id().startsWith("P3F2."));

        Switch openPoint = switches.stream()
                .filter(device -> device.station().equals("P3F2")
                        && device.kind() == SwitchKind.LOAD_BREAK_SWITCH
                        && device.normalPosition() == Position.OPEN)
                .findFirst()
                .orElseThrow();
        physics.setClosed(ids.indexOf(openPoint.id()), true, node -> {});
        physics.setClosed(ids.indexOf("P3.G.Q0"), false, node -> {});
        assertThat(physics.isLive("P3F2.U1.T")).isTrue();
    }

    @Test
    void largeGridHasAboutHundredThousandSwitches() {
        assertThat(RadialGridGenerator.generate(RadialGridGenerator.LARGE_PRIMARY_COUNT, 1)
                        .switches())
                .hasSizeBetween(95_000, 105_000);
    }
}
