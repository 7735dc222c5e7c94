package io.interlock.protocol.http;

import java.util.List;

/** Selects elements of one kind, for a client that has their ids and needs their names. */
public record ElementIds(SearchHit.Kind kind, List<String> ids) {}
