package io.interlock.replication.model;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The replicated state that belongs to this module.
 *
 * @param addresses the registered replicas; the leader changes {@code membership} until it matches them
 * @param bootNonces the last confirmed boot nonce of each replica, which a removal keeps; 0 if it never started
 * @param removedAddresses the last addresses of the removed replicas that are still in {@code membership}
 */
public record ClusterState(
        Membership membership,
        Map<String, String> addresses,
        Map<String, Long> bootNonces,
        Map<String, String> removedAddresses) {
    public ClusterState(Membership membership, Map<String, String> addresses, Map<String, Long> bootNonces) {
        this(membership, addresses, bootNonces, Map.of());
    }

    public ClusterState {
        removedAddresses = Collections.unmodifiableMap(new TreeMap<>(removedAddresses));
        addresses = Collections.unmodifiableMap(new TreeMap<>(addresses));
        bootNonces = Collections.unmodifiableMap(new TreeMap<>(bootNonces));
    }

    /** Returns the state after the committed {@code operation}. */
    public ClusterState applyOperation(Operation operation) {
        if (operation instanceof Operation.Data) {
            return this;
        }
        Map<String, String> newAddresses = new TreeMap<>(addresses);
        Map<String, Long> newBootNonces = new TreeMap<>(bootNonces);
        if (operation instanceof Operation.ConfirmBoot boot) {
            newBootNonces.put(boot.replicaId(), boot.bootNonce());
        } else if (operation instanceof Operation.SetAddress change) {
            if (change.address().isEmpty()) {
                newAddresses.remove(change.replicaId());
                newBootNonces.putIfAbsent(change.replicaId(), 0L);

            } else {
                newAddresses.put(change.replicaId(), change.address());
            }
        }
        Membership newMembership = operation instanceof Membership next ? next : membership;
        Map<String, String> newRemovedAddresses = new TreeMap<>();
        for (MemberId member : newMembership.listMembers()) {
            String address = addresses.getOrDefault(member.replicaId(), removedAddresses.get(member.replicaId()));
            if (address != null && !newAddresses.containsKey(member.replicaId())) {
                newRemovedAddresses.put(member.replicaId(), address);
            }
        }
        return new ClusterState(newMembership, newAddresses, newBootNonces, newRemovedAddresses);
    }

    public boolean isBootConfirmed(String replicaId, long bootNonce) {
        return Objects.equals(bootNonces.get(replicaId), bootNonce);
    }

    public boolean wasRemoved(String replicaId) {
        return bootNonces.containsKey(replicaId) && !addresses.containsKey(replicaId);
    }
}
