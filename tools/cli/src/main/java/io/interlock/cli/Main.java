package io.interlock.cli;

import io.interlock.cli.logging.LogQueue;
import io.interlock.core.InvalidInputException;
import io.interlock.deployment.ChildProcess;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of the {@code interlock} command. */
@Command(
        name = "interlock",
        description = "Network-wide switching interlock.",
        versionProvider = Main.VersionProvider.class,
        mixinStandardHelpOptions = true,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final int EXIT_INTERNAL_ERROR = 70;

    private Main() {}

    /** Reads the version from the manifest of the jar. */
    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"interlock " + Main.class.getPackage().getImplementationVersion()};
        }
    }

    public static void main(String[] arguments) {
        // After an unexpected exception the state of a service is undefined, so it must not answer again.
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            try {
                LoggerFactory.getLogger(Main.class)
                        .error("Stopping after an exception on thread {}", thread.getName(), error);
                LogQueue.flush();
            } finally {
                Runtime.getRuntime().halt(EXIT_INTERNAL_ERROR);
            }
        });
        Runtime.getRuntime().addShutdownHook(new Thread(LogQueue::flush, "log-flush"));
        ChildProcess.exitWithParent();
        System.exit(executeCommand(arguments.length == 0 ? new String[] {"--help"} : arguments));
    }

    /** A service starts without picocli, whose classes no start-up cache can hold. That shortens an outage by 0.3 s. */
    private static int executeCommand(String[] arguments) {
        if (Stream.of(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
            System.err.println("error: an argument is not valid text in the locale's encoding; set LC_ALL to match it");
            return CommandLine.ExitCode.USAGE;
        }
        if (arguments.length != 3
                || !List.of("replica", "gateway").contains(arguments[0])
                || !arguments[1].equals("--config")) {
            return createCommandLine(arguments).execute(arguments);
        }
        try {
            Path file = Path.of(arguments[2]);
            return arguments[0].equals("replica") ? ServiceRunner.runReplica(file) : ServiceRunner.runGateway(file);
        } catch (RuntimeException error) {
            return reportError(error, createCommandLine(arguments));
        }
    }

    /** Builds only the subcommand that {@code arguments} names, if any, because each one adds start-up time. */
    public static CommandLine createCommandLine(String... arguments) {
        List<ServiceLoader.Provider<Subcommand>> all = ServiceLoader.load(Subcommand.class).stream()
                .sorted(Comparator.comparing(Main::getCommandName))
                .toList();
        List<ServiceLoader.Provider<Subcommand>> named = all.stream()
                .filter(provider ->
                        arguments.length > 0 && getCommandName(provider).equals(arguments[0]))
                .toList();
        CommandLine commandLine = new CommandLine(new Main());
        (named.isEmpty() ? all : named).forEach(provider -> commandLine.addSubcommand(provider.get()));
        return commandLine
                .addSubcommand(new AutoComplete.GenerateCompletion())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((error, ignored) -> reportUsageError(error))
                .setExecutionExceptionHandler((error, command, parseResult) -> reportError(error, command));
    }

    private static String getCommandName(ServiceLoader.Provider<Subcommand> provider) {
        return provider.type().getAnnotation(Command.class).name();
    }

    /** Omits the full usage text, which would scroll the error out of view. */
    private static int reportUsageError(ParameterException error) {
        CommandLine command = error.getCommandLine();
        command.getErr().println("error: " + error.getMessage());
        UnmatchedArgumentException.printSuggestions(error, command.getErr());
        command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportError(Exception error, CommandLine command) {
        LogQueue.flush();
        if (error instanceof StandardOutput.ClosedPipeException) {
            return StandardOutput.EXIT_CLOSED_PIPE;
        }
        if (error instanceof InvalidInputException || error instanceof UncheckedIOException) {
            command.getErr().println("error: " + error.getMessage());
            return CommandLine.ExitCode.USAGE;
        }
        error.printStackTrace(command.getErr());
        return EXIT_INTERNAL_ERROR;
    }
}
