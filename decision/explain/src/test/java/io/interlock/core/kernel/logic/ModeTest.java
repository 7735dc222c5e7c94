package io.interlock.core.kernel.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.kernel.network.Status;
import io.interlock.core.kernel.network.Support;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ModeTest {
    @ParameterizedTest
    @EnumSource
    void keepsAKnownReadingWithoutAPermit(Mode mode) {
        assertThat(mode.getValue(Status.ACTIVE)).isEqualTo(Truth.TRUE);
        assertThat(mode.getValue(0)).isEqualTo(Truth.FALSE);
    }

    @ParameterizedTest
    @EnumSource
    void requiresADecidedValueToStay(Mode mode) {
        for (int status = 0; status < Support.STATUS_COUNT; status++) {
            for (int other = 0; other < Support.STATUS_COUNT && mode.getValue(status) != Truth.UNCERTAIN; other++) {
                assertThat((Mode.REQUIREMENTS[mode.ordinal()][status] & (1 << other)) != 0)
                        .as("status %d allows %d", status, other)
                        .isEqualTo(mode.getValue(other) == mode.getValue(status));
            }
        }
    }
}
