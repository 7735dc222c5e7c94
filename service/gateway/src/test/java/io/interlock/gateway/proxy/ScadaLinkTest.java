package io.interlock.gateway.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.gateway.relay.EventBuffer;
import io.interlock.gateway.relay.RecentEvents;
import io.interlock.iec104.link.LinkLayer;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.transport.Connection;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The order of ASDUs while a SCADA that has just connected receives 100 buffered events. */
class ScadaLinkTest {
    private static final LinkParameters PARAMETERS = new LinkParameters(12, 8, 30, 15, 10, 20);
    private static final String SELECT_CONFIRMATION = "2e0107000100a0860181";
    private static final String EXECUTE_CONFIRMATION = "2e0107000100a0860101";
    private static final String TERMINATION = "2e010a000100a0860101";
    private static final List<String> EVENTS = IntStream.rangeClosed(1, 100)
            .mapToObj("030103000100%02x000001"::formatted)
            .toList();

    private final Queue<byte[]> framesToScada = new ArrayDeque<>();
    private ScadaLink link;
    private LinkLayer scada;

    @BeforeEach
    void startTransfer() {
        EventBuffer<RawAsdu> buffer = new EventBuffer<>(() -> {});
        EVENTS.forEach(event -> buffer.addEvent(parseAsdu(event), true));
        link = new ScadaLink(
                new SimulatedWorld(1).startProcess("g1"),
                new QueueingConnection(),
                PARAMETERS,
                buffer,
                new RecentEvents(0));
        scada = new LinkLayer(LinkLayer.Role.CONTROLLING, PARAMETERS, link::receiveFrame, 0);
        scada.startTransfer(0);
    }

    @Test
    void sendsConfirmationsAsSoonAsTheWindowOpens() {
        link.sendAsdu(parseAsdu(SELECT_CONFIRMATION));
        link.sendAsdu(parseAsdu(EXECUTE_CONFIRMATION));

        List<String> expected = new ArrayList<>(EVENTS);
        expected.addAll(PARAMETERS.k(), List.of(SELECT_CONFIRMATION, EXECUTE_CONFIRMATION));
        assertThat(receiveAsdus()).isEqualTo(expected);
    }

    @Test
    void keepsATerminationBehindEventsAndAheadOfLaterConfirmations() {
        link.sendAsdu(parseAsdu(TERMINATION));
        link.sendAsdu(parseAsdu(SELECT_CONFIRMATION));
        assertThat(receiveAsdus()).endsWith(EVENTS.getLast(), TERMINATION, SELECT_CONFIRMATION);

        EVENTS.forEach(event -> link.sendAsdu(parseAsdu(event)));
        link.sendAsdu(parseAsdu(EXECUTE_CONFIRMATION));
        assertThat(receiveAsdus().indexOf(EXECUTE_CONFIRMATION)).isBetween(0, PARAMETERS.k());
    }

    private List<String> receiveAsdus() {
        List<String> asdus = new ArrayList<>();
        while (!framesToScada.isEmpty()) {
            byte[] asdu = scada.receiveFrame(framesToScada.remove(), 0);
            if (asdu != null) {
                asdus.add(HexFormat.of().formatHex(asdu));
            }
        }
        return asdus;
    }

    private static RawAsdu parseAsdu(String hex) {
        return new RawAsdu(HexFormat.of().parseHex(hex));
    }

    private final class QueueingConnection implements Connection {
        @Override
        public Identity getPeer() {
            return null;
        }

        @Override
        public void send(byte[] payload) {
            framesToScada.add(payload);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void setReading(boolean isReading) {}

        @Override
        public void close(String reason) {
            throw new AssertionError("the connection closed: " + reason);
        }
    }
}
