package io.interlock.systemtests.promises;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static io.interlock.systemtests.promises.Commands.obtainPermit;

import io.interlock.client.Administration;
import io.interlock.client.Session;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.generator.GridLoading;
import io.interlock.protocol.codec.Json;
import io.interlock.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Writes the stored data of a cluster that has used every feature. A release that changes a format runs it once, and
 * adds {@code model.json}, {@code interlock.backup}, and the configuration, archive and history of {@code r1} as a new
 * fixture of {@link StoredFormatTest}. Older fixtures are never rewritten.
 */
public final class StoredFormatGenerator {
    /** The token of the account that the fixture adds. */
    static final String TOKEN = Tokens.joinShares("fixture", "token");

    private StoredFormatGenerator() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        try (TestCluster cluster = TestCluster.start(
                        directory,
                        GridLoading.addToModel(PromiseGrid.buildModel()),
                        options -> options.withManualField(true));
                OutputStream backup = Files.newOutputStream(directory.resolve("interlock.backup"))) {
            Administration administration = cluster.openSession("admin1").getAdministration();
            changeConfiguration(administration, cluster.openSession("admin2").getAdministration());
            operateGrid(cluster.openSession("operator1"), cluster.openSession("operator2"));
            administration.downloadBackup(backup).join();
        }
    }

    private static void changeConfiguration(Administration proposer, Administration approver) {
        byte[] model = Json.format(GridLoading.addToModel(PromiseGrid.buildModel()))
                .replace("Brook", "Brookside")
                .getBytes(StandardCharsets.UTF_8);
        approver.approveChange(
                        proposer.proposeModel(model, "renamed station").join().id(), null)
                .join();
        for (AdminAction action : List.of(
                new AdminAction.CreateUser(new User("auditor", List.of(Role.VIEWER), false, List.of("A"), false)),
                new AdminAction.IssueToken("auditor", "fixture", Tokens.hashToken("fixture")),
                new AdminAction.SetRuleMode(ReasonCode.EARTH_SPREAD, RuleMode.LOCKED, "A", null),
                new AdminAction.SuspendSensor("F.voltage1", 3_600))) {
            approver.approveChange(
                            proposer.proposeChange(action, "fixture").join().id(), Tokens.hashToken("token"))
                    .join();
        }
        proposer.proposeChange(new AdminAction.ResumeSensor("F.voltage1"), "still open")
                .join();
    }

    private static void operateGrid(Session operator, Session secondOperator) {
        secondOperator
                .joinTag(operator.addTag(new Request.AddTag(
                                "t1", TagKind.DO_NOT_OPERATE, "F.spare8", null, null, "drive removed"))
                        .join()
                        .id())
                .join();
        operator.addTag(new Request.AddTag("t2", TagKind.HOLD, null, null, "L17", "crew on the line"))
                .join();
        operator.addTag(new Request.AddTag("t3", TagKind.PORTABLE_EARTH, null, "A.line", null, "tower 4"))
                .join();
        operator.cancelPermit(obtainPermit(operator, "F.spare2", CLOSE)).join();
        operator.dispatchPermit(obtainPermit(operator, "T.tie1", CLOSE)).join();
        secondOperator.requestPermit("T.tie2", CLOSE).join();
        String overrideId = operator.requestOverride(
                        operator.requestPermit("F.feeder3", OPEN).join().decisionId(), "fire")
                .join()
                .id();
        secondOperator.approveOverride(overrideId).join();
        operator.submitCommand(new Request.Command("c1", "F.feeder3", OPEN, false, overrideId, false))
                .join();
        operator.requestOverride(
                        operator.requestPermit("F.feeder4", OPEN).join().decisionId(), "still open")
                .join();
    }
}
