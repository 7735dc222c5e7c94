package io.interlock.core.decider.request;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitState;
import io.interlock.core.api.Reading;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.TrackedPermit;
import java.util.List;

/** Decides the cancellation of an issued permit and the two-user release of a command in doubt. */
final class PermitDecider {
    private final DecisionContext context;

    PermitDecider(DecisionContext context) {
        this.context = context;
    }

    Permit cancelPermit(User user, Request.CancelPermit request) {
        Permit permit = context.requirePermit(request.permitId());
        if (!permit.holder().equals(user.name())) {
            if (!user.hasRole(Role.SUPERVISOR)) {
                throw RejectedException.createForbidden(
                        "Only its holder '" + permit.holder() + "' or a supervisor may cancel permit " + permit.id());
            }
            DecisionContext.requireAuthority(user, List.of(permit.station()));
        }
        if (permit.state() == PermitState.CANCELLED) {
            return permit;
        }
        requireState(permit, PermitState.ISSUED, "cancelled");
        return permit.withState(PermitState.CANCELLED, "Cancelled by " + user.name() + ".");
    }

    Permit releasePermit(User user, Request.ReleasePermit request) {
        Permit permit = context.requirePermit(request.permitId());
        DecisionContext.requireAuthority(user, List.of(permit.station()));
        DecisionContext.validateText("justification", request.justification(), DecisionContext.MAX_TEXT_LENGTH);
        if (!request.driveDisabled()) {
            throw RejectedException.createInvalid(
                    "driveDisabled must be true: the station has not confirmed that the command is cancelled");
        }
        requireState(permit, PermitState.IN_DOUBT, "released");
        requireSettledDevice(permit);
        List<Permit.Attestation> attestations = context.addAttestation(
                permit.attestations(),
                user,
                permit.station(),
                request.justification(),
                "the release of permit " + permit.id());
        return attestations.size() == 1
                ? permit.withState(PermitState.IN_DOUBT, permit.detail(), attestations)
                : permit.withState(
                        PermitState.RELEASED, "Two users attested that the drive is disabled.", attestations);
    }

    private void requireSettledDevice(Permit permit) {
        NetworkTables tables = context.getTables();
        GridModel model = tables.grid().getModel();
        int device = model.getPoints().requireIndex(permit.device());
        Reading reading = tables.grid().getTopology().getReading(device);
        if (reading.isUnknown()) {
            throw RejectedException.createConflict("Permit " + permit.id() + " cannot be released: the position of "
                    + model.describePoint(device) + " is unknown (" + reading + ")");
        }
        TrackedPermit tracked = requireNonNull(tables.permits().findPermit(permit.id()));
        if (!tracked.isDeadlinePassed(
                tables.stations().getStream(model.getPointStation(device)), context.logTimeMs())) {
            throw RejectedException.createConflict(
                    "Permit " + permit.id() + " cannot be released before its delivery deadline has passed");
        }
    }

    private static void requireState(Permit permit, PermitState expected, String operation) {
        if (permit.state() != expected) {
            throw RejectedException.createConflict("Permit %s is %s; only an %s permit can be %s"
                    .formatted(permit.id(), permit.state(), expected, operation));
        }
    }
}
