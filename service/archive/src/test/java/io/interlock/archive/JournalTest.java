package io.interlock.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.archive.audit.ArchiveAuditor;
import io.interlock.archive.audit.AuditReport;
import io.interlock.archive.store.MemoryStore;
import io.interlock.core.InvalidInputException;
import io.interlock.core.analysis.GridScanner;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.Event;
import io.interlock.core.api.Movement;
import io.interlock.core.api.OrderStep;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.SwitchingOrder;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.api.telemetry.PointValue;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.decider.TestInterlock;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.http.JournalPage;
import io.interlock.protocol.http.JournalRecord;
import io.interlock.protocol.http.JournalRecord.Kind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Station A has the breaker A.Q0 with the load D and the unconnected sensor A.VT, and station B the breaker B.Q0. */
class JournalTest {
    private static final ModelDefinition DEFINITION =
            createNetwork().selectStation("A").addSensor("A.VT", "A.3").buildDefinition();
    private static final GridModel MODEL = GridModel.compile(DEFINITION);
    private static final String NOTE = "=HYPERLINK(\"x\"), Müller\nsecond line";

    private final TestInterlock interlock = new TestInterlock(DEFINITION);

    @Test
    void recordsTheRemovalOfATagOwnerByAdministrators() {
        Tag tag = (Tag) interlock.submitRequest(
                "bob", new Request.AddTag(null, TagKind.DO_NOT_OPERATE, "A.Q0", null, null, NOTE));
        interlock.submitRequest("alice", new Request.JoinTag(null, tag.id()));

        List.of("bob", "alice")
                .forEach(owner -> interlock.applyChange(new AdminAction.RemoveTagOwner(tag.id(), owner)));

        assertThat(readPages(ArchivedRun.createArchive(listEntries()), JournalQuery.ALL))
                .filteredOn(record -> record.kind() == Kind.TAG)
                .extracting(JournalRecord::event)
                .containsExactly("ADDED", "JOINED", "OWNER_REMOVED", "REMOVED");
    }

    @Test
    void recordsTheMarksOfASource() {
        String source = MODEL.getSources().getId(0);
        interlock.submitRequest("alice", new Request.MarkSource(null, source, true, "turbine fault"));
        interlock.submitRequest("bob", new Request.MarkSource(null, source, false, "repaired"));

        assertThat(readPages(ArchivedRun.createArchive(listEntries()), JournalQuery.ALL))
                .filteredOn(record -> record.devices().contains(source))
                .extracting(record -> record.event() + " " + record.user() + ": " + record.text())
                .containsExactly(
                        "WITHDRAWN alice: Source " + source
                                + " is marked as unavailable to supply plans. Justification: turbine fault",
                        "RELEASED bob: Source " + source
                                + " is no longer marked as unavailable to supply plans. Justification: repaired");
    }

    @Test
    void recordsAnIncidentInOrderWithItsUsersAndJustifications() {
        runIncident();

        List<JournalRecord> records = readPages(ArchivedRun.createArchive(listEntries()), JournalQuery.ALL);

        assertThat(records)
                .map(record -> record.kind() + " " + record.event() + " " + record.user())
                .containsExactly(
                        "MOVEMENT OPENED null",
                        "ALARM RAISED null",
                        "ALARM ACKNOWLEDGED bob",
                        "RELEASE RELEASED alice",
                        "RELEASE WITHDRAWN bob",
                        "TAG ADDED bob",
                        "DECISION REFUSED alice",
                        "TAG REMOVED bob",
                        "ORDER CREATED carol",
                        "ORDER CANCELLED carol",
                        "ADMINISTRATION PROPOSED admin1",
                        "ADMINISTRATION APPLIED admin2",
                        "RELEASE RELEASED alice",
                        "DECISION DISPATCHED alice",
                        "PERMIT COMPLETED alice",
                        "MOVEMENT CLOSED alice",
                        "DECISION DISPATCHED alice",
                        "PERMIT COMPLETED alice",
                        "MOVEMENT OPENED alice",
                        "MOVEMENT CLOSED null");
        assertThat(records.getFirst().text()).contains("breaker A.Q0", "load D) opened without a command");
        assertThat(records.get(3).text())
                .isEqualTo("Released for closing: breaker A.Q0 at A (source G and load D). Justification: patrolled");
        assertThat(records.get(4))
                .extracting(JournalRecord::text, JournalRecord::stations)
                .containsExactly(
                        "No longer released for closing: breaker A.Q0 at A (source G and load D). Justification: conductor down",
                        List.of("A"));
    }

