package io.interlock.replication.peer;

import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.MemberLocation;
import io.interlock.replication.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the host of a member whose registered address does not reach it, so that a new disk there is not taken for a
 * replaced host. See journal/bugs/replication-111-moved-cluster-rejects-new-disk.md.
 */
public final class MemberLocations {
    private final Map<String, MemberLocation> locationByReplica = new TreeMap<>();

    public void restoreLocations(List<MemberLocation> locations) {
        locations.forEach(location -> locationByReplica.put(location.member().replicaId(), location));
    }

    public List<MemberLocation> listLocations() {
        return List.copyOf(locationByReplica.values());
    }

    /** Only dials count, because a new host may name the address of its predecessor. */
    void recordSession(Peer member, String registeredAddress) {
        MemberId id = member.getMemberId();
        List<String> dialedAddresses = member.listDialedAddresses();
        if (dialedAddresses.isEmpty() || dialedAddresses.contains(registeredAddress)) {
            locationByReplica.remove(id.replicaId());
        } else {
            locationByReplica.put(
                    id.replicaId(), new MemberLocation(id, member.getBootNonce(), registeredAddress, dialedAddresses));
        }
    }

    /** A location ends with another registration or another disk, even if this replica was down at the time. */
    Optional<MemberLocation> findLocation(String replicaId, @Nullable String registeredAddress, Membership membership) {
        return Optional.ofNullable(locationByReplica.get(replicaId))
                .filter(location -> location.registeredAddress().equals(registeredAddress))
                .filter(location ->
                        membership.findConfiguredMember(replicaId).stream().allMatch(location.member()::equals));
    }
}
