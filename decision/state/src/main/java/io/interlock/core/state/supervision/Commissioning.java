package io.interlock.core.state.supervision;

import io.interlock.core.api.PointVerification;
import io.interlock.core.api.StationCommissioning;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.model.GridModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A view of one station's {@link AddressEvidence} under the setups of the gateways that could deliver a command. */
public final class Commissioning {
    private final AddressEvidence evidence;
    private final List<StationSetup> setups = new ArrayList<>();
    private final @Nullable StationSetup activeSetup;

    /** Only {@code linkedGateways} count, so that a retired gateway does not. Without any, all gateways count. */
    Commissioning(AddressEvidence evidence, List<String> linkedGateways, @Nullable String activeGateway) {
        this.evidence = evidence;
        activeSetup = activeGateway == null ? null : evidence.setups().get(activeGateway);
        evidence.setups().forEach((gateway, setup) -> {
            if (linkedGateways.isEmpty() || linkedGateways.contains(gateway)) {
                setups.add(setup);
            }
        });
    }

    public boolean isIec104() {
        return !setups.isEmpty();
    }

    /** If the gateways disagree, the active one decides, because it either relays the SCADA's commands or has them checked. */
    public boolean isShadow() {
        return activeSetup == null ? setups.stream().anyMatch(StationSetup::shadow) : activeSetup.shadow();
    }

    public boolean requiresVerified() {
        return setups.stream().anyMatch(StationSetup::requireVerified);
    }

    /** Returns null if {@code point} has no row, or if the gateways disagree about it. */
    public @Nullable Long findRowHash(String point) {
        Long hash = setups.isEmpty() ? null : setups.getFirst().rowHashes().get(point);
        return setups.stream()
                        .allMatch(setup -> Objects.equals(setup.rowHashes().get(point), hash))
                ? hash
                : null;
    }

    public PointVerification getVerification(String point) {
        AddressEvidence.Attestation attestation = evidence.attestations().get(point);
        boolean isSuspected = isIec104() && evidence.isSuspected(point);
        if (attestation == null || !Objects.equals(findRowHash(point), attestation.rowHash())) {
            return new PointVerification(point, false, isSuspected, List.of());
        }
        if (isSuspected && attestation.verified()) {
            return new PointVerification(point, false, true, attestation.pendingSigners());
        }
        return new PointVerification(point, attestation.verified(), isSuspected, attestation.signedBy());
    }

    /** Returns why no command may use the address of {@code device}, or null. */
    public @Nullable String findAddressDefect(String device) {
        if (!isIec104()) {
            return null;
        }
        PointVerification verification = getVerification(device);
        if (verification.suspected()) {
            return "another switch than the commanded one moved in its station";
        }
        return (verification.verified() || !requiresVerified())
                ? null
                : "its address is unverified and may drive another switch";
    }

    public StationCommissioning getProgress(GridModel model) {
        return summarizePoints(model.getStationPoints(model.getStations().requireIndex(evidence.station()))
                .intStream()
                .mapToObj(point -> getVerification(model.getPoints().getId(point)))
                .toList());
    }

    public StationCommissioning summarizePoints(List<PointVerification> points) {
        List<String> unlistedPoints = points.stream()
                .map(PointVerification::id)
                .filter(id -> findRowHash(id) == null)
                .toList();
        return new StationCommissioning(
                evidence.station(),
                requiresVerified(),
                isShadow(),
                setups.stream().anyMatch(setup -> setup.proxyUser() != null),
                points.size(),
                points.stream().filter(PointVerification::verified).count(),
                points.stream()
                        .filter(point -> !point.verified() && !point.signedBy().isEmpty())
                        .count(),
                points.stream().filter(PointVerification::suspected).count(),
                unlistedPoints.size(),
                points,
                unlistedPoints);
    }
}
