package io.interlock.core.explain;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.kernel.network.Status;
import io.interlock.core.prover.topology.TopologyState;

/** Why a point is uncertain, from the least to the most persistent cause. Only a cause that ends by itself advises waiting. */
enum Uncertainty {
    /** A known reading that the check does not trust: a live sensor, or a breaker that has tripped since a dispatch. */
    DISTRUSTED("have the readings checked on site"),
    UNCONFIRMED("retry in a few seconds"),
    DISPATCHED("retry when that command has completed"),
    /** A breaker whose auto-reclose can still follow its trip. */
    RECLOSING("retry when its auto-reclose time has passed"),
    QUARANTINED("retry when the replies of its station count again"),
    ISSUED(Remedies.getRemedy(ReasonCode.PERMIT_CONFLICT)),
    /** No permit accounts for the movement, so the contact may be stuck. */
    IN_TRAVEL("have it checked on site if that lasts"),
    OVERDUE("have that command in doubt checked on site and released"),
    SILENT("have the silent station's link restored"),
    DEFECTIVE("have the defective indication repaired");

    private final String remedy;

    Uncertainty(String remedy) {
        this.remedy = remedy;
    }

    static Uncertainty ofPoint(TopologyState state, ReadingAges ages, int point) {
        Uncertainty ofPermits = state.getStatus(point) == Status.RECLOSING ? RECLOSING : DISTRUSTED;
        for (OutstandingCommand permit : state.getOutstanding(point)) {
            ofPermits = ofPermits.selectMorePersistent(
                    switch (permit.phase()) {
                        case ISSUED -> ISSUED;
                        case DISPATCHED -> DISPATCHED;
                        case OVERDUE -> OVERDUE;
                    });
        }
        return ofPermits.selectMorePersistent(
                switch (state.getReading(point)) {
                    case OPEN, CLOSED, DEAD, LIVE -> ofPermits;
                    case UNCONFIRMED -> UNCONFIRMED;
                    case INTERMEDIATE, COMMAND_PENDING -> ofPermits == DISPATCHED ? DISPATCHED : IN_TRAVEL;
                    case STALE, UNREACHABLE -> ages.isInQuarantine(point) ? QUARANTINED : SILENT;
                    case NEVER_REPORTED -> ages.isInQuarantine(point) ? QUARANTINED : DEFECTIVE;
                    case FAULTY, BAD_QUALITY -> DEFECTIVE;
                });
    }

    /** A dispatched command ends only by a report of its device. */
    static Uncertainty ofPermit(TopologyState state, ReadingAges ages, OutstandingCommand permit) {
        return permit.isDispatched() ? ofPoint(state, ages, permit.command().device()) : ISSUED;
    }

    String getRemedy() {
        return remedy;
    }

    private Uncertainty selectMorePersistent(Uncertainty other) {
        return compareTo(other) < 0 ? other : this;
    }
}
