package io.interlock.core.state.table;

import static io.interlock.core.api.TagKind.DO_NOT_OPERATE;
import static io.interlock.core.api.TagKind.PORTABLE_EARTH;
import static io.interlock.core.kernel.network.Feature.HOLD;
import static java.util.Objects.requireNonNull;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.kernel.network.Hold;
import io.interlock.core.kernel.storage.PagedIntSet;
import io.interlock.core.kernel.storage.PagedListMap;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.AlarmChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.OrderedPMap;
import org.pcollections.PMap;

/** The safety tags and portable earths, indexed by device and by section. */
public final class TagTable {
    /** A tag counts for each of its owners. */
    private static final Quota.Limits LIMITS = new Quota.Limits("tags", 20_000, 16);

    private final VersionedTopology grid;
    private final PagedListMap<Tag> tagsByDevice;
    private final PagedListMap<Tag> holdsBySection;
    private final PagedListMap<Tag> earthsBySection;

    /** The sections with a tag that lacks one of their stations. */
    private final PagedIntSet sectionsToExtend;

    private OrderedPMap<String, Tag> tags = OrderedPMap.empty();
    private PMap<String, Integer> earthCountsByOwner = HashTreePMap.empty();
    private Quota quota = new Quota(LIMITS);

    TagTable(VersionedTopology grid) {
        this.grid = grid;
        tagsByDevice = new PagedListMap<>(grid.getModel().getSwitchCount());
        holdsBySection = new PagedListMap<>(grid.getModel().getSectionCount());
        earthsBySection = new PagedListMap<>(grid.getModel().getSectionCount());
        sectionsToExtend = new PagedIntSet(grid.getModel().getSectionCount());
    }

    private TagTable(TagTable original, VersionedTopology gridCopy) {
        grid = gridCopy;
        tagsByDevice = original.tagsByDevice.copy();
        holdsBySection = original.holdsBySection.copy();
        earthsBySection = original.earthsBySection.copy();
        sectionsToExtend = original.sectionsToExtend.copy();
        tags = original.tags;
        earthCountsByOwner = original.earthCountsByOwner;
        quota = original.quota.copy();
    }

    TagTable copy(VersionedTopology gridCopy) {
        return new TagTable(this, gridCopy);
    }

    /** Gives this table, which is the migration of {@code base}, the tags of {@code current}. Both have the previous model. */
    void migrateChanges(TagTable current, @Nullable TagTable base) {
        tags = current.tags;
        earthCountsByOwner = current.earthCountsByOwner;
        quota = current.quota.copy();
        migrateIndex(current.tagsByDevice, base == null ? null : base.tagsByDevice);
        migrateIndex(current.holdsBySection, base == null ? null : base.holdsBySection);
        migrateIndex(current.earthsBySection, base == null ? null : base.earthsBySection);
    }

    private void migrateIndex(PagedListMap<Tag> current, @Nullable PagedListMap<Tag> base) {
        current.forEachDifference(base, key -> {
            if (base != null) {
                base.get(key).forEach(tag -> indexTag(tag, false));
            }
            current.get(key).forEach(tag -> indexTag(tag, true));
        });
    }

    /** Adds to each tag the stations that model updates have added to its section. The first one, which has its alarm, stays. */
    public void extendTags(Transaction transaction) {
        List<Tag> extended = new ArrayList<>();
        sectionsToExtend.listElements().forEach(section -> {
            List<String> stations = listStations(section);
            streamSectionTags(section)
                    .filter(tag -> !tag.stations().containsAll(stations))
                    .forEach(tag -> extended.add(tag.withAddedStations(stations)));
        });
        extended.sort(Comparator.comparing(Tag::id));
        extended.forEach(tag -> applyTag(tag, transaction));
    }

    /** Returns the tags that {@code migration} could move, ordered by id. */
    public List<Tag> listTagsNearChanges(ModelMigration migration) {
        return Stream.concat(
                        migration
                                .getChangedPoints()
                                .intStream()
                                .mapToObj(tagsByDevice::get)
                                .flatMap(List::stream),
                        migration.streamAffectedSections().boxed().flatMap(this::streamSectionTags))
                .sorted(Comparator.comparing(Tag::id))
                .toList();
    }

    /** Returns the switch or node that {@code tag} is on in {@code model}, or {@link IdIndex#ABSENT}. */
    public static int findTarget(Tag tag, CompiledModel model) {
        if (tag.device() != null) {
            int point = model.getGrid().getPoints().findIndex(tag.device());
            return point != IdIndex.ABSENT && model.getGrid().isSwitch(point) ? point : IdIndex.ABSENT;
        }
        return tag.line() != null
                ? model.findLineNode(tag.line())
                : model.getGrid().getNodes().findIndex(requireNonNull(tag.node()));
    }

    public void requireCapacity(String user) {
        quota.requireCapacity(user);
    }

    public int getPortableEarthCount(String owner) {
        return earthCountsByOwner.getOrDefault(owner, 0);
    }

