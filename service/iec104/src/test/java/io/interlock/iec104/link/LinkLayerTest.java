package io.interlock.iec104.link;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.core.testing.MutationFuzzer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkLayerTest {
    private static final HexFormat HEX = HexFormat.of();

    private final List<String> sentFrames = new ArrayList<>();
    private final LinkLayer link = createStartedLink();

    private LinkLayer createStartedLink() {
        LinkLayer started = new LinkLayer(
                LinkLayer.Role.CONTROLLED, LinkParameters.DEFAULT, frame -> sentFrames.add(HEX.formatHex(frame)), 0);
        started.receiveFrame(HEX.parseHex("07000000"), 0);
        sentFrames.clear();
        return started;
    }

    @Property(seed = "1", tries = 20)
    void deliversInOrderAcrossTheWraparoundOfSequenceNumbers(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Deque<byte[]> toStation = new ArrayDeque<>();
        Deque<byte[]> toGateway = new ArrayDeque<>();
        LinkLayer gateway = new LinkLayer(LinkLayer.Role.CONTROLLING, LinkParameters.DEFAULT, toStation::add, 0);
        LinkLayer station = new LinkLayer(LinkLayer.Role.CONTROLLED, LinkParameters.DEFAULT, toGateway::add, 0);
        gateway.startTransfer(0);
        int sentCount = 0;
        int receivedCount = 0;
        for (int step = 0; step < 200_000; step++) {
            int choice = random.nextInt(3);
            if (choice == 0 && station.isWindowOpen()) {
                station.sendAsdu(ByteBuffer.allocate(4).putInt(sentCount++).array(), 0);
            } else if (choice == 1 && !toStation.isEmpty()) {
                station.receiveFrame(toStation.remove(), 0);
            } else if (!toGateway.isEmpty()) {
                byte[] asdu = gateway.receiveFrame(toGateway.remove(), 0);
                if (asdu != null) {
                    assertThat(ByteBuffer.wrap(asdu).getInt()).isEqualTo(receivedCount++);
                }
            }
        }
        assertThat(receivedCount).isGreaterThan(40_000);
    }

    @Test
    void sendsAtMostKFramesWithoutAnAcknowledgement() {
        for (int count = 0; count < 20; count++) {
            link.sendAsdu(new byte[1], 0);
        }
        assertThat(sentFrames).hasSize(12);
        link.receiveFrame(HEX.parseHex("01000600"), 0);
        assertThat(sentFrames).hasSize(15);
    }

    @Test
    void acknowledgesAfterWFramesOrT2() {
        for (int sequence = 0; sequence < 9; sequence++) {
            link.receiveFrame(new byte[] {(byte) (sequence << 1), 0, 0, 0, 1}, 0);
        }
        link.checkTimers(SECONDS.toNanos(9));
        assertThat(sentFrames).containsExactly("01001000");
        link.checkTimers(SECONDS.toNanos(10));
        assertThat(sentFrames).containsExactly("01001000", "01001200");
    }

    @Test
    void acknowledgesFramesBeyondTheLimitOnlyWhenTheirOwnT2Expires() {
        link.limitAcknowledgement(2);
        for (int sequence = 0; sequence < 9; sequence++) {
            link.receiveFrame(new byte[] {(byte) (sequence << 1), 0, 0, 0, 1}, SECONDS.toNanos(sequence));
        }
        link.sendAsdu(new byte[1], SECONDS.toNanos(9));
        link.checkTimers(SECONDS.toNanos(11));
        assertThat(sentFrames).containsExactly("01000400", "0000040000");

        link.checkTimers(SECONDS.toNanos(12));
        assertThat(sentFrames).endsWith("01000600");
    }

    @Test
    void failsIfAFrameIsNotAcknowledgedWithinT1() {
        link.sendAsdu(new byte[1], 0);
        link.checkTimers(SECONDS.toNanos(14));
        assertThatThrownBy(() -> link.checkTimers(SECONDS.toNanos(15)))
                .hasMessageContaining("an I-frame was not acknowledged");
    }

    @Test
    void testsAnIdleConnectionAfterT3() {
        link.checkTimers(SECONDS.toNanos(20));
        link.receiveFrame(HEX.parseHex("83000000"), SECONDS.toNanos(21));
        link.checkTimers(SECONDS.toNanos(41));
        assertThat(sentFrames).containsExactly("43000000", "43000000");
        assertThatThrownBy(() -> link.checkTimers(SECONDS.toNanos(56)))
                .hasMessageContaining("TESTFR was not acknowledged");
    }

    @Test
    void confirmsAStopOnlyWhenAllFramesAreAcknowledged() {
        link.sendAsdu(new byte[1], 0);
        link.receiveFrame(HEX.parseHex("13000000"), 0);
        assertThat(sentFrames).doesNotContain("23000000");
        link.receiveFrame(HEX.parseHex("01000200"), 0);
        assertThat(sentFrames).endsWith("23000000");
        assertThatThrownBy(() -> link.receiveFrame(HEX.parseHex("0000020001"), 0))
                .hasMessageContaining("STOPPED");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "0100|has 2 bytes",
                "0200000001|send sequence number is 1, expected 0",
                "01000200|receive sequence number is 1",
                "00000000|control field 00000000",
                "4300000001|control field 43000000",
                "0b000000|control field 0b000000"
            })
    void rejectsAnInvalidFrame(String hex, String expectedMessage) {
        assertThatThrownBy(() -> link.receiveFrame(HEX.parseHex(hex), 0))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"000000006401", "01000000", "43000000"})
    void survivesMutatedFrames(String hex) {
        MutationFuzzer.fuzzDecoder(
                HEX.parseHex(hex), frame -> createStartedLink().receiveFrame(frame, 0));
    }
}
