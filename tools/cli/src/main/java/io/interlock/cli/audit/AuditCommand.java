package io.interlock.cli.audit;

import com.google.auto.service.AutoService;
import io.interlock.archive.Archive;
import io.interlock.archive.DecisionExport;
import io.interlock.archive.DecisionQuery;
import io.interlock.archive.History;
import io.interlock.archive.JournalCsv;
import io.interlock.archive.JournalQuery;
import io.interlock.archive.audit.ArchiveAuditor;
import io.interlock.archive.audit.AuditReport;
import io.interlock.archive.audit.DecisionExplanation;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.cli.StandardOutput;
import io.interlock.cli.Subcommand;
import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.Json;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interlock audit}. It only reads, so the replica may be running. */
@AutoService(Subcommand.class)
@Command(
        name = "audit",
        description = "Verify, explain and export decisions and the journal from a replica's data directory.")
public final class AuditCommand implements Subcommand {
    /** Opens the stores of one replica. */
    static final class DataDirectoryOption {
        @Option(
                names = "--data",
                required = true,
                paramLabel = "DIRECTORY",
                description = "A replica's data directory, such as r1/data.")
        Path directory;

        Archive openArchive() {
            return new Archive(openStore(Archive.DIRECTORY_NAME));
        }

        History openHistory() {
            return new History(openStore(History.DIRECTORY_NAME), Duration.ofMillis(Long.MAX_VALUE), Long.MAX_VALUE);
        }

        private RocksDbStore openStore(String name) {
            if (!Files.isDirectory(directory.resolve(name))) {
                throw new InvalidInputException(
                        directory + " is not the data directory of a replica: it has no subdirectory \"" + name + "\"");
            }
            return RocksDbStore.openReadOnly(directory.resolve(name));
        }
    }

    @Override
    public Integer call() {
        throw new InvalidInputException("audit needs a subcommand: verify, show, export or journal");
    }

    @Command(
            name = "verify",
            description =
                    "Check the hash chain, and decide each decision again at its version. Exits with 1 on a mismatch.")
    int verifyArchive(
            @Mixin DataDirectoryOption data, @Option(names = "--json", description = "Print JSON.") boolean isJson) {
        try (History history = data.openHistory();
                Archive archive = data.openArchive()) {
            AuditReport report = ArchiveAuditor.auditArchive(archive, history);
            System.out.println(isJson ? Json.format(report) : AuditText.formatReport(report));
            return report.mismatchCount() == 0 ? 0 : 1;
        }
    }

    @Command(name = "show", description = "Explain one decision with the state at its version.")
    int showDecision(
            @Parameters(paramLabel = "DECISION_ID") String decisionId,
            @Mixin DataDirectoryOption data,
            @Option(names = "--json", description = "Print JSON.") boolean isJson) {
        try (History history = data.openHistory();
                Archive archive = data.openArchive()) {
            DecisionExplanation explanation = DecisionExplanation.explainDecision(archive, history, decisionId);
            System.out.println(isJson ? Json.format(explanation) : AuditText.formatExplanation(explanation));
            return 0;
        }
    }

    @Command(name = "export", description = "Write all decisions to standard output, newest first.")
    int exportDecisions(
            @Mixin DataDirectoryOption data,
            @Option(names = "--format", defaultValue = "JSONL", description = "JSONL (default) or CSV.")
                    DecisionExport format) {
        return writeExport(data, (archive, output) -> format.writeDecisions(archive, DecisionQuery.ALL, output));
    }

    @Command(name = "journal", description = "Write the whole journal to standard output as CSV, oldest first.")
    int exportJournal(@Mixin DataDirectoryOption data) {
        return writeExport(
                data,
                (archive, output) ->
                        new JournalCsv(ZoneOffset.UTC, false).writeRecords(archive, JournalQuery.ALL, null, output));
    }

    private interface Export {
        void writeContent(Archive archive, OutputStream output) throws IOException;
    }

    private static int writeExport(DataDirectoryOption data, Export export) {
        try (Archive archive = data.openArchive()) {
            // System.out would hide a write error such as a full disk.
            export.writeContent(archive, new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
            return 0;
        } catch (IOException e) {
            throw StandardOutput.createWriteError("cannot write the export: " + e.getMessage());
        }
    }
}
