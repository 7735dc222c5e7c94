package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.ServiceStatus;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Manages the membership of the cluster. */
@AutoService(Subcommand.class)
@Command(name = "cluster", description = "List, add or remove replicas, or transfer the leadership.")
public final class ClusterCommand extends ClientCommand {
    @Override
    public Integer call() {
        return printTable(
                session -> session.getStatus().thenApply(ServiceStatus::members),
                new Table<ServiceStatus.Member>()
                        .addColumn("REPLICA", ServiceStatus.Member::replicaId)
                        .addColumn("ADDRESS", ServiceStatus.Member::address)
                        .addColumn("VOTER", ServiceStatus.Member::isVoter)
                        .addColumn("LOG ONLY", ServiceStatus.Member::isLogOnly));
    }

    @Command(name = "add", description = "Add a replica, or change its address. It votes once it has caught up.")
    int addMember(
            @Parameters(paramLabel = "REPLICA") String replicaId,
            @Parameters(paramLabel = "HOST:PORT") String address) {
        return printReply(
                session -> session.getAdministration().addMember(replicaId, address),
                status -> Stream.of("Added " + replicaId));
    }

    @Command(name = "remove", description = "Remove a replica other than the leader.")
    int removeMember(@Parameters(paramLabel = "REPLICA") String replicaId) {
        return printReply(
                session -> session.getAdministration().removeMember(replicaId),
                status -> Stream.of("Removed " + replicaId));
    }

    @Command(name = "transfer-leadership", description = "Make another replica the leader, as before a restart.")
    int transferLeadership(
            @Parameters(
                            arity = "0..1",
                            paramLabel = "REPLICA",
                            description = "Default: the most up-to-date ready voter.")
                    @Nullable
                    String replicaId) {
        return printReply(
                session -> replicaId == null
                        ? session.getAdministration().transferLeadership()
                        : session.getAdministration().transferLeadership(replicaId),
                status -> Stream.of("Transferred the leadership" + (replicaId == null ? "" : " to " + replicaId)));
    }
}
