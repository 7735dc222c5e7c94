package io.interlock.core.decider.request;

import io.interlock.core.api.PointVerification;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.StationCommissioning;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.supervision.Commissioning;
import java.util.List;
import java.util.stream.Stream;

/** Decides the verification of points, and refuses commands at stations that are not commissioned. */
final class CommissioningDecider {
    private final InterlockState state;
    private final GridModel model;

    CommissioningDecider(DecisionContext context) {
        state = context.state();
        model = state.getModel();
    }

    PointVerification verifyPoint(User user, Request.VerifyPoint request) {
        String station = state.getPointStatus(request.pointId()).station();
        Commissioning commissioning = requireCommissioning(user, station, request.justification());
        if (commissioning.findRowHash(request.pointId()) == null) {
            throw RejectedException.createConflict("Point '" + request.pointId()
                    + "' has no row in the point list, or its row or station address differs between the gateways");
        }
        return signPoints(user, station, List.of(commissioning.getVerification(request.pointId())))
                .getFirst();
    }

    StationCommissioning verifyStation(User user, Request.VerifyStation request) {
        state.requireStation(request.station());
        Commissioning commissioning = requireCommissioning(user, request.station(), request.justification());
        return commissioning.summarizePoints(signPoints(
                user, request.station(), commissioning.getProgress(model).points()));
    }

    private Commissioning requireCommissioning(User user, String station, String justification) {
        DecisionContext.requireAuthority(user, List.of(station));
        DecisionContext.validateText("justification", justification, DecisionContext.MAX_TEXT_LENGTH);
        Commissioning commissioning = state.getCommissioning(station);
        if (!commissioning.isIec104()) {
            throw RejectedException.createConflict("Station '" + station
                    + "' has no addresses to verify: no gateway has declared it as an IEC 60870-5-104 station");
        }
        return commissioning;
    }

    private List<PointVerification> signPoints(User user, String station, List<PointVerification> points) {
        Commissioning commissioning = state.getCommissioning(station);
        List<PointVerification> signed = points.stream()
                .map(point -> (point.verified() || commissioning.findRowHash(point.id()) == null)
                        ? point
                        : signPoint(user, station, point))
                .toList();
        if (signed.equals(points)
                && points.stream()
                        .anyMatch(point -> !point.verified() && point.signedBy().contains(user.name()))) {
            throw RejectedException.createForbidden(
                    "User '" + user.name() + "' has already signed this verification; a second user must sign it");
        }
        return signed;
    }

    private PointVerification signPoint(User user, String station, PointVerification point) {
        PointVerification current = state.markVoidSignatures(station, point);
        List<String> signers = Stream.concat(current.signedBy().stream(), Stream.of(user.name()))
                .distinct()
                .toList();
        boolean isVerified = signers.size() > 1;
        return new PointVerification(
                point.id(), isVerified, point.suspected() && !isVerified, signers, current.voidSignedBy());
    }
}
