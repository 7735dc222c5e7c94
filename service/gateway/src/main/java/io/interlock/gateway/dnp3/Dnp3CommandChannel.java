package io.interlock.gateway.dnp3;

import static java.util.Objects.requireNonNull;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.InternalIndication;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.RelayControl;
import io.interlock.dnp3.master.MasterRequest;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.gateway.driver.CommandChannel;
import io.interlock.gateway.driver.CommandResponse;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes one switch command as a control relay output block, and decodes the responses that mirror it. */
final class Dnp3CommandChannel implements CommandChannel, Dnp3Channel.ResponseListener {
    /** The cause code of a response without the control, which no status has. */
    private static final int REQUEST_ERROR = -1;

    private static final int REQUEST_ERROR_MASK = InternalIndication.FUNCTION_NOT_SUPPORTED.getMask()
            | InternalIndication.OBJECT_UNKNOWN.getMask()
            | InternalIndication.PARAMETER_ERROR.getMask();

    /**
     * NO_SELECT, FORMAT_ERROR, NOT_SUPPORTED, LOCAL, TOO_MANY_OPS, NOT_AUTHORIZED, AUTOMATION_INHIBIT, OUT_OF_RANGE, DOWNSTREAM_LOCAL, BLOCKED
     * and BLOCKED_OTHER_MASTER. After any other, such as the TIMEOUT of a data concentrator, the output may operate nevertheless.
     */
    private static final Set<Integer> DEFINITE_REJECTIONS = Set.of(REQUEST_ERROR, 2, 3, 4, 7, 8, 9, 10, 12, 13, 15, 17);

    private final FieldCommand command;
    private final Dnp3Station settings;
    private final Dnp3Connection connection;
    private final @Nullable Dnp3Point point;
    private final @Nullable RelayControl control;

    /** Null unless the command comes from the SCADA, whose control the station must check itself. */
    private final Dnp3Observer.@Nullable ScadaControl scadaControl;

    private @Nullable Step lastStep;

    Dnp3CommandChannel(
            FieldCommand command,
            ConfiguredDnp3Station station,
            Dnp3Observer.@Nullable ScadaControl scadaControl,
            Dnp3Connection connection) {
        this.command = command;
        this.scadaControl = scadaControl;
        this.connection = connection;
        settings = station.settings();
        point = station.listModelPoints().stream()
                .filter(row -> row.point().equals(command.device()))
                .findFirst()
                .orElse(null);
        if (point == null) {
            control = null;
        } else if (scadaControl != null) {
            control = RelayControl.decodeOnlyControl(ObjectCodec.decodeBlocks(
                    new ApplicationFragment(0, FunctionCode.OPERATE, 0, scadaControl.objects())));
        } else {
            control = point.createControl(!isOpening(), command.synchronize(), settings.resolvePulseMs());
        }
    }

    @Override
    public @Nullable String describeObstacle() {
        return CommandChannel.describeObstacle(command, settings, control != null);
    }

    @Override
    public long getCommandKey() {
        return (long) getPollGroup() << (Integer.SIZE + Byte.SIZE)
                | getControl().index() << Byte.SIZE
                | getControl().controlCode();
    }

    @Override
    public int getPollGroup() {
        return getPoint().outstationAddress();
    }

    @Override
    public boolean usesDirectExecute() {
        return scadaControl == null ? settings.usesDirectExecute(getPoint().directExecute()) : scadaControl.isDirect();
    }

    @Override
    public boolean showsTargetDuringTravel() {
        return getPoint().type().showsTargetDuringTravel(!isOpening());
    }

    @Override
    public boolean isWindowOpen() {
        return lastStep == null
                ? getAssociation().tryOpenWindow(this)
                : getAssociation().canOperate(this);
    }

    @Override
    public void sendStep(Step step) {
        if (step == Step.CANCEL) {
            getAssociation().endSelection(this);
            return;
        }
        lastStep = step;
        int function = step == Step.SELECT
                ? FunctionCode.SELECT
                : usesDirectExecute() ? FunctionCode.DIRECT_OPERATE : FunctionCode.OPERATE;
        getAssociation()
                .sendControl(
                        this,
                        scadaControl == null
                                ? MasterRequest.createControl(function, getControl())
                                : new MasterRequest(function, scadaControl.objects()));
    }

    @Override
    public String describeRejection(CommandResponse response) {
        return "the station rejected the "
                + (response.kind() == CommandResponse.Kind.SELECT_CONFIRMATION ? "select" : "operate") + ": "
                + (response.causeCode() == REQUEST_ERROR
                        ? "the request is not supported"
                        : getControl().withStatus(response.causeCode()).describeStatus())
                + "; if that persists, check "
                + (scadaControl == null
                        ? "command_address, command_type, pulseMs and directExecute"
                        : "the SCADA's command");
    }

    @Override
    public String describeSelectSettings() {
        return "the network and directExecute";
    }

    @Override
    public void onResponseFragment(ApplicationFragment fragment, List<ObjectBlock> blocks) {
        int status = decodeStatus(fragment, blocks);
        boolean isRejection = status != RelayControl.SUCCESS;
        CommandResponse.Kind kind = CommandResponse.Kind.OPERATE_CONFIRMATION;
        if (lastStep == Step.SELECT) {
            kind = CommandResponse.Kind.SELECT_CONFIRMATION;
        } else if (isRejection && usesDirectExecute() && !DEFINITE_REJECTIONS.contains(status)) {
            kind = CommandResponse.Kind.TERMINATION;
        } else if (status == RelayControl.NO_SELECT
                && !usesDirectExecute()
                && !fragment.hasIndication(InternalIndication.DEVICE_RESTART)) {
            // The operate has directly followed its select, with the same objects.
            kind = CommandResponse.Kind.SELECTION_END;
        }
        if (isRejection && lastStep == Step.SELECT) {
            getAssociation().endSelection(this);
        }
        if (scadaControl != null && (isRejection || lastStep != Step.SELECT)) {
            scadaControl.responseListener().accept(fragment);
        }
        connection.reportResponse(new CommandResponse(getCommandKey(), kind, isRejection, status));
    }

    /** The command's deadline, or a poll, ends it. */
    @Override
    public void onFailure() {}

    long getDeadlineMs() {
        return command.deadlineStationClockMs();
    }

    boolean isOpening() {
        return command.action() == Action.OPEN;
    }

    Dnp3Point getPoint() {
        return requireNonNull(point);
    }

    /** Ignores the times, which some outstations replace by their own. */
    private int decodeStatus(ApplicationFragment fragment, List<ObjectBlock> blocks) {
        if (blocks.isEmpty() && (fragment.indications() & REQUEST_ERROR_MASK) != 0) {
            return REQUEST_ERROR;
        }
        RelayControl echo = InvalidInputException.prefixErrors(
                "the response to a control", () -> RelayControl.decodeOnlyControl(blocks));
        if (echo.index() != getControl().index()
                || echo.controlCode() != getControl().controlCode()) {
            throw new InvalidInputException("the response to a control has " + echo + ", expected " + control);
        }
        return echo.status();
    }

    private RelayControl getControl() {
        return requireNonNull(control);
    }

    private Dnp3Association getAssociation() {
        return connection.getAssociation(getPollGroup());
    }
}
