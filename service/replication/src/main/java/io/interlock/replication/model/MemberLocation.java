package io.interlock.replication.model;

import java.util.List;

/**
 * Where dials last reached a member that none reached at its {@code registeredAddress}, as after a move or behind address translation.
 *
 * @param bootNonce identifies the process that they reached
 */
public record MemberLocation(MemberId member, long bootNonce, String registeredAddress, List<String> dialedAddresses) {}
