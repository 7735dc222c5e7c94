package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.Session;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.protocol.http.ElementIds;
import io.interlock.protocol.http.SearchHit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Previews a command. */
@AutoService(Subcommand.class)
@Command(name = "check", description = "Check a command and show its effect, without reserving or logging anything.")
public final class CheckCommand extends ClientCommand {
    private static final int MAX_PRINTED_CHANGES = 20;

    @Mixin
    private DeviceAction command;

    @Override
    public Integer call() {
        return runWithSession(session -> {
            command.device = names.getId(SearchHit.Kind.SWITCH, command.device);
            WhatIfResult result = session.previewCommand(createRequest(command)).join();
            int exitCode = printResult(
                    result,
                    value -> formatResult(session, "Would be", command, value),
                    result.outcome() != Outcome.REFUSED);
            if (result.outcome() == Outcome.REFUSED) {
                printHint(PlanTexts.formatRemedyHint(command.action, command.device));
            }
            return exitCode;
        });
    }

    static WhatIfRequest createRequest(DeviceAction command) {
        return new WhatIfRequest(command.device, command.action, command.synchronize, command.overrideId, false);
    }

    static Stream<String> formatResult(Session session, String prefix, DeviceAction command, WhatIfResult result) {
        String headline = "%s %s: %s %s (version %d)"
                .formatted(prefix, result.outcome(), command.action, command.device, result.networkVersion());
        return formatPreview(session, headline, result);
    }

    static Stream<String> formatPreview(Session session, String headline, WhatIfResult result) {
        List<String> effects = new ArrayList<>();
        result.colorChanges().stream()
                .limit(MAX_PRINTED_CHANGES)
                .forEach(change -> effects.add("  %s: %s -> %s"
                        .formatted(
                                change.name(),
                                TextFormats.formatColor(change.before()),
                                TextFormats.formatColor(change.after()))));
        if (result.colorChanges().size() > MAX_PRINTED_CHANGES) {
            effects.add("  and %d more sections"
                    .formatted(result.colorChanges().size() + result.omittedColorChangeCount() - MAX_PRINTED_CHANGES));
        }
        if (!result.loadsLost().isEmpty()) {
            effects.add("  Loads lost: " + String.join(", ", nameLoads(session, result.loadsLost())));
        }
        TextFormats.formatRisks(result.risks()).forEach(effects::add);
        return Stream.concat(TextFormats.formatVerdict(headline, result.reasons(), result.notes()), effects.stream());
    }

    /** Returns {@code ids} if a name is unavailable, as from a replica of 2.0.0 or for an earlier model. */
    private static List<String> nameLoads(Session session, List<String> ids) {
        List<SearchHit> loads = session.nameElements(new ElementIds(SearchHit.Kind.LOAD, ids))
                .exceptionally(error -> List.of())
                .join();
        return loads.size() == ids.size() ? loads.stream().map(SearchHit::name).toList() : ids;
    }
}
