package io.interlock.gateway.dnp3proxy;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.core.api.PermitState;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.master.MasterRequest;
import io.interlock.dnp3.outstation.OutstationEndpoint;
import io.interlock.gateway.dnp3.Dnp3Channel;
import io.interlock.gateway.relay.ExecutedCommands;
import io.interlock.gateway.relay.ProxiedCommand;
import io.interlock.gateway.relay.ProxyContext;
import io.interlock.gateway.relay.ProxySession;
import io.interlock.gateway.relay.RelayStream;
import io.interlock.gateway.relay.SwitchCommands;
import io.interlock.transport.Connection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One admitted DNP3 connection of the SCADA. Its first application request starts it, as STARTDT does in IEC 104. */
final class Dnp3Session extends ProxySession<BufferedEvent, ControlRequest> implements OutstationEndpoint.Listener {
    /** Exceeds the delivery window and the round trip of the operate. An open response would hold back unsolicited ones. */
    private static final long OPERATE_RESPONSE_TIMEOUT_NS = SECONDS.toNanos(5);

    private final Dnp3Channel channel;
    private final Map<Integer, Dnp3RequestRouter> routersByAddress;
    private final IntFunction<OutstationStatus> statusLookup;
    private final OutstationEndpoint endpoint;
    private final Map<Integer, ProxiedOutstation> outstationsByAddress = new TreeMap<>();

    Dnp3Session(
            ProxyContext context,
            Connection connection,
            RelayStream<BufferedEvent> stream,
            Dnp3Channel channel,
            ExecutedCommands<ControlRequest> executedCommands,
            Map<Integer, Dnp3RequestRouter> routersByAddress,
            IntFunction<OutstationStatus> statusLookup) {
        super(context, connection, stream, channel, executedCommands);
        this.channel = channel;
        this.routersByAddress = routersByAddress;
        this.statusLookup = statusLookup;
        endpoint = new OutstationEndpoint(routersByAddress.keySet(), connection::send, this);
    }

    @Override
    protected boolean isStarted() {
        return !outstationsByAddress.isEmpty();
    }

    @Override
    protected void receiveFrame(byte[] bytes) {
        endpoint.receiveBytes(bytes, frame -> countFrame());
    }

    @Override
    public void onFragment(int outstationAddress, ApplicationFragment fragment) {
        startOutstation(outstationAddress).getAssociation().receiveFragment(fragment);
    }

    @Override
    public void onBroadcast(ApplicationFragment request) {
        routersByAddress.keySet().forEach(address -> startOutstation(address).receiveBroadcast(request));
    }

    @Override
    protected void checkTimers() {
        outstationsByAddress
                .values()
                .forEach(outstation -> outstation.getAssociation().checkTimeouts());
    }

    /** A request that waits is still sent before its deadline, like one that is on the wire. */
    @Override
    protected void removeRelayedRequests() {
        outstationsByAddress
                .values()
                .forEach(outstation -> outstation.getAssociation().close());
    }

    /** An operate that is dispatched gets the outstation's own response. */
    @Override
    public void sendConfirmation(ControlRequest request, SwitchCommands.Confirmation confirmation) {
        switch (confirmation) {
            case POSITIVE -> {
                if (request.getFunction() == FunctionCode.SELECT) {
                    request.sendStatus(RelayControl.SUCCESS);
                } else {
                    proxy.loop().schedule(OPERATE_RESPONSE_TIMEOUT_NS, request.response()::omit);
                }
            }
            case REFUSED -> request.sendStatus(RelayControl.AUTOMATION_INHIBIT);
            case REJECTED -> request.sendStatus(RelayControl.NOT_AUTHORIZED);
            case UNDECIDED -> request.sendStatus(RelayControl.DOWNSTREAM_FAIL);
        }
    }

    /** DNP3 has no termination. This answers only an operate to which the outstation has not responded. One in doubt must time out. */
    @Override
    public void sendTermination(ControlRequest execute, PermitState state) {
        switch (state) {
            case COMPLETED -> execute.sendStatus(RelayControl.SUCCESS);
            case FAILED -> execute.sendStatus(RelayControl.DOWNSTREAM_FAIL);
            default -> execute.response().omit();
        }
    }

    ProxyContext getContext() {
        return proxy;
    }

    /** Returns null until the SCADA has sent that address a request. */
    @Nullable
    ProxiedOutstation findOutstation(int outstationAddress) {
        return outstationsByAddress.get(outstationAddress);
    }

    boolean submitControl(ProxiedCommand<ControlRequest> command) {
        return submitCommand(command);
    }

    /** Sends {@code request} to the outstation within {@code windowMs} of its arrival, or not at all. */
    void relayRequest(
            int outstationAddress, MasterRequest request, long windowMs, Dnp3Channel.ResponseListener listener) {
        channel.relayRequest(outstationAddress, request, estimateArrivalMs() + windowMs, listener);
    }

    private ProxiedOutstation startOutstation(int address) {
        if (!isStarted()) {
            startTransfer();
        }
        return outstationsByAddress.computeIfAbsent(
                address,
                key -> new ProxiedOutstation(
                        this,
                        address,
                        requireNonNull(routersByAddress.get(address)),
                        statusLookup.apply(address),
                        fragment -> endpoint.sendFragment(address, fragment)));
    }
}
