package io.interlock.gateway.dnp3proxy;

import io.interlock.core.api.telemetry.OperatingTimes;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.master.MasterRequest;
import io.interlock.dnp3.outstation.ControlSelection;
import io.interlock.dnp3.outstation.OutstationAssociation;
import io.interlock.dnp3.outstation.OutstationAssociation.Response;
import io.interlock.dnp3.outstation.ResponsePart;
import io.interlock.gateway.dnp3proxy.RequestRoute.CheckedControl;
import io.interlock.gateway.driver.CommandChannel.Step;
import io.interlock.gateway.relay.EventBuffer;
import io.interlock.gateway.relay.ProxiedCommand;
import io.interlock.gateway.relay.ProxyContext;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One outstation address as one SCADA connection sees it. It carries out the route of each request. */
final class ProxiedOutstation implements OutstationAssociation.Application {
    /** A late read is harmless, and may have waited for a long response on a slow line. */
    private static final long READ_WINDOW_MS = 5_000;

    private final Dnp3Session session;
    private final int address;
    private final Dnp3RequestRouter router;
    private final OutstationStatus status;
    private final PendingEvents events;
    private final OutstationAssociation association;
    private @Nullable Selection selection;
    private boolean hasReceivedBroadcast;

    /** The permit limits its lifetime. */
    private record Selection(ControlSelection select, ProxiedCommand<ControlRequest> cancellation) {}

    ProxiedOutstation(
            Dnp3Session session,
            int address,
            Dnp3RequestRouter router,
            OutstationStatus status,
            Consumer<byte[]> fragmentSender) {
        this.session = session;
        this.address = address;
        this.router = router;
        this.status = status;
        events = new PendingEvents(session.getStream().getBuffer(), address, status);
        association = new OutstationAssociation(
                this, fragmentSender, session.getContext().loop()::getMonotonicTimeNs);
        association.setUnsolicitedClasses(status.getUnsolicitedClassMask(), true);
    }

    OutstationAssociation getAssociation() {
        return association;
    }

    /** Takes the events of one fragment of the outstation. */
    void addEvents(List<EventBuffer.Entry<BufferedEvent>> entries, boolean hasRestarted) {
        entries.forEach(events::addEntry);
        association.sendUnsolicitedEvents();
        if (hasRestarted && association.sendsUnsolicitedResponses()) {
            association.announceIndications();
        }
    }

    void receiveBroadcast(ApplicationFragment request) {
        hasReceivedBroadcast = true;
        cancelSelection();
        executeRoute(router.routeBroadcast(request), request, null);
    }

    @Override
    public void onRequest(Response response) {
        ApplicationFragment request = response.getRequest();
        RequestRoute route = router.routeRequest(request);
        if (!FunctionCode.hasResponse(request.function())) {
            response.omit();
        }
        if (route instanceof CheckedControl control) {
            submitControl(control, new ControlRequest(response, control.blocks()));
            return;
        }
        cancelSelection();
        ResponsePart part = executeRoute(route, request, response);
        if (part != null) {
            response.send(part);
        }
    }

    @Override
    public int getIndications() {
        int broadcastMask = hasReceivedBroadcast ? InternalIndication.BROADCAST.getMask() : 0;
        hasReceivedBroadcast = false;
        return status.getIndications() | events.getIndications() | broadcastMask;
    }

    @Override
    public @Nullable ResponsePart takeUnsolicitedEvents(int classMask) {
        return events.packUnsolicitedResponse();
    }

    @Override
    public void releaseEvents() {
        events.releaseEvents();
    }

