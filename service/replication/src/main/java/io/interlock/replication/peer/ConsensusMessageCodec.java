package io.interlock.replication.peer;

import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Decoder;
import io.interlock.replication.model.Encoder;
import io.interlock.replication.model.Entry;
import io.interlock.replication.peer.ConsensusMessage.Append;
import io.interlock.replication.peer.ConsensusMessage.AppendAccepted;
import io.interlock.replication.peer.ConsensusMessage.AppendRejected;
import io.interlock.replication.peer.ConsensusMessage.EarlyVote;
import io.interlock.replication.peer.ConsensusMessage.FitnessReport;
import io.interlock.replication.peer.ConsensusMessage.LogSummary;
import io.interlock.replication.peer.ConsensusMessage.PeerState;
import io.interlock.replication.peer.ConsensusMessage.ReadIndexRequest;
import io.interlock.replication.peer.ConsensusMessage.ReadIndexResponse;
import io.interlock.replication.peer.ConsensusMessage.RequestVote;
import io.interlock.replication.peer.ConsensusMessage.SnapshotStored;
import io.interlock.replication.peer.ConsensusMessage.StartElection;
import io.interlock.replication.peer.ConsensusMessage.TakeoverState;
import io.interlock.replication.peer.ConsensusMessage.Timestamps;
import io.interlock.replication.peer.ConsensusMessage.Vote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;

/** The wire format of {@link ConsensusMessage}: a type byte, then the components in order. */
final class ConsensusMessageCodec {
    private static final int PEER_STATE = 1;
    private static final int APPEND = 2;
    private static final int APPEND_ACCEPTED = 3;
    private static final int APPEND_REJECTED = 4;
    private static final int REQUEST_VOTE = 5;
    private static final int VOTE = 6;
    private static final int START_ELECTION = 7;
    private static final int READ_INDEX_REQUEST = 8;
    private static final int READ_INDEX_RESPONSE = 9;
    private static final int EARLY_VOTE = 10;
    private static final int SNAPSHOT_STORED = 20;

    private ConsensusMessageCodec() {}

    static Encoder writeMessage(Encoder output, ConsensusMessage message) {
        return switch (message) {
            case PeerState state -> writePeerState(output, state);
            case Append append ->
                output.writeByte(APPEND)
                        .writeInt(append.term())
                        .writeLong(append.previousIndex())
                        .writeInt(append.previousTerm())
                        .writeLong(append.commitIndex())
                        .writeLong(append.readRound())
                        .writeList(append.entries(), output::writeEntry);
            case AppendAccepted accepted ->
                output.writeByte(APPEND_ACCEPTED)
                        .writeInt(accepted.term())
                        .writeLong(accepted.lastIndex())
                        .writeLong(accepted.readRound());
            case AppendRejected rejected ->
                output.writeByte(APPEND_REJECTED)
                        .writeInt(rejected.term())
                        .writeLong(rejected.hintIndex())
                        .writeInt(rejected.hintTerm());
            case RequestVote request ->
                output.writeByte(REQUEST_VOTE)
                        .writeByte(request.kind().ordinal())
                        .writeInt(request.term())
                        .writeLong(request.lastIndex())
                        .writeInt(request.lastTerm());
            case Vote vote ->
                output.writeByte(VOTE)
                        .writeBoolean(vote.isPreVote())
                        .writeInt(vote.term())
                        .writeBoolean(vote.isGranted());
            case EarlyVote vote ->
                output.writeByte(EARLY_VOTE).writeInt(vote.term()).writePosition(vote.minCandidatePosition());
            case SnapshotStored stored -> output.writeByte(SNAPSHOT_STORED).writeLong(stored.index());
            case StartElection request -> output.writeByte(START_ELECTION).writeInt(request.term());
            case ReadIndexRequest request ->
                output.writeByte(READ_INDEX_REQUEST).writeLong(request.requestId());
            case ReadIndexResponse response ->
                output.writeByte(READ_INDEX_RESPONSE)
                        .writeLong(response.requestId())
                        .writeLong(response.commitIndex());
        };
    }

    static ConsensusMessage readMessage(Decoder input) {
        int type = input.readByte();
        return switch (type) {
            case PEER_STATE ->
                new PeerState(
                        input.readInt(),
                        input.readBoolean(),
                        input.readBoolean(),
                        input.readBoolean(),
                        input.readBoolean(),
                        input.readIndex(),
                        new LogSummary(
                                input.readInt(), input.readPosition(), input.readPosition(), input.readBoolean()),
                        input.hasRemaining() ? readTakeoverState(input) : null);
            case APPEND -> readAppend(input);
            case APPEND_ACCEPTED -> new AppendAccepted(input.readInt(), input.readIndex(), input.readIndex());
            case APPEND_REJECTED -> new AppendRejected(input.readInt(), input.readIndex(), input.readInt());
            case REQUEST_VOTE ->
                new RequestVote(input.readEnum(VoteKind.values()), input.readInt(), input.readIndex(), input.readInt());
            case VOTE -> new Vote(input.readBoolean(), input.readInt(), input.readBoolean());
            case EARLY_VOTE -> new EarlyVote(input.readInt(), input.readPosition());
            case SNAPSHOT_STORED -> new SnapshotStored(input.readIndex());
            case START_ELECTION -> new StartElection(input.readInt());
            case READ_INDEX_REQUEST -> new ReadIndexRequest(input.readLong());
            case READ_INDEX_RESPONSE -> new ReadIndexResponse(input.readLong(), input.readIndex());
            default -> throw new CorruptDataException("unknown message type " + type);
        };
    }

    private static Encoder writePeerState(Encoder output, PeerState state) {
        output.writeByte(PEER_STATE)
                .writeInt(state.term())
                .writeBoolean(state.isLeader())
                .writeBoolean(state.hasLeader())
                .writeBoolean(state.isSuspect())
                .writeBoolean(state.isReady())
                .writeLong(state.commitIndex());
        LogSummary log = state.log();
        output.writeInt(log.commitTerm())
                .writePosition(log.lastPosition())
                .writePosition(log.minCandidatePosition())
                .writeBoolean(log.hasBeenVoter());
        TakeoverState takeover = state.takeover();
        return takeover == null
                ? output
                : output.writeBoolean(takeover.isWarmingUp())
                        .writeInt(takeover.recentJoinTicks())
                        .writeBoolean(takeover.fitness().isStarved())
                        .writeBoolean(takeover.fitness().hasHandedOver())
                        .writeInt(takeover.fitness().roundTripTicks())
                        .writeLong(takeover.timestamps().sentTick())
                        .writeLong(takeover.timestamps().echoedTick());
    }

    private static TakeoverState readTakeoverState(Decoder input) {
        return new TakeoverState(
                input.readBoolean(),
                input.readInt(),
                new FitnessReport(input.readBoolean(), input.readBoolean(), input.readInt()),
                new Timestamps(input.readLong(), input.readLong()));
    }

    private static Append readAppend(Decoder input) {
        Append append = new Append(
                input.readInt(),
                input.readIndex(),
                input.readInt(),
                input.readIndex(),
                input.readIndex(),
                input.readList(input::readEntry));
        long index = append.previousIndex();
        int term = append.previousTerm();
        for (Entry entry : append.entries()) {
            if (entry.index() != index + 1 || entry.term() < term || entry.term() > append.term()) {
                throw new CorruptDataException("entry " + entry.index() + " of term " + entry.term()
                        + " cannot follow entry " + index + " of term " + term + " in term " + append.term());
            }
            index = entry.index();
            term = entry.term();
        }
        return append;
    }
}
