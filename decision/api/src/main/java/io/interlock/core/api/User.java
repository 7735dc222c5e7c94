package io.interlock.core.api;

import java.util.List;

/**
 * An account. It is disabled instead of deleted, so that a name in the archive always means one person.
 *
 * @param stations the area of responsibility, unless {@code allStations} is set
 */
public record User(String name, List<Role> roles, boolean allStations, List<String> stations, boolean disabled) {
    public boolean hasRole(Role role) {
        return !disabled && roles.contains(role);
    }

    /** Returns whether the user may operate in {@code station}. */
    public boolean hasAuthority(String station) {
        return (hasRole(Role.OPERATOR) || hasRole(Role.SUPERVISOR)) && (allStations || stations.contains(station));
    }
}