    @Test
    void findsTheAlarmsOfALoadAndOfAHeldSectionByTheirEquipment() {
        GridScanner scanner = new GridScanner();
        Runnable scan = () -> interlock.getDecider().decideReport(scanner.scanGrid(interlock.getState()));
        scan.run();
        interlock.changePoint("A.Q0", PointValue.OPEN);
        scan.run();
        interlock.submitRequest("bob", new Request.AddTag(null, TagKind.HOLD, null, "A.2", null, "crew"));
        interlock.changePoint("A.Q0", PointValue.CLOSED);
        scan.run();
        Archive archive = ArchivedRun.createArchive(listEntries());

        assertThat(searchEquipment(archive, "D"))
                .anyMatch(record ->
                        record.event().equals("RAISED") && record.text().startsWith("LOADS_LOST"));
        assertThat(searchEquipment(archive, "A.2"))
                .anyMatch(record ->
                        record.event().equals("RAISED") && record.text().startsWith("HELD_SECTION_LIVE"));
    }

    @Test
    void namesTheUserWhoCancelsThePrerequisiteOfAnOrder() {
        SwitchingOrder first = createOrder(List.of(), "A.Q0");
        SwitchingOrder second = createOrder(List.of(first.id()), "B.Q0");

        interlock.submitRequest("carol", new Request.OrderRequest.CancelOrder(null, first.id(), null));

        assertThat(listOrderEvents(second)).containsExactly("CREATED carol", "CANCELLED carol");
    }

    @Test
    void recordsTheCompletionOfAnOrderThatIsResumed() {
        SwitchingOrder order = createOrder(List.of(), "A.Q0", "B.Q0");
        interlock.submitRequest("carol", new Request.OrderRequest.StartOrder(null, order.id(), false));
        interlock.changePoint("A.Q0", PointValue.OPEN);
        interlock.changePoint("A.Q0", PointValue.CLOSED);
        interlock.changePoint("A.Q0", PointValue.OPEN);
        interlock.changePoint("B.Q0", PointValue.OPEN);

        interlock.submitRequest("carol", new Request.OrderRequest.ResumeOrder(null, order.id(), "inspected"));

        assertThat(listOrderEvents(order)).endsWith("RESUMED carol", "COMPLETED carol");
    }

    @Test
    void listsTheMovementsBeyondTheRateLimitWithTheirTimes() {
        List<Instant> times = new ArrayList<>();
        for (int index = 0; index < 33; index++) {
            interlock.advanceTime(5);
            interlock.changePoint("B.Q0", index % 2 == 0 ? PointValue.OPEN : PointValue.CLOSED);
            times.add(Instant.ofEpochMilli(
                    interlock.getState().getPointStatus("B.Q0").lastMovement().wallTimeMs()));
        }
        interlock.advanceTime(10_000);
        interlock.changePoint("B.Q0", PointValue.CLOSED);

        assertThat(readPages(ArchivedRun.createArchive(listEntries()), JournalQuery.ALL))
                .filteredOn(record -> record.kind() == Kind.MOVEMENT)
                .last()
                .extracting(JournalRecord::text)
                .asString()
                .endsWith(
                        "closed without a command. Before that, without a command, it opened at %s, closed at %s, opened at %s."
                                .formatted(times.get(30), times.get(31), times.get(32)));
    }

    @Test
    void exportsTheHashThatAnEarlierAuditReported() throws IOException {
        runIncident();
        interlock.submitRequest("alice", new Request.NoOperation(null));
        AuditReport report = ArchiveAuditor.auditArchive(
                ArchivedRun.createArchive(listEntries()),
                new History(new MemoryStore(), Duration.ofDays(1), Long.MAX_VALUE));
        runIncident();

        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new JournalCsv(ZoneOffset.UTC, false)
                .writeRecords(ArchivedRun.createArchive(listEntries()), JournalQuery.ALL, null, output);

        assertThat(output.toString(StandardCharsets.UTF_8).lines())
                .anyMatch(row -> row.contains(",\"" + report.lastVersion() + "\",") && row.contains(report.lastHash()));
    }

