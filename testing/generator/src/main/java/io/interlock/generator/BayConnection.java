package io.interlock.generator;

/**
 * Something that a switchyard connects through one bay: a line end, a transformer winding, a source or a load.
 *
 * @param bay the bay's name, unique in the switchyard
 * @param terminalNode the id of the node on the outgoing side of the bay
 */
record BayConnection(String bay, String terminalNode, Kind kind, State state) {
    /** Selects the devices of the bay. */
    enum Kind {
        /** A breaker, and an earthing switch on the terminal. */
        FEEDER,
        /** As {@link #FEEDER}, with a load-break switch instead of the breaker. */
        LOAD_BREAK_FEEDER,
        /** No earthing switch, because a source always counts as live. */
        INFEED
    }

    /** Selects the normal positions of the bay. */
    enum State {
        IN_SERVICE,
        /** Disconnectors closed and breaker open. */
        STANDBY,
        /** Isolated, with the earthing switch closed. */
        EARTHED
    }
}
