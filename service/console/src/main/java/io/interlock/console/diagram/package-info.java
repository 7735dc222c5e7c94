/** Automatic layout of single-line diagrams. The alternatives are compared in journal/diagram-layout.md. */
package io.interlock.console.diagram;
