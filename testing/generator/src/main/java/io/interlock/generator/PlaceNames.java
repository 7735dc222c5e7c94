package io.interlock.generator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Distinct invented place names, enough for {@link GridGenerator#MAX_STATION_COUNT} stations. */
final class PlaceNames {
    private static final List<String> PREFIXES = splitWords("""
            Alder Ash Barn Beck Birch Black Brad Bram Brook Burn Cald Chal Clay Cold Cran Dal Deer Dun Elm Fair Farn Fen
            Fox Glen Hal Hart Haw Hazel Hol Ivy Kel Kirk Lang Lark Lind Mar Mel Mill Moss New Oak Pen Quar Raven Red Rush
            Sand Sedge Shel Stan Stone Tarn Thorn Ul Wal Wen Whit Wil Wood Yar""");
    private static final List<String> SUFFIXES = splitWords("""
            borough bourne bridge bury by caster cliffe combe cote croft dale den field fleet ford gate ham haven holme
            hurst ley mere moor mouth stead stow thorpe ton wick worth""");
    private static final List<String> QUALIFIERS = splitWords("""
            North South East West Upper Lower Great Little Old Long High Nether Middle Market Castle Church Kings Queens
            Abbots Bishops Priors Monks Earls""");

    private final List<String> baseNames = new ArrayList<>();

    PlaceNames(Random random) {
        for (String prefix : PREFIXES) {
            for (String suffix : SUFFIXES) {
                baseNames.add(prefix + suffix);
            }
        }
        Collections.shuffle(baseNames, random);
    }

    String getName(int stationIndex) {
        String baseName = baseNames.get(stationIndex % baseNames.size());
        int repetition = stationIndex / baseNames.size();
        return repetition == 0 ? baseName : QUALIFIERS.get(repetition - 1) + " " + baseName;
    }

    private static List<String> splitWords(String text) {
        return List.of(text.split("\\s+", -1));
    }
}
