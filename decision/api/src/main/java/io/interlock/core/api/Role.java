package io.interlock.core.api;

/** A set of rights. Every user may read. */
public enum Role {
    /** Reads only. */
    VIEWER,
    /** Switches, tags, overrides and releases within the user's stations. */
    OPERATOR,
    /** Is an operator who may also cancel other users' permits. */
    SUPERVISOR,
    /** Proposes and approves changes of rules, users and the model. */
    ADMINISTRATOR
}