    /** Returns the tags of {@code kind} on the switch {@code target}, or on the section of the node {@code target}. */
    public List<Tag> getTargetTags(TagKind kind, int target) {
        return switch (kind) {
            case DO_NOT_OPERATE -> getDeviceTags(target);
            case HOLD -> getHolds(grid.getModel().getNodeSection(target));
            case PORTABLE_EARTH -> earthsBySection.get(grid.getModel().getNodeSection(target));
        };
    }

    public List<Tag> getTags() {
        return List.copyOf(tags.values());
    }

    public @Nullable Tag findTag(String tagId) {
        return tags.get(tagId);
    }

    public List<Tag> getDeviceTags(int device) {
        return tagsByDevice.get(device);
    }

    public List<Tag> getHolds(int section) {
        return holdsBySection.get(section);
    }

    /** Adds or updates {@code tag}, or removes it if it has no owner. A change of owners keeps section versions. */
    public void applyTag(Tag tag, Transaction transaction) {
        if (tag.owners().isEmpty() || !tags.containsKey(tag.id())) {
            int target = findTarget(tag, grid.getCompiledModel());
            if (tag.kind() == TagKind.DO_NOT_OPERATE) {
                grid.markPointChanged(target, transaction);
            } else {
                grid.markNodeChanged(target, transaction);
            }
            if (tag.warning() != null) {
                transaction.changeAlarm(createAlarmChange(tag));
            }
        }
        storeTag(tag);
        transaction.emitEvent(tag);
    }

    void storeTag(Tag tag) {
        updateUsage(tags.get(tag.id()), tag);
        tags = tag.owners().isEmpty() ? tags.minus(tag.id()) : tags.plus(tag.id(), tag);
        indexTag(tag, !tag.owners().isEmpty());
    }

    private Stream<Tag> streamSectionTags(int section) {
        return Stream.concat(holdsBySection.get(section).stream(), earthsBySection.get(section).stream());
    }

    private List<String> listStations(int section) {
        GridModel model = grid.getModel();
        return model.getSectionNodes(section)
                .intStream()
                .mapToObj(node -> model.getNode(node).station())
                .toList();
    }

    private void indexTag(Tag tag, boolean isPresent) {
        int target = findTarget(tag, grid.getCompiledModel());
        switch (tag.kind()) {
            case DO_NOT_OPERATE -> {
                updateIndex(tagsByDevice, target, tag, isPresent);
                grid.getTopology().setTagged(target, tagsByDevice.containsKey(target));
            }
            case HOLD -> {
                int section = grid.getModel().getNodeSection(target);
                updateIndex(holdsBySection, section, tag, isPresent);
                grid.getTopology()
                        .setHolds(
                                section,
                                getHolds(section).stream()
                                        .map(hold -> new Hold(hold.id(), hold.owners(), hold.note()))
                                        .toList());
            }
            case PORTABLE_EARTH -> {
                updateIndex(earthsBySection, grid.getModel().getNodeSection(target), tag, isPresent);
                if (!isPresent) {
                    grid.getTopology().removePortableEarth(target, tag.id());
                } else {
                    grid.getTopology().addPortableEarth(target, tag.id());
                }
            }
        }
        if (tag.kind() != TagKind.DO_NOT_OPERATE) {
            int section = grid.getModel().getNodeSection(target);
            List<String> stations = listStations(section);
            sectionsToExtend.set(
                    section,
                    streamSectionTags(section)
                            .anyMatch(other -> !other.stations().containsAll(stations)));
        }
    }

    private void updateUsage(@Nullable Tag previous, Tag tag) {
        int earthCount = tag.kind() == TagKind.PORTABLE_EARTH ? 1 : 0;
        if (previous != null) {
            long previousBytes = RecordSizes.estimateBytes(previous);
            for (String owner : previous.owners()) {
                quota.removeElement(owner, previousBytes);
                earthCountsByOwner = earthCountsByOwner.plus(owner, getPortableEarthCount(owner) - earthCount);
            }
        }
        long bytes = RecordSizes.estimateBytes(tag);
        for (String owner : tag.owners()) {
            quota.addElement(owner, bytes);
            earthCountsByOwner = earthCountsByOwner.plus(owner, getPortableEarthCount(owner) + earthCount);
        }
    }

    /** The alarm of an unsafe portable earth lasts as long as its record. */
    private static AlarmChange createAlarmChange(Tag earth) {
        String message = "Portable earth " + earth.id() + " is applied where earthing was refused. " + earth.warning();
        return new AlarmChange(
                AlarmCode.PORTABLE_EARTH_UNSAFE,
                earth.stations().getFirst(),
                List.of(),
                List.of(earth.id()),
                earth.owners().isEmpty() ? null : message);
    }

    private static void updateIndex(PagedListMap<Tag> index, int key, Tag tag, boolean isPresent) {
        List<Tag> indexed = Stream.concat(
                        index.get(key).stream().filter(other -> !other.id().equals(tag.id())),
                        isPresent ? Stream.of(tag) : Stream.<Tag>empty())
                .sorted(Comparator.comparing(Tag::id))
                .toList();
        index.put(key, indexed);
    }
}
