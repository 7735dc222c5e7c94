package io.interlock.gateway.dnp3proxy;

import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectVariation;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.outstation.EventObject;
import io.interlock.dnp3.outstation.OutstationAssociation;
import io.interlock.dnp3.outstation.ReadRequest;
import io.interlock.dnp3.outstation.ResponsePart;
import io.interlock.gateway.dnp3.Dnp3Channel;
import io.interlock.gateway.relay.ProxyClient;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the outstation's response to a relayed request on to the SCADA, fragment by fragment. Its events have already joined the buffer,
 * behind older ones. A read of events gets them all before its first static value, so that none of them reverts that value.
 */
final class RelayedResponse implements Dnp3Channel.ResponseListener {
    /** The indications that describe the request. */
    private static final int REQUEST_MASK = InternalIndication.FUNCTION_NOT_SUPPORTED.getMask()
            | InternalIndication.OBJECT_UNKNOWN.getMask()
            | InternalIndication.PARAMETER_ERROR.getMask()
            | InternalIndication.ALREADY_EXECUTING.getMask();

    private final OutstationAssociation.@Nullable Response response;
    private final RequestRoute.Relay route;
    private final PendingEvents events;
    private final ProxyClient client;
    private int requestIndications;
    private boolean hasStarted;

    /** {@code response} is null for a broadcast. */
    RelayedResponse(
            OutstationAssociation.@Nullable Response response,
            RequestRoute.Relay route,
            PendingEvents events,
            ProxyClient client) {
        this.response = response;
        this.route = route;
        this.events = events;
        this.client = client;
    }

    /** Returns {@code fragment} as the SCADA gets it, if it has no events. */
    static ResponsePart copyFragment(ApplicationFragment fragment) {
        return ResponsePart.ofObjects(fragment.objects()).withIndications(fragment.indications() & REQUEST_MASK);
    }

    @Override
    public void onResponseFragment(ApplicationFragment fragment, List<ObjectBlock> blocks) {
        route.shadowCommands().forEach((index, command) -> reportShadowResponse(index, command, blocks));
        if (response == null || !response.isOpen()) {
            return;
        }
        boolean isFinal = fragment.hasFlag(ApplicationFragment.FINAL);
        ReadRequest read = route.read();
        if (read == null) {
            response.addParts(List.of(copyFragment(fragment)), isFinal);
            return;
        }
        requestIndications |= fragment.indications() & REQUEST_MASK;
        List<ObjectBlock> staticBlocks = new ArrayList<>();
        EventObject.extractEvents(blocks, staticBlocks::add);
        if (isFinal || !staticBlocks.isEmpty()) {
            List<ResponsePart> parts = events.packResponse(hasStarted ? 0 : read.maxEventCount(), staticBlocks);
            hasStarted = true;
            response.addParts(
                    parts.stream()
                            .map(part -> part.withIndications(requestIndications))
                            .toList(),
                    isFinal);
        }
    }

    /** The SCADA's request times out, as it would without the proxy. */
    @Override
    public void onFailure() {
        if (response != null) {
            response.omit();
        }
    }

    private void reportShadowResponse(long index, RelayedCommand command, List<ObjectBlock> blocks) {
        boolean isAccepted = blocks.stream()
                .filter(block -> block.variation().equals(ObjectVariation.RELAY_CONTROL))
                .flatMap(block -> block.objects().stream())
                .anyMatch(object ->
                        object.index() == index && object.bytes()[object.bytes().length - 1] == RelayControl.SUCCESS);
        client.reportRelayedCommand(new RelayedCommand(
                command.station(),
                command.device(),
                command.action(),
                command.synchronize(),
                isAccepted ? RelayedCommand.Response.ACCEPTED : RelayedCommand.Response.REJECTED));
    }
}
