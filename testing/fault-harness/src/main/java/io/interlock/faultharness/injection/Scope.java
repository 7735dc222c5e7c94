package io.interlock.faultharness.injection;

/** The processes that a fault hits. MINORITY is the largest one, and includes the leader. */
enum Scope {
    LEADER,
    FOLLOWER,
    MINORITY,
    MAJORITY,
    GATEWAY,
    GATEWAYS,
    CLUSTER,
    FIELD
}
