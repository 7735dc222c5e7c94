package io.interlock.systemtests.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.iec104.link.LinkLayer;
import io.interlock.transport.Identity;
import io.interlock.transport.simulation.SimulatedProcess;
import java.io.IOException;
import java.util.List;

/** A SCADA behind the proxy. An ASDU reads: type and count, cause and originator, common address, object address, element. */
abstract class AbstractProxyTest extends AbstractOutstationTest {
    static final String PROXY = "'proxyAddress': 'GATEWAY:2404'";
    static final String SELECT_CLOSE = "2e01 0600 0500 110000 82";
    static final String EXECUTE_CLOSE = "2e01 0600 0500 110000 02";
    static final String SELECT_FEEDER_OPEN = "2e01 0600 0500 120000 81";
    static final String TAP_COMMAND = "2f01 0600 0500 200000 02";
    static final String INTERROGATION = "6401 0600 0500 000000 14";
    static final String CONFIRMED = "07";
    static final String REFUSED = "47";
    static final String TERMINATED = "0a";

    final SimulatedProcess scadaProcess = world.startProcess("scada");
    LinkEnd scada;

    void startProxy(String furtherSettings) throws IOException {
        startGateways(PROXY + furtherSettings);
        scada = connectMaster(getLink().activeGateway());
    }

    LinkEnd connectMaster(String gateway) {
        return connectMaster(gateway, new Identity(Identity.Role.SCADA, proxyUser));
    }

    LinkEnd connectMaster(String gateway, Identity identity) {
        LinkEnd master = dialProxy(gateway, identity);
        runForMs(50);
        master.startTransfer();
        runForMs(50);
        return master;
    }

    LinkEnd dialProxy(String gateway, Identity identity) {
        LinkEnd master = new LinkEnd(scadaProcess, LinkLayer.Role.CONTROLLING);
        scadaProcess
                .createNetwork(identity)
                .connect(
                        scadaProcess,
                        gateway + ":2404",
                        new Identity(Identity.Role.GATEWAY, gateway),
                        LinkLayer.FRAMING,
                        master);
        return master;
    }

    /** Returns the cause octets of the responses that mirror {@code request} within 3 s. */
    List<String> sendRequest(String request) {
        scada.received.clear();
        scada.sendAsdu(request);
        runForMs(3_000);
        return scada.received.stream()
                .filter(asdu -> asdu.startsWith(request.substring(0, 2)))
                .map(asdu -> asdu.substring(4, 6))
                .toList();
    }

    void closeBreaker() {
        assertThat(sendRequest(SELECT_CLOSE)).containsExactly(CONFIRMED);
        assertThat(sendRequest(EXECUTE_CLOSE)).containsExactly(CONFIRMED, TERMINATED);
    }

    static String removeSpaces(String asdu) {
        return asdu.replace(" ", "");
    }
}
