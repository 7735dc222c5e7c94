package io.interlock.replication.raft;

import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.microraft.RaftEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MemberId} as MicroRaft sees it.
 *
 * @param isDemoted is no part of the identity. MicroRaft keeps it with each configuration that it applies or reverts
 */
record MemberEndpoint(MemberId member, boolean isDemoted) implements RaftEndpoint {
    MemberEndpoint(MemberId member) {
        this(member, false);
    }

    static List<RaftEndpoint> wrapMembers(Membership membership) {
        return membership.listMembers().stream()
                .<RaftEndpoint>map(member ->
                        new MemberEndpoint(member, membership.demoted().contains(member)))
                .toList();
    }

    static @Nullable RaftEndpoint wrapNullable(@Nullable MemberId member) {
        return member == null ? null : new MemberEndpoint(member);
    }

    static @Nullable MemberId unwrapNullable(@Nullable RaftEndpoint endpoint) {
        return endpoint == null ? null : unwrapEndpoint(endpoint);
    }

    static List<RaftEndpoint> wrapAll(List<MemberId> members) {
        return members.stream().<RaftEndpoint>map(MemberEndpoint::new).toList();
    }

    static MemberId unwrapEndpoint(RaftEndpoint endpoint) {
        return ((MemberEndpoint) endpoint).member();
    }

    @Override
    public Object getId() {
        return member;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof MemberEndpoint endpoint && member.equals(endpoint.member);
    }

    @Override
    public int hashCode() {
        return member.hashCode();
    }
}
