package io.interlock.core.state.supervision;

import io.interlock.core.api.telemetry.ObjectEvent;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.format.SinceLevel;
import io.interlock.core.model.Action;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commissioning state of one IEC 60870-5-104 station.
 *
 * @param setups by gateway
 * @param attestations by point id
 * @param unconfirmedEvents the events that no poll confirms, which must outlive all gateways
 */
public record AddressEvidence(
        String station,
        Map<String, StationSetup> setups,
        Map<String, Attestation> attestations,
        List<Suspicion> suspicions,
        @SinceLevel(3) List<ObjectEvent> unconfirmedEvents) {
    /**
     * The evidence for the row with {@code rowHash}.
     *
     * @param pendingSigners who has signed the verified point again since it was last suspected
     */
    public record Attestation(
            long rowHash,
            boolean verified,
            List<String> signedBy,
            @SinceLevel(value = 4, omittable = true) List<String> pendingSigners) {
        Attestation withPendingSigners(List<String> signers) {
            return new Attestation(rowHash, verified, signedBy, signers);
        }
    }

    /** Blocks {@code point} until the command with {@code deadlineMs} moves its {@code device} as {@code action} says. */
    public record Suspicion(String point, String device, Action action, long deadlineMs) {
        boolean hasSameCause(Suspicion other) {
            return point.equals(other.point) && device.equals(other.device) && action == other.action;
        }
    }

    boolean isSuspected(String point) {
        return !suspicions.isEmpty()
                && suspicions.stream().anyMatch(suspicion -> suspicion.point().equals(point));
    }

    /** Replaces or removes the setup of {@code gateway}, and resets each point whose attested row it changes. */
    AddressEvidence withSetup(String gateway, @Nullable StationSetup setup) {
        StationSetup previous = setups.get(gateway);
        Map<String, StationSetup> newSetups = new TreeMap<>(setups);
        newSetups.compute(gateway, (key, value) -> setup);
        Map<String, Attestation> remaining = new TreeMap<>(attestations);
        remaining.entrySet().removeIf(entry -> hasRow(previous, entry) && !hasRow(setup, entry));
        return new AddressEvidence(station, newSetups, remaining, suspicions, unconfirmedEvents);
    }

    /** Stores {@code added}. A point that it verifies is no longer suspected. */
    AddressEvidence withAttestations(Map<String, Attestation> added) {
        Map<String, Attestation> all = new TreeMap<>(attestations);
        all.putAll(added);
        return new AddressEvidence(station, setups, all, suspicions, unconfirmedEvents).withoutSuspicions(suspicion -> {
            Attestation attestation = added.get(suspicion.point());
            return attestation != null
                    && attestation.verified()
                    && attestation.pendingSigners().isEmpty();
        });
    }

    /** Removes the verification and the signatures of each point whose id matches {@code filter}. */
    AddressEvidence withoutAttestations(Predicate<String> filter) {
        Map<String, Attestation> remaining = new TreeMap<>(attestations);
        remaining.keySet().removeIf(filter);
        return new AddressEvidence(station, setups, remaining, suspicions, unconfirmedEvents);
    }

    /** Adds {@code suspicion}, and discards a first signature that was given without knowing of it. */
    AddressEvidence withSuspicion(Suspicion suspicion) {
        Map<String, Attestation> remaining = new TreeMap<>(attestations);
        remaining.computeIfPresent(
                suspicion.point(),
                (point, attestation) -> attestation.verified() ? attestation.withPendingSigners(List.of()) : null);
        return new AddressEvidence(
                station,
                setups,
                remaining,
                Stream.concat(suspicions.stream(), Stream.of(suspicion)).toList(),
                unconfirmedEvents);
    }

    AddressEvidence withoutSuspicions(Predicate<Suspicion> filter) {
        return new AddressEvidence(
                station,
                setups,
                attestations,
                suspicions.stream().filter(filter.negate()).toList(),
                unconfirmedEvents);
    }

    AddressEvidence withUnconfirmedEvents(List<ObjectEvent> events) {
        return new AddressEvidence(station, setups, attestations, suspicions, events);
    }

    private static boolean hasRow(@Nullable StationSetup setup, Map.Entry<String, Attestation> attested) {
        return setup != null
                && Objects.equals(
                        setup.rowHashes().get(attested.getKey()),
                        attested.getValue().rowHash());
    }
}
