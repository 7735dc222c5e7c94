package io.interlock.dnp3.master;

import static io.interlock.dnp3.RecordedConnection.parseHex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.master.MasterAssociation.Match;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MasterAssociationTest {
    private static final String EVENT = " 020117 01 05 81";

    private final List<String> sentFragments = new ArrayList<>();
    private final MasterAssociation association =
            new MasterAssociation(15, bytes -> sentFragments.add(HexFormat.of().formatHex(bytes)));

    @BeforeEach
    void sendPoll() {
        association.sendRequest(MasterRequest.INTEGRITY_POLL);
        assertThat(sentFragments.removeFirst()).isEqualTo("cf013c02063c03063c04063c0106");
    }

    @Test
    void confirmsEventsOnlyOnceTheCallerHasStoredThem() {
        association.confirmThrough(Long.MAX_VALUE);
        assertThat(receiveFragment("af81 0000" + EVENT)).isEqualTo(Match.PARTIAL_RESPONSE);
        association.confirmThrough(0);
        assertThat(sentFragments).isEmpty();
        assertThat(association.isConfirmationDue()).isTrue();

        association.confirmThrough(1);
        assertThat(receiveFragment("6081 0000" + EVENT)).isEqualTo(Match.FINAL_RESPONSE);
        association.confirmThrough(1);
        assertThat(sentFragments).containsExactly("cf00");
        assertThat(association.canSendRequest()).isFalse();

        association.confirmThrough(2);
        association.sendRequest(MasterRequest.CLEAR_RESTART);
        assertThat(sentFragments).containsExactly("cf00", "c000", "c102500100070700");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ee81 0000", "e081 0000", "6f81 0000"})
    void ignoresAResponseWithAnotherSequenceNumberOrWithoutItsStart(String header) {
        assertThat(receiveFragment(header + EVENT)).isEqualTo(Match.UNEXPECTED);
        association.confirmThrough(1);
        assertThat(sentFragments).isEmpty();
        assertThatThrownBy(() -> association.sendRequest(MasterRequest.INTEGRITY_POLL))
                .isInstanceOf(IllegalStateException.class);
        assertThat(receiveFragment("cf81 0000")).isEqualTo(Match.FINAL_RESPONSE);
    }

    @Test
    void doesNotEndAResponseThatLacksAFragment() {
        receiveFragment("8f81 0000");
        assertThat(receiveFragment("4181 0000")).isEqualTo(Match.UNEXPECTED);
        assertThat(receiveFragment("c081 0000")).isEqualTo(Match.UNEXPECTED);
        assertThat(association.canSendRequest()).isFalse();
    }

    @Test
    void takesNoResponseForThatOfALaterRequest() {
        receiveFragment("cf81 0000");
        assertThat(receiveFragment("c081 0000")).isEqualTo(Match.UNEXPECTED);
        association.sendRequest(MasterRequest.INTEGRITY_POLL);
        assertThat(receiveFragment("cf81 0000")).isEqualTo(Match.REPETITION);
        assertThat(association.canSendRequest()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"f382 0000, d300", "ef81 0000, cf00"})
    void confirmsARepeatedFragmentAgainWithoutDeliveringIt(String header, String confirmation) {
        assertThat(receiveFragment(header + EVENT)).isNotEqualTo(Match.REPETITION);
        assertThat(receiveFragment(header + EVENT)).isEqualTo(Match.REPETITION);
        assertThat(sentFragments).isEmpty();
        association.confirmThrough(1);
        assertThat(receiveFragment(header + EVENT)).isEqualTo(Match.REPETITION);
        assertThat(sentFragments).containsExactly(confirmation, confirmation);
        assertThat(association.getReceivedCount()).isEqualTo(1);
    }

    @Test
    void keepsUnsolicitedResponsesApartFromTheOutstandingRequest() {
        assertThat(receiveFragment("ff82 0000" + EVENT)).isEqualTo(Match.UNSOLICITED_RESPONSE);
        assertThat(receiveFragment("ff82 0008" + EVENT)).isEqualTo(Match.UNSOLICITED_RESPONSE);
        assertThat(association.canSendRequest()).isFalse();
        association.confirmThrough(1);
        assertThat(sentFragments).isEmpty();
        assertThat(receiveFragment("cf81 0000")).isEqualTo(Match.FINAL_RESPONSE);
    }

    @ParameterizedTest
    @CsvSource({
        "cf83 0000, Secure Authentication",
        "cf81 0000 780307 01 010000000100, Secure Authentication",
        "cf01, function 1",
        "df81 0000, control octet 0xDF",
        "cf82 0000, function 130"
    })
    void rejectsWhatNoOutstationMaySend(String fragment, String message) {
        assertThatThrownBy(() -> receiveFragment(fragment))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(message);
    }

    private Match receiveFragment(String hex) {
        return association.receiveFragment(ApplicationFragment.decodeFragment(parseHex(hex)));
    }
}
