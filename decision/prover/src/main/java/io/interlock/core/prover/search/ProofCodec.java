package io.interlock.core.prover.search;

import io.interlock.core.api.ReasonCode;
import io.interlock.core.kernel.logic.Atom;
import io.interlock.core.kernel.logic.Domain;
import io.interlock.core.kernel.logic.Frame;
import io.interlock.core.kernel.logic.Mode;
import io.interlock.core.kernel.logic.Step;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.logic.View;
import io.interlock.core.kernel.network.Feature;
import io.interlock.core.model.Adjacency;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of the proofs of one command, as variable-length integers. Nothing here is trusted: the kernel checks
 * whatever is decoded. A change to the order of views, modes or adjacency edges, or to a rule's formula, needs a new
 * evaluator version.
 */
@SuppressWarnings("EnumOrdinal") // A test pins the encoding.
public final class ProofCodec {
    private static final int FORMAT = 1;
    private static final int MAX_BYTES_PER_INT = 5;
    private static final int CONTRADICTION = 0;
    private static final int PATH = 1;
    private static final int CUT_FROM_START = 2;
    private static final int CUT_FROM_TARGET = 3;
    private static final int ENUMERATION = 4;
    private static final int DISJUNCTION_SPLIT = 5;
    private static final int POINT_SPLIT = 6;
    private static final int BLOCKED_PATH = 7;
    private static final int UNKNOWN_VALUES = 8;
    private static final int ATOM_SPLIT = 9;
    private static final int INSTANCES = 10;
    private static final int COMPONENT = 11;

    private ProofCodec() {}

    /** Nodes and points are stored relative to those of {@code movement}, so that most take one byte. */
    public static byte[] encodeProofs(GridModel model, SwitchMovement movement, Map<ReasonCode, List<Step>> proofs) {
        Encoder encoder = new Encoder(new IntArrayList(128), model.getAdjacency(), movement);
        encoder.writeInt(FORMAT);
        proofs.forEach((rule, steps) -> {
            encoder.writeInt(rule.ordinal());
            encoder.writeInt(steps.size());
            steps.forEach(encoder::writeStep);
        });
        return encodeInts(encoder.output());
    }

    /** Zigzag coding, with seven bits in each byte. */
    private static byte[] encodeInts(IntArrayList values) {
        byte[] bytes = new byte[MAX_BYTES_PER_INT * values.size()];
        int length = 0;
        for (int index = 0; index < values.size(); index++) {
            int bits = (values.getInt(index) << 1) ^ (values.getInt(index) >> 31);
            for (; (bits & ~0x7f) != 0; bits >>>= 7) {
                bytes[length++] = (byte) (bits | 0x80);
            }
            bytes[length++] = (byte) bits;
        }
        return Arrays.copyOf(bytes, length);
    }