    /** The index covers no entry, some or all. The wall clock steps back twice. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 10})
    void findsWhatAFilterOfAllRecordsFindsWhileTheIndexCatchesUp(int catchUpCount) {
        for (int index = 0; index < 16; index++) {
            runIncident();
        }
        List<ArchiveEntry> entries = new ArrayList<>();
        for (ArchiveEntry entry : listEntries()) {
            long timeMs = entry.wallTimeMs() - (entries.size() / 100) * 60_000L;
            entries.add(new ArchiveEntry(entry.networkVersion(), timeMs, entry.receipt(), entry.events(), null));
        }
        assertThat(entries).hasSizeGreaterThan(220);
        Archive archive = createArchiveWithoutIndex(entries);
        for (int index = 0; index < catchUpCount; index++) {
            archive.append(List.of());
        }
        List<JournalRecord> all = entries.stream()
                .flatMap(entry -> new JournalRecords(entry, MODEL).listRecords(resource -> true).stream())
                .map(record -> record.kind() != Kind.ORDER
                        ? record
                        : new JournalRecord(
                                record.networkVersion(),
                                record.wallTimeMs(),
                                record.kind(),
                                record.event(),
                                record.user(),
                                List.of("B"),
                                List.of("B.Q0"),
                                record.id(),
                                record.text()))
                .toList();

        Random random = new Random(catchUpCount);
        int matchCount = 0;
        for (int index = 0; index < 300; index++) {
            JournalQuery query = createRandomQuery(random, all);
            List<JournalRecord> expected = all.stream()
                    .filter(record -> query.matchesRecord(record)
                            && record.networkVersion() >= requireNonNullElse(query.fromVersion(), 0L)
                            && record.networkVersion() <= requireNonNullElse(query.toVersion(), Long.MAX_VALUE))
                    .toList();
            assertThat(readPages(archive, query))
                    .as("%s", query)
                    .isEqualTo(query.isOldestFirst() ? expected : expected.reversed());
            matchCount += expected.isEmpty() ? 0 : 1;
        }
        assertThat(matchCount).isGreaterThan(150);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsEveryRecordOfAnOrderByItsEquipment(boolean filtersByStation) {
        SwitchingOrder order = (SwitchingOrder) interlock.submitRequest(
                "carol",
                new Request.OrderRequest.CreateOrder(
                        null, "Outage", List.of(new OrderStep("B.Q0", Action.OPEN, false, null)), false, List.of()));
        interlock.submitRequest("alice", new Request.OrderRequest.StartOrder(null, order.id(), false));
        interlock.submitRequest("alice", new Request.OrderRequest.CancelOrder(null, order.id(), null));
        JournalQuery query = new JournalQuery(
                Set.of(),
                null,
                null,
                null,
                null,
                null,
                filtersByStation ? "B" : null,
                filtersByStation ? Set.of() : Set.of("B.Q0"),
                null,
                true,
                1,
                null);

        assertThat(readPages(ArchivedRun.createArchive(listEntries()), query))
                .map(JournalRecord::event)
                .containsExactly("CREATED", "STARTED", "CANCELLED");
    }

    @Test
    void indexesTheEntriesThatReplaceRemovedOnes() {
        runIncident();
        List<ArchiveEntry> entries = listEntries();
        Archive archive = ArchivedRun.createArchive(entries);
        ArchiveEntry release = entries.get(2);
        long version = entries.get(5).networkVersion();

        archive.removeEntriesFrom(version);
        archive.append(List.of(new ArchiveEntry(version, 0, release.receipt(), List.of(), null)));

        assertThat(readPages(
                        archive,
                        new JournalQuery(
                                Set.of(Kind.RELEASE, Kind.ORDER),
                                null,
                                null,
                                1L,
                                null,
                                null,
                                null,
                                Set.of("A.Q0"),
                                null,
                                true,
                                1,
                                null)))
                .map(JournalRecord::networkVersion)
                .containsExactly(version);
    }

    @Test
    void exportsCsvThatASpreadsheetReadsAsText() throws IOException {
        ArchiveEntry entry = new ArchiveEntry(
                7,
                Instant.parse("2027-07-01T01:12:03.045Z").toEpochMilli(),
                null,
                List.of(new Event(
                        7,
                        0,
                        new Movement("=1+1", "A", Action.OPEN, Movement.Cause.PERMIT, "@bob", "p-1", 7, 0, 0, 0))),
                null);

        assertThat(exportCsv(List.of(entry), new JournalCsv(ZoneId.of("Europe/Berlin"), true)))
                .startsWith("\uFEFF\"time\";\"milliseconds\";")
                .contains(
                        "\r\n\"2027-07-01 03:12:03\";\"45\";\"UTC+02:00\";\"7\";\"MOVEMENT\";\"OPENED\";\"'@bob\";\"A\";\"'=1+1\";");
        runIncident();
        assertThat(exportCsv(listEntries(), new JournalCsv(ZoneOffset.UTC, false)))
                .contains(",\"DO_NOT_OPERATE on breaker A.Q0 at A, owned by bob. Note: " + NOTE.replace("\"", "\"\"")
                        + "\",");
    }

    private SwitchingOrder createOrder(List<String> prerequisites, String... devices) {
        List<OrderStep> steps = Stream.of(devices)
                .map(device -> new OrderStep(device, Action.OPEN, false, null))
                .toList();
        return (SwitchingOrder) interlock.submitRequest(
                "carol", new Request.OrderRequest.CreateOrder(null, "Outage", steps, false, prerequisites));
    }

    private List<String> listOrderEvents(SwitchingOrder order) {
        return readPages(ArchivedRun.createArchive(listEntries()), JournalQuery.ALL).stream()
                .filter(record -> order.id().equals(record.id()))
                .map(record -> record.event() + " " + record.user())
                .toList();
    }

    private static List<JournalRecord> searchEquipment(Archive archive, String id) {
        return readPages(
                archive,
                new JournalQuery(Set.of(), null, null, null, null, null, null, Set.of(id), null, true, 100, null));
    }

    @Test
    void selectsTripsAndNoCommandedOpening() {
        interlock.executeInField(interlock.requestAndDispatch("B.Q0", Action.OPEN));
        interlock.changePoint("A.Q0", PointValue.OPEN);

        assertThat(readPages(ArchivedRun.createArchive(listEntries()), createQuery("tripped", null, null)))
                .flatExtracting(JournalRecord::devices)
                .containsExactly("A.Q0");
    }

    @Test
    void readsAnEventAsItIsDisplayedAndRejectsAnUnknownOne() {
        interlock.requestAndDispatch("B.Q0", Action.OPEN);
        interlock.advanceTime(5_000);
        Archive archive = ArchivedRun.createArchive(listEntries());

        assertThat(readPages(archive, createQuery(" in doubt", null, null)))
                .map(JournalRecord::event)
                .containsExactly("IN_DOUBT");
        assertThatThrownBy(() -> createQuery("trip", null, null))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("'trip'", "RAISED");
    }

    @ParameterizedTest
    @CsvSource({"false, its time ran out", "true, the elapsed time became unknown"})
    void recordsWhyASuspensionAndAProposalEnded(boolean isRestart, String expectedCause) {
        interlock.applyChange(new AdminAction.SuspendSensor("A.VT", isRestart ? 86_400 : 60));
        interlock.proposeChange(new AdminAction.SetRuleMode(ReasonCode.NETWORK_SPLIT, RuleMode.LOCKED, "B", null));
        if (isRestart) {
            interlock.startTerm(31_000);
        } else {
            interlock.advanceSilently(AdminChange.LIFETIME_MS);
            interlock.connectStations();
        }
        Archive archive = ArchivedRun.createArchive(listEntries());

        assertThat(readPages(archive, createQuery(null, "A.VT", null)).getLast())
                .returns("SUSPENSION_ENDED", JournalRecord::event)
                .extracting(JournalRecord::text)
                .asString()
                .contains(expectedCause);
        assertThat(readPages(archive, createQuery("expired", null, null)))
                .singleElement()
                .extracting(JournalRecord::text)
                .asString()
                .contains(expectedCause);
    }

    @Test
    void recordsASuspensionThatAModelUpdateEnds() {
        interlock.applyChange(new AdminAction.SuspendSensor("A.VT", 3_600));
        interlock.approveChange(interlock.proposeModel(createNetwork().buildDefinition()));

        assertThat(readPages(ArchivedRun.createArchive(listEntries()), createQuery(null, "A.VT", null))
                        .getLast()
                        .text())
                .contains("a model update removed or moved");
    }

    @Test
    void recordsAProposalThatItsAuthorRejectsAsWithdrawn() {
        for (String user : List.of("admin1", "admin2")) {
            AdminChange change = interlock.proposeChange(new AdminAction.SuspendSensor("A.VT", 60));
            interlock.submitRequest(user, new Request.RejectChange(null, change.id()));
        }

        assertThat(readPages(ArchivedRun.createArchive(listEntries()), JournalQuery.ALL))
                .map(JournalRecord::event)
                .containsExactly("PROPOSED", "WITHDRAWN", "PROPOSED", "REJECTED");
    }

    /** An earlier release has written the index without the rows of the points. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void findsTheVerificationOfAStationByItsPoints(boolean hasEarlierIndex) {
        declareSetup();
        interlock.submitRequest("alice", new Request.VerifyStation(null, "A", "site test"));
        MemoryStore store = new MemoryStore();
        Archive archive = new Archive(store);
        archive.append(listEntries());
        if (hasEarlierIndex) {
            byte[] prefix = Keys.JOURNAL.createKey("ADMINISTRATION", "d", "A.Q0");
            store.deleteRange(prefix, Keys.appendNumber(prefix, Long.MAX_VALUE));
        }

        assertThat(readPages(archive, createQuery(null, "A.Q0", null)))
                .map(JournalRecord::event)
                .containsExactly("ATTESTED");
        assertThat(readPages(archive, createQuery(null, "A.VT", null)))
                .as("a point without a row")
                .isEmpty();
    }

    @Test
    void recordsThatASignatureWasVoid() {
        declareSetup();
        interlock.submitRequest("alice", new Request.VerifyPoint(null, "A.Q0", "site test"));
        interlock.applyChange(new AdminAction.UpdateUser(TestInterlock.createUser("alice", Role.VIEWER)));
        assertThat(interlock.getState().getPointStatus("A.Q0").signedBy()).isEmpty();
        interlock.submitRequest("bob", new Request.VerifyPoint(null, "A.Q0", "site test"));

        assertThat(readPages(ArchivedRun.createArchive(listEntries()), createQuery("attested", null, null))
                        .getLast()
                        .text())
                .contains("lost authority: alice");
    }

    @Test
    void recordsADelayedMovementAtItsOwnTime() {
        for (int index = 0; index < 39; index++) {
            interlock.changePoint("B.Q0", index % 2 == 0 ? PointValue.OPEN : PointValue.CLOSED);
            interlock.advanceTime(100);
        }
        Movement last = interlock.getState().getPointStatus("B.Q0").lastMovement();
        interlock.advanceTime(15_000);
        interlock.getDecider().decideReport(new GridScanner().scanGrid(interlock.getState()));
        Archive archive = ArchivedRun.createArchive(listEntries());

        assertThat(readPages(archive, createQuery("opened", "B.Q0", last.wallTimeMs() + 1))
                        .getLast())
                .returns(last.wallTimeMs(), JournalRecord::wallTimeMs)
                .matches(record -> record.networkVersion() > last.networkVersion(), "is in a later entry");
    }

    private void declareSetup() {
        StationSetup setup = new StationSetup("A", false, false, null, new TreeMap<>(Map.of("A.Q0", 1L)));
        interlock.getDecider().decideReport(new EntryContent.Setups("g1", List.of(setup), List.of()));
    }

    private static JournalQuery createQuery(String event, String device, Long toTimeMs) {
        return new JournalQuery(
                Set.of(),
                event,
                null,
                toTimeMs,
                null,
                null,
                null,
                device == null ? Set.of() : Set.of(device),
                null,
                true,
                100,
                null);
    }

    private static TestNetworkBuilder createNetwork() {
        return new TestNetworkBuilder()
                .addSource("G", "A.1")
                .addBreaker("A.Q0", "A.1", "A.2", Position.CLOSED)
                .addLoad("D", "A.2")
                .selectStation("B")
                .addBreaker("B.Q0", "B.1", "B.2", Position.CLOSED);
    }

    private void runIncident() {
        interlock.changePoint("A.Q0", PointValue.OPEN);
        interlock.advanceTime(1_000);
        interlock.submitRequest("bob", new Request.AcknowledgeAlarms(null, null, null, null));
        interlock.submitRequest("alice", new Request.ReleaseSwitches(null, List.of("A.Q0"), false, null, "patrolled"));
        interlock.advanceTime(1_000);
        interlock.submitRequest(
                "bob", new Request.ReleaseSwitches(null, List.of("A.Q0"), true, null, "conductor down"));
        Tag tag = (Tag) interlock.submitRequest(
                "bob", new Request.AddTag(null, TagKind.DO_NOT_OPERATE, "A.Q0", null, null, NOTE));
        interlock.requestAndDispatch("A.Q0", Action.CLOSE);
        interlock.advanceTime(1_000);
        interlock.submitRequest("bob", new Request.RemoveTag(null, tag.id()));
        SwitchingOrder order = (SwitchingOrder) interlock.submitRequest(
                "carol",
                new Request.OrderRequest.CreateOrder(
                        null, "Outage", List.of(new OrderStep("B.Q0", Action.OPEN, false, null)), false, List.of()));
        interlock.submitRequest("carol", new Request.OrderRequest.CancelOrder(null, order.id(), null));
        interlock.applyChange(new AdminAction.SetRuleMode(ReasonCode.NETWORK_SPLIT, RuleMode.LOCKED, "B", null));
        interlock.advanceTime(1_000);
        interlock.submitRequest("alice", new Request.ReleaseSwitches(null, List.of("A.Q0"), false, null, "repaired"));
        interlock.executeInField(interlock.requestAndDispatch("A.Q0", Action.CLOSE));
        interlock.executeInField(interlock.requestAndDispatch("B.Q0", Action.OPEN));
        interlock.changePoint("B.Q0", PointValue.CLOSED);
        interlock.advanceTime(6_000);
    }

    private List<ArchiveEntry> listEntries() {
        InterlockState state = new InterlockState(interlock.getModels());
        return interlock.getEntries().stream()
                .map(entry -> ArchiveEntry.create(entry, state.applyEntry(entry, entry.term())))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns an archive as release 2.0.0 leaves it. */
    private static Archive createArchiveWithoutIndex(List<ArchiveEntry> entries) {
        MemoryStore store = new MemoryStore();
        new Archive(store).append(entries);
        for (Keys keys : List.of(Keys.JOURNAL, Keys.JOURNAL_PROGRESS, Keys.CLOCK_STEP)) {
            store.deleteRange(keys.createKey(), keys.createKey(-1));
        }
        return new Archive(store);
    }

