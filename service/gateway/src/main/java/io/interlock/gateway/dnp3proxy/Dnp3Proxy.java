package io.interlock.gateway.dnp3proxy;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.outstation.EventObject;
import io.interlock.gateway.activation.ActivationAgent;
import io.interlock.gateway.dnp3.Dnp3Channel;
import io.interlock.gateway.dnp3.Dnp3Observer;
import io.interlock.gateway.dnp3.Dnp3Outstation;
import io.interlock.gateway.dnp3.Dnp3SessionFactory;
import io.interlock.gateway.driver.OutstationContext;
import io.interlock.gateway.owner.OwnershipAgent;
import io.interlock.gateway.relay.EventBuffer;
import io.interlock.gateway.relay.ExecutedCommands;
import io.interlock.gateway.relay.ProxyEnvironment;
import io.interlock.gateway.relay.ProxyServer;
import io.interlock.gateway.relay.RelayStream;
import io.interlock.transport.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the DNP3 connections of the SCADA for one {@link Dnp3Outstation}, on the event loop of the gateway's connection to it. */
public final class Dnp3Proxy extends ProxyServer<Dnp3Channel, BufferedEvent, ControlRequest, Dnp3Session>
        implements Dnp3Observer {
    private final Map<Integer, Dnp3RequestRouter> routersByAddress = new TreeMap<>();
    private final Map<StatusKey, OutstationStatus> statusesByKey = new HashMap<>();

    /** Each proxy address may have a SCADA of its own. */
    private record StatusKey(RelayStream<BufferedEvent> stream, int outstationAddress) {}

    public Dnp3Proxy(
            ProxyEnvironment environment,
            OutstationContext outstationContext,
            Dnp3Outstation outstation,
            ActivationAgent activation,
            OwnershipAgent ownership) {
        super(
                environment,
                outstationContext,
                activation,
                ownership,
                Dnp3SessionFactory.FRAMING,
                BufferedEvent::decodeBytes);
        for (int address : outstation.listOutstationAddresses()) {
            routersByAddress.put(address, new Dnp3RequestRouter(outstation, address));
        }
    }

    @Override
    protected Dnp3Session createSession(
            Connection connection,
            RelayStream<BufferedEvent> stream,
            Dnp3Channel channel,
            ExecutedCommands<ControlRequest> executes) {
        return new Dnp3Session(
                context,
                connection,
                stream,
                channel,
                executes,
                routersByAddress,
                address -> getStatus(stream, address));
    }

    /** opendnp3's master does so. */
    @Override
    protected boolean needsRefusedConnections() {
        return true;
    }

    @Override
    public void onFragment(int outstationAddress, ApplicationFragment fragment, List<ObjectBlock> blocks) {
        List<BufferedEvent> events = EventObject.extractEvents(blocks, block -> {}).stream()
                .map(event -> new BufferedEvent(outstationAddress, event))
                .toList();
        for (RelayStream<BufferedEvent> stream : getStreams()) {
            long droppedCount = stream.getBuffer().getDroppedObjectCount();
            List<EventBuffer.Entry<BufferedEvent>> entries = new ArrayList<>();
            events.forEach(event -> entries.add(stream.addEvent(event, event.isStatus())));
            if (stream.getBuffer().getDroppedObjectCount() > droppedCount) {
                // A connected SCADA has its own copy of the buffer.
                routersByAddress.keySet().stream()
                        .filter(address -> listOutstations(stream, address).isEmpty())
                        .forEach(address -> getStatus(stream, address).recordLoss());
            }
            boolean hasRestarted = getStatus(stream, outstationAddress).applyIndications(fragment);
            listOutstations(stream, outstationAddress)
                    .forEach(outstation -> outstation.addEvents(entries, hasRestarted));
        }
    }

    @Override
    public @Nullable ScadaControl onCommand(FieldCommand command) {
        ExecutedCommands.Execute<ControlRequest> execute = acceptDelivery(command);
        if (execute == null) {
            return null;
        }
        ControlRequest request = execute.operate().frame();
        return new ScadaControl(
                request.response().getRequest().objects(),
                request.getFunction() != FunctionCode.OPERATE,
                response -> request.sendResponse(RelayedResponse.copyFragment(response)));
    }

    @Override
    public void onClose(boolean isClosedByStation) {
        statusesByKey.clear();
        super.onClose(isClosedByStation);
    }

    private OutstationStatus getStatus(RelayStream<BufferedEvent> stream, int outstationAddress) {
        return statusesByKey.computeIfAbsent(new StatusKey(stream, outstationAddress), key -> new OutstationStatus());
    }

    private List<ProxiedOutstation> listOutstations(RelayStream<BufferedEvent> stream, int outstationAddress) {
        return listSessions(stream).stream()
                .flatMap(session -> Stream.ofNullable(session.findOutstation(outstationAddress)))
                .toList();
    }
}
