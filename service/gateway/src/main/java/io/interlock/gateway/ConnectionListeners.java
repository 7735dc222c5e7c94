package io.interlock.gateway;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.activation.ActivationAgent;
import io.interlock.gateway.activation.ActivationClient;
import io.interlock.gateway.activation.PeerGateways;
import io.interlock.gateway.dnp3.Dnp3Observer;
import io.interlock.gateway.dnp3.Dnp3Outstation;
import io.interlock.gateway.dnp3.Dnp3SessionFactory;
import io.interlock.gateway.dnp3proxy.Dnp3Proxy;
import io.interlock.gateway.driver.DialedOutstation;
import io.interlock.gateway.driver.DialedStation;
import io.interlock.gateway.driver.DialingDriver;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.driver.DriverEnvironment;
import io.interlock.gateway.driver.OutstationContext;
import io.interlock.gateway.driver.ProxySettings;
import io.interlock.gateway.driver.StationDriver;
import io.interlock.gateway.iec104.AsduObserver;
import io.interlock.gateway.iec104.Iec104SessionFactory;
import io.interlock.gateway.iec104.Outstation;
import io.interlock.gateway.metrics.ProxyMetrics;
import io.interlock.gateway.owner.OwnerPath;
import io.interlock.gateway.owner.OwnershipAgent;
import io.interlock.gateway.proxy.ScadaProxy;
import io.interlock.gateway.relay.BacklogClient;
import io.interlock.gateway.relay.ProxyClient;
import io.interlock.gateway.relay.ProxyEnvironment;
import io.interlock.gateway.relay.ProxyServer;
import io.interlock.gateway.uplink.DiagnosisReporter;
import io.interlock.gateway.uplink.Uplink;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives each outstation its ownership agent, its activation agent, and the SCADA proxy that its settings call for. */
final class ConnectionListeners implements Cancellable {
    private final Gateway.Environment environment;
    private final DriverEnvironment driverEnvironment;
    private final Uplink uplink;
    private final DiagnosisReporter diagnoses;
    private final ActivationClient activationClient;
    private final OwnerPath ownerPath;
    private final List<Cancellable> serverSockets = new ArrayList<>();
    private @Nullable ProxyServices proxyServices;

    /** What the proxies of all protocols share. */
    private record ProxyServices(ProxyClient client, BacklogClient backlogs, ProxyMetrics metrics) {}

    /** The listeners of one outstation that no protocol changes. */
    private record Agents(OutstationContext context, OwnershipAgent ownership, ActivationAgent activation) {}

    ConnectionListeners(
            Gateway.Environment environment,
            long interrogationIntervalNs,
            Uplink uplink,
            DiagnosisReporter diagnoses,
            PeerGateways peers,
            OwnerPath ownerPath) {
        this.ownerPath = ownerPath;
        this.environment = environment;
        this.uplink = uplink;
        this.diagnoses = diagnoses;
        driverEnvironment = new DriverEnvironment(
                environment.network(),
                environment.plainNetwork(),
                interrogationIntervalNs,
                environment.random(),
                environment.wallClock());
        activationClient = new ActivationClient(uplink, peers);
        uplink.addListener(activationClient);
    }

    StationDriver createIec104Driver(List<Outstation> outstations, @Nullable ProxySettings proxySettings) {
        return new DialingDriver<>(outstations, driverEnvironment, (outstation, context, loop) -> {
            Agents agents = createAgents(outstation, context, loop);
            if (outstation.listProxyAddresses().isEmpty()) {
                return new Iec104SessionFactory(agents.context(), outstation, agents.activation(), AsduObserver.NONE);
            }
            ProxyEnvironment shared = getProxyEnvironment("iec104", proxySettings, outstation);
            ScadaProxy proxy =
                    new ScadaProxy(shared, agents.context(), outstation, agents.activation(), agents.ownership());
            startProxy(proxy, shared.settings());
            return new Iec104SessionFactory(agents.context(), outstation, proxy, proxy);
        });
    }

    StationDriver createDnp3Driver(List<Dnp3Outstation> outstations, @Nullable ProxySettings proxySettings) {
        return new DialingDriver<>(outstations, driverEnvironment, (outstation, context, loop) -> {
            Agents agents = createAgents(outstation, context, loop);
            if (outstation.listProxyAddresses().isEmpty()) {
                return new Dnp3SessionFactory(agents.context(), outstation, agents.activation(), Dnp3Observer.NONE);
            }
            ProxyEnvironment shared = getProxyEnvironment("dnp3", proxySettings, outstation);
            Dnp3Proxy proxy =
                    new Dnp3Proxy(shared, agents.context(), outstation, agents.activation(), agents.ownership());
            startProxy(proxy, shared.settings());
            return new Dnp3SessionFactory(agents.context(), outstation, proxy, proxy);
        });
    }

    private void startProxy(ProxyServer<?, ?, ?, ?> proxy, ProxySettings settings) {
        serverSockets.addAll(
                proxy.startListening(settings.plaintext() ? environment.plainNetwork() : environment.network()));
    }

    private ProxyEnvironment getProxyEnvironment(
            String protocolName, @Nullable ProxySettings settings, DialedOutstation outstation) {
        if (settings == null) {
            throw new InvalidInputException(
                    "station '" + outstation.getSettings().station() + "' has a proxyAddress, which needs "
                            + protocolName + ".proxy");
        }
        if (proxyServices == null) {
            proxyServices = new ProxyServices(
                    new ProxyClient(uplink, diagnoses, environment.random().nextLong()),
                    new BacklogClient(uplink),
                    ProxyMetrics.register(environment.registry()));
            uplink.addListener(proxyServices.client());
            uplink.addListener(proxyServices.backlogs());
        }
        return new ProxyEnvironment(
                protocolName,
                settings,
                proxyServices.client(),
                proxyServices.backlogs(),
                proxyServices.metrics(),
                environment.random());
    }

    private Agents createAgents(DialedOutstation outstation, DriverContext context, EventLoop loop) {
        OwnershipAgent ownership = ownerPath.createAgent(
                outstation.stations().stream().map(DialedStation::createLayout).toList(),
                outstation.getLinkTimeouts(),
                context,
                loop);
        return new Agents(
                new OutstationContext(context, driverEnvironment, loop, outstation, ownership),
                ownership,
                new ActivationAgent(
                        loop,
                        activationClient,
                        outstation.listStationIds(),
                        !outstation.listProxyAddresses().isEmpty(),
                        outstation.getSettings().usesSingleActiveConnection(),
                        ownership));
    }

    @Override
    public void cancel() {
        serverSockets.forEach(Cancellable::cancel);
    }
}
