/** Application fragments, their objects, and the encoding of both. */
package io.interlock.dnp3.application;
