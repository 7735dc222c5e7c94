package io.interlock.workload.demo;

/** The cluster gave an outcome other than the expected one. */
final class DemoFailedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DemoFailedException(String expectation) {
        super("expected " + expectation);
    }

    static void requireOutcome(boolean condition, String expectation) {
        if (!condition) {
            throw new DemoFailedException(expectation);
        }
    }
}
