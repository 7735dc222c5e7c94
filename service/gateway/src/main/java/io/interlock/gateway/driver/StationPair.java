package io.interlock.gateway.driver;

import io.interlock.core.InvalidInputException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Two stations at one socket address. Its methods throw {@link InvalidInputException} for a conflict between them. */
public record StationPair<S extends StationSettings>(S first, S second) {
    public void requireSameConnection() {
        requireEqual("plaintext", StationSettings::plaintext);
        requireEqual("minTlsVersion", StationSettings::allowsTls12);
        requireEqual("cipherSuites", StationSettings::listCipherSuites);
        requireEqual("certificate", settings -> Optional.ofNullable(settings.certificate()));
        requireEqual("singleActiveConnection", StationSettings::usesSingleActiveConnection);
        requireEqual(
                "eventQueue",
                settings -> List.of(
                        settings.getProfile().eventQueue(),
                        settings.getProfile().allowsHandover()));
        requireEqual("maxCacheAgeMs", settings -> settings.getProfile().maxCacheAgeMs());
    }

    public void requireEqual(String setting, Function<S, Object> getter) {
        if (!getter.apply(first).equals(getter.apply(second))) {
            throw createError(", but differ in " + setting);
        }
    }

    public InvalidInputException createError(String suffix) {
        return new InvalidInputException("stations '" + first.station() + "' and '" + second.station()
                + "' share the address " + first.address() + suffix);
    }
}
