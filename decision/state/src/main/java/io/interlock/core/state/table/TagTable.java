package io.interlock.core.state.table;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.AlarmCode;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.core.kernel.network.Hold;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.log.AlarmChange;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The safety tags and portable earths, indexed by device and by section. */
public final class TagTable {
    private final VersionedTopology grid;
    private final Map<String, Tag> tags = new LinkedHashMap<>();
    private final Int2ObjectOpenHashMap<List<Tag>> tagsByDevice = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectOpenHashMap<List<Tag>> holdsBySection = new Int2ObjectOpenHashMap<>();

    TagTable(VersionedTopology grid) {
        this.grid = grid;
    }

    TagTable copy(VersionedTopology gridCopy) {
        TagTable copy = new TagTable(gridCopy);
        copy.tags.putAll(tags);
        copy.tagsByDevice.putAll(tagsByDevice);
        copy.holdsBySection.putAll(holdsBySection);
        return copy;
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

    public int size() {
        return tags.size();
    }

    public List<Tag> getTags() {
        return List.copyOf(tags.values());
    }

    public @Nullable Tag findTag(String tagId) {
        return tags.get(tagId);
    }

    public List<Tag> getDeviceTags(int device) {
        return tagsByDevice.getOrDefault(device, List.of());
    }

    public List<Tag> getHolds(int section) {
        return holdsBySection.getOrDefault(section, List.of());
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
        int target = findTarget(tag, grid.getCompiledModel());
        tags.compute(tag.id(), (id, previous) -> tag.owners().isEmpty() ? null : tag);
        switch (tag.kind()) {
            case DO_NOT_OPERATE -> {
                updateIndex(tagsByDevice, target, tag);
                grid.getTopology().setTagged(target, tagsByDevice.containsKey(target));
            }
            case HOLD -> {
                int section = grid.getModel().getNodeSection(target);
                updateIndex(holdsBySection, section, tag);
                grid.getTopology()
                        .setHolds(
                                section,
                                getHolds(section).stream()
                                        .map(hold -> new Hold(hold.id(), hold.owners(), hold.note()))
                                        .toList());
            }
            case PORTABLE_EARTH -> {
                if (tag.owners().isEmpty()) {
                    grid.getTopology().removePortableEarth(target, tag.id());
                } else {
                    grid.getTopology().addPortableEarth(target, tag.id());
                }
            }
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

    private static void updateIndex(Int2ObjectOpenHashMap<List<Tag>> index, int key, Tag tag) {
        List<Tag> indexed = Stream.concat(
                        index.getOrDefault(key, List.of()).stream()
                                .filter(other -> !other.id().equals(tag.id())),
                        Stream.of(tag))
                .filter(other -> !other.owners().isEmpty())
                .sorted(Comparator.comparing(Tag::id))
                .toList();
        if (indexed.isEmpty()) {
            index.remove(key);
        } else {
            index.put(key, indexed);
        }
    }
}
