/** Control-room console: static assets and single-line diagram layout. */
package io.interlock.console;
