package io.interlock.replication.raft;

import io.interlock.replication.model.MemberId;
import io.microraft.RaftEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link MemberId} as MicroRaft sees it. */
record MemberEndpoint(MemberId member) implements RaftEndpoint {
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
}
