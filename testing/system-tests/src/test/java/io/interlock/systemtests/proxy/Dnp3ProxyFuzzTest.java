package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.StationLink;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.link.FragmentChannel;
import io.interlock.simulator.recording.FieldEvent;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Sends the proxy mutated requests, with valid checksums and without. {@code -Dfuzz.caseCount} and {@code -Dfuzz.seed} extend the run. */
class Dnp3ProxyFuzzTest extends AbstractDnp3ProxyTest {
    private static final List<String> REQUESTS = List.of(
            SELECT + CLOSE_EARTH,
            OPERATE + CLOSE_EARTH,
            DIRECT_OPERATE + CLOSE_EARTH,
            "06" + CLOSE_SPARE,
            DIRECT_OPERATE + TRIP_SPARE,
            DIRECT_OPERATE + RAISE_TAP,
            SELECT + SETPOINT + RAISE_TAP,
            READ_ALL,
            "01 0302 000002 1e00 1702 0001",
            ENABLE_UNSOLICITED,
            CLEAR_RESTART,
            "02 3201 0701 010203040506",
            "02 2201 1701 00 0500",
            "0b 3202 0701 01020304050607080910 140006",
            "17",
            "00");

    @Test
    void badRequestCostsAtMostItsConnectionAndOperatesNoSwitchUnchecked() throws IOException {
        Random random = new Random(Long.getLong("fuzz.seed", 1));
        startProxy(", 'directExecute': true");
        String owner = getLink().activeGateway();
        int connectionCount = rtuConnectionCount;
        sendRequest(READ_ALL);
        ScriptedDnp3Master fuzzer = connectMaster(owner);
        int closeCount = 0;

        for (int index = 0; index < Integer.getInteger("fuzz.caseCount", 3_000); index++) {
            if (fuzzer.isClosed) {
                closeCount++;
                fuzzer = connectMaster(owner);
            }
            byte[] request = mutateBytes(
                    ScriptedDnp3Master.parseHex("c%x%s%s"
                            .formatted(
                                    index % 16,
                                    pickRequest(random),
                                    random.nextInt(4) == 0 ? pickRequest(random).substring(2) : "")),
                    random);
            ScriptedDnp3Master sender = fuzzer;
            boolean corruptsFrame = random.nextInt(50) == 0;
            FragmentChannel.createMasterEnd(
                            1,
                            random.nextInt(10) == 0
                                    ? 0xFFFD + random.nextInt(3)
                                    : ScriptedDnp3Master.OUTSTATION_ADDRESS,
                            frame -> sender.sendBytes(corruptsFrame ? mutateBytes(frame, random) : frame))
                    .sendFragment(request);
            runForMs(5);
        }
        runForMs(3_000);

        assertThat(world.getFrameErrors()).allMatch(InvalidInputException.class::isInstance);
        assertThat(closeCount).isPositive();
        assertThat(rtuConnectionCount).isEqualTo(connectionCount);
        assertThat(getLink().status()).isEqualTo(StationLink.Status.FRESH);
        assertThat(sendRequest(READ_ALL)).isNotNull();
        List<String> dispatchedIds = log.listChanges(Decision.class).stream()
                .filter(decision -> decision.outcome() == Outcome.DISPATCHED)
                .map(Decision::requestId)
                .toList();
        assertThat(fieldEvents)
                .filteredOn(FieldEvent.CommandReceived.class::isInstance)
                .hasSize(dispatchedIds.size())
                .isNotEmpty();
        assertThat(fieldEvents).noneMatch(FieldEvent.AccidentOccurred.class::isInstance);
        assertThat(rtuRequests)
                .extracting(ApplicationFragment::function)
                .isSubsetOf(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 21, 23, 24);
        assertThat(rtuRequests)
                .filteredOn(request -> !hasOnlyHarmlessObjects(request))
                .hasSameSizeAs(dispatchedIds)
                .allMatch(request -> dispatchedIds.stream()
                        .anyMatch(id -> id.endsWith(HexFormat.of().formatHex(request.objects()))));
    }

    private static boolean hasOnlyHarmlessObjects(ApplicationFragment request) {
        return request.function() == FunctionCode.READ
                || ObjectCodec.decodeBlocks(request).stream().allMatch(block -> switch (block.variation()
                        .group()) {
                    case 12 -> block.objects().stream().allMatch(object -> object.index() == 20);
                    case 41 -> block.objects().stream().allMatch(object -> object.index() == 0);
                    case 20, 34, 50, 60, 80 -> true;
                    default -> false;
                });
    }

    private static String pickRequest(Random random) {
        return REQUESTS.get(random.nextInt(REQUESTS.size()));
    }

    private static byte[] mutateBytes(byte[] original, Random random) {
        byte[] bytes = Arrays.copyOf(
                original, random.nextInt(8) == 0 ? 1 + random.nextInt(original.length + 8) : original.length);
        for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
            int index = random.nextInt(bytes.length);
            bytes[index] = (byte)
                    switch (random.nextInt(3)) {
                        case 0 -> random.nextInt(256);
                        case 1 -> random.nextInt(24);
                        default -> bytes[index] ^ (1 << random.nextInt(Byte.SIZE));
                    };
        }
        return bytes;
    }
}
