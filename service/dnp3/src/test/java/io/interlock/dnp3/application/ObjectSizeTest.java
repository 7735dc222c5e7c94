package io.interlock.dnp3.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.dnp3.application.ObjectBlock.EncodedObject;
import io.interlock.dnp3.link.FragmentChannel;
import io.interlock.transport.PacketCapture;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A wrong size would make the next object's bytes a reading. tshark must find a marker behind the objects of each variation. */
class ObjectSizeTest {
    private static final int MARKER_INDEX = 4321;

    /** tshark 4.0 finds no marker behind these. journal/dnp3.md names the other sources of their sizes. */
    private static final String UNDECODED_VARIATIONS =
            "4[.]3|31[.][1-6]|33[.][1-4]|50[.][24]|51[.]2|52[.]1|(11[23]|12[012])[.].*";

    @Test
    void agreesWithTshark(@TempDir Path directory) throws Exception {
        List<ObjectVariation> variations = IntStream.range(0, 128 * 16)
                .mapToObj(number -> new ObjectVariation(number / 16, number % 16))
                .filter(variation -> variation.getBitCount() != ObjectVariation.UNKNOWN_SIZE)
                .toList();
        List<String> lines = new ArrayList<>();
        FragmentChannel channel = FragmentChannel.createOutstationEnd(
                1, 10, bytes -> lines.add("I 0000 " + HexFormat.ofDelimiter(" ").formatHex(bytes)));
        variations.forEach(
                variation -> channel.sendFragment(createResponse(variation).encodeFragment()));

        PacketCapture capture = PacketCapture.writeCapture(directory, 20_000, lines);
        List<String> indexes = capture.runTshark("-Tfields", "-Eoccurrence=l", "-ednp3.al.index");
        assertThat(indexes).hasSameSizeAs(variations);
        assertThat(IntStream.range(0, variations.size())
                        .filter(position -> !indexes.get(position).equals(String.valueOf(MARKER_INDEX)))
                        .mapToObj(position -> variations.get(position).group() + "."
                                + variations.get(position).variation()))
                .allMatch(name -> name.matches(UNDECODED_VARIATIONS));
    }

    private static ApplicationFragment createResponse(ObjectVariation variation) {
        List<EncodedObject> objects = IntStream.range(0, 9)
                .mapToObj(index -> new EncodedObject(index, new byte[Math.ceilDiv(variation.getBitCount(), Byte.SIZE)]))
                .toList();
        List<ObjectBlock> blocks = List.of(
                ObjectBlock.ofObjects(variation, ObjectQualifier.RANGE_8, objects),
                ObjectBlock.ofObjects(
                        new ObjectVariation(2, 1),
                        ObjectQualifier.INDEXED_16,
                        List.of(new EncodedObject(MARKER_INDEX, new byte[1]))));
        return new ApplicationFragment(
                ApplicationFragment.FIRST | ApplicationFragment.FINAL,
                FunctionCode.RESPONSE,
                0,
                ObjectCodec.encodeBlocks(FunctionCode.RESPONSE, blocks));
    }
}
