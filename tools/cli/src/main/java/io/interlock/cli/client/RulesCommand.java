package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows and changes rule modes. */
@AutoService(Subcommand.class)
@Command(name = "rules", description = "List the rule modes, or propose to change one.")
public final class RulesCommand extends ClientCommand {
    private static final String ROW_FORMAT = "%-24s %-13s %s";

    @Override
    public Integer call() {
        return printReply(session -> session.getAdministration().getRuleModes(), RulesCommand::formatModes);
    }

    @Command(name = "set", description = "Propose a mode for the grid, a station or a device.")
    int setMode(
            @Parameters(paramLabel = "RULE") ReasonCode rule,
            @Parameters(
                            paramLabel = "MODE",
                            arity = "0..1",
                            description = "${COMPLETION-CANDIDATES}. Omit it to remove the setting.")
                    @Nullable
                    RuleMode mode,
            @Option(names = "--station", paramLabel = "ID", description = "Only for this station.") @Nullable
                    String station,
            @Option(names = "--device", paramLabel = "ID", description = "Only for this switch.") @Nullable
                    String device,
            @Mixin Justification justification) {
        return proposeChange(new AdminAction.SetRuleMode(rule, mode, station, device), justification.text);
    }

    private static Stream<String> formatModes(RuleModes modes) {
        Stream<String> grid = ReasonCode.RULES.stream()
                .map(rule ->
                        ROW_FORMAT.formatted(rule, modes.modes().getOrDefault(rule, rule.getDefaultMode()), "grid"));
        return Stream.concat(
                grid,
                Stream.concat(formatScopes("station", modes.stations()), formatScopes("device", modes.devices())));
    }

    private static Stream<String> formatScopes(String scopeType, Map<String, Map<ReasonCode, RuleMode>> scopes) {
        return scopes.entrySet().stream()
                .flatMap(scope -> scope.getValue().entrySet().stream()
                        .map(setting -> ROW_FORMAT.formatted(
                                setting.getKey(), setting.getValue(), scopeType + " " + scope.getKey())));
    }
}
