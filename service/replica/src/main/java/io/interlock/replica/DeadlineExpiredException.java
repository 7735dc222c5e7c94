package io.interlock.replica;

/** The committed log has passed the deadline of a request without deciding it, so no attempt with that deadline has an effect. */
public final class DeadlineExpiredException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DeadlineExpiredException(long overdueMs) {
        super(
                "The request was not decided before its deadline, which passed " + overdueMs
                        + " ms ago in log time. It had no effect",
                null,
                false,
                false);
    }
}
