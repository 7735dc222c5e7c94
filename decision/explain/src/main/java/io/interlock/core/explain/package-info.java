/** Verdicts, and the explanation of a refusal or a permit. Nothing here can authorize a command. */
package io.interlock.core.explain;
