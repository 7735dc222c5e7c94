package io.interlock.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.testing.MutationFuzzer;
import io.interlock.replication.model.CorruptDataException;
import io.interlock.replication.model.Entry;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.model.Operation;
import io.interlock.replication.peer.PeerMessage.Append;
import io.interlock.replication.peer.PeerMessage.AppendAccepted;
import io.interlock.replication.peer.PeerMessage.AppendRejected;
import io.interlock.replication.peer.PeerMessage.PeerState;
import io.interlock.replication.peer.PeerMessage.ReadIndexRequest;
import io.interlock.replication.peer.PeerMessage.ReadIndexResponse;
import io.interlock.replication.peer.PeerMessage.RequestVote;
import io.interlock.replication.peer.PeerMessage.StartElection;
import io.interlock.replication.peer.PeerMessage.Vote;
import io.interlock.replication.peer.PeerMessage.VoteKind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The wire format between replicas. */
class FrameTest {
    @Test
    void decodesWhatItEncodes() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 200; i++) {
            for (Frame frame : generateFrames(random)) {
                assertThat(Frame.decodeFrame(Frame.encodeFrame(frame)))
                        .usingRecursiveComparison()
                        .withStrictTypeChecking()
                        .isEqualTo(frame);
            }
        }
    }

    @Test
    void rejectsMutatedFramesOnlyAsCorruptData() {
        for (Frame frame : generateFrames(new SplittableRandom(1))) {
            MutationFuzzer.fuzzDecoder(Frame.encodeFrame(frame), bytes -> {
                try {
                    Frame.decodeFrame(bytes);
                } catch (CorruptDataException rejection) {
                    throw new InvalidInputException(rejection.getMessage());
                }
            });
        }
    }

    @Test
    void rejectsEntriesThatAreNotConsecutive() {
        Entry entry = new Entry(7, 1, new Operation.SetAddress("r1", ""));
        byte[] bytes = Frame.encodeFrame(new Frame.Consensus(new Append(1, 5, 1, 0, 0, List.of(entry))));

        assertThatThrownBy(() -> Frame.decodeFrame(bytes))
                .hasMessageStartingWith("entry 7 of term 1 cannot follow entry 5");
    }

    private static List<Frame> generateFrames(RandomGenerator random) {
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
        Stream<PeerMessage> messages = Stream.of(
                new PeerState(
                        term,
                        random.nextBoolean(),
                        random.nextBoolean(),
                        random.nextBoolean(),
                        random.nextBoolean(),
                        index),
                new Append(term, index, term - 1, index + 1, index + 2, entries),
                new AppendAccepted(term, index, index + 1),
                new AppendRejected(term, index, term - 1),
                new RequestVote(VoteKind.values()[random.nextInt(3)], term, index, term - 1),
                new Vote(random.nextBoolean(), term, random.nextBoolean()),
                new StartElection(term),
                new ReadIndexRequest(random.nextLong()),
                new ReadIndexResponse(random.nextLong(), index));
        Stream<Frame> otherFrames = Stream.of(
                new Frame.Hello(
                        Frame.Channel.values()[random.nextInt(2)],
                        random.nextLong(),
                        random.nextLong(),
                        random.nextLong()),
                new Frame.Chunk(PayloadKind.values()[random.nextInt(2)], term, bytes));
        return Stream.concat(messages.map(Frame.Consensus::new), otherFrames).toList();
    }
}
