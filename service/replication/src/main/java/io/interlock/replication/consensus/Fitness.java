package io.interlock.replication.consensus;

import io.interlock.replication.peer.ConsensusMessage.FitnessReport;
import io.interlock.replication.peer.Peer;
import io.interlock.replication.peer.Ticks;
import io.interlock.replication.raft.RaftCore;

/** How well this replica could lead. Every replica announces it, so that a slow leader can compare itself with the others. */
final class Fitness {
    private final RaftCore raft;
    private final Quorums quorums;
    private final StarvationDetector starvation;
    private int roundTripTicks = FitnessReport.UNREACHABLE;
    private int remainingUnfitTicks;

    Fitness(RaftCore raft, Quorums quorums, StarvationDetector starvation) {
        this.raft = raft;
        this.quorums = quorums;
        this.starvation = starvation;
    }

    void onTick(boolean hasWaitingTask) {
        starvation.onTick(hasWaitingTask);
        remainingUnfitTicks = Math.max(0, remainingUnfitTicks - 1);
        roundTripTicks = quorums.listConnectedVoters().stream()
                .filter(Peer::isResponsive)
                .mapToInt(Peer::getRoundTripTicks)
                .sorted()
                .skip(Math.max(0, raft.getMembership().voters().size() / 2 - 1))
                .findFirst()
                .orElse(FitnessReport.UNREACHABLE);
    }

    StarvationDetector getStarvation() {
        return starvation;
    }

    FitnessReport createReport() {
        return new FitnessReport(starvation.isStarved(), remainingUnfitTicks > 0, roundTripTicks);
    }

    void recordHandOver() {
        remainingUnfitTicks = Ticks.UNFIT_PERIOD;
    }

    /** If more than a minority has been slow as the leader, the cause is a common one, and a further change only costs time. */
    boolean allowsHandOver() {
        long unfitCount = quorums.listConnectedVoters().stream()
                .filter(voter -> voter.getState().getFitness().hasHandedOver())
                .count();
        return unfitCount < (raft.getMembership().voters().size() - 1) / 2;
    }
}
