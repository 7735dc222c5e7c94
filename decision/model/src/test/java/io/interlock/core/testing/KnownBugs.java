package io.interlock.core.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

/** Marks the assertions that fail because of the bugs in docs/known-issues.md. */
public final class KnownBugs {
    private KnownBugs() {}

    /** Fails unless {@code assertion} does. The set-up belongs outside it, so that its failure is never the expected one. */
    public static void expectFailure(String bugId, Runnable assertion) {
        assertThatThrownBy(assertion::run, "%s no longer shows; remove this mark and its known issue", bugId)
                .isInstanceOf(AssertionError.class);
    }
}
