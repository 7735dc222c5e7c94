package io.interlock.replication;

/** Why an election took place. The previous leader reports the causes of its handovers, and the winner all others. */
public enum ElectionCause {
    NO_LEADER("no leader was known"),
    CONNECTION_CLOSED("the leader's connection closed"),
    SILENCE("the leader was silent"),
    LOST_QUORUM("the leader heard no quorum"),
    STEP_DOWN("the leader stepped down"),
    REQUESTED_HANDOVER("a handover was requested"),
    SNAPSHOT("the leader cannot serve until it has installed a snapshot"),
    STUCK_STATE_THREAD("the leader's state thread is stuck"),
    STARVATION("the leader's state thread does not get to run"),
    SLOW_LINKS("the leader's links are slow"),
    SLOW_DISK("the leader's disk is slow"),
    REMOVAL("the leader was removed"),
    LOG_ONLY("the leader is log-only"),
    RECENT_START("the leader has just started");

    private final String description;

    ElectionCause(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
