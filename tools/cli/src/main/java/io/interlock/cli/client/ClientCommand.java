package io.interlock.cli.client;

import io.interlock.cli.StandardOutput;
import io.interlock.cli.Subcommand;
import io.interlock.client.ApiException;
import io.interlock.client.InterlockClient;
import io.interlock.client.Session;
import io.interlock.core.ControlCharacters;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Tokens;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.protocol.codec.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The base of the client commands: connection, text or JSON output, and exit codes. */
@Command(
        scope = ScopeType.INHERIT,
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            " 0:success",
            " 1:refused, unsafe, not completed or not ready",
            " 2:invalid input",
            " 3:not authenticated or not authorized",
            "75:overloaded or unavailable; the outcome is unknown"
        })
abstract class ClientCommand implements Subcommand {
    static final int EXIT_NEGATIVE_RESULT = 1;
    static final int EXIT_UNAVAILABLE = 75;
    private static final int EXIT_NOT_AUTHORIZED = 3;

    @Mixin
    ConnectionOptions connection;

    @Spec
    private CommandSpec spec;

    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print JSON instead of text.")
    private boolean json;

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            scope = ScopeType.INHERIT,
            description = "The idempotency key of a logged request. Default: a new one.")
    private String requestId = UUID.randomUUID().toString();

    final ElementNames names = new ElementNames();

    private int requestCount;
    private @Nullable String recoveryHint;
    private @Nullable String secret;

    @Override
    public Integer call() {
        throw new ParameterException(spec.commandLine(), "Missing required subcommand");
    }

    /** Returns the key of the command's next logged request. A repetition with the same option yields the same keys. */
    final String createRequestId() {
        recoveryHint = "To learn the outcome without a second effect, repeat with --request-id " + requestId;
        return ++requestCount == 1 ? requestId : requestId + "-" + requestCount;
    }

    /** Returns the key of the request {@code name}, for a command whose repetition may skip some of its requests. */
    final String formatRequestId(String name) {
        return requestId + "-" + name;
    }

    /** Replaces what the user is told to do if the outcome is unknown. */
    final void setRecoveryHint(String hint) {
        recoveryHint = hint;
    }

    /** Returns a new token or share, which is also printed if the outcome is unknown. */
    final String generateSecret() {
        secret = Tokens.generateSecret(new SecureRandom());
        return secret;
    }

    /** Returns the exit code of {@code action}, or that of the API error that ended it. */
    final int runWithSession(ToIntFunction<Session> action) {
        try (InterlockClient client = InterlockClient.connect(connection.getSettings())) {
            return names.runAction(
                    client.openSession(connection.getToken()).withRequestIds(this::createRequestId), action);
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof ApiException error)) {
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            }
            printDiagnostic("error: " + error.getMessage());
            if (error.isRetryable() || error.getStatus() >= 500) {
                if (recoveryHint != null) {
                    printDiagnostic(recoveryHint);
                }
                if (secret != null) {
                    printDiagnostic(
                            "A repetition gets status 409 if an earlier attempt took effect. Any token or share that this attempt registered is  "
                                    + secret);
                }
                return EXIT_UNAVAILABLE;
            }
            return error.getStatus() == 401 || error.getStatus() == 403 ? EXIT_NOT_AUTHORIZED : ExitCode.USAGE;
        }
    }

    final <T> int printReply(Function<Session, CompletableFuture<T>> request, Function<T, Stream<String>> formatter) {
        return runWithSession(session -> printResult(request.apply(session).join(), formatter, true));
    }

    final <T> int printTable(Function<Session, CompletableFuture<List<T>>> request, Table<T> table) {
        return printReply(request, table::formatRows);
    }

    final <T> int printRow(Function<Session, CompletableFuture<T>> request, Table<T> table) {
        return printReply(request, row -> table.formatRows(List.of(row)));
    }

    final int proposeChange(AdminAction action, String justification) {
        return printReply(
                session -> session.getAdministration().proposeChange(action, justification), TextFormats::formatChange);
    }

    /** Prints {@code value}, and returns the exit code for a positive or negative result. */
    final <T> int printResult(T value, Function<T, Stream<String>> formatter, boolean isPositive) {
        PrintWriter output = spec.commandLine().getOut();
        if (json) {
            output.println(Json.format(value));
        } else {
            formatter.apply(value).map(ControlCharacters::replaceWithSpaces).forEach(output::println);
        }
        // Both layers swallow errors.
        if (output.checkError() || System.out.checkError()) {
            throw StandardOutput.createWriteError("cannot write the result to standard output");
        }
        return isPositive ? ExitCode.OK : EXIT_NEGATIVE_RESULT;
    }

    /** Prints the user's next step, unless the output is JSON. */
    final void printHint(String line) {
        if (!json) {
            printDiagnostic(line);
        }
    }

    final void printDiagnostic(String line) {
        spec.commandLine().getErr().println(ControlCharacters.replaceWithSpaces(line));
    }

    /**
     * Downloads to a private temporary file, which replaces {@code file}, or the target of that symbolic link, only when it
     * is complete and durable. A FIFO or device is written directly.
     */
    final int downloadFile(Path file, BiFunction<Session, OutputStream, CompletableFuture<Void>> download) {
        return runWithSession(session -> {
            try {
                if (Files.exists(file) && !Files.isRegularFile(file)) {
                    try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.WRITE)) {
                        download.apply(session, output).join();
                    }
                    return ExitCode.OK;
                }
                Path target = Files.isSymbolicLink(file) ? file.toRealPath() : file;
                Path directory = target.toAbsolutePath().resolveSibling("");
                Path partialFile = Files.createTempFile(directory, "interlock", ".partial");
                try (OutputStream output = Files.newOutputStream(partialFile)) {
                    download.apply(session, output).join();
                    FileAccess.syncPath(partialFile);
                    Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
                    FileAccess.syncPath(directory);
                } finally {
                    Files.deleteIfExists(partialFile);
                }
                printDiagnostic("Wrote " + Files.size(target) + " bytes to " + file);
                return ExitCode.OK;
            } catch (IOException e) {
                throw new InvalidInputException("cannot write " + file + ": " + e, e);
            }
        });
    }
}