    private static JournalQuery createRandomQuery(Random random, List<JournalRecord> all) {
        Supplier<JournalRecord> anyRecord = () -> all.get(random.nextInt(all.size()));
        return new JournalQuery(
                random.nextBoolean()
                        ? Set.of()
                        : Set.copyOf(
                                List.of(anyRecord.get().kind(), anyRecord.get().kind())),
                random.nextInt(10) == 0 ? anyRecord.get().event() : null,
                pickFilter(random, anyRecord.get().wallTimeMs()),
                pickFilter(random, anyRecord.get().wallTimeMs()),
                pickFilter(random, anyRecord.get().networkVersion()),
                pickFilter(random, anyRecord.get().networkVersion()),
                pickFilter(random, random.nextBoolean() ? "A" : "B"),
                Stream.of(pickFilter(random, "A.Q0"), pickFilter(random, "B.Q0"))
                        .filter(Objects::nonNull)
                        .collect(Collectors.toSet()),
                pickFilter(random, anyRecord.get().user()),
                random.nextBoolean(),
                1 + random.nextInt(40),
                null);
    }

    private static <T> T pickFilter(Random random, T value) {
        return random.nextInt(4) == 0 ? value : null;
    }

    private static List<JournalRecord> readPages(Archive archive, JournalQuery query) {
        JournalPage page = archive.searchJournal(query, MODEL);
        assertThat(page.records()).hasSizeLessThanOrEqualTo(query.limit());
        return page.nextCursor() == null
                ? page.records()
                : Stream.concat(
                                page.records().stream(),
                                readPages(archive, query.withCursor(page.nextCursor())).stream())
                        .toList();
    }

    private static String exportCsv(List<ArchiveEntry> entries, JournalCsv format) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        format.writeRecords(ArchivedRun.createArchive(entries), JournalQuery.ALL, MODEL, output);
        return output.toString(UTF_8);
    }
}
