package io.interlock.gateway.iec104;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.telemetry.FieldCommand;
import io.interlock.core.model.Action;
import io.interlock.gateway.driver.CommandChannel;
import io.interlock.gateway.driver.CommandResponse;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.AsduType;
import io.interlock.iec104.asdu.Cause;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.pointlist.PointList;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes one switch command as ASDUs, and decodes the responses that mirror them. */
final class Iec104CommandChannel implements CommandChannel {
    private final FieldCommand command;
    private final Iec104Station settings;
    private final RequestSender sender;
    private final @Nullable PointAddress point;
    private final int address;

    /** Null unless the command comes from the SCADA, whose frames the station must check itself. */
    private final @Nullable CommandFrames scadaFrames;

    Iec104CommandChannel(
            FieldCommand command,
            ConfiguredStation station,
            @Nullable CommandFrames scadaFrames,
            RequestSender sender) {
        this.command = command;
        this.scadaFrames = scadaFrames;
        this.sender = sender;
        settings = station.settings();
        point = station.findPoint(command.device());
        if (point == null) {
            address = PointList.NO_ADDRESS;
        } else if (scadaFrames != null) {
            // The SCADA may also use the synchronize address for a command without synchronize, such as an opening.
            address = scadaFrames.execute().objects().getFirst().address();
        } else {
            address = command.synchronize() ? point.synchronizeAddress() : point.commandAddress();
        }
    }

    /** Returns null for a cause that no step awaits. Ignores the time tag and the qualifier, which stations replace. */
    static @Nullable CommandResponse decodeResponse(Asdu response) {
        InformationObject object = response.objects().getFirst();
        CommandResponse.Kind kind;
        if (response.cause() == Cause.ACTIVATION_TERMINATION) {
            kind = CommandResponse.Kind.TERMINATION;
        } else if (response.cause() == Cause.ACTIVATION_CONFIRMATION || Cause.isError(response.cause())) {
            kind = object.isSelect()
                    ? CommandResponse.Kind.SELECT_CONFIRMATION
                    : CommandResponse.Kind.OPERATE_CONFIRMATION;
        } else {
            return null;
        }
        return new CommandResponse(
                createKey(response.commonAddress(), object.address(), object.getDoubleState()),
                kind,
                response.isRejection(),
                response.cause());
    }

    @Override
    public @Nullable String describeObstacle() {
        return CommandChannel.describeObstacle(command, settings, address != PointList.NO_ADDRESS);
    }

    @Override
    public long getCommandKey() {
        return createKey(getPollGroup(), address, encodeState());
    }

    @Override
    public int getPollGroup() {
        return requireNonNull(point).commonAddress();
    }

    @Override
    public boolean usesDirectExecute() {
        return scadaFrames == null ? settings.usesDirectExecute(requireNonNull(point)) : scadaFrames.select() == null;
    }

    @Override
    public boolean showsTargetDuringTravel() {
        return requireNonNull(point).type().showsTargetDuringTravel(command.action() == Action.CLOSE);
    }

    @Override
    public boolean isWindowOpen() {
        return sender.isWindowOpen();
    }

    @Override
    public void sendStep(Step step) {
        int cause = step == Step.CANCEL ? Cause.DEACTIVATION : Cause.ACTIVATION;
        if (scadaFrames != null) {
            sender.sendAsdu((step == Step.OPERATE ? scadaFrames.execute() : requireNonNull(scadaFrames.select()))
                    .createReply(cause, false));
            return;
        }
        AsduType type = requireNonNull(point).commandType().getAsduType(settings.usesCommandTimeTags());
        InformationObject object = new InformationObject(
                address,
                (step == Step.OPERATE ? 0 : InformationObject.SELECT)
                        | settings.getCommandQualifierBits(point)
                        | encodeState(),
                0,
                sender.createCommandTimeTag(settings.getZone(), command.deadlineStationClockMs()));
        sender.sendAsdu(Asdu.of(type, cause, point.commonAddress(), List.of(object))
                .withOriginatorAddress(settings.getOriginatorAddress()));
    }

    @Override
    public String describeRejection(CommandResponse response) {
        String suspectedSettings = switch (response.causeCode()) {
            case Cause.UNKNOWN_TYPE -> "commandTimeTags and command_type";
            case Cause.UNKNOWN_COMMON_ADDRESS, Cause.UNKNOWN_OBJECT_ADDRESS -> "the point list and commandTimeTags";
            default -> "directExecute, commandQualifier, originatorAddress and commandTimeTags";
        };
        return "the station rejected the "
                + (response.kind() == CommandResponse.Kind.SELECT_CONFIRMATION ? "select" : "execute") + ": "
                + Cause.describeRejection(response.causeCode()) + "; if that persists, check "
                + (scadaFrames == null ? suspectedSettings : "the SCADA's command");
    }

    @Override
    public String describeSelectSettings() {
        return scadaFrames == null ? "timeZone, commandTimeTags and directExecute" : "the SCADA's clock";
    }

    private int encodeState() {
        return scadaFrames == null
                ? requireNonNull(point).commandType().encodeState(command.action() == Action.CLOSE)
                : scadaFrames.execute().objects().getFirst().getDoubleState();
    }

    private static long createKey(int commonAddress, int objectAddress, int state) {
        return (long) commonAddress << Integer.SIZE | (long) objectAddress << Byte.SIZE | state;
    }
}
