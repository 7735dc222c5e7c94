package io.interlock.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.activation.ActivationAgent;
import io.interlock.gateway.activation.ActivationClient;
import io.interlock.gateway.activation.PeerGateways;
import io.interlock.gateway.driver.DriverContext;
import io.interlock.gateway.iec104.ConfiguredStation;
import io.interlock.gateway.iec104.ConnectionListener;
import io.interlock.gateway.iec104.Iec104Configuration;
import io.interlock.gateway.iec104.Outstation;
import io.interlock.gateway.metrics.ProxyMetrics;
import io.interlock.gateway.owner.OwnerPath;
import io.interlock.gateway.owner.OwnershipAgent;
import io.interlock.gateway.proxy.ScadaProxy;
import io.interlock.gateway.relay.BacklogClient;
import io.interlock.gateway.relay.ProxyClient;
import io.interlock.gateway.uplink.DiagnosisReporter;
import io.interlock.gateway.uplink.Uplink;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.transport.Cancellable;
import io.interlock.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives each outstation the activation agent and the SCADA proxy that its settings call for. */
final class ConnectionListeners implements ConnectionListener.Factory, Cancellable {
    private final Gateway.Environment environment;
    private final ActivationClient activationClient;
    private final OwnerPath ownerPath;
    private final List<Cancellable> serverSockets = new ArrayList<>();
    private ScadaProxy.@Nullable Environment proxyEnvironment;

    ConnectionListeners(
            Iec104Configuration configuration,
            Gateway.Environment environment,
            Uplink uplink,
            DiagnosisReporter diagnoses,
            PeerGateways peers,
            OwnerPath ownerPath) {
        this.ownerPath = ownerPath;
        this.environment = environment;
        Iec104Configuration.Proxy settings = configuration.proxy();
        if (settings != null) {
            ProxyClient client = new ProxyClient(
                    uplink, diagnoses, settings.user(), environment.random().nextLong());
            uplink.addListener(client);
            BacklogClient backlogs = new BacklogClient(uplink);
            uplink.addListener(backlogs);
            proxyEnvironment = new ScadaProxy.Environment(
                    settings, client, backlogs, ProxyMetrics.register(environment.registry()), environment.random());
        }
        activationClient = new ActivationClient(uplink, peers);
        uplink.addListener(activationClient);
    }

    @Override
    public ConnectionListener.Listeners createListeners(Outstation outstation, DriverContext context, EventLoop loop) {

        LinkParameters link = outstation.getLinkParameters();
        OwnershipAgent agent = ownerPath.createAgent(
                outstation.stations().stream()
                        .map(ConfiguredStation::createLayout)
                        .toList(),
                new OwnershipAgent.LinkTimeouts(
                        SECONDS.toNanos(link.t1Seconds()),
                        SECONDS.toNanos(link.t3Seconds()),
                        SECONDS.toNanos(link.t2Seconds()),
                        link.w() > 1),
                context,
                loop);
        return new ConnectionListener.Listeners(createController(outstation, agent, loop), agent);
    }

    private ConnectionListener createController(Outstation outstation, OwnershipAgent ownership, EventLoop loop) {
        boolean isProxied = !outstation.listProxyAddresses().isEmpty();
        ActivationAgent agent = new ActivationAgent(
                loop,
                activationClient,
                outstation.listStationIds(),
                isProxied,
                outstation.getSettings().usesSingleActiveConnection(),
                ownership);
        if (!isProxied) {
            return agent;
        }
        if (proxyEnvironment == null) {
            throw new InvalidInputException("station '"
                    + outstation.getSettings().station() + "' has a proxyAddress, which needs iec104.proxy");
        }
        ScadaProxy proxy = new ScadaProxy(proxyEnvironment, loop, outstation, agent, ownership);
        serverSockets.addAll(proxy.startListening(
                proxyEnvironment.settings().plaintext() ? environment.plainNetwork() : environment.network()));
        return proxy;
    }

    @Override
    public void cancel() {
        serverSockets.forEach(Cancellable::cancel);
    }
}
