/** The specification of verdicts, by exhaustive enumeration. It shares only the model file with the service. */
package io.interlock.oracle;
