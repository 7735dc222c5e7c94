package io.interlock.console.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.api.schedule.Schedule;
import io.interlock.core.api.schedule.ScheduleStep;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.generator.GridGenerator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElementResolverTest {
    private static final GridModel MODEL = GridModel.compile(GridGenerator.generate(20, 1));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "S2.132.L4.Q0",
                " s2.132.l4.q0 ",
                "132-L4-Q0  at\u00a0FAIRCROFT",
                "breaker 132-L4-Q0 at Faircroft"
            })
    void resolvesEachPrintedNameOfASwitch(String name) {
        assertThat(resolveDevice(name)).isEqualTo("S2.132.L4.Q0");
    }

    @Test
    void resolvesNeitherAnAmbiguousNorAPartialName() {
        assertThatThrownBy(() -> resolveDevice("132-L4-Q0")).hasMessageContainingAll("S1.132.L4.Q0", "S2.132.L4.Q0");
        assertThat(resolveDevice("s2.132.l4.q")).isEqualTo("s2.132.l4.q");
    }

    private static String resolveDevice(String name) {
        Schedule schedule = new Schedule(List.of(new ScheduleStep(name, Action.OPEN, false, null)));
        return ElementResolver.resolveDevices(MODEL, schedule)
                .steps()
                .getFirst()
                .device();
    }
}