    /** Returns the proxy's own response, or null if the outstation answers. {@code response} is null for a broadcast. */
    private @Nullable ResponsePart executeRoute(
            RequestRoute route, ApplicationFragment request, @Nullable Response response) {
        ProxyContext context = session.getContext();
        return switch (route) {
            case RequestRoute.Relay relay -> {
                relay.shadowCommands().values().forEach(context.client()::reportRelayedCommand);
                session.relayRequest(
                        address,
                        new MasterRequest(request.function(), request.objects()),
                        relay.read() == null ? OperatingTimes.DELIVERY_WINDOW_MS : READ_WINDOW_MS,
                        new RelayedResponse(response, relay, events, context.client()));
                yield null;
            }
            case RequestRoute.UnsolicitedSetting setting -> {
                association.setUnsolicitedClasses(setting.classMask(), setting.isEnabled());
                status.setUnsolicitedClassMask(association.getUnsolicitedClassMask());
                yield ResponsePart.EMPTY;
            }
            case RequestRoute.RestartClearing() -> {
                status.clearRestart();
                yield ResponsePart.EMPTY;
            }
            case RequestRoute.SecureAuthentication() -> {
                context.metrics().rejectedRequests().increment();
                context.client()
                        .reportProblem(
                                router.getStation(),
                                "the SCADA uses Secure Authentication, which is not supported; disable it for this outstation, and use TLS");
                yield ResponsePart.ofError(InternalIndication.FUNCTION_NOT_SUPPORTED);
            }
            case RequestRoute.Rejection rejection -> {
                context.metrics().rejectedRequests().increment();
                yield rejection.response();
            }
            case CheckedControl control ->
                throw new IllegalArgumentException("the control of '" + control.device() + "' needs a permit");
        };
    }

    private void submitControl(CheckedControl control, ControlRequest request) {
        int rejectionStatus = switch (request.getFunction()) {
            case FunctionCode.SELECT -> submitSelect(control, request);
            case FunctionCode.OPERATE -> submitOperate(control, request);
            default -> submitDirectOperate(control, request);
        };
        if (rejectionStatus != RelayControl.SUCCESS) {
            session.getContext().metrics().rejectedRequests().increment();
            // First, because the confirmation of the cancellation would otherwise answer a rejected select.
            request.sendStatus(rejectionStatus);
            cancelSelection();
        }
    }

    /** A repetition keeps its permit. */
    private int submitSelect(CheckedControl control, ControlRequest request) {
        ApplicationFragment select = request.response().getRequest();
        if (selection != null && !Arrays.equals(selection.select().select().objects(), select.objects())) {
            cancelSelection();
        }
        selection = new Selection(
                new ControlSelection(select, Long.MAX_VALUE), createCommand(control, request, Step.CANCEL));
        return session.submitControl(createCommand(control, request, Step.SELECT))
                ? RelayControl.SUCCESS
                : RelayControl.TOO_MANY_OPS;
    }

    private int submitOperate(CheckedControl control, ControlRequest request) {
        if (selection == null
                || selection
                                .select()
                                .checkOperate(
                                        request.response().getRequest(),
                                        session.getContext().loop().getMonotonicTimeNs())
                        != RelayControl.SUCCESS
                || !session.submitControl(createCommand(control, request, Step.OPERATE))) {
            return RelayControl.NO_SELECT;
        }
        selection = null;
        return RelayControl.SUCCESS;
    }

    private int submitDirectOperate(CheckedControl control, ControlRequest request) {
        cancelSelection();
        if (!control.allowsDirectExecute()) {
            return RelayControl.NO_SELECT;
        }
        return session.submitControl(createCommand(control, request, Step.OPERATE))
                ? RelayControl.SUCCESS
                : RelayControl.TOO_MANY_OPS;
    }

    /** DNP3 has no deselect. Any request but its operate ends a selection. */
    private void cancelSelection() {
        if (selection != null) {
            session.submitControl(selection.cancellation());
            selection = null;
        }
    }

    private static ProxiedCommand<ControlRequest> createCommand(
            CheckedControl control, ControlRequest request, Step step) {
        return new ProxiedCommand<>(
                request,
                step,
                control.station(),
                control.device(),
                control.action(),
                control.isSynchronizeAddress(),
                control.allowsDirectExecute() && request.getFunction() != FunctionCode.OPERATE);
    }
}
