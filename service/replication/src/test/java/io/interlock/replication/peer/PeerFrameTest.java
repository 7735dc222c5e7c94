package io.interlock.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.LogPosition;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.model.Operation;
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
import io.interlock.replication.peer.ConsensusMessage.StartElection;
import io.interlock.replication.peer.ConsensusMessage.TakeoverState;
import io.interlock.replication.peer.ConsensusMessage.Timestamps;
import io.interlock.replication.peer.ConsensusMessage.Vote;
import io.interlock.replication.peer.ConsensusMessage.VoteKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The wire format between replicas. */
class PeerFrameTest {
    @Test
    void decodesWhatItEncodes() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 200; i++) {
            for (PeerFrame frame : generateFrames(random)) {
                assertThat(PeerFrame.decodeFrame(PeerFrame.encodeFrame(frame)))
                        .usingRecursiveComparison()
                        .withStrictTypeChecking()
                        .isEqualTo(frame);
            }
        }
    }

    @Test
    void rejectsMutatedFramesOnlyAsCorruptData() {
        for (PeerFrame frame : generateFrames(new SplittableRandom(1))) {
            MutationFuzzer.fuzzDecoder(PeerFrame.encodeFrame(frame), bytes -> {
                try {
                    PeerFrame.decodeFrame(bytes);
                } catch (CorruptDataException rejection) {
                    throw new InvalidInputException(rejection.getMessage());
                }
            });
        }
    }

    @Test
    void rejectsEntriesThatAreNotConsecutive() {
        Entry entry = new Entry(7, 1, new Operation.SetAddress("r1", ""));
        byte[] bytes = PeerFrame.encodeFrame(new PeerFrame.Consensus(new Append(1, 5, 1, 0, 0, List.of(entry))));

        assertThatThrownBy(() -> PeerFrame.decodeFrame(bytes))
                .hasMessageStartingWith("entry 7 of term 1 cannot follow entry 5");
    }

    /** The hello of release 1.0.0 has 30 bytes, and that of releases up to 3.1.0 has 31. */
    @ParameterizedTest
    @ValueSource(ints = {30, 31})
    void rejectsTheHelloOfAReleaseBeforeVersion4(int byteCount) {
        byte[] bytes = PeerFrame.encodeFrame(
                new PeerFrame.Hello(PeerFrame.Channel.CONTROL, 1, 2, 3, LogPosition.ORIGIN, "", true, false, false));

        assertThatThrownBy(() -> PeerFrame.decodeFrame(Arrays.copyOf(bytes, byteCount)))
                .hasMessageContaining("release before 4.0.0");
    }

    private static List<PeerFrame> generateFrames(RandomGenerator random) {
        int term = random.nextInt(2, Integer.MAX_VALUE);
        long index = random.nextLong(1L << 62);
        byte[] bytes = new byte[random.nextInt(300)];
        random.nextBytes(bytes);
        MemberId member = new MemberId("r/é " + random.nextInt(), random.nextLong());
        List<Entry> entries = new ArrayList<>(List.of(
                new Entry(index + 1, term, new Operation.Data(bytes, random.nextBoolean())),
                new Entry(index + 2, term, new Operation.ConfirmBoot(member.replicaId(), random.nextLong())),
                new Entry(index + 3, term, new Operation.SetAddress(member.replicaId(), "host:1")),
                new Entry(index + 4, term, new Membership(List.of(member), List.of(new MemberId("r2", 0))))));
        Stream<ConsensusMessage> messages = Stream.of(
                new PeerState(
                        term,
                        random.nextBoolean(),
                        random.nextBoolean(),
                        random.nextBoolean(),
                        random.nextBoolean(),
                        index,
                        new LogSummary(
                                term,
                                new LogPosition(term, index + 1),
                                new LogPosition(term - 1, index),
                                random.nextBoolean()),
                        random.nextBoolean()
                                ? null
                                : new TakeoverState(
                                        random.nextBoolean(),
                                        term,
                                        new FitnessReport(random.nextBoolean(), random.nextBoolean(), term),
                                        new Timestamps(random.nextLong(1 << 30), random.nextLong(1 << 30)))),
                new EarlyVote(term, new LogPosition(term - 1, index)),
                new Append(term, index, term - 1, index + 1, index + 2, entries),
                new AppendAccepted(term, index, index + 1),
                new AppendRejected(term, index, term - 1),
                new RequestVote(VoteKind.values()[random.nextInt(3)], term, index, term - 1),
                new Vote(random.nextBoolean(), term, random.nextBoolean()),
                new StartElection(term),
                new ConsensusMessage.SnapshotStored(index),
                new ReadIndexRequest(random.nextLong()),
                new ReadIndexResponse(random.nextLong(), index));
        Stream<PeerFrame> otherFrames = Stream.of(
                new PeerFrame.Hello(
                        PeerFrame.Channel.values()[random.nextInt(2)],
                        random.nextLong(),
                        random.nextLong(),
                        random.nextLong(),
                        new LogPosition(term, index),
                        "host:1",
                        random.nextBoolean(),
                        random.nextBoolean(),
                        random.nextBoolean()),
                new PeerFrame.Keepalive(),
                new PeerFrame.Copy(index, bytes),
                new PeerFrame.Chunk(PayloadKind.values()[random.nextInt(2)], term, bytes));
        return Stream.concat(messages.map(PeerFrame.Consensus::new), otherFrames)
                .toList();
    }
}
