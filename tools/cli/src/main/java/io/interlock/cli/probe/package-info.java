/** Measures the properties of an IEC 60870-5-104 outstation that its protocol does not reveal. */
@NullMarked
package io.interlock.cli.probe;

import org.jspecify.annotations.NullMarked;