    /** Returns no proof at all if {@code bytes} are malformed. */
    public static Map<ReasonCode, List<Step>> decodeProofs(GridModel model, SwitchMovement movement, byte[] bytes) {
        Decoder decoder = new Decoder(ByteBuffer.wrap(bytes), model.getAdjacency(), movement);
        Map<ReasonCode, List<Step>> proofs = new EnumMap<>(ReasonCode.class);
        try {
            boolean isKnownFormat = decoder.readInt() == FORMAT;
            while (isKnownFormat && decoder.input().hasRemaining()) {
                List<Step> steps = new ArrayList<>();
                proofs.put(ReasonCode.values()[decoder.readInt()], steps);
                for (int count = decoder.readInt(); count > 0; count--) {
                    steps.add(decoder.readStep());
                }
            }
            return proofs;
        } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException e) {
            return Map.of();
        }
    }

    private record Encoder(IntArrayList output, Adjacency adjacency, SwitchMovement origin) {
        void writeStep(Step step) {
            switch (step) {
                case Step.Contradiction() -> writeInt(CONTRADICTION);
                case Step.Path(Atom atom, IntList edges) -> {
                    writeAtom(PATH, atom);
                    writeInt(edges.size());
                    int node = atom.start();
                    for (int index = 0; index < edges.size(); index++) {
                        int edge = edges.getInt(index);
                        writeInt(edge - adjacency.getFirstEdge(node));
                        node = adjacency.getTarget(edge);
                    }
                }
                case Step.Cut(Atom atom, boolean isFromTarget) ->
                    writeAtom(isFromTarget ? CUT_FROM_TARGET : CUT_FROM_START, atom);
                case Step.Enumeration(Domain domain, boolean isGridWide) -> {
                    writeDomain(ENUMERATION, domain);
                    writeInt(isGridWide ? 1 : 0);
                }
                case Step.Instances(Domain domain, IntList nodes) -> {
                    writeDomain(INSTANCES, domain);
                    writeInt(nodes.size());
                    nodes.forEach(this::writeInt);
                }
                case Step.DisjunctionSplit(IntList indices) -> writeList(DISJUNCTION_SPLIT, indices);
                case Step.UnknownValues(IntSet activePoints) -> writeList(UNKNOWN_VALUES, activePoints);
                case Step.BlockedPath(Step.Cut cut) -> {
                    writeAtom(BLOCKED_PATH, cut.atom());
                    writeInt(cut.isFromTarget() ? 1 : 0);
                }
                case Step.PointSplit(int point) -> {
                    writeInt(POINT_SPLIT);
                    writeInt(point - origin.device());
                }
                case Step.Component component -> writeAtom(COMPONENT, component.atom());
                case Step.AtomSplit(Atom atom) -> writeAtom(ATOM_SPLIT, atom);
                case Step.PermitPositions unused ->
                    throw new IllegalArgumentException("a proof that a rule holds cannot select permit positions");
            }
        }

        void writeList(int stepType, IntCollection values) {
            writeInt(stepType);
            writeInt(values.size());
            values.iterator().forEachRemaining(this::writeInt);
        }

        void writeDomain(int stepType, Domain domain) {
            writeFrame(stepType, domain.frame());
            writeInt(domain.start() - origin.node1());
            writeInt(domain.feature());
            writeInt(domain.barrierFeatures());
        }

        void writeAtom(int stepType, Atom atom) {
            writeFrame(stepType, atom.frame());
            writeInt(atom.start() - origin.node1());
            writeInt(atom.features());
            if (atom.isConnection()) {
                writeInt(atom.target() - origin.node1());
            } else if (atom.ignoredNodes() == null) {
                writeInt(-1);
            } else {
                writeInt(atom.ignoredNodes().size());
                atom.ignoredNodes().forEach(node -> writeInt(node - origin.node1()));
            }
        }

        void writeFrame(int stepType, Frame frame) {
            writeInt(stepType);
            writeInt(frame.view().ordinal());
            writeInt(frame.mode().ordinal());
            writePositions(frame.positions(), 0);
        }

        /** Writes the length of the list, which has {@code index} entries before {@code position}, and the entries from its end. */
        void writePositions(Frame.@Nullable FixedPosition position, int index) {
            if (position == null) {
                writeInt(index);
            } else {
                writePositions(position.next(), index + 1);
                writeInt(2 * (position.device() - origin.device()) + (position.isClosed() ? 1 : 0));
            }
        }

        void writeInt(int value) {
            output.add(value);
        }
    }

    private record Decoder(ByteBuffer input, Adjacency adjacency, SwitchMovement origin) {
        /** No rule fixes more positions. The limit bounds the recursion of a frame's methods. */
        private static final int MAX_FIXED_POSITIONS = 8;

        Step readStep() {
            int type = readInt();
            return switch (type) {
                case CONTRADICTION -> new Step.Contradiction();
                case PATH -> readPath(readAtom());
                case CUT_FROM_START, CUT_FROM_TARGET -> new Step.Cut(readAtom(), type == CUT_FROM_TARGET);
                case ENUMERATION -> new Step.Enumeration(readDomain(), readInt() != 0);
                case INSTANCES -> new Step.Instances(readDomain(), readList());
                case DISJUNCTION_SPLIT -> new Step.DisjunctionSplit(readList());
                case UNKNOWN_VALUES -> new Step.UnknownValues(new IntOpenHashSet(readList()));
                case BLOCKED_PATH -> new Step.BlockedPath(new Step.Cut(readAtom(), readInt() != 0));
                case POINT_SPLIT -> new Step.PointSplit(origin.device() + readInt());
                case COMPONENT -> new Step.Component(readAtom(), IntList.of());
                case ATOM_SPLIT -> new Step.AtomSplit(readAtom());
                default -> throw new IllegalArgumentException("unknown step type " + type);
            };
        }

        Step readPath(Atom atom) {
            IntList edges = new IntArrayList();
            int node = atom.start();
            for (int count = readInt(); count > 0; count--) {
                int edge = adjacency.getFirstEdge(node) + readInt();
                edges.add(edge);
                node = adjacency.getTarget(edge);
            }
            return new Step.Path(atom, edges);
        }

        Domain readDomain() {
            return new Domain(readFrame(), readNode(), readInt(), readInt());
        }

        Atom readAtom() {
            Frame frame = readFrame();
            int start = readNode();
            int features = readInt();
            if (features == Feature.NONE) {
                return new Atom(frame, start, features, readNode(), null);
            }
            int ignoredCount = readInt();
            return new Atom(
                    frame,
                    start,
                    features,
                    IdIndex.ABSENT,
                    ignoredCount < 0
                            ? null
                            : IntOpenHashSet.toSet(
                                    IntStream.range(0, ignoredCount).map(index -> readNode())));
        }

        Frame readFrame() {
            Frame frame = new Frame(View.values()[readInt()], Mode.values()[readInt()], null);
            for (int count = Objects.checkIndex(readInt(), MAX_FIXED_POSITIONS); count > 0; count--) {
                int position = readInt();
                frame = frame.withPosition(origin.device() + (position >> 1), (position & 1) != 0);
            }
            return frame;
        }

        IntList readList() {
            return IntArrayList.toList(IntStream.range(0, readInt()).map(index -> readInt()));
        }

        int readNode() {
            return origin.node1() + readInt();
        }

        int readInt() {
            int bits = 0;
            for (int shift = 0, next = -1; next < 0; shift += 7) {
                next = input.get();
                bits |= (next & 0x7f) << shift;
            }
            return (bits >>> 1) ^ -(bits & 1);
        }
    }
}
