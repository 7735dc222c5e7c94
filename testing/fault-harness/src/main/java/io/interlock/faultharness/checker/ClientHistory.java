package io.interlock.faultharness.checker;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.NullNode;
import io.interlock.faultharness.grid.Grid;
import io.interlock.faultharness.recording.JsonFiles;
import io.interlock.faultharness.recording.RecordDirectory;
import io.interlock.faultharness.recording.RecordedExchange;
import io.interlock.faultharness.recording.RecordedObservation;
import io.interlock.faultharness.recording.ScadaCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Everything that the clients sent and received, and the decisions that the replicas hold at the end. */
final class ClientHistory {
    /** An exchange whose reply is {@code decision}. */
    record Answer(RecordedExchange exchange, RecordedDecision decision) {}

    private final List<RecordedObservation> observations = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    private final Map<String, Map<String, RecordedDecision>> exports = new TreeMap<>();
    private final Map<String, Long> firstSendTimesNs = new HashMap<>();
    private final Map<RecordedDecision, Long> firstReplyTimesNs = new HashMap<>();
    private final Map<String, ScadaCommand> scadaCommands = new HashMap<>();
    private final List<RecordedDecision> decisions;
    private final List<TimedDecision> timedDecisions;
    private long endNs = Long.MIN_VALUE;

    ClientHistory(RecordDirectory directory, Grid grid) {
        directory.readObservations(observation -> observations.add(
                observation instanceof RecordedExchange exchange ? indexExchange(exchange, grid) : observation));
        Set<RecordedDecision> distinctDecisions = new HashSet<>(firstReplyTimesNs.keySet());
        for (Path file : RecordDirectory.listJsonLinesFiles(directory.getExportDirectory())) {
            Map<String, RecordedDecision> export = new HashMap<>();
            JsonFiles.readLines(file, line -> {
                RecordedDecision decision = RecordedDecision.parseJson(line, grid);
                export.put(decision.id(), decision);
                distinctDecisions.add(decision);
            });
            exports.put(file.getFileName().toString(), export);
        }
        decisions = distinctDecisions.stream()
                .sorted(Comparator.comparingLong(RecordedDecision::version))
                .toList();
        indexScadaCommands();
        timedDecisions = computeTimeBounds();
    }

    /** Returns {@code exchange}, without the bulky reply if that is a decision. */
    private RecordedExchange indexExchange(RecordedExchange exchange, Grid grid) {
        endNs = Math.max(endNs, exchange.receiveNs());
        firstSendTimesNs.merge(exchange.formatRequestKey(), exchange.sendNs(), Math::min);
        if (!exchange.hasSucceeded() || !exchange.reply().has("outcome")) {
            return exchange;
        }
        Answer answer = new Answer(
                exchange.withReply(NullNode.getInstance()), RecordedDecision.parseJson(exchange.reply(), grid));
        answers.add(answer);
        firstReplyTimesNs.merge(answer.decision(), exchange.receiveNs(), Math::min);
        return answer.exchange();
    }

    private void indexScadaCommands() {
        for (ScadaCommand command : listObservations(ScadaCommand.class)) {
            scadaCommands.put(command.formatRequestKey(), command);
            firstSendTimesNs.put(command.formatRequestKey(), command.sendNs());
            endNs = Math.max(endNs, command.receiveNs());
        }
        for (RecordedDecision decision : decisions) {
            findScadaCommand(decision)
                    .filter(ScadaCommand::hasPositiveConfirmation)
                    .ifPresent(command -> firstReplyTimesNs.put(decision, command.receiveNs()));
        }
    }

    Optional<ScadaCommand> findScadaCommand(RecordedDecision decision) {
        return Optional.ofNullable(scadaCommands.get(decision.requestKey()));
    }

    private List<TimedDecision> computeTimeBounds() {
        List<RecordedDecision> requested = decisions.stream()
                .filter(decision -> firstSendTimesNs.containsKey(decision.requestKey()))
                .toList();
        long[] latestTimesNs = new long[requested.size()];
        long latestNs = endNs;
        for (int index = requested.size() - 1; index >= 0; index--) {
            latestNs = Math.min(latestNs, firstReplyTimesNs.getOrDefault(requested.get(index), endNs));
            latestTimesNs[index] = latestNs;
        }
        List<TimedDecision> timed = new ArrayList<>();
        TreeMap<Long, Long> lastSendTimesNs = new TreeMap<>(Map.of(Long.MIN_VALUE, Long.MIN_VALUE));
        for (RecordedDecision decision : requested) {
            long sendNs = requireNonNull(firstSendTimesNs.get(decision.requestKey()));
            long earliestNs = Math.max(
                    sendNs,
                    requireNonNull(lastSendTimesNs.lowerEntry(decision.checkVersion()))
                            .getValue());
            lastSendTimesNs.put(
                    decision.version(),
                    Math.max(sendNs, requireNonNull(lastSendTimesNs.lastEntry()).getValue()));
            timed.add(new TimedDecision(decision, earliestNs, latestTimesNs[timed.size()]));
        }
        return timed;
    }

    <T extends RecordedObservation> List<T> listObservations(Class<T> type) {
        return observations.stream().filter(type::isInstance).map(type::cast).toList();
    }

    List<RecordedExchange> listExchanges(String method, String pathPattern) {
        return listObservations(RecordedExchange.class).stream()
                .filter(exchange -> exchange.matchesRoute(method, pathPattern))
                .toList();
    }

    /** Returns the exchanges of a route, by the id in their path. */
    Map<String, List<RecordedExchange>> groupExchangesById(String method, String pathPattern) {
        return listExchanges(method, pathPattern).stream()
                .collect(Collectors.groupingBy(RecordedExchange::parseResourceId));
    }

    List<Answer> getAnswers() {
        return answers;
    }

    /** Returns the decisions by id of each export file. */
    Map<String, Map<String, RecordedDecision>> getExports() {
        return exports;
    }

    /** Returns every decision in version order, those of other clients included. */
    List<RecordedDecision> getDecisions() {
        return decisions;
    }

    /** Returns the decisions on the recorded requests in version order, whether or not a reply arrived. */
    List<TimedDecision> getTimedDecisions() {
        return timedDecisions;
    }

    long getEndNs() {
        return endNs;
    }
}
