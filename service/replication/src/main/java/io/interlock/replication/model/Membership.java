package io.interlock.replication.model;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A Raft configuration. As an operation it takes effect when it is appended.
 *
 * @param demoted the {@code learners} that were voters until they stayed away. They still count among the configured members
 */
public record Membership(List<MemberId> voters, List<MemberId> learners, List<MemberId> demoted) implements Operation {
    /** The configuration of an empty replica. MicroRaft requires a voter, so it names one that cannot exist. */
    public static final Membership UNKNOWN = new Membership(List.of(new MemberId("", -1)), List.of());

    public Membership {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
        demoted = learners.stream().filter(demoted::contains).toList();
    }

    public Membership(List<MemberId> voters, List<MemberId> learners) {
        this(voters, learners, List.of());
    }

    /** Returns the members of which a majority must sync an entry before it is committed. */
    public List<MemberId> listConfiguredMembers() {
        return demoted.isEmpty() ? voters : concatenate(voters, demoted);
    }

    public List<MemberId> listMembers() {
        return learners.isEmpty() ? voters : concatenate(voters, learners);
    }

    public Membership withLearner(MemberId learner) {
        return new Membership(voters, concatenate(learners, List.of(learner)), demoted);
    }

    /** Returns the configuration in which {@code learner} is promoted. */
    public Membership withVoter(MemberId learner) {
        return new Membership(concatenate(voters, List.of(learner)), excludeMember(learners, learner), demoted);
    }

    /** Returns the configuration in which {@code voter} is demoted. */
    public Membership withDemoted(MemberId voter) {
        return new Membership(
                excludeMember(voters, voter),
                concatenate(learners, List.of(voter)),
                concatenate(demoted, List.of(voter)));
    }

    public Membership withoutMember(MemberId member) {
        return new Membership(excludeMember(voters, member), excludeMember(learners, member), demoted);
    }

    public Optional<MemberId> findConfiguredMember(String replicaId) {
        return listConfiguredMembers().stream()
                .filter(member -> member.replicaId().equals(replicaId))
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
