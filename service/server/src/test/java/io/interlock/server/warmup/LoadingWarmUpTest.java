package io.interlock.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoadingWarmUpTest {
    @Test
    void reachesBothVerdicts() {
        assertThat(Stream.generate(new LoadingWarmUp()::runCommand)
                        .limit(300)
                        .map(verdict -> verdict.overloads().isEmpty()))
                .contains(true, false);
    }
}
