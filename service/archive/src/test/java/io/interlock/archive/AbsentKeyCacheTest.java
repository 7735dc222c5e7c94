package io.interlock.archive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AbsentKeyCacheTest {
    private static final byte[] KEY = {1, 0};
    private static final byte[] COLLIDING_KEY = {0, 31};

    private final AbsentKeyCache cache = new AbsentKeyCache();

    @Test
    void reportsOnlyAKeyWhoseProbeHasEndedWithoutAMatch() {
        cache.probeKey(KEY, key -> {
            assertThat(cache.isKnownAbsent(KEY)).isFalse();
            return true;
        });
        assertThat(cache.isKnownAbsent(KEY)).isTrue();
        assertThat(cache.isKnownAbsent(COLLIDING_KEY)).isFalse();

        cache.probeKey(COLLIDING_KEY, key -> false);
        assertThat(cache.isKnownAbsent(COLLIDING_KEY)).isFalse();
    }

    @Test
    void ignoresAProbeThatMissedAConcurrentWrite() {
        cache.probeKey(KEY, key -> {
            cache.invalidateKey(KEY);
            return true;
        });

        assertThat(cache.isKnownAbsent(KEY)).isFalse();
    }
}
