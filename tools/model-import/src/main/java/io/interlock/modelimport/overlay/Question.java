package io.interlock.modelimport.overlay;

/** A row of a starter overlay, whose value an engineer fills in. Either {@code id} or {@code className} is empty. */
public record Question(Setting setting, String id, String className, String note) {}
