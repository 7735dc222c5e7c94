package io.interlock.dnp3.outstation;

import io.interlock.dnp3.application.FunctionCode;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import io.interlock.dnp3.application.ObjectCodec;
import io.interlock.dnp3.application.ObjectQualifier;
import io.interlock.dnp3.application.ObjectVariation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs the objects of one response into fragments, in their order. Neighbors of one type share a header. Events must come first. */
public final class ResponsePacker {
    /** The size that every master must accept. */
    public static final int DEFAULT_FRAGMENT_BYTES = 2048;

    private static final int FRAGMENT_HEADER_BYTES = 4;
    private static final int BLOCK_HEADER_BYTES = 3;

    private final int maxObjectBytes;
    private final List<PackedFragment> fragments = new ArrayList<>();
    private final List<ObjectBlock> blocks = new ArrayList<>();
    private List<EncodedObject> blockObjects = new ArrayList<>();
    private @Nullable ObjectVariation blockVariation;
    private ObjectQualifier blockQualifier = ObjectQualifier.ALL_POINTS;
    private @Nullable ObjectBlock commonTime;
    private int byteCount;
    private int eventCount;

    /** The objects of a fragment, and the number of events in it and in all earlier ones. */
    public record PackedFragment(byte[] objects, int totalEventCount, boolean hasEvents) {}

    public ResponsePacker(int maxFragmentBytes) {
        maxObjectBytes = maxFragmentBytes - FRAGMENT_HEADER_BYTES;
    }

    /** Returns true if {@code event} certainly fits into the current fragment. */
    public boolean hasRoom(EventObject event) {
        return byteCount == 0 || byteCount + countBytes(event) <= maxObjectBytes;
    }

    public void addEvent(EventObject event) {
        if (!hasRoom(event)) {
            endFragment();
        }
        ObjectBlock eventTime = event.commonTime();
        if (eventTime != null
                && (commonTime == null || !Arrays.equals(encodeBlock(eventTime), encodeBlock(commonTime)))) {
            addBlock(eventTime);
            commonTime = eventTime;
        }
        addObject(event.variation(), event.qualifier(), event.object());
        eventCount++;
    }

    /** Adds a block unchanged, even if it exceeds the size of a fragment. */
    public void addBlock(ObjectBlock block) {
        int blockBytes = encodeBlock(block).length;
        if (byteCount > 0 && byteCount + blockBytes > maxObjectBytes) {
            endFragment();
        }
        endBlock();
        blocks.add(block);
        byteCount += blockBytes;
    }

    public void addObject(ObjectVariation variation, ObjectQualifier qualifier, EncodedObject object) {
        int objectBytes = qualifier.getPrefixBytes() + object.bytes().length;
        boolean continuesBlock = variation.equals(blockVariation)
                && qualifier.equals(blockQualifier)
                && (qualifier.hasStartAndStop()
                        ? object.index() == blockObjects.getLast().index() + 1
                        : blockObjects.size() + 1 < 1L << (Byte.SIZE * qualifier.getRangeFieldBytes()));
        if (byteCount > 0
                && byteCount + objectBytes + (continuesBlock ? 0 : countHeaderBytes(qualifier)) > maxObjectBytes) {
            endFragment();
            continuesBlock = false;
        }
        if (!continuesBlock) {
            endBlock();
            blockVariation = variation;
            blockQualifier = qualifier;
            byteCount += countHeaderBytes(qualifier);
        }
        blockObjects.add(object);
        byteCount += objectBytes;
    }

    /** Returns at least one fragment. Call it once. */
    public List<PackedFragment> finishFragments() {
        endFragment();
        return fragments;
    }

    private static int countBytes(EventObject event) {
        return countHeaderBytes(event.qualifier())
                + event.qualifier().getPrefixBytes()
                + event.object().bytes().length
                + (event.commonTime() == null ? 0 : encodeBlock(event.commonTime()).length);
    }

    private static int countHeaderBytes(ObjectQualifier qualifier) {
        return BLOCK_HEADER_BYTES + qualifier.getRangeFieldBytes() * (qualifier.hasStartAndStop() ? 2 : 1);
    }

    private static byte[] encodeBlock(ObjectBlock block) {
        return ObjectCodec.encodeBlocks(FunctionCode.RESPONSE, List.of(block));
    }

    private void endBlock() {
        if (blockVariation != null) {
            blocks.add(ObjectBlock.ofObjects(blockVariation, blockQualifier, blockObjects));
            blockObjects = new ArrayList<>();
            blockVariation = null;
        }
    }

    private void endFragment() {
        endBlock();
        boolean hasEvents =
                eventCount > (fragments.isEmpty() ? 0 : fragments.getLast().totalEventCount());
        fragments.add(
                new PackedFragment(ObjectCodec.encodeBlocks(FunctionCode.RESPONSE, blocks), eventCount, hasEvents));
        blocks.clear();
        commonTime = null;
        byteCount = 0;
    }
}
