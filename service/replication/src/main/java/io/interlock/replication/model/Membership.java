package io.interlock.replication.model;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A Raft configuration. As an operation it takes effect when it is appended. */
public record Membership(List<MemberId> voters, List<MemberId> learners) implements Operation {
    /** The configuration of an empty replica. MicroRaft requires a voter, so it names one that cannot exist. */
    public static final Membership UNKNOWN = new Membership(List.of(new MemberId("", -1)), List.of());

    public Membership {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
    }

    public List<MemberId> listMembers() {
        return learners.isEmpty() ? voters : concatenate(voters, learners);
    }

    public Membership withLearner(MemberId learner) {
        return new Membership(voters, concatenate(learners, List.of(learner)));
    }

    /** Returns the configuration in which {@code learner} is promoted. */
    public Membership withVoter(MemberId learner) {
        return new Membership(concatenate(voters, List.of(learner)), excludeMember(learners, learner));
    }

    public Membership withoutMember(MemberId member) {
        return new Membership(excludeMember(voters, member), excludeMember(learners, member));
    }

    public Optional<MemberId> findVoter(String replicaId) {
        return voters.stream()
                .filter(voter -> voter.replicaId().equals(replicaId))
                .findFirst();
    }

    public boolean contains(MemberId member) {
        return voters.contains(member) || learners.contains(member);
    }

    private static List<MemberId> concatenate(List<MemberId> first, List<MemberId> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static List<MemberId> excludeMember(List<MemberId> members, MemberId excluded) {
        return members.stream().filter(member -> !member.equals(excluded)).toList();
    }
}
